# The admission leaked memory with every intent

**Found by** an independent tester (a model): at a moderate load an ingress grew by about 45 bytes per intent.

**Cause.** The queue estimator pushed two entries per intent, and only a measurement removed them. The admission measures only while a token has
more than 32 unfinished intents in a shard.

**Fix.** Each admission also removes the expired entries. A completion needs an admission, so both queues are bounded at any rate. It costs nothing measurable.

**Test.** `memory_is_bounded_although_nobody_measures_the_queue` in `node/admission/queue_estimator.rs`.
