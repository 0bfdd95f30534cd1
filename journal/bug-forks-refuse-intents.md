# Forks of Solana refuse intents (open)

**Found by** `run_forks.py`. Under Tower, with an isolated validator every 8 s, 0.7% of the intents were refused and up to 9% got only 503s ([figures](solana-faults.md#five-validators-with-forks)).

**Cause.** A leader's block is abandoned together with its copies. If the window ends before a leader of the surviving fork takes a copy, nothing may be sent any more. Ten of the 11 traced refusals came
while the chain confirmed no block for longer than the window. The 503s keep the ids of that time unused.

**Why it stays.** The cure is a send after the deadline, which the third promise forbids. Copies already go to the leaders of the next 16 slots, and repeating them cut the refusals from 6.2% to 0.7%.

**What is forced.** Let a fork begin just after an intent is accepted, and let the chain abandon every block until 20 slots after the deadline. A leader discards a copy that arrives over 20 slots before its turn, and nothing
puts an abandoned transaction into another block. So no leader of the surviving chain has the bytes, whatever was sent in the window. Until the acceptance this run equals one without a fork, so no admission rule prevents it.
A 503 is the same choice made later: while no block is confirmed, an accepted intent risks its id.

**What is not.** A shorter fork could be outlasted by copies to the leaders of slots 17 to 20, or by a last copy to all later leaders in a window under 800 ms. Both were built and withdrawn.

`run_forks.py` could not be run for them, so these figures are from a model and not from validators. The real sender offered 890 transactions to five mock QUIC leaders with random turns. The recorded arrivals were then replayed against leaders
that keep a copy for 20 slots, discard equal packets for up to 2 s, and lose the blocks of a fork in every 40 slots. Each cell has the percent that is lost, and the percent that lands over 1 s after its deadline.

| window | variant | copies | fork of 8 slots | of 16 | of 24 |
| --- | --- | --- | --- | --- | --- |
| 2 s | 16 slots, as shipped | 20.7 | 0.0, 0.2 | 1.9, 6.2 | 12.8, 15.3 |
| 2 s | 20 slots | 22.5 | 0.0, 0.2 | 1.1, 6.9 | 8.8, 19.2 |
| 300 ms | As shipped | 1.9 | 10.7, 0.6 | 30.2, 1.1 | 50.2, 1.1 |
| 300 ms | A last copy to all | 4.8 | 1.1, 6.3 | 11.6, 15.7 | 31.6, 15.8 |

Most of what either variant saves lands over 1 s late, which for a trigger of 300 ms is worse than a refusal. The first also leaves no margin for a wrong estimate of the slot, which the model lacks, and the second takes 2.5 times the stream credit.
Nothing was changed for the 503s, whose ids stay unused. A longer window is the bot's remedy.

**Test.** `known_issue_intent_is_refused_if_its_window_ends_during_a_fork`.
