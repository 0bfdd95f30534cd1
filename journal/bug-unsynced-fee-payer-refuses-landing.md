# A new fee payer that no disk has recorded, and a cap that counts too little (open)

**Found by** 10,000 fresh simulator seeds from 91000000 on, at 73deae6. Two failed, and both fail in the same way on a build from just before 6ec0838. Neither was shown on real processes, and no fix has been tried.

**Seed 91006175: a landed id is refused.** A fee payer is added to all five, and pays for a transaction 8 ms later. All five lose power 16 ms after that, two of them with their disks. The fee payer is retired while they are down.
The three intact logs lack it, so the scanners skip its landing, and all five store a refusal.

By reading, an executor reports that it watches a fee payer before a synced progress record has it. The fix to try is to report a new entry only after that sync.

**Seed 91002331: a voter counts 12 of 13.** Its node omits landings, all receipts are lost, and all three executors lose power. It was not traced.

**Expected failures.** `known_issue_fee_payer_that_is_added_just_before_a_power_loss_and_retired_in_it_is_forgotten` and `known_issue_voter_with_omitted_landings_counts_too_little_after_a_power_loss`.
