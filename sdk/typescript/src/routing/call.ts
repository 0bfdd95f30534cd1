/** A call that has no result yet. */

import type { Answer } from "../answers.js";
import type { QuorateError, RejectedError } from "../errors.js";
import type { Provisional } from "../generated/quorate/v1/preview_pb.js";

export const NO_REPLY = "no_reply";
const FIRST_BACKOFF_MS = 100;
const MAX_BACKOFF_DOUBLING_COUNT = 4;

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
  /** The only endpoint that a read may go to. */
  fixedIndex: number | undefined;
  allowsBackups = true;
  overdueAt = Infinity;
  reviewAt = Infinity;
  /** The call is not sent again before this time. Without one, a call past its deadline first draws one. */
  resendAt: number | undefined;
  backoffCount = 0;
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
    readonly encoded: Uint8Array,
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
    this.tried = this.holders;
    this.counted &= this.tried;
  }
}
