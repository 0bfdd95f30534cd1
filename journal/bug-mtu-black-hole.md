# A path that dropped full-size datagrams refused a part of each burst

An independent tester (a model) saw it once: 25% of a burst was refused while `status` showed no problem.

**Cause.** Heartbeats and single votes are small, so only a burst fills datagrams. Nothing tested the full size.

**Fix.** The socket sends each connected peer a full-size probe every 100 ms. After 1 s without a reply it logs a warning and fragments to 1,200 bytes, until a probe passes.
`deploy/sysctl.conf` turns on the same for TCP.

**Cost.** 14 kB/s per link. A path below 1,200 bytes is still not served.

**Rejected.** A probe inside the session takes a sequence number, so its loss would look like congestion and slow the repairs.

**Test.** `frames_pass_a_path_that_silently_drops_full_size_datagrams`.

**A regression of this fix.** A capped link's full queue dropped the probes, so the logs of a random workload falsely reported a small MTU. Probes no longer count
while the peer reports a queue. The test is `probes_that_a_full_queue_drops_do_not_reduce_the_size`.
