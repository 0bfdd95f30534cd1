# Forks of Solana refuse intents (row 42, open)

**Found by** `run_forks.py`. Under Tower, with an isolated validator every 8 s, 0.7% of the intents were refused and up to 9% got only 503s ([figures](solana-faults.md#five-validators-with-forks)).

**Cause.** A leader's block is abandoned together with its copies. If the window ends before a leader of the surviving fork takes a copy, nothing may be sent any more. Ten of the 11 traced refusals came
while the chain confirmed no block for longer than the window. The 503s keep the ids of that time unused.

**Why it stays.** The cure is a send after the deadline, which the third promise forbids. Copies already go to the leaders of the next 16 slots, and repeating them cut the refusals from 6.2% to 0.7%. No new attempt was made.

**Test.** `known_issue_intent_is_refused_if_its_window_ends_during_a_fork`.
