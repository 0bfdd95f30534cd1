// Rates and percentiles from the differences between the executor's samples of its counters.

export const HISTORY_MS = 60_000;
/** Samples are a second apart unless the executor was paused. */
const MIN_PAUSE_MS = 2000;
/** After a pause or a partition, the executor counts the outcomes that it missed within this time. */
const CATCH_UP_MS = 3000;

/**
 * @typedef {object} Interval
 * @property {number} timeMs
 * @property {number} [submittedPerS] absent while the executor does not know the cluster's rates
 * @property {number} [failedPerS] a part of `submittedPerS`
 * @property {number} [refusedPerS]
 * @property {number} [p50Ms]
 * @property {number} [p99Ms]
 */

/** @param {HistorySample} sample */
function countRefusals(sample) {
  return Object.values(sample.refusal_counts).reduce((sum, count) => sum + count, 0);
}

/**
 * Returns the upper bound of the bucket that holds the percentile: infinity for the last, and nothing without answers.
 * @param {number[]} counts cumulative, one for each of `buckets`
 * @param {LatencyBucket[]} buckets
 * @param {number} fraction
 */
function findPercentileMs(counts, buckets, fraction) {
  const totalCount = counts.at(-1);
  if (!totalCount) return undefined;
  return buckets[counts.findIndex((count) => count >= fraction * totalCount)].upper_bound_ms ?? Infinity;
}

/**
 * Omits the samples of a catch-up, so that its outcomes are spread over the pause in which they happened.
 * @param {HistorySample[]} samples
 */
function omitCatchUps(samples) {
  let caughtUpAtMs = -Infinity;
  return samples.filter(({ time_ms, is_current }, index) => {
    if (index > 0 && time_ms - samples[index - 1].time_ms >= MIN_PAUSE_MS) caughtUpAtMs = time_ms + CATCH_UP_MS;
    return time_ms >= caughtUpAtMs || is_current === false;
  });
}

/**
 * Returns the interval between each two consecutive samples.
 * @param {HistorySample[]} history
 * @param {LatencyBucket[]} buckets
 * @returns {Interval[]}
 */
export function measureIntervals(history, buckets) {
  const samples = omitCatchUps(history);
  let currentFromMs = -Infinity;
  return samples.slice(1).flatMap((later, index) => {
    const earlier = samples[index];
    const durationS = (later.time_ms - earlier.time_ms) / 1000;
    // Cluster time can step back when an executor first hears its peers.
    if (durationS <= 0) return [];
    const counts = later.answer_counts.map((count, bucketIndex) => count - earlier.answer_counts[bucketIndex]);
    const latencies = { p50Ms: findPercentileMs(counts, buckets, 0.5), p99Ms: findPercentileMs(counts, buckets, 0.99) };
    for (const sample of [earlier, later]) if (sample.is_current === false) currentFromMs = sample.time_ms + CATCH_UP_MS;
    if (earlier.time_ms < currentFromMs) return { timeMs: later.time_ms, ...latencies };
    return {
      timeMs: later.time_ms,
      submittedPerS: (later.submitted_count - earlier.submitted_count) / durationS,
      failedPerS: (later.failed_count - earlier.failed_count) / durationS,
      refusedPerS: (countRefusals(later) - countRefusals(earlier)) / durationS,
      ...latencies,
    };
  });
}
