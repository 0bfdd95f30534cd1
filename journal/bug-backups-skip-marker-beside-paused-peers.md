# Three backups pass a document's marker beside peers that were paused

**Found by** an independent tester (a model). Two executors were paused during a revocation, and the other three were then restored from backups. The revoked token landed an intent.

**Cause and fix.** As in [the second landings beside such peers](bug-backups-trust-lagging-active-peer.md): one active source waived every wait. Only a quorum of them now waives the wait for a document.

**Test.** `backups_wait_for_a_document_that_their_active_peers_lack_too`, and the mutation `active-source-waives-document-marker`.

**What remains.** An active executor ignores markers. The two peers keep the old document until `quorate apply`, and become synced members with it, because they have stored their progress past the marker. They accept the revoked token, but are no quorum, so nothing lands.
Holding back an active executor's progress would also stop the truncation of its log, and was not tried. `known_issue_peers_that_passed_a_marker_rejoin_without_its_document_beside_three_backups` shows it.
