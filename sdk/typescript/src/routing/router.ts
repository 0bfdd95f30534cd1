/**
 * Decides which executor gets which call, and when, by the rules of crates/quorate-client/src/router. It has no I/O and
 * no clock; times are milliseconds on any monotonic clock.
 */

import { equals } from "@bufbuild/protobuf";

import type { Answer } from "../answers.js";
import type { DecodedBatch } from "../decoding.js";
import { ENCODED_PING, MAX_INTENT_BYTES, PING_TAG } from "../encoding.js";
import { RejectedError } from "../errors.js";
import type { ProvisionalReply } from "../generated/quorate/v1/executor_pb.js";
import { ProvisionalSchema } from "../generated/quorate/v1/preview_pb.js";
import type { Call, Copy } from "./call.js";
import { ClockOffset } from "./clock.js";
import { Link } from "./link.js";
import { LinkTable } from "./link-table.js";
import { findBestScoreMs, Scheduler } from "./scheduler.js";

const MAX_BATCH_CALL_COUNT = 1_024;
/** The margin holds one more intent. */
const MAX_BATCH_BYTES = (256 << 10) - 2 * MAX_INTENT_BYTES;
const MAX_PIN_LEAD_SLOTS = 16;

export class Router {
  readonly table: LinkTable;
  readonly scheduler: Scheduler;
  readonly clockOffset: ClockOffset;
  readonly #pingIntervalMs: number;

  /** `seed` sets the first endpoint and the interval between pings, which must differ between clients. */
  constructor(regions: string[], homeRegion: string | undefined, seed: number, onOutput: (index: number) => void) {
    this.table = new LinkTable(regions, homeRegion, seed);
    this.scheduler = new Scheduler(this.table, onOutput);
    this.clockOffset = new ClockOffset(regions.length);
    this.#pingIntervalMs = 2_000 + (seed % 4_000);
  }

  /** Returns the calls of the next message to an endpoint. */
  takeBatch(index: number, now: number): Uint8Array[] {
    const link = this.table.findLink(index);
    if (!link) return [];
    const batch = link.isPingQueued ? [ENCODED_PING] : [];
    if (link.isPingQueued) Object.assign(link, { isPingQueued: false, pingSentAt: now });
    let freeBytes = MAX_BATCH_BYTES;
    let takenCount = 0;
    for (const call of link.outbox) {
      if (freeBytes <= 0 || batch.length === MAX_BATCH_CALL_COUNT) break;
      takenCount += 1;
      if (!this.scheduler.calls.has(call.tag)) continue;
      call.findCopy(index)!.sentAt = now;
      freeBytes -= call.encoded.length;
      batch.push(call.encoded);
    }
    link.outbox = link.outbox.slice(takenCount);
    return batch;
  }

  /** Returns the time at which the driver calls `handleTimer`. */
  getTimer(): number {
    return this.table.links.reduce((time, link) => Math.min(time, link.pingDueAt), this.scheduler.getTimer());
  }

  handleTimer(now: number): void {
    this.scheduler.handleTimer(now);
    for (const link of this.table.links.filter(({ pingDueAt }) => now >= pingDueAt)) {
      Object.assign(link, { pingDueAt: Infinity, isPingQueued: true });
      this.scheduler.onOutput(link.index);
    }
  }

  handleConnected(index: number, firstBatch: DecodedBatch, openedAt: number, now: number): void {
    const link = new Link(index, now - openedAt);
    if (firstBatch.state) link.updateState(firstBatch.state);
    this.table.links = [...this.table.links, link].sort((left, right) => left.index - right.index);
    this.table.connectionErrors.delete(index);
    this.scheduler.onOutput(index);
    this.#recordClusterTime(link, firstBatch, openedAt, now);
    this.table.updatePin(now);
    this.scheduler.reviewStrandedCalls(now);
  }

  /** Reports that a stream has ended or did not open. */
  handleDisconnected(index: number, error: RejectedError, now: number): void {
    this.table.connectionErrors.set(index, error);
    const link = this.table.findLink(index);
    if (!link) return;
    this.table.links = this.table.links.filter((other) => other !== link);
    this.scheduler.statistics.disconnectCount += 1;
    const unsentCalls = new Set(link.outbox);
    for (const call of this.scheduler.calls.values()) {
      const copy = call.removeCopy(index);
      // An executor that ends a stream with an error code has first replied to every call that it took.
      const mayHaveEffect = copy && !unsentCalls.has(call) && (error.isTransient || copy.isAcknowledged);
      if (mayHaveEffect && call.kind !== "read") call.indeterminateReason = error.message;
    }
    this.table.updatePin(now);
    const isPermanent = this.table.hasPermanentError();
    this.scheduler.reviewCalls((call) => call.waiting.length === 0 && (isPermanent || !call.isBacklogged), now);
  }

  handleBatch(index: number, batch: DecodedBatch, now: number): void {
    const link = this.table.findLink(index);
    if (!link) return;
    const previousHealth = link.getHealth(now);
    if (batch.state) link.updateState(batch.state);
    if (batch.acknowledgedTags.length > 0) link.recordResponse(now);
    for (const tag of batch.acknowledgedTags) {
      if (tag === PING_TAG) {
        link.recordPong(this.#pingIntervalMs, now);
        this.#recordClusterTime(link, batch, link.pingSentAt, now);
      } else {
        this.#handleAcknowledgement(link, tag, now);
      }
    }
    for (const reply of batch.provisionalReplies ?? []) this.#handleProvisional(link, reply, now);
    for (const [tag, reply] of batch.replies) {
      const call = this.scheduler.calls.get(tag);
      const copy = call?.removeCopy(index);
      // The answer to an acknowledged call does not show that the executor still receives new ones.
      if (!copy?.isAcknowledged) link.recordResponse(now);
      if (call && copy) this.#handleReply(call, copy, link, reply, now);
    }
    if (batch.state) this.table.updatePin(now);
    if (link.getHealth(now) !== previousHealth) this.scheduler.reviewStrandedCalls(now);
  }

  #recordClusterTime(link: Link, { timeMs }: DecodedBatch, sentAt: number, now: number): void {
    if (timeMs !== undefined) this.clockOffset.recordSample(link.index, timeMs, sentAt, now);
  }

  #handleAcknowledgement(link: Link, tag: number, now: number): void {
    const call = this.scheduler.calls.get(tag);
    const copy = call?.findCopy(link.index);
    if (!call || !copy) return;
    copy.isAcknowledged = true;
    link.recordAcknowledgement(copy.sentAt, now);
    if (copy === call.waiting.at(-1)) this.scheduler.scheduleHedge(call, copy, link, now);
  }

  #handleReply(call: Call, copy: Copy, link: Link, reply: Answer | RejectedError, now: number): void {
    if (reply instanceof RejectedError) return this.#handleError(call, copy, link, reply, now);
    if (reply.status === "pending" && call.kind !== "read") {
      call.indeterminateReason = reply.reason;
      return this.#backOff(call, now);
    }
    this.#recordProgress(call, copy, link, reply.status === "submitted", now);
    this.scheduler.finishCall(call, reply);
  }

  /** On a ledger with slow finality, the first provisional result shows what the answer shows on any other. */
  #handleProvisional(link: Link, { tag, provisional }: ProvisionalReply, now: number): void {
    const call = this.scheduler.calls.get(Number(tag));
    const copy = call?.findCopy(link.index);
    if (!call || !copy || !provisional) return;
    if (call.provisional && (!provisional.confirmed || equals(ProvisionalSchema, provisional, call.provisional)))
      return;
    this.#recordProgress(call, copy, link, true, now);
    call.provisional = provisional;
    this.scheduler.endHedging(call);
    call.onProvisional?.(provisional);
  }

  /**
   * Credits `copy` with the landing, unless its result came so fast that the intent was already under way. An executor
   * that took the intent earlier and has not answered is then slower than it reports.
   */
  #recordProgress(call: Call, copy: Copy, link: Link, isSubmitted: boolean, now: number): void {
    const { sentAt, isCharged, isAcknowledged } = copy;
    if (call.provisional || !isSubmitted || !isAcknowledged) return;
    const wasUnderWay = now - sentAt < (link.getAnswerTimeMs() * 3) / 4;
    if (!isCharged) link.recordAnswerTime(now - sentAt);
    if (wasUnderWay) return;
    if (isCharged) this.scheduler.budget.refundCopy();
    for (const slowCopy of call.waiting) {
      const { stalledSince, penalty } = this.table.findLink(slowCopy.index)!;
      // A stall has its own effect on the score, which ends with it.
      if (stalledSince === undefined) penalty.recordDelay(sentAt - slowCopy.sentAt, now);
    }
  }

  #handleError(call: Call, copy: Copy, link: Link, error: RejectedError, now: number): void {
    // The state that says the same may still be on its way.
    link.isReady &&= error.code !== "recovering";
    link.isStopped ||= error.code === "stopped";
    if (error.code === "invalid_pin" && (call.pinnedSlot ?? Infinity) <= this.table.pinSlot + MAX_PIN_LEAD_SLOTS) {
      error = new RejectedError(503, "recovering", `the executor lags: ${error.message}`);
    }
    const mayHaveEffect = copy.isAcknowledged || error.code === "unreachable";
    if (call.kind !== "read" && (mayHaveEffect || call.indeterminateReason)) call.indeterminateReason = error.message;
    call.lastError = error;
    const mayResend = error.isTransient && call.fixedIndex === undefined;
    if (call.waiting.length > 0) this.scheduler.reviewCall(call, now);
    else if (mayResend && this.#tryResend(call, error, now)) this.scheduler.statistics.resendCount += 1;
    else if (call.indeterminateReason || (mayResend && error.code === "recovering")) this.#backOff(call, now);
    else this.scheduler.finishCall(call, error);
  }

  /** Every executor works on every intent, so an overload is likely to be general, and its retries need the budget. */
  #tryResend(call: Call, { code }: RejectedError, now: number): boolean {
    if (code !== "recovering" && code !== "stopped") {
      const links = this.table.listAlternatives(call.tried);
      const canLand = links.length > 0 && now + findBestScoreMs(links, now) <= call.deadline;
      return canLand && this.scheduler.trySendExtraCopy(call, links, "retry", now);
    }
    const links = this.table.listReady(call.tried);
    if (links.length > 0) this.scheduler.queueCopy(call, this.table.selectLink(links, now), false, now);
    return links.length > 0;
  }

  #backOff(call: Call, now: number): void {
    call.startBackoff(now);
    this.scheduler.reviewCall(call, now);
  }
}
