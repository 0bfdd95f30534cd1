/** The offset of the cluster's clock from the client's. */

/** A wall clock that may be this close to the cluster's is not corrected. */
const TOLERANCE_MS = 10;
/** Bounds widen by one millisecond per this many, because clocks drift and are slewed. */
const DRIFT_DIVISOR = 1_000;
const MAX_EARLIER_BOUNDS_COUNT = 64;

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
   * Earlier values of `#cluster` with the time at which its lower bound jumped ahead, the newest first. A pause of the
   * bot's machine that its clocks do not count causes such a jump.
   */
  #earlier: (Bounds & { end: number })[] = [];

  constructor(endpointCount: number) {
    this.#executors = Array.from({ length: endpointCount }, () => ({ ...this.#cluster }));
  }

  /**
   * The executor at `index` read `timeMs` between `sentAt` and `now`. A sample that contradicts that executor's bounds
   * replaces them.
   */
  recordSample(index: number, timeMs: number, sentAt: number, now: number): void {
    this.#widenBounds(now);
    const sample = { lowerMs: timeMs - now, upperMs: timeMs + 1 - sentAt };
    const lowerMs = Math.max(this.#executors[index]!.lowerMs, sample.lowerMs);
    const upperMs = Math.min(this.#executors[index]!.upperMs, sample.upperMs);
    this.#executors[index] = lowerMs <= upperMs ? { lowerMs, upperMs } : sample;
    const majorityCount = Math.floor(this.#executors.length / 2) + 1;
    const previous = { ...this.#cluster, end: now };
    if (majorityCount > 1) {
      this.#cluster.lowerMs = this.#sortBounds("lowerMs").at(-majorityCount)!;
      this.#cluster.upperMs = this.#sortBounds("upperMs")[majorityCount - 1]!;
    }
    if (previous.lowerMs !== -Infinity && this.#cluster.lowerMs > previous.lowerMs + TOLERANCE_MS) {
      this.#earlier = [previous, ...this.#earlier].slice(0, MAX_EARLIER_BOUNDS_COUNT);
    }
  }

  /**
   * Returns what to add to `stampMs`, which the wall clock showed at the monotonic time `stampedAt`. It uses the lowest
   * bound since then, which cannot extend a deadline.
   */
  getCorrectionMs(stampMs: number, stampedAt: number): number {
    const wallOffsetMs = stampMs - stampedAt;
    let correctionMs = computeCorrectionMs(wallOffsetMs, this.#cluster);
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
