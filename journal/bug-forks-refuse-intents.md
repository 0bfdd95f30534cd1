# Forks of Solana refuse intents (row 42, open)

**Found by** `run_forks.py`. Under Tower, with an isolated validator every 8 s, 0.7% of the intents were refused and up to 9% got only 503s ([figures](solana-faults.md#five-validators-with-forks)).

**Cause.** A leader's block is abandoned together with its copies. If the window ends before a leader of the surviving fork takes a copy, nothing may be sent any more. Ten of the 11 traced refusals came
while the chain confirmed no block for longer than the window. The 503s keep the ids of that time unused.

**Why it stays.** The cure is a send after the deadline, which the third promise forbids. Copies already go to the leaders of the next 16 slots, and repeating them cut the refusals from 6.2% to 0.7%.

**What is forced.** Let a fork begin just after an intent is accepted, and let the chain abandon every block until 20 slots after the deadline. A leader discards a copy that arrives over 20 slots before its turn, and nothing
puts an abandoned transaction into another block. So no leader of the surviving chain has the bytes, whatever was sent in the window. Until the acceptance this run equals one without a fork, so no admission rule prevents it.
A 503 is the same choice made later: while no block is confirmed, an accepted intent risks its id.

**What is not.** A shorter fork could be outlasted by copies to the leaders of slots 17 to 20, or to later leaders before 800 ms have passed. Both let more transactions land seconds after their deadline. Neither was built, because
`run_forks.py` was not run again, and nothing else can measure them. A longer window is the bot's remedy.

**Test.** `known_issue_intent_is_refused_if_its_window_ends_during_a_fork`.
