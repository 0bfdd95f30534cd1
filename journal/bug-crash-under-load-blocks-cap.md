# After a crash under load, an intact quorum gave 503 under an unused cap

**Found by** an independent tester (a model). All five executors were killed under load. Three intact ones gave only 503, and so did all five once the others had returned with empty disks.

**Cause.** The last landings stay provisional until the absent executors answer, so the coverage check had no sum. After 30 s the sum was discarded for the period.

**Fix.** The sums wait for a provisional landing until its period ends, and merge the older amounts meanwhile. The coverage check uses an upper bound, which no peer gets and no log has.
Equal bytes have equal amounts, so one request's charge bounds the landing under the caps of all tokens, for the resources that its own token has a cap for.

| Option | Result |
| --- | --- |
| Take the live replica's token | An absent voter and a rolled-back one may have certified another token's request. |
| Add the bound to the sum at the timeout | The highest sum spreads, so a landing that is provisional for 30 s would use every token's cap, also without any unchecked start. |
| Bound an unnamed resource by the limit per transaction | The default of 1 SOL for each landing would use up most caps. |
| Let only the unchecked executor keep the surplus free for a while | Quorums without it could use those units, and quorums with it the lost ones. |
| Spend free units for the surplus, after 5 s and up to 1% of the cap | Every quorum then blocks them. **Chosen.** |

**Cost.** That surplus stays blocked for the period. A token's cap still waits for the absent executors if the surplus is larger, or if a provisional landing's token has no cap on the resource.
A landing that becomes final without a charge still discards the sum, as in [`bug-cap-stays-unchecked.md`](bug-cap-stays-unchecked.md).

**Tests.** `cap_faults::sums` in the simulator, and `sums` in `quorate-spending`, which also has the caps of two tokens that the simulator lacks. The mutations are
`provisional-landing-has-no-bound`, `bound-ignores-unknown-charge` and `provisional-landing-discards-sum`.
