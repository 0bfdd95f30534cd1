# Another history's file, copied over a running executor, made a landing read as absent

**Found by** a model, by reading, and reproduced on an open store.

**Cause.** Only a start compared files with the manifest. A foreign index run has valid pages, so a key that it lacked was absent. A foreign sparse segment showed a record as dropped by the retention.

**Fix.** After each look-up and each merge, the run's length and modification time must be those that it was opened with. Otherwise it is corrupt, and is rebuilt from the segments, which must match their digests. A
dropped record counts only in a segment with the known number of them or the recorded stamp. Otherwise the process exits, and the next start verifies the files.

**Cost.** One `fstat` per read of the index. A `touch` of a run rebuilds it.

**Tests.** `foreign_run_that_is_copied_over_an_open_store_hides_no_key`, `foreign_sparse_segment_that_is_copied_over_an_open_store_hides_no_key`.
