# Replacing the API's certificate stopped every later start

Report: own_api_certificate. An independent tester (a model) found it.

**Symptom.** The operator overwrote the files of `[api_tls]`, as the docs permit. Nothing warned, and no executor started again.

**Cause.** `init` pointed `[api_tls]` at the files of `[identity]`, whose certificate the peers pin.

**Fix.** `init` writes `api-certificate.pem` and `api-key.pem`. `replace` renews them unless another authority issued the certificate.
In an existing cluster the names still coincide, so each reload checks the identity's certificate, and `status` reports `reload_failed`
with the remedy within a second.

**Test.** `api_certificate_is_replaced_without_the_identity_and_survives_a_replacement`.

**Found in the fix** by another tester (a model). own_api_key_unchecked: the check read no key, so a renewed certificate beside the old key,
or a key of mode 640, still failed only at the next start. It now loads both identities and the peer key as a start does, and compares each
key with its certificate. Test: `key_that_would_fail_the_next_start_is_reported`.
