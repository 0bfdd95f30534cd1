/** The calls without a result, their copies and their timers: hedges, resends and timeouts. */

import FlatQueue from "flatqueue";

import type { Answer } from "../answers.js";
import { createUnreachableError, InDoubtError, type QuorateError, type RejectedError } from "../errors.js";
import { Backlog, type Purpose, RetryBudget } from "./budget.js";
import type { Call, Copy } from "./call.js";
import { Health, type Link } from "./link.js";
import { type LinkTable, SCORE_TOLERANCE_MS } from "./link-table.js";

/** Past its deadline, a call is checked this often for copies at failed executors. */
const REVIEW_INTERVAL_MS = 500;

/** Counts since the client connected. */
export interface Statistics {
  /** Calls that the application started. */
  callCount: number;
  /** Copies sent while an earlier copy was overdue. */
  hedgeCount: number;
  /** Copies sent after a rejection, a `pending` or a lost connection. */
  resendCount: number;
  /** Streams that ended after they had opened. */
  disconnectCount: number;
}

export function findBestScoreMs(links: readonly Link[], now: number): number {
  return links.length > 0 ? links.reduce((scoreMs, link) => Math.min(scoreMs, link.getScoreMs(now)), Infinity) : 0;
}

/** Returns the time halfway between `expectedAt` and the last at which a hedge lands, but early enough for it. */
function getLastChanceTime(call: Call, expectedAt: number, alternativeScoreMs: number): number {
  const latest = call.deadline - alternativeScoreMs;
  return Math.min((expectedAt + latest) / 2, latest - SCORE_TOLERANCE_MS);
}

/** Returns when the next response to `copy` is expected, and when its acknowledgement is overdue. */
function getResponseTimes(call: Call, { sentAt, isAcknowledged, answerTimeMs }: Copy, link: Link, now: number) {
  if (call.kind !== "submit" || isAcknowledged) return { expectedAt: sentAt + answerTimeMs, overdueAt: Infinity };
  return { expectedAt: sentAt + link.roundTripMs, overdueAt: sentAt + link.getAcknowledgementTimeoutMs(now) };
}

export class Scheduler {
  readonly calls = new Map<number, Call>();
  readonly statistics: Statistics = { callCount: 0, hedgeCount: 0, resendCount: 0, disconnectCount: 0 };
  readonly budget = new RetryBudget();
  /** The calls that a hedge can still help; see `Call.isLive`. */
  #liveCount = 0;
  readonly #backlog = new Backlog();
  /** Tags by time. An entry is stale unless its time is its call's `reviewAt`. */
  readonly #reviews = new FlatQueue<number>();

  /** `onOutput` gets the index of an endpoint that has calls to send. */
  constructor(
    private readonly table: LinkTable,
    readonly onOutput: (index: number) => void,
  ) {}

  /** Throws `RejectedError` if no executor will take the call. */
  startCall(call: Call, now: number): void {
    if (this.table.hasPermanentError()) throw this.table.explainUnavailability();
    const fixedLink = call.fixedIndex === undefined ? undefined : this.table.findLink(call.fixedIndex);
    if (call.fixedIndex !== undefined && !fixedLink) throw this.table.explainUnavailability(call.fixedIndex);
    this.calls.set(call.tag, call);
    call.isLive = now < call.deadline;
    this.#liveCount += Number(call.isLive);
    this.statistics.callCount += 1;
    this.budget.recordCall(now);
    if (fixedLink) this.queueCopy(call, fixedLink, false, now);
    else if (!this.#sendToBestLink(call, now)) this.#holdCall(call);
  }

  finishCall(call: Call, result: Answer | QuorateError): void {
    this.calls.delete(call.tag);
    this.#liveCount -= Number(call.isLive);
    call.isBacklogged = false;
    call.onFinish(result);
  }

  endHedging(call: Call): void {
    this.#liveCount -= Number(call.isLive);
    call.isLive = false;
  }

  /** `error` is the result of a call that had no effect, and defaults to the reason that it had none. */
  expireCall(call: Call, error?: RejectedError): void {
    const reason = call.indeterminateReason ?? (call.waiting.length > 0 ? "no_reply" : undefined);
    if (reason === undefined) {
      error ??= this.table.explainUnavailability(call.fixedIndex);
      this.finishCall(call, error.isTransient ? (call.lastError ?? error) : error);
    } else if (call.kind === "read") {
      this.finishCall(call, error ?? createUnreachableError("the executor did not reply in time"));
    } else {
      this.finishCall(call, new InDoubtError(reason));
    }
  }

  getTimer(): number {
    return Math.min(this.#findNextReviewTime(), this.#backlog.getReleaseTime());
  }

  handleTimer(now: number): void {
    while (this.#findNextReviewTime() <= now) {
      const call = this.calls.get(this.#reviews.pop()!)!;
      call.reviewAt = Infinity;
      this.reviewCall(call, now);
    }
    for (const call of this.#backlog.calls) {
      if (now < this.#backlog.getReleaseTime()) return;
      if (call.isBacklogged) {
        if (!this.#sendToBestLink(call, now)) return this.#backlog.postponeRelease(now);
        this.#backlog.recordRelease(now);
      }
      this.#backlog.calls.delete(call);
    }
  }

  queueCopy(call: Call, link: Link, isCharged: boolean, now: number): void {
    const copy = {
      index: link.index,
      sentAt: now,
      scoreMs: link.getScoreMs(now),
      answerTimeMs: link.getAnswerTimeMs(),
      isAcknowledged: false,
      isCharged,
    };
    call.waiting.push(copy);
    call.tried |= 1 << link.index;
    call.isBacklogged = false;
    link.outbox.push(call);
    this.onOutput(link.index);
    this.scheduleHedge(call, copy, link, now);
  }

  /** Sends a copy to the best of `links` if the retry budget has one. */
  trySendExtraCopy(call: Call, links: readonly Link[], purpose: Purpose, now: number): boolean {
    if (!this.budget.trySpend(purpose, this.#liveCount, now)) return false;
    this.queueCopy(call, this.table.selectLink(links, now), true, now);
    return true;
  }

  scheduleHedge(call: Call, copy: Copy, link: Link, now: number): void {
    if (!call.isLive) return this.#scheduleReview(call, now + REVIEW_INTERVAL_MS);
    const { expectedAt, overdueAt } = getResponseTimes(call, copy, link, now);
    const scoreMs = findBestScoreMs(this.table.listAlternatives(call.tried), now);
    this.#scheduleReview(call, Math.min(getLastChanceTime(call, expectedAt, scoreMs), overdueAt));
  }

  /** Reviews the live calls that have no copy at a healthy executor. */
  reviewStrandedCalls(now: number): void {
    this.reviewCalls((call) => call.isLive && this.#isStranded(call, now), now);
  }

  /** The newest calls have the most of their window left, so they get the budget first. */
  reviewCalls(isAffected: (call: Call) => boolean, now: number): void {
    for (const call of [...this.calls.values()].filter(isAffected).reverse()) this.reviewCall(call, now);
  }

  reviewCall(call: Call, now: number): void {
    if (now >= call.deadline) this.endHedging(call);
    const isFixed = call.fixedIndex !== undefined;
    const copy = call.waiting.at(-1);
    if (now >= call.expiresAt || (!copy && (isFixed || this.table.hasPermanentError()))) this.expireCall(call);
    else if (isFixed) this.#scheduleReview(call, Infinity);
    else if (now < call.resendAt) this.#scheduleReview(call, call.resendAt);
    else if (copy) this.#reviewCopies(call, copy, now);
    else if ((!call.isLive && call.backoffCount === 0) || !this.#sendToBestLink(call, now)) this.#holdCall(call);
  }

  /** Hedges the call if `copy`, its newest, is overdue. */
  #reviewCopies(call: Call, copy: Copy, now: number): void {
    const link = this.table.findLink(copy.index)!;
    const { expectedAt, overdueAt } = getResponseTimes(call, copy, link, now);
    if (now >= overdueAt) link.recordOverdueAcknowledgement(copy.sentAt);
    const alternatives = this.table.listAlternatives(call.tried);
    const hasFailed = this.#isStranded(call, now);
    if (!call.isLive) {
      if (hasFailed && alternatives.length > 0) this.#holdCall(call);
      return this.#scheduleReview(call, now + REVIEW_INTERVAL_MS);
    }
    if (alternatives.length === 0) return this.#scheduleReview(call, (now + call.deadline) / 2 + SCORE_TOLERANCE_MS);
    const scoreMs = findBestScoreMs(alternatives, now);
    const lastChanceAt = getLastChanceTime(call, expectedAt, scoreMs);
    const isWorse = link.getScoreMs(now) > Math.max(scoreMs, copy.scoreMs) + SCORE_TOLERANCE_MS;
    const canLand = now + scoreMs <= call.deadline;
    let isSent = false;
    const isStranded = hasFailed || (link.stalledSince !== undefined && now >= lastChanceAt);
    if (isStranded && canLand && !call.waiting.some(({ isCharged }) => isCharged)) {
      isSent = this.trySendExtraCopy(call, alternatives, "failover", now);
    } else if (hasFailed || (canLand && (isWorse || now > expectedAt) && now >= lastChanceAt)) {
      isSent = this.trySendExtraCopy(call, alternatives, "hedge", now);
    } else if (canLand && now >= overdueAt) {
      isSent = this.trySendExtraCopy(call, alternatives, "earlyHedge", now);
    }
    if (isSent) this.statistics.hedgeCount += 1;
    else this.#scheduleReview(call, Math.min(...[overdueAt, lastChanceAt].filter((time) => time > now)));
  }

  /**
   * Sends a call of which no working executor has a copy. A failed executor gets only what the retry budget allows: the
   * other calls would pile up in its socket or its memory, and be ahead of the new ones after the outage.
   */
  #sendToBestLink(call: Call, now: number): boolean {
    const candidates = this.table.listReady(call.getWaitingMask());
    if (candidates.length === 0) return false;
    const link = this.table.selectLink(candidates, now);
    const isCharged = link.getHealth(now) === Health.Failed && !call.isSlotBound;
    if (isCharged && !this.budget.trySpend("outage", this.#liveCount, now)) return false;
    this.statistics.resendCount += Number(call.tried !== 0 || call.backoffCount > 0);
    this.queueCopy(call, link, isCharged, now);
    return true;
  }

  #isStranded(call: Call, now: number): boolean {
    return call.waiting.every(({ index }) => this.table.findLink(index)!.getHealth(now) !== Health.Healthy);
  }

  /** A live call waits for a change of an executor's health, and any other in the backlog. */
  #holdCall(call: Call): void {
    if (!call.isLive && !call.isBacklogged) {
      call.isBacklogged = true;
      this.#backlog.pushCall(call);
    }
    this.#scheduleReview(call, Infinity);
  }

  /** Replaces the call's timer. A call is also reviewed at its deadline and at its timeout. */
  #scheduleReview(call: Call, requestedTime: number): void {
    const time = Math.min(requestedTime, call.expiresAt, call.isLive ? call.deadline : Infinity);
    if (time !== call.reviewAt) this.#reviews.push(call.tag, time);
    call.reviewAt = time;
  }

  /** Discards stale entries. */
  #findNextReviewTime(): number {
    for (; this.#reviews.length > 0; this.#reviews.pop()) {
      const time = this.#reviews.peekValue()!;
      if (this.calls.get(this.#reviews.peek()!)?.reviewAt === time) return time;
    }
    return Infinity;
  }
}
