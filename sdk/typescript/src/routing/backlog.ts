/** The intents whose window has passed. They still need an answer, but must not delay the intents that can land. */

import type { Call } from "./call.js";

/** The largest backlog since it was last empty is resent within this time, so the rate follows the client's own. */
const RESEND_PERIOD_MS = 10_000;
/** The rate rises over this time, because connections and executors are cold after an outage. */
const RAMP_PERIOD_MS = 2_000;
const MIN_COPY_COUNT = 2;
/** Each intent is checked once in this time, at least. */
const REVIEW_PERIOD_MS = 1_000;
const MIN_REVIEW_COUNT = 256;

export class Backlog {
  /** In the order of their next check. */
  readonly calls = new Set<Call>();
  /** The copies that the last sweep sent. */
  sentCount = 0;
  #maxSize = 0;

  /** Returns how many intents one sweep checks and how many copies it may send. */
  planSweep(intervalMs: number): [reviewCount: number, copyCount: number] {
    const { size } = this.calls;
    this.#maxSize = size > 0 ? Math.max(this.#maxSize, size) : 0;
    const scale = (count: number, periodMs: number) => Math.ceil((count * intervalMs) / periodMs);
    const fullCount = scale(this.#maxSize, RESEND_PERIOD_MS);
    const copyCount = Math.max(Math.min(fullCount, this.sentCount + scale(fullCount, RAMP_PERIOD_MS)), MIN_COPY_COUNT);
    return [Math.min(Math.max(scale(size, REVIEW_PERIOD_MS), MIN_REVIEW_COUNT, copyCount), size), copyCount];
  }
}
