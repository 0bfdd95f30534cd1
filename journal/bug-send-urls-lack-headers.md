# `rpc_headers` did not apply to `send_rpc_urls`

**Found by** an independent tester (a model), by reading. The manual says "headers by URL", but an endpoint in `send_rpc_urls` got no provider's key.

**Cause and fix.** `list_send_endpoints` gave those URLs the default headers, and now looks them up. The test is `url_gets_only_its_own_rpc_headers`.
