# Each forwarded call kept its whole message, outside every quota

- **Found by** an independent tester (a model), in 0.5.0.
- **It showed** as 814 to 1,323 MiB for 6,000 small intents of another group, each in a message with 255 KiB of an unknown field.
- **Cause.** An encoded intent was a slice of the received message, and only the number of waiting calls had a limit. Backups, forwarded or not, had none.
- **Fix.** `copy_intents` moves them into a buffer that holds a permit for its bytes. The permit lasts as long as any copy, also one in the queue of a slow link.
  Calls and backups have separate limits, because a relay keeps each backup for 2 s and they would otherwise displace the calls.
- **Tests.** `forwarded_intents_count_against_their_token` and `held_backups_count_against_their_token` in `crates/quorate-gateway/tests/api`
- **Cost.** One copy and two allocations for each forwarded call, and for each message or datagram of backups. A token's forwarded calls get 429 beyond 128 MiB.
