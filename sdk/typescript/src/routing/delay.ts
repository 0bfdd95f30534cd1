/** How long an executor takes to acknowledge, beyond the round trip. */

/** An acknowledgement is overdue at least this long after the round trip. */
export const MIN_HEDGE_DELAY_MS = 3;
/** A hedge through another region still lands within the default window after this delay. */
export const MAX_HEDGE_DELAY_MS = 100;
/** A longer delay comes from a pause or an outage, and says nothing about the next acknowledgement. */
const MAX_LOAD_DELAY_MS = 200;
/** A delay counts for one to two periods. */
const PERIOD_MS = 1_000;

/** A late acknowledgement outweighs this many timely ones. The hedge budget covers one intent in ten. */
const LATE_WEIGHT = 9;
/** Lateness is sustained if it also affects an intent that was sent this much later, which one stall does not. */
const SUSTAINED_DURATION_MS = 250;
/** How long sustained lateness counts after the last late acknowledgement. */
const HOLD_DURATION_MS = 2_000;

/** Follows the longest recent delay. A hedge is useless while such delays are common, and adds load. */
export class HedgeDelay {
  #periodStartedAt: number;
  #maxDelayMs = 0;
  #previousMaxDelayMs = 0;

  constructor(now: number) {
    this.#periodStartedAt = now;
  }

  recordDelay(delayMs: number, now: number): void {
    const elapsedMs = now - this.#periodStartedAt;
    if (elapsedMs >= PERIOD_MS) {
      this.#previousMaxDelayMs = elapsedMs < 2 * PERIOD_MS ? this.#maxDelayMs : 0;
      [this.#periodStartedAt, this.#maxDelayMs] = [now, 0];
    }
    if (delayMs <= MAX_LOAD_DELAY_MS) this.#maxDelayMs = Math.max(this.#maxDelayMs, delayMs);
  }

  getDelayMs(): number {
    const maxDelayMs = Math.max(this.#maxDelayMs, this.#previousMaxDelayMs);
    return Math.min(Math.max(2 * maxDelayMs, MIN_HEDGE_DELAY_MS), MAX_HEDGE_DELAY_MS);
  }
}

/** Detects that a share of the acknowledgements keeps being late. One starved shard delays only its own intents. */
export class Lateness {
  /** Positive while more than one acknowledgement in ten has been late since `#startedAt`. */
  #score = 0;
  #startedAt = -Infinity;
  #lastLateAt = -Infinity;
  #sustainedUntil = -Infinity;

  recordAcknowledgement(isLate: boolean, sentAt: number, now: number): void {
    if (!isLate) {
      this.#score = Math.max(this.#score - 1, 0);
      return;
    }
    if (this.#score === 0 || now >= this.#lastLateAt + 2 * HOLD_DURATION_MS) [this.#score, this.#startedAt] = [0, now];
    this.#score += LATE_WEIGHT;
    this.#lastLateAt = now;
    if (sentAt >= this.#startedAt + SUSTAINED_DURATION_MS) this.#sustainedUntil = now + HOLD_DURATION_MS;
  }

  isSustained(now: number): boolean {
    return now < this.#sustainedUntil;
  }
}
