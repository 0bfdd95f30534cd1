# An `executor.toml` that was cut short lifted a cap

An independent tester (a model) listed it as a lead, and the test below reproduces it.

**Symptom.** A copy that ends early, as on a full disk, still parses if the operator has appended a `[limits.token.NAME]` table. The reload then
drops that token's limits.

**Cause.** TOML has no end marker. A generated file ends with the required `[topology]`, so only appended tables can vanish unnoticed.

**Fix.** A reload fails, with `reload_failed`, if the file has lost a limit and does not end with a line break. The docs say where to put new tables.

**No fix exists** for a cut exactly between two lines: the bytes equal those of a file from which the operator has removed the limit, which
must take effect. A start has no earlier limits to compare with. A cap still holds unless a quorum has such a file, and `status` shows `configuration_differs` before that.

**Test.** `file_that_is_cut_within_a_line_lifts_no_limit`.
