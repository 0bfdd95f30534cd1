/** How long an executor takes to acknowledge, beyond the round trip. */

/** An acknowledgement is overdue at least this long after the round trip. */
export const MIN_HEDGE_DELAY_MS = 3;
/** A hedge through another region still lands within the default window after this delay. */
const MAX_HEDGE_DELAY_MS = 100;
/** A longer delay comes from a pause or an outage, and says nothing about the next acknowledgement. */
const MAX_LOAD_DELAY_MS = 200;
/** A delay above this is sustained once it has lasted for `SUSTAINED_DURATION_MS`, which a burst of load does not. */
const LATE_DELAY_MS = 20;
const SUSTAINED_DURATION_MS = 250;
/** A delay counts for one to two periods in the hedge delay, and for one period as a sustained delay. */
const PERIOD_MS = 1_000;

export class DelayEstimate {
  #periodStartedAt: number;
  #maxDelayMs = 0;
  #previousMaxDelayMs = 0;
  /** The arrival of the first of the consecutive acknowledgements that exceeded `LATE_DELAY_MS`. */
  #lateSince = Infinity;
  #sustainedDelayMs = 0;
  #sustainedUntil = -Infinity;

  constructor(now: number) {
    this.#periodStartedAt = now;
  }

  recordDelay(delayMs: number, sentAt: number, now: number): void {
    const elapsedMs = now - this.#periodStartedAt;
    if (elapsedMs >= PERIOD_MS) {
      this.#previousMaxDelayMs = elapsedMs < 2 * PERIOD_MS ? this.#maxDelayMs : 0;
      [this.#periodStartedAt, this.#maxDelayMs] = [now, 0];
    }
    if (delayMs <= MAX_LOAD_DELAY_MS) this.#maxDelayMs = Math.max(this.#maxDelayMs, delayMs);
    if (delayMs <= LATE_DELAY_MS) {
      this.#lateSince = Infinity;
      this.#sustainedUntil = -Infinity;
      return;
    }
    this.#lateSince = Math.min(this.#lateSince, now);
    if (sentAt >= this.#lateSince + SUSTAINED_DURATION_MS) {
      [this.#sustainedDelayMs, this.#sustainedUntil] = [delayMs, now + PERIOD_MS];
    }
  }

  /** A hedge is useless while delays of this length are common, and adds load when executors are slow. */
  getHedgeDelayMs(): number {
    const maxDelayMs = Math.max(this.#maxDelayMs, this.#previousMaxDelayMs);
    return Math.min(Math.max(2 * maxDelayMs, MIN_HEDGE_DELAY_MS), MAX_HEDGE_DELAY_MS);
  }

  /** Returns 0 unless the delay is sustained. */
  getSustainedDelayMs(now: number): number {
    return now < this.#sustainedUntil ? this.#sustainedDelayMs : 0;
  }
}
