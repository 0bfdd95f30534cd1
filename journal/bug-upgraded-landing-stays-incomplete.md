# A landing that an earlier release knew only from its block never got its token

**Found by** an independent tester (a model), as `upgraded_landing_stays_incomplete`. After an upgrade from 2571404, an executor that had once been cut off still listed that period's landings under every token's filter.

**Cause.** The [completion](bug-lost-details.md) covers only the range of the store that the log names, and 2571404 logged none.

**Fix.** The first start [reads the whole store](bug-upgrade-copies-whole-history.md) anyway. It now names the range from the first landing without details.

**Cost.** After the upgrade the executor reads that range once more, at 262,144 outcomes per 5 s, and rewrites the segments that change. A store that an earlier upgrade has already verified is not searched.

**Test.** `landing_that_an_earlier_release_knew_only_from_its_block_gets_its_token`.
