# `quorate apply` took a healthy cluster down

**Found by** an independent tester (a model). After two regions' machines were reordered in `cluster.toml`, or all got another `peer_port`, `apply` exited with 0 and nothing landed.

**Cause.** A new address takes effect at the peers at once, and at its executor only after a restart. Nothing counted the moved executors.

**Fix.** `apply` rejects another executor's address, and a move unless a quorum of the unmoved executors serves. An executor counts if it is ready, has the whole history, answers at its URL and has bound the
directory's addresses. The last two conditions keep two successive commands from moving a quorum. `--allow-outage` overrides both checks, for a wrong move and for a stopped cluster.

**Cost.** A change of all five addresses takes three commands. A move during a ledger outage needs the option.

**Test.** `apply_moves_only_a_minority_until_those_have_restarted`.
