# gRPC errors without a code

Report: grpc_errors_lack_code. An independent tester (a model) found it.

**Symptom.** Malformed Protobuf was `INTERNAL`, and it, an oversized stream message and an unknown method had no `quorate-error-code`.

**Cause.** tonic's decoder and the routers create these statuses before a method runs.

**Fix.** A middleware and the intent stream give them `malformed_request`, `request_too_large` and `unknown_path`. An unknown method or
service keeps `UNIMPLEMENTED`, as gRPC prescribes.

**Test.** `crates/quorate-gateway/tests/api/grpc_errors.rs`.
