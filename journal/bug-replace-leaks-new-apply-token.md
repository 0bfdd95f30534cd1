# `quorate replace` trusted the machine that it locks out

**Found by** an independent tester (a model). After a replacement at the same address, the old certificate got the new machine's admin token. By reading, the old machine could also end the
command with a false receipt.

**Cause.** One HTTP client, built before the revocation, checked only the host, and any receipt completed the distribution.

**Fix.** Each target verifies its `machine_name`. An operator's own certificate has none, so `replace` without `--wait` sends nothing to the new machine, which gets the document in its files.
The old machine gets the document once, with its own token, and neither its receipt nor its keys count.

**Cost.** `replace` waits up to 2 s for an old machine that is silent, and once more for a silent peer.

**Tests.** `old_machine_at_the_same_address_never_gets_the_token_of_the_new_one` and `receipt_of_a_replaced_machine_does_not_complete_the_distribution`.
