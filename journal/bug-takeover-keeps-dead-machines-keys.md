# A takeover kept the outdated keys of a dead machine

**Found by** an independent tester (a model). After a takeover without the first executor's files, `fee-payer add` retired the default in use and restored the retired one. On Solana nothing landed.

**Cause.** Each executor was compared only with its own directory, and key commands derive every list from the first executor's.

**Fix.** `apply --supersede` and `replace` give the directories of absent executors the keys and the retirements of one that replied. A key that leaves a directory stays in `authority/`.
A key command fails if the first executor's list lacks a default or a retirement that another directory has.

**Remains.** A key command between the fetch and `apply --supersede` cannot tell a fetched key that is no default from the rest of an interrupted `add`. It retires that key to `authority/`.

**Tests.** `executor_whose_files_were_not_fetched_restores_no_retired_key` and `takeover_and_replacement_give_a_dead_executor_the_keys_of_the_others`.
