# When may a quarantine end?

**Problem.** A store that has lost a record knows 40 bits of its key. A peer's outcome with that hash is almost always the right one, but not always (`bug-repair-forgets-outcome.md`). A lost segment beside a million outcomes that
the executor has missed meets a wrong one with a chance of 1 in 4. The formats could not change before the upgrade is final.

**Where does a replica go?**

| Option | Result |
| --- | --- |
| Store the key twice | A new format, and no help for existing stores. |
| Read the key from the damaged bytes, and check it against the hash | It covers a flipped bit but no lost sector, so the general rule is still needed. |
| Overwrite the record, and keep the hash as inherited | Safe for votes. But after a wrong guess a new outcome has an old sequence number, and a subscription skips it. |
| Skip the replica until there is evidence | The id gets 503, and the block scanner stops, while two peers are down. |
| **Overwrite only with a proof, and append otherwise** | Chosen. A stream may repeat an outcome, which its contract permits. |

The proof is the checkpoint. A review also proposed "the own log has it", which is none: the log has outcomes that the store had not synced before the crash.

**What ends the quarantine of the rest?** A clean quorum alone never ends one that has spread: after a cold start every executor has inherited the hash, and none is a witness. So there are two more rules, every peer and the repaired sources.
Both need a report from a peer that has damage itself. It travels in the upper 24 bits of an element of `settled_hashes`, which 0.5.0 takes for a hash that it has not asked for.

**Wrong guesses,** all found by seeds with hashes of a few bits:

1. The rule of every peer first excluded peers with an unfinished intent of the hash. That intent waited for the quarantine, and so the cluster blocked (seeds 277, 299, 553, 598). The rule relies on an intact copy, not on the votes.
2. One round of every peer is no snapshot. In seed 806 the only intact copy moved to a peer that had replied, and was then damaged at the one that had not. Two rounds must now find the same records. It would take a second such move in the
   next round, and a collision, to defeat that.
3. A peer without a later intact record first sent no report, so two executors waited for each other (seed 10351). Only an inherited hash needs that condition of the peers.
4. An appended replica was charged to its cap a second time (seeds 253, 529): the sums had passed the first record before its damage.

**The price of the rule of every peer.** It relies on one intact copy, as the fault model does. If every copy is gone and a later outcome has the hash, the quarantine ends, and the id can land twice:
`known_issue_outcome_that_every_disk_has_lost_is_forgotten_if_a_later_one_has_its_hash`. The disks then look exactly as after a repair that has appended the right replica, so only a longer key on disk can tell the two apart.

Seed 7201003 showed this, with three executors and a hash of no bits. One executor had the last intact copy and was cut off. The damaged record's disk was wiped, so the simulator no longer saw any damage, and wiped the last copy too, against its own
rule. It now refuses that one wipe: of the only intact copy, while a peer has inherited the hash. A second reader (a model) confirmed that this is the documented fault model, and found that the guide's wait after a restore did not name `damaged_outcomes`. It does now.
