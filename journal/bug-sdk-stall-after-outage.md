# The SDKs stalled at the end of an outage

**Found by** a profile of the 30-minute run; [soak-causes.md](soak-causes.md) has the cause, the fix and the figures.
The scenario `revocation_ends_the_intents_that_await_a_resend` covers the one case in which the skipped calls still need a review. No test
measures the stall itself; `workloads/quorum-returns.toml` shows it.

The commits that [soak-causes.md](soak-causes.md), [fault-workloads.md](fault-workloads.md) and the later parts of
[avoidable-misses.md](avoidable-misses.md) name after 2571404 were never released. Their fixes are in b74d603, 2076fae and 8295c6f, without the
changes that only gained speed.
