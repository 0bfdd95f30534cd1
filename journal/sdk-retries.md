# Retries in the SDKs while there is no quorum

**Problem.** Executors held intents through an outage, in a bounded list, and lost or refused them when it overflowed. They now reject them with `no_quorum`, so the SDKs must bring them back.

A retry every 200 ms is not enough. Reading the routers showed four more cases:

- **The budget for extra copies** allows one per live intent. Retries take none.
- **A backup at a paused executor** kept a call waiting for its reply until the deadline. A retry waits for no backup.
- **All intents start together** when the quorum returns, and meet `stale_feed` or `overloaded`, which ended them. They retry those until the last 1.5 s.
- **12,000 intents at five retries a second** are four times what the Python SDK can send. The interval grows with their number, to 5,000 retries per second. A change of an executor's health sends them all at once, so the longer interval costs no time.

On real processes, 12,000 of 12,000 intents from the Python SDK landed after each of a partition, a pause and a kill of three executors
(`test_intents_of_an_outage_land_when_a_quorum_returns` with `QUORATE_TEST_OUTAGE_INTENT_COUNT=12000`, one run each).

The pin is renewed only while no executor may have started the intent. A second pin would be safe, but could split the votes.
