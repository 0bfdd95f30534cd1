# The manual permits two restored disks also with three executors

**Found by** an independent tester (a model), on 0.5.0. Two backups of three executors are a quorum, and a refused id landed.

**Cause.** `restoring.md` gave the numbers for five executors without saying so.

**Fix.** It gives them for three, five and seven. No code can tell two such backups from an ordinary start, because a refusal leaves no trace on the ledger, so there is no test.
