# `quorate stop` got 401 during a rotation of the operator's token

An independent tester (a model) found it.

**Symptom.** After `quorate token rotate operator`, `stop` failed at every executor whose `tokens.toml` had not been copied yet.

**Cause.** The rotation overwrote the only copy of the secret that the executors accepted.

**Fix.** A rotation of a token with the scope `admin` first adds the current secret to `previous-tokens` in the client's directory. `stop` and `resume` try
those secrets at an executor that answers 401. A revocation keeps the file, because the executors may not have the revocation yet either.

**Cost.** The operator's directory holds revoked secrets until the operator deletes the file. Other commands still get 401 until the copy.

**Test.** `operator_can_stop_at_every_step_of_a_rotation`.
