/** An intent or a read that has no result yet, and the rule for hedging it. */

import type { Answer } from "../answers.js";
import type { QuorateError, RejectedError } from "../errors.js";
import { MIN_HEDGE_DELAY_MS } from "./delay.js";
import type { Link } from "./link.js";

const FIRST_BACKOFF_MS = 100;
const MAX_BACKOFF_DOUBLING_COUNT = 4;
/** Hedges for mere lateness that may be unpaid, as a period of the client's calls. */
const LATE_HEDGE_BURST_MS = 100;
/** The same for a failed executor. Lateness cannot use up this larger share, which covers all calls in flight. */
const FAILURE_HEDGE_BURST_MS = 750;
/** Lateness alone never makes more copies than this. Three executors include a healthy one under two faults. */
const MAX_LATE_COPY_COUNT = 3;

export interface Copy {
  sentAt: number;
  isAcknowledged: boolean;
}

export class Call {
  /** The copies without a reply. */
  readonly waiting = new Map<Link, Copy>();
  /** The endpoints that got a copy since the last backoff. */
  triedIndexes: number[] = [];
  /** A minority can answer such an intent, so an outage does not keep it in the client. */
  isSlotBound = false;
  resendAt = 0;
  backoffCount = 0;
  /** The last pending reason or error of an intent that an executor may have taken. */
  doubt: string | undefined;
  lastError: RejectedError | undefined;
  /** The endpoint of the one resend that follows an overload. */
  overloadResendIndex: number | undefined;

  constructor(
    readonly tag: number,
    /** Every copy has these bytes, so no routing decision can make an intent land twice. */
    readonly encoded: Uint8Array,
    readonly isIntent: boolean,
    readonly expiresAt: number,
    /** After this time the call joins the backlog. */
    readonly windowEndsAt: number,
    readonly onFinish: (result: Answer | QuorateError) => void,
    /** The only endpoint that a read may go to. */
    readonly fixedIndex?: number,
  ) {}

  startBackoff(now: number): void {
    this.resendAt = now + (FIRST_BACKOFF_MS << Math.min(this.backoffCount, MAX_BACKOFF_DOUBLING_COUNT));
    this.backoffCount += 1;
    this.triedIndexes = [...this.waiting.keys()].map((link) => link.index);
  }

  /** Returns the share of the budget that a hedge may use, or undefined if the call needs no hedge. */
  findHedgeBurstMs(now: number): number | undefined {
    let onTimeCount = 0;
    let failedCount = 0;
    let hasAcknowledgedCopy = false;
    let hasUnacknowledgedFailure = false;
    let areOnTimeCopiesFar = true;
    for (const [link, { sentAt, isAcknowledged }] of this.waiting) {
      const progress = link.getProgress(sentAt, isAcknowledged, now);
      hasAcknowledgedCopy ||= isAcknowledged;
      if (progress === "on-time") {
        onTimeCount += 1;
        areOnTimeCopiesFar &&= !isAcknowledged && link.roundTripMs > MIN_HEDGE_DELAY_MS;
      } else if (progress === "failed") {
        failedCount += 1;
        hasUnacknowledgedFailure ||= !isAcknowledged;
      }
    }
    if (onTimeCount === this.waiting.size) return undefined;
    if (failedCount === this.waiting.size) return FAILURE_HEDGE_BURST_MS;
    const triedCount = this.triedIndexes.length;
    // An executor that acknowledged is alive, so its late answer gets one hedge, and none after a `pending`.
    const maxCopyCount = hasAcknowledgedCopy ? 2 : MAX_LATE_COPY_COUNT;
    const isLate = onTimeCount === 0 && this.backoffCount === 0 && triedCount - failedCount < maxCopyCount;
    // If the only other copy went far, learning that its executor has failed too would take most of the window.
    const needsSecondCopy =
      onTimeCount > 0 && hasUnacknowledgedFailure && areOnTimeCopiesFar && triedCount < MAX_LATE_COPY_COUNT;
    return isLate || needsSecondCopy ? LATE_HEDGE_BURST_MS : undefined;
  }
}
