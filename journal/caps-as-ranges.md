# Caps as ranges of units

**Problem.** Each executor counted for itself, and a landing needs three of five votes, so 5/3 of a cap could land. Ring partitions landed 101 to
107% on real processes. A sequencer, charge notices, charge inquiries and presumed sums each narrowed one case, in 1,400 lines, and sums cannot
be merged: two executors that have each missed other landings never learn the total.

**Decision.** A cap's units have identities, so sets of them merge. `docs/internals/protocol.md` has the rules.

## Options

| Option | Result |
| --- | --- |
| A fixed share per executor | The exact remainder cannot land, and a dead executor's share is lost. |
| A budget per group of slots, from the outcomes' exact sum | It needs no spent set. But an open budget and its predecessor must fit the remainder together, so no intent can take the whole remainder, and every landing waits for the verification. |
| Compacting the spent set to `[0, sum)` | Open claims keep their old coordinates, and each executor knows only some. We found no safe rule. |
| Copying a source's reservations as anonymous spent units | Simple, but after a restart of all, every executor holds the units of the intents that are then refused, and nobody can drop them. Reservations travel with their intents instead. Only the late copy from reports is anonymous. |
| Releasing a claim that three executors decline | Bursts would fill better. A decline would have to be durable, like a close. Not built. |
| The ingress compiles before it forwards the request | It puts the ingress's build queue in series with its peers'. The claim now follows the request as its own message, while the peers build. |

## Where the rules differ from the first design

- **A claim's number is its attempt and a hash of its ranges,** not its time and issuer. A clone or a stepped clock can repeat those, and
  reservations of two claims would then count as one grant. Any total order is safe.
- **A reservation is settled at its outcome,** not at its verified expiry, which at 300,000 intents/s would keep a million. Only if a higher claim is
  known do its units stay undecided while the intent lingers. The comparison therefore works on a snapshot of the spent set, and needs reports past
  the snapshot's latest expiry.
- **An executor adopts what three peers have spent.** Otherwise a spare executor keeps a gap for every landing that it did not build.
- **A claim has up to 256 ranges,** not four. Five issuers leave five free ranges, so the exact remainder did not fit.
- **Two tokens can give one signature,** so a landing releases the reservations of every version but the certified one.
- **The sum advances by account.** With one position for all, five executors that each lacked another charge all stalled, although together they
  knew every one.

## The model

`models/cap_reports.rs` splits the comparison and the coverage check into messages. Each of these rules gives a counterexample when it is removed:

| Rule | Depth of the counterexample |
| --- | --- |
| A report counts only past the expiry of the spent units | 9 |
| Only a grant of the same version supersedes | 9 |
| The sum must reach the expiry of every spent unit | 13 |
| A helper drops nothing during a check | 15 |
| After a check only newer reports count | 17 |
| A page of a superseded helper does not count | 17 |

The last was not in the design: a helper that restarts forgets its hold. Two further counterexamples were errors of the model, in which a late copy
did not tell its sources the copier's incarnation.

| Bounds without a violation | States |
| --- | --- |
| 1 disk fault, delayed reports | 25,655,314 |
| 1 disk fault after the landing, two versions, the retention | 32,146,968 |
| 2 disk faults after the landing | 24,417,981 |
| 1 disk fault and 1 restart after the landing | 20,761,845 |
| 1 disk fault after the landing, two intents | 15,632,047 |

Searches that combine delayed reports with two intents, a restart or two faults at any time ended at depths 12 to 16, after 17 to 57 million states.

## Bursts

We first sent claims to the central executor only past half of the cap. 180 simultaneous intents then filled 2 of 90 units with two executors down:
each ingress left its share before it heard of the others' claims, and a claim that overlaps at one of three executors blocks its units until the
refusal.

| Change | Filled, in the simulator's burst tests |
| --- | --- |
| The central executor issues past half of the cap | 2 and 15 of 90 |
| It does so once an ingress exceeds its share, and first waits for the claims in flight | At least 88 and 81 of 90; 3 of 9 with amounts of 3 |
| Large claims start at aligned offsets, by the rank among the active executors | 6 to 9 of 9 |

The sequencer filled 90% of a cap of 9, but delayed every intent above a sixteenth of the remainder. One wrong guess cost 18 of 90 units: votes for
other intents with the same key prefix counted as a sign that this one had a claim.

## Cost

In the simulator at a twentieth of the rates, with two caps at twice the spending. No run had a miss.

| Workload | Worst second's p99, without and with caps | Bytes between regions per intent | Copies to the ledger |
| --- | --- | --- | --- |
| `peak.toml` | 152, 109 ms | 786, 1,176 | 1.00, 1.02 |
| `one-executor-fails.toml` | 170, 174 ms | 807, 1,192 | 1.02, 1.02 |
| `redundant-bots.toml` | 168, 172 ms | 874, 1,486 | 1.08, 1.26 |

The bytes are the claim's message and the claim's number in each vote. One claim per batch of intents would remove both: `Claim::covers_charge` is
the only place that ties a claim to one charge, and a member's part follows from the prefix sums. A shard locks the accounts once per pass for
claims and once for settlements, and consecutive claims merge into one range.

[Caps under load](caps-under-load.md) and [caps across changes](cap-changes.md) continue this entry.
