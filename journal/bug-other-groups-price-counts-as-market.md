# One group's price became the other group's market price

**Found by** an independent tester (a model). After one group had paid a high price for 15 s on an idle chain, the other's intents without a price paid 843,861 lamports each instead of 5,000.

**Cause.** The market price ignored only the prices that the executor's own group had sent. Groups share no channel but the chain.

**Fix.** An executor notes the other groups' landings in the confirmed blocks. If such a block's lowest price is not yet known as the cluster's, it reads one of those transactions with `getTransaction`, the most frequent price first.
A block lists only the fee, and the fee alone does not do: below 1,000,000 micro-lamports, almost any price fits a fee with some compute unit limit, so a busy cluster would discard every market price.

**Test.** `one_transaction_of_another_group_keeps_its_price_out_of_the_market_price`.

**Cost.** With several groups, up to four more requests every 2 s. A group that pays over two new prices per second can outrun them.
