# A token inherited the cluster's handovers of control

**Found by** an independent tester (a model). A token with `allowed_control_instructions = {}` could still assign the fee payer to a foreign
program. An `allowed_instructions` entry for the Compute Budget program had no effect.

**Causes.** A token's tables were merged with the cluster's, which keeps a restriction in the other tables but a permission in this one.
The check returned early for the Compute Budget program.

**Fix.** A token's `allowed_control_instructions` replaces the whole table. The Compute Budget program skips only `allowed_programs`.

**Cost.** A token that relied on the merge must list the cluster's entries too.

**price_option_ignores_prefixes.** A second tester (a model) showed that the option `compute_unit_price` still added the instruction that the
prefixes forbid. Both compute options are now checked as the instructions that they stand for. The executor's own defaults, such as Solana's
market price, are not a bot's choice and stay unchecked. The test is `options_obey_the_prefixes_of_the_compute_budget_program`.

**Tests.** `handovers_of_a_token_replace_those_of_the_cluster` and `instructions_of_the_compute_budget_program_can_be_restricted`.
