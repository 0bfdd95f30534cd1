# Two tokens' fee limits gave different bytes

**Found by** an independent tester (a model). On Solana, two tokens with different `max_fee_lamports` sent one id, and correct executors built different bytes for what
they took for one request. With one executor down, every such intent was refused as `digest_mismatch`.

**Cause.** The build bounded the market price by the token's limit, but the request's hash does not cover the token. A changed limit split the bytes in the same way while it was rolled out.

**Fix.** The ingress pins the limit beside the price. The two requests then differ and collide normally, and an executor's own limit can only refuse. Bounding the price at the
ingress was not enough, because a strategy's number of signatures is known only in the build.

**Cost.** About three bytes per request with a market price. Equal requests of such tokens now collide even if neither limit binds.

**Test.** `requests_of_tokens_with_different_fee_limits_differ_and_each_has_the_same_bytes_under_both_limits` in `quorate-transaction`.

Its script passes on 7eb1caa. It now ends in a setup error, because it raises the market price by the cluster's own bids, which no longer count as the market's.
