# Isolation between tokens

## Problem

One token could fill three shared limits: unfinished intents, connections (which blocked the emergency stop), and memory,
with outcome streams that it never read.

## Options

- **A fixed limit per token** either wastes capacity with one token or does not protect it with many.
- **Rates measured at each gateway** cannot see a token that overloads the cluster through another ingress.
- **Dynamic thresholds**, as in a switch's shared buffer: a token's limit depends on what is in use. They need no setting and no
  timer. This was chosen, in two forms.

Connections, streams and requests: a token may hold as much as is still free. A connection belongs to no token until its first
request, so those form a pool in which the oldest is evicted. Rejecting the newest, as before, rejects the emergency stop.

Intents: every shard counts unfinished intents by token, over all ingresses, and a token may use the budget less a quarter
of its share. In a queue model, tokens that offer 1,000, 100 and 10 for a capacity of 100 get 46, 44 and 10.

## Results

On `quorate dev`, one run each:

| One token | Before | After |
| --- | --- | --- |
| 420,000 dry runs with a window of 60 s, at 15,000/s | Other tokens got 503 for 30 s more | It is rejected after 300,003; 20 of 20 intents of another token land |
| 8,200 connections to each of two executors | With three, `quorate stop` failed | All five confirm the stop |
| 8,000 unread outcome streams | 1.3 GiB more memory | 256 streams; 3 MiB more |

A client that sends on intent streams and never reads could park HTTP/2's window of 16 MiB on each connection. The window is
announced before the token is known, and a small one would limit a distant bot to a few hundred requests per round trip. So the
socket is metered instead: past 64 KiB of undecoded input, a connection is read only with one of 16 shared permits.

## A quarter of the budget was too small a margin

The queue model was right about memory and wrong about time. On real processes confined to 10 CPUs, one token offered 60,000/s and
another 100/s at the same ingress. Admission cuts its budget during an overload, to drain the queue, and that cut hit both. A token
with less than half of an equal share now keeps its whole slack. Runs of 8 s on a shared machine, whose capacity varied:

| | Rejected: the heavy token | The light token |
| --- | --- | --- |
| Before | 34%; 24% | 13%; 13% |
| Its whole slack against the predicted queue | 33%; 45%; 54% | 4%; 13%; 5% |
| Against the measured queue (chosen; admission changed too) | 55%; 18% | 1.3%; 1.0% |

The light token is still rejected whenever the queue exceeds its window, and 1 to 2% of its intents miss, because all tokens
share one build queue.
