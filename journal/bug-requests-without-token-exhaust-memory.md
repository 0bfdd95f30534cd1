# 13 MB of requests without a token took over 2.5 GB

- **Found by** an independent tester (a model), in 0.5.0.
- **It showed** with 1,000 HTTP/2 connections of 1,000 unread `GET /metrics` each.
- **Cause.** Only a request with a valid token and room in its quota held a permit. Errors, probes, metrics and stops held none, and each scrape queued for a blocking thread.
- **Fix.** `ConnectionAccount` charges every request until its response is sent: to its token, or else to the connection's token, or else to one anonymous quota. A connection has two
  stops and two other requests in reserve, so a new one always carries a stop. Beyond that the connection closes. Responses of tens of KiB have a smaller limit than those for one intent,
  large headers count as body pages, and scrapes that wait together share one text.
- **Rejected, by reading h2.** The report suggested resetting further streams. But h2 keeps the memory for a connection's highest number of streams until it closes, and a reset waits in the
  same queue as a response. That highest number is therefore a resource too. The tasks of new requests start only after the connection's poll, because each would keep a closed connection's state.
- **Tests.** `crates/quorate-gateway/tests/api/held_requests.rs`
- **Cost.** One token may have 1,024 open requests for the status, metrics or explanations, instead of 65,536. Each HTTP/2 request has one more allocation; calls on a stream have none.
