/** The limits on extra copies, which keep an overload or an outage from multiplying the traffic. */

import type { Call } from "./call.js";

/** This many new calls restore one copy. */
const CALLS_PER_COPY = 10;
/** The budget is full again after this time without a copy. */
const RESET_PERIOD_MS = 2_000;
/** The largest backlog since it was last empty is resent within this time, so the rate follows the client's own. */
const BACKLOG_PERIOD_MS = 10_000;
const MAX_BACKLOG_INTERVAL_MS = 100;
/** How far a late timer may catch up. */
const MAX_BACKLOG_BURST_MS = 20;

/** A token bucket for hedges and retries. A copy that lands the intent is refunded, so only useless copies drain it. */
export class RetryBudget {
  /** In units of one call. */
  #usedTokenCount = 0;
  #spentAt = -Infinity;

  recordCall(): void {
    this.#usedTokenCount = Math.max(0, this.#usedTokenCount - 1);
  }

  refundCopy(): void {
    this.#usedTokenCount = Math.max(0, this.#usedTokenCount - CALLS_PER_COPY);
  }

  /** Takes one copy from a bucket that holds `capacity` copies. */
  trySpend(capacity: number, now: number): boolean {
    if (now >= this.#spentAt + RESET_PERIOD_MS) this.#usedTokenCount = 0;
    if (this.#usedTokenCount + CALLS_PER_COPY > capacity * CALLS_PER_COPY) return false;
    this.#usedTokenCount += CALLS_PER_COPY;
    this.#spentAt = now;
    return true;
  }
}

/** The calls past their deadline that need a copy. They still need an answer, but must not delay those that can land. */
export class Backlog {
  /** It may hold calls that have left the backlog. */
  readonly calls = new Set<Call>();
  #maxLength = 0;
  #releaseAt = -Infinity;

  pushCall(call: Call): void {
    this.#maxLength = this.calls.size > 0 ? Math.max(this.#maxLength, this.calls.size + 1) : 1;
    this.calls.add(call);
  }

  getReleaseTime(): number {
    return this.calls.size > 0 ? this.#releaseAt : Infinity;
  }

  recordRelease(now: number): void {
    const intervalMs = Math.min(BACKLOG_PERIOD_MS / this.#maxLength, MAX_BACKLOG_INTERVAL_MS);
    this.#releaseAt = Math.max(this.#releaseAt, now - MAX_BACKLOG_BURST_MS) + intervalMs;
  }

  postponeRelease(now: number): void {
    this.#releaseAt = now + MAX_BACKLOG_INTERVAL_MS;
  }
}
