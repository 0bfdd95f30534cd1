# A copy from an older directory overwrote peer keys and undid a rotation

**Found by** an independent tester (a model). `copy_configuration` from a restored backup destroyed the last peer keys of three replaced machines. From a backup in the middle of a rotation, it restored
the retired default fee payer, and could delete the list of retired ones.

**Cause.** `check_keys` compared only the addresses in `executor.toml`.

**Fix.** It also fails on a `default_from_slot` or a retired fee payer that the directory lacks, and on a certificate that is neither the directory's nor that of a machine that the directory has
replaced. The certificate changes with the peer key, and is public and never encrypted.

**Rejected.** Key commands that ask the cluster: a rolling restart copies without a command, and a machine that is down would stay unprotected.

**Test.** `copy_configuration_undoes_no_default_retirement_or_replacement`, which runs the guide's text with stubs for `ssh` and `rsync`.
