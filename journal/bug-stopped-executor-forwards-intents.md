# A stopped executor forwarded new intents to another group, where they landed

- **Found by** an independent tester (a model), in 0.5.0.
- **It showed** with two groups of which one was stopped: 16 of 40 intents that a stopped executor got were `submitted`.
- **Cause.** Only the engine of the id's owner checked the stop.
- **Fix.** A stopped executor marks each call and backup that it forwards with `Call.is_ingress_stopped`. The owner treats such a submission as if it were stopped itself: a known id gets its
  answer, an expired request its refusal, and any other 503 `stopped`.
- **Rejected.** Forwarding a read instead needs no new field, but hides a known id's answer from a token without the scope `read`.
- **Test.** `stopped_executor_starts_no_intent_of_another_group_and_answers_its_known_ids` in `crates/quorate-gateway/tests/api/forwarding.rs`
- **Cost.** One Protobuf field. An owner of 0.5.0 ignores it, so the fix applies once the owner's group is upgraded.
