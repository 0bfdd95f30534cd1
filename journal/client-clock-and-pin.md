# A bot's clock and its default pin

## Problem

A refusal consumes an id. A bot whose clock was 500 ms behind got `window_passed` for every id that it shared with a
healthy bot. A bot that had blocked its event loop for 2.5 s got `stale_pin`, although it had named no pin.

## The clock

The first response of a stream and each pong carry the cluster's time. That time minus the receive time is a lower bound of
the offset, and minus the send time an upper bound. The client intersects these intervals, and starts again when one
contradicts them. The bounds refer to the monotonic clock, so a step of the wall clock is corrected at once.

Always adding the lower bound was rejected: it would take 75 ms from the window of a correct bot whose nearest executor is
150 ms away. A clock is corrected only if it is provably over 10 ms off.

## The pin

| option | why not |
| --- | --- |
| Send no pin. | A hedge would be pinned anew at another executor, and collide with the first copy around each slot boundary. |
| Refresh the pin in the client when it is old. | The client cannot see the time that a copy waits in a socket, and three SDKs would each encode the intent again. |

So the call carries the client's pin as a default, and the ingress replaces it only if it is over 2 slots old. Copies are one
request in the common case. Otherwise they are a re-pin, which the protocol already makes safe.
