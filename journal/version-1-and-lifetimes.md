# Version 1 transactions, and a request's lifetime

**Problem.** Transactions of 1,226 and 1,878 bytes that land when sent directly were too large here. The refusal of a transaction that did not land took 6.7 s for a window of 600 ms, and only then could a bot raise its price.

## Version 1

| question | rejected | chosen |
| --- | --- | --- |
| What becomes of a list's compute-budget instructions? | Passing them on alone: the ledger ignores them, so the bot would pay no priority fee without noticing. Removing them changes the indexes that a program can observe. | The list stays, and the header takes their values. |
| Lookup tables | A 400, for every route of an aggregator. | They are ignored, and never read. |
| The limit on loaded data | The format's default of zero, with which a transaction lands, fails and pays. | 64 MiB, the default of the other versions. |
| The simulated ledger's datagrams, which all have 1,257 bytes for segmentation offload | Padding all to 4,096 bytes triples the traffic. IP fragments need a second socket, and bypass the emulator. | Up to four fragments in one system call, so the deadline check covers them all. |

The digest took the scalar of the first signature from a fixed offset, where version 1 has its header. It now takes the last signature's.

## The lifetime

Each vote already names its expiry, and a refusal waits for the expiries in the closes. Fences, stops and the retention use the cluster's lifetime only as an upper bound, so each voter rejects a longer one, and no rule changed.
In the simulator, a lost transaction with half of 32 slots is refused 16 to 19 slots after its pin, and one with the default after 32 to 35. An executor that takes over from a failed ingress uses the expiry of its own build: with half of 64 slots, the refusal comes 34 slots after the failure instead of 66.

The SDKs' ladder goes on only after `ledger_timeout`, because a higher price cures no other refusal. That rule depends only on stored outcomes, so a restarted or redundant bot takes the same steps.

**Wrong guess: "no rule changed".** Until then a signature determined its pin. An independent tester (a model) sent one id with (pin P, lifetime 7) and (pin P - 1, lifetime 8), which give equal
bytes. An executor that was cut off kept the loser's pin, so 40 of 40 exported rows differed between executors. The pin is now part of the request that the audit attributes. The simulator missed
it, because it gave short lifetimes another price. Such a pair also [counted twice against a cap](cap-changes.md#equal-bytes-on-two-pins).
