# One token per landing, and no needless signature

## One token

Two bots with a token each send equal requests. They give the same bytes, and each executor stored the token that it had seen first. Exports then
had to take a majority. Once the request hash covers the token and the label, the requests collide instead.

| Option | Result |
| --- | --- |
| Let them collide | One more round for every redundant intent: 41 ms on `global`, and 75 to 110 ms with two executors down, where some would miss. |
| Break a 2-2 tie by a fixed rule over all first votes, as Fast Paxos does | Saves the round, but an unknown ballot then keeps both tokens viable. A crash would block intents that land with a shared token. |
| Agree on the token after the outcome is stored | Every redundant intent would be stored twice. |
| Send on a quorum for the bytes, and finish on a quorum for the version | Chosen. |

No rule can agree on one of two concurrent values in one message delay, so the send cannot wait for the token. `Viability::Bytes` keeps such
bytes the only ones that later rounds may name. The sender keeps its receipt until a version is certified, so outcomes are stored once. Its peers
hear no outcome meanwhile and repeat the transmission.

With caps the shortcut is off. The token selects the caps, and a later round could certify a token whose claim has no grant.

If the rounds cannot finish before the block or the deadline, the landing is stored as provisional, and the executors settle its token from their logs.

`quorate-simulator load workloads/redundant-bots.toml --scale 0.05`, 79,597 intents, one run each, since it is deterministic:

| | Missed | Worst p99 of a second | Ledger transmissions per intent | Bytes between regions per intent |
| --- | --- | --- | --- | --- |
| Before, shared token | 0 | 160 ms | 1.07 | 866 |
| Shared token | 0 | 159 ms | 1.07 | 942 |
| `--token-per-bot` | 0 | 162 ms | 1.23 | 1,027 |

### A landing whose certificate is lost

That settlement first took the least token that any replica named. In seed 7102780 another one had been certified, and had been charged to its cap.

| Option | Result |
| --- | --- |
| Put the token into the bytes | Every redundant intent collides, and transactions grow. |
| Log the certificate before the send | One more sync on the fast path, and that disk can be lost too. |
| Null whenever two tokens are named | Most faults under redundant bots would make `--token` exports fail for good. |
| A majority of the last votes | Wrong with exclusions: three first votes need not be a certificate, and two rolled-back disks hide the second round. |
| Keep each executor's last vote with its round and exclusions | Chosen. It adds 4 bytes to a vote's log record, and 3 to a provisional outcome. |

Every vote after a certificate's round is for its request, and one of its voters has an intact disk. So the certified request is in the last round that any replica shows. If
the unknown votes can complete a certificate for two requests, as in 2-2 with a silent fifth executor that nobody excluded, both runs leave the same disks. The token is then null, which an export reports.
The first version counted every executor without a vote as unknown. An independent tester (a model) then found 27 null tokens in 1,192 landings under partitions alone. Now each reply names the
first pin on which its process has cast all of that executor's votes, so only a restart leaves a vote unknown. Storing that in the replica instead would let a clone's original deny the clone's vote.
Three matching votes also end the wait for an executor that is down.

## No needless signature

An executor signed every request that it held, because a compact vote could be read only by comparing it with an own build. It thus signed new
bytes while its old ones could still land. Now a rival is withheld until the policy chooses it or it has a certificate.

The first attempt made compact votes readable without a build, with four more bytes that name the request. That was exact, but cost 9% more bytes
between regions (866 to 942 per intent), and `short_window_does_not_congest_links_that_carry_the_load` missed 4,708 of 29,994 intents. Taking those bytes from
the digest would weaken the comparison of the bytes, and asking for the full record adds a round trip to every collision.

The second attempt counted the unread votes as votes against the own one, and signed the rival only once the own votes were void. The side whose
version stayed viable then had to wait for full records. In `sweep --first-seed 900000 --seed-count 60 --max-rate 1000 --redundant-fraction 0.3`,
the avoidable misses rose from 14 to 43 of 172,112 intents, all under two faults.

Now an executor also signs the rival once a quorum has voted without a certificate, and the rival's sender is among the voters. Those bytes exist at the
peer already, so they are not new. That sweep has 14 misses again. With three requests, the rival that is picked by its sender may be the wrong one.

Two executors that get different requests at once still sign both. Agreeing first would add a delay between regions to every intent, and
signing after a certificate of the unsigned message would send bytes that no quorum has matched.
