# A bot's clock and its default pin

## Problem

A refusal consumes an id. A bot whose clock was 500 ms behind got `window_passed` for every id that it shared with a
healthy bot. A bot that had blocked its event loop for 2.5 s got `stale_pin`, although it had named no pin.

## The clock

The first response of a stream and each pong carry the executor's time. That time minus the receive time is a lower bound of
the offset, and minus the send time an upper bound. The bounds refer to the monotonic clock, so a step of the wall clock is
corrected at once.

Always adding the lower bound was rejected: it would take 75 ms from the window of a correct bot whose nearest executor is
150 ms away. A clock is corrected only if it is provably over 10 ms off.

### The first design extended deadlines

It kept one interval for the cluster, and a sample that contradicted the interval replaced it. The wrong guess was that
cluster time is equal on all executors. It is an upper bound, which is right for ending a window and wrong for starting one.
An executor that restarts behind 350 ms of delay has never seen a fast packet, so its bound is 350 ms ahead. It told the bots
that their clocks were slow, and of 140 triggers that were 330 to 400 ms old, 21 landed through Python.

The same bound started the window of a request without `triggered_at_ms`, which no SDK could have corrected.

| option | result |
| --- | --- |
| Remove the correction. | A bot with a slow clock again consumes the ids that it shares with healthy bots. |
| Take the lowest of all executors' lower bounds. | One slow clock or long path shortens every window, and consumes ids. |
| Believe any two executors. | The bounds are tighter, but two wrong clocks of one region mislead the bot, while the cluster outvotes them. |
| Executors give out the lower bound of cluster time. | The executor behind the delay would take that delay from its windows a second time, and a topology that understates a round trip would make correct bots look fast. |
| **Executors give out their wall clock, clamped to the bounds of cluster time.** | In the simulator the restarted executor's error falls from 350 ms to under 2 ms. By itself it leaves one case: a wrong clock on that same executor, which its wide bounds do not reveal. |
| **The SDK keeps bounds per executor, and uses what a majority supports.** | With a skew of 200 ms on that executor, the simulated bots' extension falls from 199 ms to 0. By itself it does nothing for a request without a trigger time. |

The last two are in use. The cost is that a bot with a wrong clock loses the one-way delay to its third-nearest executor
instead of its nearest, and that an error below that delay stays uncorrected. A bot with a correct clock loses nothing.

Intersected bounds also never widened, so a drifting clock could leave a lower bound too high by up to a round trip
before a sample contradicted it. They now widen by 1 ms per second.

The simulator did not show any of this, because its bots stamped triggers with the true time. They now run the SDK's
correction, and the `Deadline` check fails on any extension. Both figures above come from restoring the old lines.

## The pin

| option | why not |
| --- | --- |
| Send no pin. | A hedge would be pinned anew at another executor, and collide with the first copy around each slot boundary. |
| Refresh the pin in the client when it is old. | The client cannot see the time that a copy waits in a socket, and three SDKs would each encode the intent again. |

So the call carries the client's pin as a default, and the ingress replaces it only if it is over 2 slots old. Copies are one
request in the common case. Otherwise they are a re-pin, which the protocol already makes safe.
