# Intents whose window outlasts their bytes

## Problem

After a partition, 30,000 intents with a 60 s window got their answers at 310 per second. Bytes live for 3.2 s, so none of
them could land any more.

## Attempts

The simulator fired 10,000 such intents at one of five executors in 10 s. The table gives the time from the end of the
fault to the last answer, in steps of 2 s, for one seed.

| Fault | Before | Certified, or out of rounds | Every intent with a vote |
| --- | --- | --- | --- |
| No executor reaches the ledger | 56 s | 2 s | 2 s |
| The ingress is cut off, until 10 s after the last trigger | 32 s | 32 s | 2 s |
| Two executors are cut off, likewise | 20 s | 20 s | 6 s |
| The same, until the last trigger | 20 s | 20 s | 8 s |

The first guess was that only an intent with an expired certificate, or with all 12 rounds used, waited for its deadline.
That was a real fault, but not the reported one: the second row stayed at 312 answers per second. Those intents were still
open, so each repeated its request to four peers for 8 tokens, of which a shard gains 2,500 per second.

## Decision

An intent with a vote lowers its deadline once the followed blocks have passed the expiry of its certificate or, without
one, of all its requests. The deadline is already the minimum that any executor knows, so the ordinary termination does
the rest, and its first question takes no token. No safety rule changed.

The cost: a request with a newer pin that arrives after that expiry can no longer revive the id. It rarely could before,
because the peers closed the intent with `stale_pin` as soon as they got the old request. The reason is now `quorum_timeout`.

On `quorate dev`, in one run, a partitioned executor refused 30,000 such intents within 2 s of the heal.
The last two rows still have a tail, which was not examined further.
