/** A call that has no result yet. */

import type { Answer } from "../answers.js";
import type { QuorateError, RejectedError } from "../errors.js";
import type { Provisional } from "../generated/quorate/v1/preview_pb.js";

const FIRST_BACKOFF_MS = 100;
const MAX_BACKOFF_DOUBLING_COUNT = 4;

/** A read ends with any answer. The others are followed until the answer is final. */
export type Kind = "submit" | "settle" | "read";

export interface Copy {
  readonly index: number;
  sentAt: number;
  /** The executor's score and answer time at that time. A growing queue must not raise them. */
  readonly scoreMs: number;
  readonly answerTimeMs: number;
  isAcknowledged: boolean;
  /** It was charged to the retry budget. */
  readonly isCharged: boolean;
}

export class Call {
  /** The copies without a reply, oldest first. */
  waiting: Copy[] = [];
  /** A bit mask of the endpoints that got a copy since the last backoff. */
  tried = 0;
  /** A minority can answer for a slot-bound id, so an outage does not keep such a call in the client. */
  isSlotBound = false;
  /** The intent's pin, named or not. It tells an invalid pin from an executor that lags. */
  pinnedSlot: number | undefined;
  /** The only endpoint that a read may go to. */
  fixedIndex: number | undefined;
  reviewAt = Infinity;
  resendAt = -Infinity;
  backoffCount = 0;
  /** The last pending reason or error of a call that an executor may have taken. */
  indeterminateReason: string | undefined;
  lastError: RejectedError | undefined;
  provisional: Provisional | undefined;
  onProvisional: ((provisional: Provisional) => void) | undefined;
  /** The call is unfinished, has no provisional result, and its deadline has not passed. */
  isLive = false;
  isBacklogged = false;

  constructor(
    readonly tag: number,
    readonly encoded: Uint8Array,
    readonly kind: Kind,
    readonly deadline: number,
    readonly expiresAt: number,
    readonly onFinish: (result: Answer | QuorateError) => void,
  ) {}

  findCopy(index: number): Copy | undefined {
    return this.waiting.find((copy) => copy.index === index);
  }

  removeCopy(index: number): Copy | undefined {
    const copy = this.findCopy(index);
    if (copy) this.waiting = this.waiting.filter((other) => other !== copy);
    return copy;
  }

  getWaitingMask(): number {
    return this.waiting.reduce((mask, copy) => mask | (1 << copy.index), 0);
  }

  startBackoff(now: number): void {
    this.resendAt = now + (FIRST_BACKOFF_MS << Math.min(this.backoffCount, MAX_BACKOFF_DOUBLING_COUNT));
    this.backoffCount += 1;
    this.tried = this.getWaitingMask();
  }
}
