# One executor's 401 ended all open calls

**Found by** an independent tester (a model). While one executor lacked a bot's token, a reset of the other streams ended all open calls.

**Cause.** Any one endpoint's permanent error counted as the cluster's while no stream was ready.

**Fix.** It takes a majority of the endpoints. A minority's 401 is also no longer the reported reason of a timeout.

**Cost.** With a wrong token and a majority down, `connect` waits for its timeout and reports `unreachable`.

**Tests.** The two scenarios `minority_that_lacks_the_token_*`, in all three SDKs.
