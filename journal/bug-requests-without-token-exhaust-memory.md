# 13 MB of requests without a token took over 2.5 GB

- **Found by** an independent tester (a model), in 0.5.0.
- **It showed** with 1,000 HTTP/2 connections of 1,000 unread `GET /metrics` each.
- **Cause.** Only a request with a valid token and room in its quota held a permit. Errors, probes, metrics and stops held none, and each scrape queued for a blocking thread.
- **Fix.** `ConnectionAccount` charges every request until its response is sent: to its token, or else to the connection's token, or else to one anonymous quota. A connection has two
  stops and two other requests in reserve, so a new one always carries a stop. Beyond that the connection closes. Responses of tens of KiB have a smaller limit than those for one intent,
  large headers count as body pages, and scrapes that wait together share one text.
- **Rejected, by reading h2.** The report suggested resetting further streams. But h2 keeps the memory for a connection's highest number of streams until it closes, and a reset waits in the
  same queue as a response. That highest number is therefore a resource too. The tasks of new requests start only after the connection's poll, because each would keep a closed connection's state.
- **A flood still delayed a stop,** because h2 decodes all of a connection's input before its first request is admitted. A connection without an intent stream therefore yields after 2 KiB,
  or 512 bytes without a token. The table has one run each of the test profile, with up to 4,000 connections of 1,000 requests, on a host with a load of 65 to 130 for 32 cores.

  | Flood | Growth, MiB | A stop without the yield, s | With it, s |
  | --- | --- | --- | --- |
  | No token: metrics, status, health checks or gRPC errors | 0 to 29 | 2.2 to 6.3 | 0.1 to 0.5 |
  | A token: metrics, stops or unfinished bodies | 1 to 28 | 3.4 to 10.5 | 0.2 to 1.6 |
  | A token: reads of an intent, up to its limit of open requests | 341 to 374 | 4.9 | 2.0 |

- **Tests.** `crates/quorate-gateway/tests/api/held_requests.rs`
- **Cost.** One token may have 1,024 open requests for the status, metrics or explanations, instead of 65,536. Each HTTP/2 request has one more allocation; calls on a stream have none.
