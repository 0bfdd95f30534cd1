# A rebalance stopped early, or was too large

**Found by** an independent tester (a model).

## A portfolio that was 0.56% off was called balanced

**Cause.** The loop needed both an excess and a deficit above the tolerance.

**Fix.** It goes on while either is, against the largest difference of the other sign. Only plans that broke the documented rule change, so the
strategy keeps version 1. The peer protocol's version changes in the same release, so old and new executors never vote together.

**Test.** `large_difference_is_swapped_against_several_small_ones`.

## Twelve assets do not fit: open

A swap names five accounts per asset and eight are fixed, so twelve assets need 68 accounts, and Solana permits 64. Lookup tables do not lift
that limit. Swapping only eleven would answer `submitted` for a portfolio that is still unbalanced, and a second transaction would land one id
twice. The refusal is true and names the limit, and the bot can rebalance in two intents.

**Expected failure.** `known_issue_rebalance_of_twelve_assets_fits_a_transaction`.
