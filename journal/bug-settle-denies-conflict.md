# `settle` denied a conflict

Report: settle_denies_conflict. An independent tester (a model) found it.

**Symptom.** A settlement or a read answered `conflict: false` although another bot's action ran under the id.

**Cause.** The shard has no action to compare for such a call, and its `false` reached the client.

**Fix.** The gateway gives null for every call without an action. A bot learns the value by resending its request. The audit's
checker had expected `false` there, and now demands null.

**Test.** `known_ids::conflict_is_null_for_a_call_without_an_action` in `crates/quorate-gateway/tests/api`.
