# A backup from before a rotation keeps a live quorum from serving

**Found by** an independent tester (a model), on 0.5.0. In five of six cold starts with one such backup and two executors down, every intent was refused as `fee_payer_pending`.

**Cause.** The backup lists the absent peers as not watching the new key. It took their confirmations from an active peer only during its own start, and in a cold start no peer is active by then.

**Fix.** It keeps taking them for the peers that its process has not heard. After a forced recovery no disk may have them, so the unheard peers no longer count until they report.

**Test.** `backup_from_before_a_new_fee_payer_signs_with_it_after_a_cold_or_forced_start`.

**Cost.** None.
