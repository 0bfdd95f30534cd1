# Replacing the API's certificate stopped every later start

Report: own_api_certificate. An independent tester (a model) found it.

**Symptom.** The operator overwrote the files of `[api_tls]`, as the docs permit. Nothing warned, and no executor started again.

**Cause.** `init` pointed `[api_tls]` at the files of `[identity]`, whose certificate the peers pin.

**Fix.** `init` writes `api-certificate.pem` and `api-key.pem`. `replace` renews them unless another authority issued the certificate.
In an existing cluster the names still coincide, so each reload checks the identity's certificate, and `status` reports `reload_failed`
with the remedy within a second.

**Test.** `api_certificate_is_replaced_without_the_identity_and_survives_a_replacement`.
