/**
 * Decides which executor gets which call, and when. It has no I/O and no clock: the driver supplies both.
 *
 * This is the policy of crates/quorate-client/src/router. Times are milliseconds on a monotonic clock.
 */

import type { Answer } from "../answers.js";
import { ENCODED_PING, MAX_INTENT_BYTES, PING_TAG } from "../encoding.js";
import { createUnreachableError, InDoubtError, type QuorateError, RejectedError } from "../errors.js";
import type { ServerState } from "../generated/quorate/v1/executor_pb.js";
import { Backlog } from "./backlog.js";
import { CopyBudget } from "./budget.js";
import type { Call } from "./call.js";
import type { LinkTable } from "./link-table.js";
import { Health, Link } from "./link.js";

const MAX_BATCH_CALL_COUNT = 1_024;
/** The server's limit of 256 KiB, less a margin for one more intent. */
const MAX_BATCH_BYTES = (256 << 10) - 2 * MAX_INTENT_BYTES;
/** How often the calls are checked for timeouts, due resends and overdue answers. */
const SWEEP_INTERVAL_MS = 20;
/** The interval grows with the number of calls within their window, so that sweeps cannot saturate the event loop. */
const SWEEP_INTERVAL_PER_CALL_MS = 0.01;
/**
 * Resends after an overload that may be unpaid, as a period of the client's calls. It covers the longest round trip,
 * after which an accepted resend is refunded.
 */
const OVERLOAD_BURST_MS = 250;
/** Copies that may be unpaid during an outage, as a period of the client's calls. */
const OUTAGE_BURST_MS = 100;

/** Counts since the client connected. */
export interface Statistics {
  /** Intents and reads that the application started. */
  callCount: number;
  /** Copies sent while an earlier copy was overdue. */
  hedgeCount: number;
  /** Copies sent after a rejection, a `pending` or a lost connection. */
  resendCount: number;
  /** Streams that ended after they had opened. */
  disconnectCount: number;
}

export interface DecodedBatch {
  acknowledgedTags: readonly number[];
  replies: readonly (readonly [tag: number, reply: Answer | RejectedError])[];
  state?: ServerState;
}

export class Router {
  readonly calls = new Map<number, Call>();
  readonly statistics: Statistics = { callCount: 0, hedgeCount: 0, resendCount: 0, disconnectCount: 0 };
  /** The time at which the driver calls `handleTimer`. */
  timerAt = Infinity;
  readonly #hedgeBudget: CopyBudget;
  readonly #overloadBudget: CopyBudget;
  readonly #outageBudget: CopyBudget;
  /** The calls that are not in the backlog, oldest first. */
  readonly #liveCalls = new Set<Call>();
  readonly #backlog = new Backlog();
  #sweepAt = Infinity;

  /** `onOutput` gets the index of an endpoint for which `takeBatch` has something. */
  constructor(
    readonly table: LinkTable,
    private readonly onOutput: (index: number) => void,
    now: number,
  ) {
    this.#hedgeBudget = new CopyBudget(now);
    this.#overloadBudget = new CopyBudget(now);
    this.#outageBudget = new CopyBudget(now);
  }

  /** Without a ready executor, the call waits for one. */
  startCall(call: Call, now: number): void {
    const { table } = this;
    const { fixedIndex } = call;
    const link = fixedIndex === undefined ? this.#selectFirstLink(call, now) : table.links.get(fixedIndex);
    if (!link && fixedIndex !== undefined) throw table.explainUnavailability(fixedIndex);
    this.statistics.callCount += 1;
    this.#hedgeBudget.recordCall(now);
    this.#overloadBudget.recordCall(now);
    this.#outageBudget.recordCall(now);
    this.calls.set(call.tag, call);
    this.#liveCalls.add(call);
    if (link) this.#queueCopy(call, link, now);
    if (this.#sweepAt === Infinity) this.#sweepAt = now + SWEEP_INTERVAL_MS;
    this.timerAt = Math.min(this.timerAt, this.#sweepAt);
  }

  /** Returns the encoded calls of the next message to an endpoint. */
  takeBatch(index: number, now: number): Uint8Array[] {
    const link = this.table.links.get(index);
    if (!link) return [];
    const batch = link.takePing(now) ? [ENCODED_PING] : [];
    let byteCount = 0;
    for (const tag of link.outbox) {
      if (batch.length >= MAX_BATCH_CALL_COUNT || byteCount >= MAX_BATCH_BYTES) break;
      link.outbox.delete(tag);
      const call = this.calls.get(tag);
      if (!call) continue;
      // A read has no acknowledgement.
      call.waiting.set(link, { sentAt: now, isAcknowledged: !call.isIntent });
      if (call.isIntent) link.unacknowledged.set(tag, now);
      batch.push(call.encoded);
      byteCount += call.encoded.length;
    }
    this.timerAt = Math.min(this.timerAt, link.getAcknowledgementDueTime());
    return batch;
  }

  handleConnected(index: number, state: ServerState | undefined, roundTripMs: number, now: number): void {
    const link = new Link(index, roundTripMs, now);
    if (state) link.setState(state);
    this.table.links.set(index, link);
    this.table.errors.delete(index);
    this.onOutput(index);
    this.#reviewLiveCalls(now);
  }

  handleDisconnected(index: number, error: RejectedError, now: number): void {
    this.table.errors.set(index, error);
    const link = this.table.links.get(index);
    if (!link) return;
    this.table.links.delete(index);
    this.statistics.disconnectCount += 1;
    for (const call of this.calls.values()) {
      if (call.waiting.delete(link) && call.isIntent && !link.outbox.has(call.tag)) call.doubt = error.message;
    }
    this.#reviewLiveCalls(now);
  }

  handleBatch(index: number, { acknowledgedTags, replies, state }: DecodedBatch, now: number): void {
    const link = this.table.links.get(index);
    if (!link) return;
    const previousHealth = link.getHealth(now);
    for (const tag of acknowledgedTags) this.#handleAcknowledgement(link, tag, now);
    if (state) {
      link.setState(state);
      this.table.updatePin(now);
    }
    const hasHealthChanged = link.getHealth(now) !== previousHealth;
    for (const [tag, reply] of replies) this.#handleReply(link, tag, reply, now);
    if (hasHealthChanged) this.#reviewLiveCalls(now);
  }

  handleTimer(now: number): void {
    const links = [...this.table.links.values()];
    for (const link of links) {
      this.#reviewAcknowledgements(link, now);
      if (link.queueDuePing(now)) this.onOutput(link.index);
    }
    if (now >= this.#sweepAt) {
      this.#reviewLiveCalls(now);
      const intervalMs = Math.max(SWEEP_INTERVAL_MS, this.#liveCalls.size * SWEEP_INTERVAL_PER_CALL_MS);
      this.#reviewBacklog(intervalMs, now);
      this.#sweepAt = this.calls.size > 0 ? now + intervalMs : Infinity;
    }
    this.timerAt = Math.min(
      this.#sweepAt,
      ...links.flatMap((link) => [link.pingDueAt, link.getAcknowledgementDueTime()]),
    );
  }

  /** Ends every call: as in doubt if an executor may have taken it, and otherwise with `error`. */
  abortCalls(error: RejectedError): void {
    for (const call of this.calls.values()) this.#expireCall(call, error);
  }

  /**
   * Selects a link for a call of which no executor has a copy. Undefined makes the call wait.
   *
   * An executor that is unresponsive or has no quorum gets only a share of the intents. The others would pile up in its
   * socket or its memory, and after the outage they would all be ahead of the new ones.
   */
  #selectFirstLink(call: Call, now: number): Link | undefined {
    const link = this.table.selectLink(this.table.listReady(now), now);
    const health = link?.getHealth(now);
    const isOutage = health === Health.Unresponsive || health === Health.NoQuorum;
    const isPaced = call.isIntent && !call.isSlotBound;
    return !isPaced || !isOutage || this.#outageBudget.spendCopy(OUTAGE_BURST_MS, now) ? link : undefined;
  }

  #queueCopy(call: Call, link: Link, now: number): void {
    call.waiting.set(link, { sentAt: now, isAcknowledged: !call.isIntent });
    if (!call.triedIndexes.includes(link.index)) call.triedIndexes.push(link.index);
    link.outbox.add(call.tag);
    this.onOutput(link.index);
  }

  #handleAcknowledgement(link: Link, tag: number, now: number): void {
    if (tag === PING_TAG) {
      link.recordPong(now);
      this.timerAt = Math.min(this.timerAt, link.pingDueAt);
      return;
    }
    link.recordAcknowledgement(tag, now);
    const call = this.calls.get(tag);
    const copy = call?.waiting.get(link);
    if (copy) {
      copy.isAcknowledged = true;
      link.recordAcknowledgementDelay(copy.sentAt, now);
    }
    if (call?.overloadResendIndex === link.index) this.#overloadBudget.refundCopies(1);
  }

  #handleReply(link: Link, tag: number, reply: Answer | RejectedError, now: number): void {
    const call = this.calls.get(tag);
    const copy = call?.waiting.get(link);
    if (!call || !copy) return;
    call.waiting.delete(link);
    if (!copy.isAcknowledged) link.recordAcknowledgement(tag, now);
    if (reply instanceof RejectedError) {
      // The state that says the same may still be on its way.
      if (reply.code === "recovering") link.reportedHealth = Health.Recovering;
      if (reply.code === "stopped" && link.reportedHealth < Health.Stopped) link.reportedHealth = Health.Stopped;
      const mayHaveEffect = copy.isAcknowledged || reply.code === "unreachable";
      if (call.isIntent && (call.doubt !== undefined || mayHaveEffect)) call.doubt = reply.message;
      this.#handleError(call, reply, now);
    } else if (call.isIntent && reply.status === "pending") {
      call.doubt = reply.reason;
      call.startBackoff(now);
    } else {
      const isSample = call.isIntent && copy.isAcknowledged && reply.status === "submitted";
      if (isSample) link.recordAnswerLatency(now - copy.sentAt);
      this.#finishCall(call, reply);
    }
  }

  #handleError(call: Call, error: RejectedError, now: number): void {
    call.lastError = error;
    if (call.waiting.size > 0) return;
    // Every executor works on every intent, so an overload is likely to be general: one resend, within a budget.
    const isOverload = error.code === "overloaded" || error.code === "rate_limited";
    const isRepeatedOverload = isOverload && (call.overloadResendIndex !== undefined || call.backoffCount > 0);
    const mayResend = error.isTransient && call.fixedIndex === undefined && !isRepeatedOverload;
    const worstHealth = isOverload ? Health.Healthy : Health.Stopped;
    const link = this.table.selectLink(mayResend ? this.table.listLinks(worstHealth, now, call.triedIndexes) : [], now);
    if (link && (!isOverload || this.#overloadBudget.spendCopy(OVERLOAD_BURST_MS, now))) {
      if (isOverload) call.overloadResendIndex = link.index;
      this.statistics.resendCount += 1;
      this.#queueCopy(call, link, now);
    } else if (call.doubt !== undefined || (mayResend && error.code === "recovering")) {
      call.startBackoff(now);
    } else {
      this.#finishCall(call, error);
    }
  }

  #reviewAcknowledgements(link: Link, now: number): void {
    for (const [tag, sentAt] of link.unacknowledged) {
      if (now < sentAt + link.getReplyTimeoutMs(false)) return;
      link.unacknowledged.delete(tag);
      const call = this.calls.get(tag);
      if (!call) continue;
      link.recordOverdueAcknowledgement(now);
      this.#reviewCall(call, now);
    }
  }

  #reviewLiveCalls(now: number): void {
    this.table.updatePin(now);
    // The newest calls have the most of their window left, so they get the budget first.
    for (const call of [...this.#liveCalls].reverse()) {
      if (now >= call.windowEndsAt && now < call.expiresAt) {
        this.#liveCalls.delete(call);
        this.#backlog.calls.add(call);
      } else {
        this.#reviewCall(call, now);
      }
    }
  }

  #reviewBacklog(intervalMs: number, now: number): void {
    const backlog = this.#backlog;
    const [reviewCount, maxCopyCount] = backlog.planSweep(intervalMs);
    backlog.sentCount = 0;
    let reviewedCount = 0;
    for (const call of backlog.calls) {
      if (reviewedCount++ === reviewCount) break;
      backlog.calls.delete(call);
      backlog.calls.add(call);
      if (backlog.sentCount < maxCopyCount || now >= call.expiresAt) {
        backlog.sentCount += Number(this.#reviewCall(call, now));
      }
    }
  }

  /** Returns whether it has queued a copy. */
  #reviewCall(call: Call, now: number): boolean {
    const { table } = this;
    const isFixed = call.fixedIndex !== undefined;
    if (now >= call.expiresAt || (isFixed && call.waiting.size === 0)) {
      this.#expireCall(call, call.lastError ?? table.explainUnavailability(call.fixedIndex));
      return false;
    }
    if (isFixed || now < call.resendAt) return false;
    if (call.waiting.size === 0) {
      const link = this.#selectFirstLink(call, now);
      if (!link) return false;
      if (call.triedIndexes.length > 0 || call.backoffCount > 0) this.statistics.resendCount += 1;
      this.#queueCopy(call, link, now);
      return true;
    }
    const burstMs = call.findHedgeBurstMs(now);
    if (burstMs === undefined) return false;
    const candidates = table.listLinks(Health.Healthy, now, call.triedIndexes);
    const link =
      candidates.length > 0 && this.#hedgeBudget.spendCopy(burstMs, now) && table.selectLink(candidates, now);
    if (!link) return false;
    this.statistics.hedgeCount += 1;
    this.#queueCopy(call, link, now);
    return true;
  }

  #expireCall(call: Call, error: RejectedError): void {
    const isWaiting = call.waiting.size > 0;
    if (call.isIntent && (call.doubt !== undefined || isWaiting)) {
      this.#finishCall(call, new InDoubtError(call.doubt ?? "no_reply"));
    } else {
      this.#finishCall(call, isWaiting ? createUnreachableError("the executor did not reply") : error);
    }
  }

  #finishCall(call: Call, result: Answer | QuorateError): void {
    this.calls.delete(call.tag);
    this.#liveCalls.delete(call);
    this.#backlog.calls.delete(call);
    for (const link of call.waiting.keys()) link.outbox.delete(call.tag);
    call.onFinish(result);
  }
}
