/** The offset of the cluster's clock from the client's. */

/** A wall clock that may be this close to the cluster's is not corrected. */
const TOLERANCE_MS = 10;
/** Bounds widen by one millisecond per this many, because clocks drift and are slewed. */
const DRIFT_DIVISOR = 1_000;
/** Enough for the longest window under the fastest slew. */
const MAX_EARLIER_BOUNDS_COUNT = 1_024;
/** A time daemon slews the monotonic clock together with a wrong wall clock, by up to one millisecond per this many. */
const SLEW_DIVISOR = 10;
/** A slew counts as under way for this long after a sample has shown it. */
const SLEW_HOLD_MS = 10_000;
/** The interval between pings while the wall clock is wrong, which limits the error of a slew. */
const SLEW_PING_INTERVAL_MS = 100;

/** Bounds on a remote clock minus the monotonic clock. A step of the local wall clock does not affect them. */
interface Bounds {
  lowerMs: number;
  upperMs: number;
}

function computeCorrectionMs(wallOffsetMs: number, { lowerMs, upperMs }: Bounds): number {
  const isWrong = wallOffsetMs < lowerMs - TOLERANCE_MS || wallOffsetMs > upperMs + TOLERANCE_MS;
  return isWrong ? Math.floor(lowerMs - wallOffsetMs) : 0;
}

export class ClockOffset {
  /** By endpoint index. */
  readonly #executors: Bounds[];
  #widenedAt = 0;
  /** Each of these bounds holds for a majority of the executors, and never for only one. */
  readonly #cluster: Bounds = { lowerMs: -Infinity, upperMs: Infinity };
  /**
   * Earlier values of `#cluster` with the time at which its lower bound had risen above them, the newest first. It
   * rises during a backward slew, and after a pause of the bot's machine that its clocks do not count.
   */
  #earlier: (Bounds & { end: number })[] = [];
  /** The lowest value of `#cluster` since the newest of those. */
  #lowest: Bounds = { ...this.#cluster };
  /** For each executor and for a majority: the lower bound under the fastest slew, extrapolated to the time 0. */
  readonly #slewedLowersMs: Float64Array;
  #slewedLowerMs = -Infinity;
  #slewedUntil = -Infinity;
  #wallCorrectionMs = 0;

  constructor(endpointCount: number) {
    this.#executors = Array.from({ length: endpointCount }, () => ({ ...this.#cluster }));
    this.#slewedLowersMs = new Float64Array(endpointCount).fill(-Infinity);
  }

  /** Takes the wall clock minus the monotonic clock. Returns whether it has just come to need a correction. */
  recordWallOffset(wallOffsetMs: number): boolean {
    const wasCorrect = this.#wallCorrectionMs === 0;
    this.#wallCorrectionMs = computeCorrectionMs(wallOffsetMs, this.#cluster);
    return wasCorrect && this.#wallCorrectionMs !== 0;
  }

  limitPingIntervalMs(intervalMs: number): number {
    return this.#wallCorrectionMs !== 0 ? SLEW_PING_INTERVAL_MS : intervalMs;
  }

  /**
   * The executor at `index` read `timeMs` between `sentAt` and `now`. A sample that contradicts that executor's bounds
   * replaces them.
   */
  recordSample(index: number, timeMs: number, sentAt: number, now: number): void {
    this.#widenBounds(now);
    const sample = { lowerMs: timeMs - now, upperMs: timeMs + 1 - sentAt };
    if (sample.upperMs < this.#executors[index]!.lowerMs) {
      this.#slewedUntil = now + SLEW_HOLD_MS;
      this.#slewedLowersMs[index] = -Infinity;
    }
    this.#slewedLowersMs[index] = Math.max(this.#slewedLowersMs[index]!, sample.lowerMs + now / SLEW_DIVISOR);
    let lowerMs = Math.max(this.#executors[index]!.lowerMs, sample.lowerMs);
    // A slew that has ended may have left the bound too high, and no sample contradicts it.
    if (this.#wallCorrectionMs > 0) lowerMs = Math.min(lowerMs, this.#slewedLowersMs[index] - now / SLEW_DIVISOR);
    const upperMs = Math.min(this.#executors[index]!.upperMs, sample.upperMs);
    this.#executors[index] = lowerMs <= upperMs ? { lowerMs, upperMs } : sample;
    const majorityCount = Math.floor(this.#executors.length / 2) + 1;
    if (majorityCount > 1) {
      this.#cluster.lowerMs = this.#sortBounds("lowerMs").at(-majorityCount)!;
      this.#cluster.upperMs = this.#sortBounds("upperMs")[majorityCount - 1]!;
      this.#slewedLowerMs = this.#slewedLowersMs.slice().sort().at(-majorityCount)!;
    }
    const hasRisen = this.#cluster.lowerMs > this.#lowest.lowerMs + TOLERANCE_MS;
    if (hasRisen && this.#lowest.lowerMs !== -Infinity) {
      this.#earlier = [{ ...this.#lowest, end: now }, ...this.#earlier].slice(0, MAX_EARLIER_BOUNDS_COUNT);
    }
    if (hasRisen || this.#cluster.lowerMs <= this.#lowest.lowerMs) this.#lowest = { ...this.#cluster };
  }

  /**
   * Returns what to add to `stampMs`, which the wall clock showed at the monotonic time `stampedAt`. It uses the lowest
   * bound since then, which cannot extend a deadline.
   */
  getCorrectionMs(stampMs: number, stampedAt: number): number {
    const wallOffsetMs = stampMs - stampedAt;
    const current = { ...this.#cluster };
    // Only a clock that is behind is slewed forward, and so makes the lower bound too high.
    if (stampedAt < this.#slewedUntil && wallOffsetMs < current.lowerMs) {
      current.lowerMs = Math.min(current.lowerMs, this.#slewedLowerMs - stampedAt / SLEW_DIVISOR);
    }
    let correctionMs = computeCorrectionMs(wallOffsetMs, current);
    for (const bounds of this.#earlier) {
      if (bounds.end < stampedAt) break;
      correctionMs = Math.min(correctionMs, computeCorrectionMs(wallOffsetMs, bounds));
    }
    return correctionMs;
  }

  #widenBounds(now: number): void {
    const driftMs = (now - this.#widenedAt) / DRIFT_DIVISOR;
    this.#widenedAt = now;
    for (const bounds of this.#executors) {
      bounds.lowerMs -= driftMs;
      bounds.upperMs += driftMs;
    }
  }

  #sortBounds(side: keyof Bounds): Float64Array {
    return Float64Array.from(this.#executors, (bounds) => bounds[side]).sort();
  }
}
