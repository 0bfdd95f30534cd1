# The first start without a prepared directory

**Problem.** `quorate init` formats each data directory, and the operator moves it to its machine. A volume that Kubernetes provisions is empty, and five empty
disks look exactly like a cluster that has lost them all. Starting that one would land every old id again.

| Option | Verdict |
| --- | --- |
| A flag that formats an empty directory | It stays in the manifest, so every later lost disk would claim to be intact. Rejected on paper. |
| Format automatically for an hour after `init` | It needs no option, but three wipes in that hour would give wrong answers under default settings. Rejected on paper. |
| A one-time job that formats the volume | Safe, but it is still a prepared directory, and the volumes must exist before the StatefulSet. |
| Start if all five are empty and the ledger has no landing | It needs a new start rule in the core, and a refusal leaves no trace on the ledger. |
| **A flag with a deadline of at most an hour** | Chosen. It expires by itself. Before the deadline, a wipe equals a rollback to the first start, which the epochs already tolerate, so the core is unchanged. |

A clock that is far behind makes the deadline too distant, so the executor exits instead of formatting.

No container engine was available. The manifest was applied to kube-apiserver 1.34.3 without nodes, with warnings as errors.
