/** The limits on extra copies, which keep an overload or an outage from multiplying the traffic. */

import type { Call } from "./call.js";

/** This many new calls restore one copy. */
const CALLS_PER_COPY = 10;
/** The budget is full again after this time without a copy. */
const RESET_PERIOD_MS = 2_000;
/** The default window, so that the calls of one period are about as many as can be live. */
const RATE_PERIOD_MS = 300;
/** The largest backlog since it was last empty is resent within this time, so the rate follows the client's own. */
const BACKLOG_PERIOD_MS = 10_000;
const MAX_BACKLOG_INTERVAL_MS = 100;
/** How far a late timer may catch up. */
const MAX_BACKLOG_BURST_MS = 20;

/**
 * Why a copy is sent. The more certain a miss is without it, the more of the budget it may use. An early hedge only saves
 * time. An executor can fail with one window of calls, and gets as many again before a hedge has shown that. A failover is
 * the last chance of a call whose executor has failed or is silent, and so gets no further calls.
 */
export type Purpose = "earlyHedge" | "outage" | "hedge" | "retry" | "failover";
const COPIES_PER_CALL = { outage: 1, hedge: 2, retry: 3, failover: Infinity };

/** A token bucket for hedges and retries. A copy that lands the intent is refunded, so only useless copies drain it. */
export class RetryBudget {
  /** In units of one call. */
  #usedTokenCount = 0;
  #spentAt = -Infinity;
  /** The index of the present `RATE_PERIOD_MS`, and the calls in that period and in the one before it. */
  #periodIndex = 0;
  #callCount = 0;
  #previousCallCount = 0;

  recordCall(now: number): void {
    const periodIndex = Math.floor(now / RATE_PERIOD_MS);
    if (periodIndex !== this.#periodIndex) {
      this.#previousCallCount = periodIndex === this.#periodIndex + 1 ? this.#callCount : 0;
      this.#periodIndex = periodIndex;
      this.#callCount = 0;
    }
    this.#callCount += 1;
    this.#usedTokenCount = Math.max(0, this.#usedTokenCount - 1);
  }

  refundCopy(): void {
    this.#usedTokenCount = Math.max(0, this.#usedTokenCount - CALLS_PER_COPY);
  }

  /** The bucket's size follows the client's traffic, and lets a single call get past two failures. */
  trySpend(purpose: Purpose, liveCount: number, now: number): boolean {
    const callCount = Math.max(liveCount, this.#callCount, this.#previousCallCount);
    const capacity = purpose === "earlyHedge" ? Math.ceil(liveCount / 3) : COPIES_PER_CALL[purpose] * callCount + 1;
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
