# The version gate

## The problem

Every release that changed a packet or a log record needed a stop of all executors, or decoders that guessed the format. The test of
rolling upgrades replaced a binary with itself, so it could not fail for any reason that an upgrade has.

## The decision

One number, `cluster_version`, in the signed document. It is the first byte of every packet, catch-up frame and log record. A binary reads
two versions and writes the active one, so until `quorate upgrade finalize` nothing exists that the old binary cannot read.

| Question | Options | Choice |
| --- | --- | --- |
| Who picks the format? | Each pair of peers negotiates; the document | The document. Negotiation says nothing about the log, which a rollback reads, and makes 10 pairs of states. |
| A version for each format? | Three numbers; one | One. A release has one set of formats, and the operator has one step. |
| Self-describing encodings? | Protobuf, which skips unknown fields; the present codec | The present codec. An old binary that skips a field of a vote would act on half of it. |
| When do new transaction bytes start? | With the active version; at a pinned slot | At a pinned slot a minute ahead. Executors switch at different moments, and would build different bytes for one request. |
| How does the test get a second binary? | A feature flag; an environment variable; a patch | A patch. The other two put a test's branch into production code, and test no real change. |

## The cost of the test

`scripts/build-next-release` links the compiled dependencies into a target directory of its own, and compiles only the workspace's crates.
That took 77 s and 7 CPU minutes on a machine with 32 cores at a load of 60. The whole test took 81 s with a warm directory on the same machine.
The patch must keep applying, so `scripts/lint` checks it.

## Not tested

No release has changed the bytes of a transaction yet.

## Version 9: the first real upgrade

An independent review (a model) of 0.5.0 found four gaps, by reading.

| Gap | Fix | Test |
| --- | --- | --- |
| A start rewrote a damaged log before it had raised the active version. | Reading a record activates its version, which also covers a damaged stored document. | `rewritten_log_keeps_the_version_of_its_records` |
| A transfer logged a source's reservations before any check of the document. | A catch-up frame of a version that is not active fails. Packets still decode, because they carry the document. | `frame_of_a_version_that_is_not_active_yet_is_rejected` |
| The core could not read the version, and the simulator wrote only the newest. | `Node::get_versions`. Two seeds in five begin in version 8, and one of those leaves it with its second document. | The seeds |
| Both binaries of the test came from one tree. | A second test starts from the binary of b04cc8c7, with a cap, redundant bots, two wipes, a rollback and a crash of all. | `previous_release_upgrades_and_rolls_back_with_a_cap_and_redundant_bots` |
