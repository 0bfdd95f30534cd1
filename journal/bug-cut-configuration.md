# An `executor.toml` that was cut short lifted a cap

An independent tester (a model) listed it as a lead, and the test below reproduces it.

**Symptom.** A copy that ends early, as on a full disk, still parses if the operator has appended a `[limits.token.NAME]` table. The reload then
drops that token's limits.

**Cause.** TOML has no end marker. A generated file ends with the required `[topology]`, so only appended tables can vanish unnoticed.

**Fix.** A reload fails, with `reload_failed`, if the file has lost a limit and does not end with a line break. The docs say where to put new tables.

**Found in that fix** by independent testers (models). A cut inside the last number loses no line, so it was reloaded. restart_applies_cut_file: a start has no
earlier limits to compare with, and applied the file that the reload had rejected. A reload then failed for every file that ended within a line
after the topology. That rejected a new limit in a table without a final line break, which 2571404 had applied. Such a file is now rejected only if a value in force is missing, or its
last number is the start of the one in force. **Cost:** an operator who removes a limit, or drops the last digits of the file, must end it with a line break. A cut that loses only a part of a
new or changed value is not noticed.

**Withdrawn:** the same check at a start. It kept a cluster down whose valid files had worked in 2571404, as one of this project's own tests showed.
Expected failure: `known_issue_start_rejects_a_file_that_is_cut_within_a_line`.

**No fix exists in this file format** for a cut exactly between two lines: the bytes equal those of a file from which the operator has removed the limit, which
must take effect. An end marker does not help, because an appended table follows it, and to forbid appended tables would reject working files.
No layout of a generated file helps either: every prefix that has the whole generated text is a file that an operator may write, and must work. A reload cannot wait for more, because
a removed limit must apply within 1 s. A start could compare the file with limits that it keeps in the data directory, but a restored directory or an edit without a final line break would then keep it down.
A cap still holds unless a quorum has such a file, and `status` shows `configuration_differs` before that.
Expected failure: `known_issue_file_that_is_cut_between_two_lines_lifts_no_limit`.

**Tests.** `file_that_is_cut_within_a_line_lifts_no_limit` and `appended_table_without_a_final_line_break_is_reloaded_unless_it_may_be_cut`.
