/** The limit on extra copies, which keeps an overload or an outage from multiplying the traffic. */

/** This many new calls restore one copy. */
const CALLS_PER_COPY = 10;
/** The budget is full again after this time without a copy. */
const RESET_PERIOD_MS = 2_000;

/** A token bucket. A copy that lands its intent is refunded, so only useless copies drain it. */
export class RetryBudget {
  /** The number of calls that can still land; see `Call.isLive`. A full bucket holds a copy for each, and one more. */
  liveCount = 0;
  /** In units of one call. */
  #usedTokenCount = 0;
  #spentAt = -Infinity;

  recordCall(): void {
    this.#usedTokenCount = Math.max(0, this.#usedTokenCount - 1);
  }

  refundCopy(): void {
    this.#usedTokenCount = Math.max(0, this.#usedTokenCount - CALLS_PER_COPY);
  }

  trySpend(now: number): boolean {
    if (now >= this.#spentAt + RESET_PERIOD_MS) this.#usedTokenCount = 0;
    if (this.#usedTokenCount > this.liveCount * CALLS_PER_COPY) return false;
    this.#usedTokenCount += CALLS_PER_COPY;
    this.#spentAt = now;
    return true;
  }
}
