/**
 * Decides which executor gets which call, and when, by the rules of crates/quorate-client/src/router. It has no I/O and
 * no clock; times are milliseconds on any monotonic clock.
 */

import { equals } from "@bufbuild/protobuf";

import type { Answer } from "../answers.js";
import type { DecodedBatch } from "../decoding.js";
import { PING_TAG } from "../encoding.js";
import { RejectedError } from "../errors.js";
import type { ProvisionalReply } from "../generated/quorate/v1/executor_pb.js";
import { ProvisionalSchema } from "../generated/quorate/v1/preview_pb.js";
import { type Call, NO_REPLY } from "./call.js";
import { ClockOffset } from "./clock.js";
import { Dispatcher, type OutputListener } from "./dispatcher.js";
import { Health, Link } from "./link.js";
import { LinkTable } from "./link-table.js";
import { Scheduler } from "./scheduler.js";

const MAX_PIN_LEAD_SLOTS = 16;

export class Router {
  readonly table: LinkTable;
  readonly dispatcher: Dispatcher;
  readonly scheduler: Scheduler;
  readonly clockOffset: ClockOffset;
  readonly #listener: OutputListener;
  readonly #pingIntervalMs: number;

  /** `seed` sets the first endpoint and the interval between pings, which must differ between clients. */
  constructor(regions: string[], homeRegion: string | undefined, seed: number, listener: OutputListener) {
    this.table = new LinkTable(regions, homeRegion, seed);
    this.dispatcher = new Dispatcher(this.table, listener);
    this.scheduler = new Scheduler(this.table, this.dispatcher);
    this.clockOffset = new ClockOffset(regions.length);
    this.#listener = listener;
    this.#pingIntervalMs = 2_000 + (seed % 4_000);
  }

  /** Returns the time at which the driver calls `handleTimer`. */
  getTimer(): number {
    return this.table.links.reduce((time, link) => Math.min(time, link.getTimer()), this.scheduler.getTimer());
  }

  handleTimer(now: number): void {
    let hasHealthChanged = false;
    for (const link of this.table.links) {
      if (link.handleTimer(now)) this.#announcePing(link);
      hasHealthChanged = this.table.updateHealth(link, now) || hasHealthChanged;
    }
    if (hasHealthChanged) this.scheduler.handleHealthChange(now);
    this.scheduler.handleTimer(now);
  }

  /** A step may make up for a pause that no local clock has counted, and a wrong clock may be slewed. */
  restartPings(now: number): void {
    for (const link of this.table.links) link.restartPings(now);
  }

  /** `firstBatch` is the stream's first response, to a request that was sent at `openedAt`. */
  handleConnected(index: number, firstBatch: DecodedBatch, hasDatagrams: boolean, openedAt: number, now: number): void {
    const link = new Link(index, now - openedAt, hasDatagrams);
    if (firstBatch.state) link.updateState(firstBatch.state);
    this.table.links = [...this.table.links, link].sort((left, right) => left.index - right.index);
    this.table.connectionErrors.delete(index);
    this.table.updateHealth(link, now);
    this.#announcePing(link);
    if (firstBatch.timeMs !== undefined) this.clockOffset.recordSample(index, firstBatch.timeMs, openedAt, now);
    this.scheduler.handleHealthChange(now);
  }

  /** Reports that a stream has ended or did not open. */
  handleDisconnected(index: number, error: RejectedError, now: number): void {
    this.table.connectionErrors.set(index, error);
    const link = this.table.findLink(index);
    if (!link) return;
    this.table.links = this.table.links.filter((other) => other !== link);
    this.table.updateRanking();
    this.dispatcher.statistics.disconnectCount += 1;
    const unsentCalls = new Set(link.outbox.listCalls());
    for (const call of this.scheduler.calls.values()) {
      if (!((call.holders | call.expiredBackups) & link.mask)) continue;
      // Whatever ends a stream, the replies before its end may be lost.
      const mayHaveEffect = (call.backups | call.expiredBackups) & link.mask || !unsentCalls.has(call);
      if (call.kind !== "read" && (mayHaveEffect || call.indeterminateReason)) call.indeterminateReason = error.message;
      call.waiting &= ~link.mask;
      call.backups &= ~link.mask;
    }
    this.scheduler.handleHealthChange(now);
  }

  handleBatch(index: number, batch: DecodedBatch, now: number): void {
    const link = this.table.findLink(index);
    if (!link) return;
    const previousHealth = link.health;
    if (batch.state) link.updateState(batch.state);
    if (batch.acknowledgedTags.length + batch.replies.length > 0 || batch.hasWaitingCalls) link.recordResponse();
    this.table.updateHealth(link, now);
    for (const tag of batch.acknowledgedTags) {
      if (tag === PING_TAG) this.#handlePong(link, batch, now);
      else this.#handleAcknowledgement(link, tag);
    }
    for (const reply of batch.provisionalReplies ?? []) this.#handleProvisional(link, reply);
    for (const [tag, reply] of batch.replies) {
      const call = this.scheduler.calls.get(tag);
      const isBackupError = reply instanceof RejectedError && batch.rejectedBackupTags?.delete(tag) === true;
      if (call && (call.holders | call.expiredBackups) & link.mask)
        this.#handleReply(call, link, reply, isBackupError, now);
    }
    if (link.health !== previousHealth) this.scheduler.handleHealthChange(now);
    else if (batch.state) this.table.updatePin();
  }

  #announcePing(link: Link): void {
    this.#listener.onDatagram(link);
    this.#listener.onBatch(link);
  }

  #handlePong(link: Link, { timeMs, datagramSequence = 0 }: DecodedBatch, now: number): void {
    const sentAt = link.recordPong(datagramSequence, this.clockOffset.limitPingIntervalMs(this.#pingIntervalMs), now);
    this.table.updateRanking();
    if (sentAt !== undefined && timeMs !== undefined) this.clockOffset.recordSample(link.index, timeMs, sentAt, now);
  }

  /** A backup that is acknowledged has become a call. */
  #handleAcknowledgement(link: Link, tag: number): void {
    const call = this.scheduler.calls.get(tag);
    if (!call) return;
    call.indeterminateReason ??= NO_REPLY;
    call.backups &= ~link.mask;
    call.waiting |= link.mask;
  }

  #handleReply(call: Call, link: Link, reply: Answer | RejectedError, isBackupError: boolean, now: number): void {
    // An executor that has both the call and a backup has rejected the intent only after two rejections.
    if (call.waiting & link.mask && (!isBackupError || call.indeterminateReason !== undefined)) {
      call.waiting &= ~link.mask;
    } else {
      call.backups &= ~link.mask;
      call.expiredBackups &= ~link.mask;
    }
    if (reply instanceof RejectedError) return this.#handleError(call, link, reply, now);
    if (reply.status === "pending" && call.kind !== "read") {
      call.indeterminateReason = reply.reason;
      return this.#backOff(call, now);
    }
    if (reply.status === "submitted") {
      if (reply.solanaSlot !== undefined) this.table.recordLanding(reply.slot);
      this.#refundLandedCopy(call, link);
    }
    this.scheduler.finishCall(call, reply);
  }

  /** On a ledger with slow finality, the first provisional result shows what the answer shows on any other. */
  #handleProvisional(link: Link, { tag, provisional }: ProvisionalReply): void {
    const call = this.scheduler.calls.get(Number(tag));
    if (!call || !(call.holders & link.mask) || !provisional) return;
    if (call.provisional && (!provisional.confirmed || equals(ProvisionalSchema, provisional, call.provisional)))
      return;
    this.#refundLandedCopy(call, link);
    call.provisional = provisional;
    this.scheduler.endLiveness(call);
    call.onProvisional?.(provisional);
  }

  #refundLandedCopy(call: Call, link: Link): void {
    if (!call.provisional && call.charged & link.mask) this.dispatcher.budget.refundCopy();
  }

  #handleError(call: Call, link: Link, error: RejectedError, now: number): void {
    // The state that says the same may still be on its way.
    link.isReady &&= error.code !== "recovering";
    link.isStopped ||= error.code === "stopped";
    this.table.updateHealth(link, now);
    if (error.code === "invalid_pin" && (call.pinnedSlot ?? Infinity) <= this.table.pinSlot + MAX_PIN_LEAD_SLOTS) {
      error = new RejectedError(503, "recovering", `the executor lags: ${error.message}`);
    }
    const mayHaveEffect = error.code === "unreachable" || call.indeterminateReason !== undefined;
    if (call.kind !== "read" && mayHaveEffect) call.indeterminateReason = error.message;
    call.lastError = error;
    // The executor has judged the backup's bytes alike, unless it accepted them after an earlier call and a reload.
    // An error about the token may overtake the backup's acceptance, and a trigger time in the future becomes valid.
    const isVariable = ["missing_scope", "invalid_timestamp"].includes(error.code);
    const isInvalid = [400, 403, 413].includes(error.httpStatus) && !isVariable;
    // An executor that had accepted the backup would have its lookup tables.
    if (isInvalid || error.code === "lookup_table_unavailable") call.expiredBackups &= ~(link.mask & call.lateCalls);
    if (call.recordOutageError(error, now)) return this.#retryCall(call, error, now);
    if (call.holders !== 0) return;
    const mayResend = error.isTransient && call.fixedIndex === undefined;
    if (mayResend && this.#tryResend(call, error, now)) return;
    if (call.isInDoubt || (mayResend && error.code === "recovering")) this.#backOff(call, now);
    else this.scheduler.finishCall(call, error);
  }

  /**
   * Turns to another executor at once if one may do better, and else sends the call again after a delay. An executor with
   * a copy may have failed, so the delay starts in any case.
   */
  #retryCall(call: Call, error: RejectedError, now: number): void {
    const working = this.table.getEndpoints(Health.Slow);
    if (!(call.holders & working)) {
      if (error.code !== "no_quorum" && this.#tryResend(call, error, now)) return;
      const link = error.code === "no_quorum" && this.table.selectLink(call.tag, working & ~call.tried);
      if (link) {
        this.dispatcher.statistics.resendCount += 1;
        return this.dispatcher.queueCall(call, link, now);
      }
    }
    call.startRetryDelay(this.dispatcher.budget.liveCount, now);
    this.scheduler.scheduleReview(call, now);
  }

  /** Every executor works on every intent, so an overload is likely to be general, and its retry needs the budget. */
  #tryResend(call: Call, { code }: RejectedError, now: number): boolean {
    if (code !== "recovering" && code !== "stopped") return this.dispatcher.trySendExtraCopy(call, now);
    const link = this.table.selectLink(call.tag, this.table.getEndpoints(Health.Stopped) & ~call.tried);
    if (!link) return false;
    this.dispatcher.statistics.resendCount += 1;
    this.dispatcher.queueCall(call, link, now);
    return true;
  }

  #backOff(call: Call, now: number): void {
    call.startBackoff(now);
    this.scheduler.reviewCall(call, now);
  }
}
