/** The offset of the cluster's clock from the client's. */

/** A wall clock that may be this close to the cluster's is not corrected. */
const TOLERANCE_MS = 10;

/** Bounds on the cluster's time minus the monotonic clock. A step of the wall clock does not affect them. */
export class ClockOffset {
  #lowerMs = -Infinity;
  #upperMs = Infinity;

  /** An executor read `timeMs` between `sentAt` and `now`. A sample that contradicts the bounds replaces them. */
  recordSample(timeMs: number, sentAt: number, now: number): void {
    const [lowerMs, upperMs] = [timeMs - now, timeMs + 1 - sentAt];
    const isConsistent = lowerMs <= this.#upperMs && upperMs >= this.#lowerMs;
    this.#lowerMs = isConsistent ? Math.max(lowerMs, this.#lowerMs) : lowerMs;
    this.#upperMs = isConsistent ? Math.min(upperMs, this.#upperMs) : upperMs;
  }

  /** Returns what to add to a time of the wall clock. It uses the lower bound, which cannot extend a deadline. */
  getCorrectionMs(unixTimeMs: number, now: number): number {
    const wallOffsetMs = unixTimeMs - now;
    const isWrong = wallOffsetMs < this.#lowerMs - TOLERANCE_MS || wallOffsetMs > this.#upperMs + TOLERANCE_MS;
    return isWrong ? Math.floor(this.#lowerMs - wallOffsetMs) : 0;
  }
}
