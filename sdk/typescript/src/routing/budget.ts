/** The limit on extra copies, which keeps a general overload from multiplying the traffic. */

/** Each new call pays for this share of an extra copy. */
const COPIES_PER_CALL = 0.1;
/** Time pays as well, so that a client with a low rate always has copies. */
const COPIES_PER_MS = 0.002;
/** The call rate that is assumed at least, so that a client's first burst can be hedged. */
const MIN_CALLS_PER_MS = 0.5;
const RATE_PERIOD_MS = 250;

/** A leaky bucket whose size follows the client's rate. */
export class CopyBudget {
  #unpaidCount = 0;
  #paidAt: number;
  #periodStartedAt: number;
  #callCount = 0;
  #previousCallCount = 0;

  constructor(now: number) {
    this.#paidAt = this.#periodStartedAt = now;
  }

  recordCall(now: number): void {
    if (now >= this.#periodStartedAt + RATE_PERIOD_MS) {
      [this.#periodStartedAt, this.#previousCallCount, this.#callCount] = [now, this.#callCount, 0];
    }
    this.#callCount += 1;
    this.refundCopies(COPIES_PER_CALL);
  }

  refundCopies(copyCount: number): void {
    this.#unpaidCount = Math.max(this.#unpaidCount - copyCount, 0);
  }

  /** Returns false, and spends nothing, if the unpaid copies already equal the calls of `burstMs`. */
  spendCopy(burstMs: number, now: number): boolean {
    this.refundCopies((now - this.#paidAt) * COPIES_PER_MS);
    this.#paidAt = now;
    const callsPerMs = Math.max(Math.max(this.#callCount, this.#previousCallCount) / RATE_PERIOD_MS, MIN_CALLS_PER_MS);
    const isAllowed = this.#unpaidCount < callsPerMs * burstMs;
    if (isAllowed) this.#unpaidCount += 1;
    return isAllowed;
  }
}
