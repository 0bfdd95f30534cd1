/** A call that has no result yet. */

import type { Answer } from "../answers.js";
import { replaceDefaultPin } from "../encoding.js";
import type { QuorateError, RejectedError } from "../errors.js";
import type { Provisional } from "../generated/quorate/v1/preview_pb.js";

export const NO_REPLY = "no_reply";
const FIRST_BACKOFF_MS = 100;
const MAX_BACKOFF_DOUBLING_COUNT = 4;
/** With less of its window left, an executor accepts an intent without a quorum, and other rejections are not retried. */
const MIN_RETRY_WINDOW_MS = 1_500;
const RETRY_INTERVAL_MS = 200;
/** With many live calls the interval grows, so that the client retries at most 5,000 per second. */
const RETRY_INTERVAL_PER_CALL_MS = 0.2;
/** The codes of an executor that has not caught up after an outage. */
const OUTAGE_CODES = ["stale_feed", "ledger_unavailable", "recovering"];

/** A read ends with any answer. The others are followed until the answer is final. */
export type Kind = "submit" | "settle" | "read";

/** Bit `index` is set for each endpoint of the set. */
export type EndpointMask = number;

export class Call {
  /** The endpoints that owe a reply. */
  waiting: EndpointMask = 0;
  /** The endpoints that have a backup and have not acknowledged it. They may never reply. */
  backups: EndpointMask = 0;
  /** The endpoints that were in `backups` at the deadline. Each leaves the call in doubt until it rejects it. */
  expiredBackups: EndpointMask = 0;
  /** The endpoints that got the call after its deadline, when no backup could be accepted any more. */
  lateCalls: EndpointMask = 0;
  /** The endpoints that got the call or a backup since the last backoff. */
  tried: EndpointMask = 0;
  /** Those of `tried` whose copy counts toward those that a live intent needs. */
  counted: EndpointMask = 0;
  /** The first call may be delayed on its stream, and counts as no copy. */
  reliesOnDatagrams = false;
  /** The endpoints whose copy was charged to the retry budget. */
  charged: EndpointMask = 0;
  /** The intent's pin, named or not. It tells an invalid pin from an executor that lags. */
  pinnedSlot: number | undefined;
  hasDefaultPin = false;
  /** The only endpoint that a read may go to. */
  fixedIndex: number | undefined;
  allowsBackups = true;
  overdueAt = Infinity;
  reviewAt = Infinity;
  /** The call is not sent again before this time. Without one, a call past its deadline first draws one. */
  resendAt: number | undefined;
  backoffCount = 0;
  /** The call has waited for a quorum. All such calls start together, so it also retries an overload. */
  hasMetOutage = false;
  /** The next call is a retry, which takes no budget and waits for no backup. */
  isRetrying = false;
  /** Set once an executor may have taken the call: the last pending reason or error. */
  indeterminateReason: string | undefined;
  lastError: RejectedError | undefined;
  provisional: Provisional | undefined;
  onProvisional: ((provisional: Provisional) => void) | undefined;
  /** The call is unfinished, has no provisional result, and its deadline has not passed. */
  isLive = false;
  isFinished = false;

  constructor(
    readonly tag: number,
    public encoded: Uint8Array,
    readonly kind: Kind,
    readonly deadline: number,
    readonly expiresAt: number,
    readonly onFinish: (result: Answer | QuorateError) => void,
  ) {}

  /** The endpoints that have a copy and have not replied. */
  get holders(): EndpointMask {
    return this.waiting | this.backups;
  }

  /** Whether an executor that owes no reply may have taken the call. */
  get isInDoubt(): boolean {
    return this.indeterminateReason !== undefined || this.expiredBackups !== 0;
  }

  /** The endpoints whose expired backups alone keep a permanent error or a missing lookup table from ending the call. */
  get unconfirmedBackups(): EndpointMask {
    const isRejected = this.lastError?.isTransient === false || this.lastError?.code === "lookup_table_unavailable";
    return isRejected && this.indeterminateReason === undefined ? this.expiredBackups : 0;
  }

  startBackoff(now: number): void {
    this.resendAt = now + (FIRST_BACKOFF_MS << Math.min(this.backoffCount, MAX_BACKOFF_DOUBLING_COUNT));
    this.backoffCount += 1;
    this.#forgetRejections();
  }

  /** Returns whether `error` belongs to an outage that may end within the window. */
  recordOutageError({ code, isTransient }: RejectedError, now: number): boolean {
    const lacksQuorum = code === "no_quorum";
    this.hasMetOutage ||= lacksQuorum;
    const isRetryable = OUTAGE_CODES.includes(code) || (this.hasMetOutage && isTransient && code !== "stopped");
    return this.kind === "submit" && (lacksQuorum || (isRetryable && now + MIN_RETRY_WINDOW_MS < this.deadline));
  }

  startRetryDelay(liveCount: number, now: number): void {
    const retryAt = Math.min(this.deadline - MIN_RETRY_WINDOW_MS, now + liveCount * RETRY_INTERVAL_PER_CALL_MS);
    this.resendAt = Math.max(retryAt, now + RETRY_INTERVAL_MS);
    this.isRetrying = true;
    this.#forgetRejections();
  }

  /** Replaces the default pin, unless an executor may have started the intent with the previous one. */
  renewDefaultPin(pinSlot: number): void {
    const isUnstarted = this.waiting === 0 && this.indeterminateReason === undefined;
    if (!this.hasDefaultPin || pinSlot === this.pinnedSlot || !isUnstarted) return;
    this.encoded = replaceDefaultPin(this.encoded, pinSlot);
    this.pinnedSlot = pinSlot;
  }

  #forgetRejections(): void {
    this.tried = this.holders;
    this.counted &= this.tried;
  }
}
