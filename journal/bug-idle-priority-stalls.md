# Background threads could stall for over a second while they held a lock

A model's review found it by reading.

**How it shows.** Beside one busy thread on its CPU, a test process under `SCHED_IDLE` got 0.3% of that CPU and stalled for up to 1,392 ms (one run of 3 s, on a loaded
machine). A pinned executor ran its store, block scanner, repairs and catch-up server so, and they take locks that the shards need. No miss was traced to it.

**Fix.** They run under `SCHED_BATCH` with a nice value of 10, which never preempts on a wake-up either. The same process then got 9.7% and stalled for at most 40 ms.

**Cost.** On a saturated CPU each busy background thread takes up to a tenth from the shards.

**Test.** `background_thread_never_preempts_and_keeps_a_share_of_a_busy_cpu`.
