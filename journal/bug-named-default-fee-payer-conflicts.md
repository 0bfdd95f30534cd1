# Naming the default fee payer gave a conflict

**Found by** an independent tester (a model). A resend that named the fee payer that had run by default got `conflict: true`, on which a bot pays again.

**Cause.** The action's hash includes the option, so an absent one differed from every key.

**Fix.** Before it reports a conflict, the gateway hashes the other form of the request. It drops a named fee payer that the outcome records as the one that ran, and names the one that an unnamed request
would have now. Stored hashes are unchanged.
The first version took the default at the outcome's pin, and another tester (a model) showed in `conflict_changes_after_retirement` that a retirement changes it. That has no test of its own.

**Test.** `naming_the_fee_payer_that_ran_is_no_conflict`.

**After a retirement**, as an independent tester (a model) read, a resend whose instructions name that fee payer as a signer was compared with the default, and `conflict` became true.
The fee payer that ran now counts as configured there (`fee_payer_that_the_instructions_name_is_no_conflict_after_its_retirement`).
