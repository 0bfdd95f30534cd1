/** The calls without a result, and what happens to one when its timer fires or an executor's health changes. */

import FlatQueue from "flatqueue";

import type { Answer } from "../answers.js";
import { createUnreachableError, InDoubtError, type QuorateError, type RejectedError } from "../errors.js";
import { type Call, NO_REPLY } from "./call.js";
import type { Dispatcher } from "./dispatcher.js";
import { Health } from "./link.js";
import type { LinkTable } from "./link-table.js";

/** A call is overdue in the middle of its window, and after this time at the latest. */
const MAX_OVERDUE_DELAY_MS = 500;
/**
 * Calls past their deadline still need an answer, but must not delay those that can land. They are resent at about this
 * interval, and all of them within the period.
 */
const RESEND_INTERVAL_MS = 100;
const MAX_RESEND_PERIOD_MS = 10_000;
/** The interval divided by the golden ratio, which spreads consecutive tags evenly over any period. */
const RESEND_STRIDE_MS = 61.803;
/**
 * After a review of all calls, the next waits this long for each thousand that are not live. That bounds the time of
 * such reviews, however often the executors' health changes.
 */
const FULL_REVIEW_STEP_MS = 5;

export class Scheduler {
  readonly calls = new Map<number, Call>();
  readonly #liveCalls = new Set<Call>();
  #fullReviewAt = -Infinity;
  #isFullReviewDue = false;
  /** Tags by time. An entry is stale unless its time is its call's `reviewAt`. */
  readonly #reviews = new FlatQueue<number>();

  constructor(
    private readonly table: LinkTable,
    private readonly dispatcher: Dispatcher,
  ) {}

  /** Throws `RejectedError` if no executor will take the call. */
  startCall(call: Call, now: number): void {
    const { table, dispatcher } = this;
    if (table.hasPermanentError()) throw table.explainUnavailability();
    const fixedLink = call.fixedIndex === undefined ? undefined : table.findLink(call.fixedIndex);
    if (call.fixedIndex !== undefined && !fixedLink) throw table.explainUnavailability(call.fixedIndex);
    this.calls.set(call.tag, call);
    call.isLive = now < call.deadline;
    if (call.isLive) this.#liveCalls.add(call);
    call.overdueAt = Math.min((now + call.deadline) / 2, now + MAX_OVERDUE_DELAY_MS);
    dispatcher.budget.liveCount += Number(call.isLive);
    dispatcher.budget.recordCall();
    dispatcher.statistics.callCount += 1;
    if (fixedLink) {
      dispatcher.queueCall(call, fixedLink, now);
    } else if (!dispatcher.trySendCall(call, now)) {
      call.resendAt = now;
      return this.reviewCall(call, now);
    }
    dispatcher.sendBackups(call, now);
    this.scheduleReview(call, now);
  }

  finishCall(call: Call, result: Answer | QuorateError): void {
    this.calls.delete(call.tag);
    this.endLiveness(call);
    call.isFinished = true;
    call.onFinish(result);
  }

  endLiveness(call: Call): void {
    this.dispatcher.budget.liveCount -= Number(call.isLive);
    this.#liveCalls.delete(call);
    call.isLive = false;
  }

  /** `error` is the result of a call that had no effect, and defaults to the reason that it had none. */
  expireCall(call: Call, error?: RejectedError): void {
    const backupReason = call.expiredBackups !== 0 ? (call.lastError?.message ?? NO_REPLY) : undefined;
    const reason = call.indeterminateReason ?? backupReason ?? (call.holders !== 0 ? NO_REPLY : undefined);
    if (reason === undefined) {
      error ??= this.table.explainUnavailability(call.fixedIndex);
      this.finishCall(call, error.isTransient ? (call.lastError ?? error) : error);
    } else if (call.kind === "read") {
      this.finishCall(call, error ?? createUnreachableError("the executor did not reply in time"));
    } else {
      this.finishCall(call, new InDoubtError(reason));
    }
  }

  /** Discards stale entries, and returns the time of the earliest review. */
  getTimer(): number {
    return Math.min(this.#findReviewTime(), this.#isFullReviewDue ? this.#fullReviewAt : Infinity);
  }

  #findReviewTime(): number {
    for (; this.#reviews.length > 0; this.#reviews.pop()) {
      const time = this.#reviews.peekValue()!;
      if (this.calls.get(this.#reviews.peek()!)?.reviewAt === time) return time;
    }
    return Infinity;
  }

  handleTimer(now: number): void {
    if (this.#isFullReviewDue && now >= this.#fullReviewAt) this.handleHealthChange(now);
    while (this.#findReviewTime() <= now) {
      const call = this.calls.get(this.#reviews.pop()!)!;
      call.reviewAt = Infinity;
      this.reviewCall(call, now);
    }
  }

  /** Reviews the live calls, and those that no working executor has. The newest get the retry budget first. */
  handleHealthChange(now: number): void {
    this.table.updatePin();
    const working = this.table.getEndpoints(Health.Slow);
    this.#isFullReviewDue = now < this.#fullReviewAt;
    if (!this.#isFullReviewDue) {
      this.#fullReviewAt = now + Math.floor((this.calls.size - this.#liveCalls.size) / 1000) * FULL_REVIEW_STEP_MS;
    }
    for (const call of this.#liveCalls) {
      if (working !== 0 && call.isRetrying) call.resendAt = undefined;
    }
    const calls = this.#isFullReviewDue ? this.#liveCalls : this.calls.values();
    // An outage leaves many calls that await a resend. Only a permanent error affects those.
    const hasPermanentError = this.table.hasPermanentError();
    const due = [...calls].filter((call) => hasPermanentError || now >= (call.resendAt ?? now));
    const affected = due.filter((call) => call.isLive || !(call.waiting & working));
    for (const call of affected.reverse()) this.reviewCall(call, now);
  }

  reviewCall(call: Call, now: number): void {
    if (now >= call.deadline) this.endLiveness(call);
    if (!call.isLive) {
      call.expiredBackups |= call.backups;
      call.backups = 0;
    }
    const mayResend = call.fixedIndex === undefined;
    const isAbandoned = call.holders === 0 && (!mayResend || this.table.hasPermanentError());
    if (now >= call.expiresAt || isAbandoned) return this.expireCall(call);
    if (mayResend && now >= (call.resendAt ?? now)) {
      this.#resendCall(call, now);
      this.dispatcher.sendBackups(call, now);
      this.#hedgeOverdueCall(call, now);
    }
    this.scheduleReview(call, now);
  }

  /** Sends the call again if no working executor owes a reply to it. */
  #resendCall(call: Call, now: number): void {
    const working = this.table.getEndpoints(Health.Slow);
    // After a rejection, no peer forwards the intent, so a backup's executor replies.
    const awaitsBackup = call.backups !== 0 && call.indeterminateReason === undefined;
    const canMove = call.waiting === 0 ? !awaitsBackup : working !== 0;
    const needsCall = (call.isRetrying || canMove) && !(call.waiting & working);
    const isDue = call.isLive || call.resendAt !== undefined;
    const isUnsent = needsCall && !(isDue && this.dispatcher.trySendCall(call, now));
    // A live call that is not sent waits for a change of an executor's health.
    call.resendAt = isUnsent && !call.isLive ? this.#drawResendTime(call, now) : undefined;
  }

  #drawResendTime({ tag }: Call, now: number): number {
    const expiredCount = Math.max(1, this.calls.size - this.dispatcher.budget.liveCount);
    const periodMs = Math.min(expiredCount * RESEND_INTERVAL_MS, MAX_RESEND_PERIOD_MS);
    // Rounding must not give `now` itself, for which no review would be scheduled.
    return Math.ceil(now + periodMs - ((now + tag * RESEND_STRIDE_MS) % periodMs)) + 1;
  }

  /** Sends an extra copy of a call that is overdue and has been in one region only. */
  #hedgeOverdueCall(call: Call, now: number): void {
    if (now < call.overdueAt) return;
    call.overdueAt = Infinity;
    const isInOneRegion = call.tried !== 0 && this.table.regions.some((region) => !(call.tried & ~region));
    if (isInOneRegion) this.dispatcher.trySendExtraCopy(call, now);
  }

  /** Sets the call's timer to its next resend, the middle or the end of its window, or its timeout. */
  scheduleReview(call: Call, now: number): void {
    let time = call.expiresAt;
    if (call.resendAt !== undefined && call.resendAt > now) time = Math.min(time, call.resendAt);
    if (call.isLive) time = Math.min(time, call.overdueAt > now ? call.overdueAt : Infinity, call.deadline);
    if (time !== call.reviewAt) this.#reviews.push(call.tag, time);
    call.reviewAt = time;
  }
}
