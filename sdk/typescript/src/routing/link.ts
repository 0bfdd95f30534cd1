/** What a client knows of one executor, and what it has yet to send there. */

import type { ServerState } from "../generated/quorate/v1/executor_pb.js";
import type { Call, EndpointMask } from "./call.js";
import { DatagramPath } from "./datagram-path.js";
import { Outbox } from "./outbox.js";

/**
 * An executor has stalled if it owes an acknowledgement and is silent for this long beyond two round trips. The second
 * one repairs a lost segment, and the executor may defer an acknowledgement by 40 ms.
 */
const STALL_TIMEOUT_MS = 60;
/** The round trip is the minimum of this many samples. */
const ROUND_TRIP_SAMPLE_COUNT = 4;
/** From this round trip on, a lost segment or a small congestion window can hold a call for much of its window. */
const MIN_DISTANT_ROUND_TRIP_MS = 20;
/** For this long after an executor was slow or failed, new calls may wait behind TCP's retransmissions of old ones. */
const BACKLOG_PERIOD_MS = 1_000;
/** Both limits leave room for a ping. */
const MAX_BATCH_CALL_COUNT = 1_024 - 1;
const MAX_BATCH_BYTES = (256 << 10) - 64;

/** How suitable an executor is for a call. Lower is better. */
export enum Health {
  Healthy,
  /** A quorum of its peers suspects it. */
  Slow,
  /** It has no quorum, or has stalled. */
  Failed,
  Stopped,
  /** It is recovering or disconnected, and gets nothing. */
  Unavailable,
}

/** One message of the stream. */
export interface Batch {
  readonly hasPing: boolean;
  readonly calls: Call[];
  readonly backups: Call[];
}

export class Link {
  readonly mask: EndpointMask;
  pinSlot = 0;
  isReady = false;
  hasQuorum = false;
  isStopped = false;
  isSlow = false;
  health = Health.Unavailable;
  /** When `health` last changed. */
  changedAt = 0;
  /** When the executor last ceased to be slow or failed. */
  recoveredAt = -Infinity;
  readonly outbox = new Outbox();
  readonly backupOutbox = new Outbox();
  /** Undefined if the client or the executor uses no datagrams. */
  readonly datagrams: DatagramPath | undefined;
  #roundTripsMs: number[];
  /** When the executor counts as stalled, unless it responds. */
  #stallsAt = Infinity;
  isStalled = false;
  #hasSentSinceResponse = false;
  /** Infinite while a ping is queued or under way. */
  #pingDueAt = Infinity;
  #isPingQueued = true;
  #pingSentAt: number | undefined;

  constructor(
    readonly index: number,
    public roundTripMs: number,
    hasDatagrams: boolean,
  ) {
    this.mask = 1 << index;
    this.#roundTripsMs = [roundTripMs];
    this.datagrams = hasDatagrams ? new DatagramPath() : undefined;
  }

  updateState({ pinSlot, isReady, hasQuorum, isStopped, isSlow }: ServerState): void {
    Object.assign(this, { pinSlot: Number(pinSlot), isReady, hasQuorum, isStopped, isSlow });
  }

  computeHealth(): Health {
    if (!this.isReady) return Health.Unavailable;
    if (this.isStopped) return Health.Stopped;
    if (!this.hasQuorum || this.isStalled) return Health.Failed;
    return this.isSlow ? Health.Slow : Health.Healthy;
  }

  /** Returns whether `call` is so much less reliable on the stream than in a datagram that it counts as no copy. */
  prefersDatagram(call: Call, isAlone: boolean, now: number): boolean {
    // A backlog matters only if the executor is alone in its region, because a local backup is rarely lost.
    const mayHaveBacklog = isAlone && now < this.recoveredAt + BACKLOG_PERIOD_MS;
    const mayLag = this.roundTripMs >= MIN_DISTANT_ROUND_TRIP_MS || mayHaveBacklog;
    return mayLag && this.datagrams?.canCarry(call) === true;
  }

  expectAcknowledgement(now: number): void {
    this.#stallsAt = Math.min(this.#stallsAt, this.#getStallTime(now));
  }

  recordResponse(): void {
    this.#stallsAt = Infinity;
    this.isStalled = false;
    this.#hasSentSinceResponse = false;
  }

  getTimer(): number {
    return this.isStalled ? this.#pingDueAt : Math.min(this.#pingDueAt, this.#stallsAt);
  }

  /** Returns whether a ping became due. */
  handleTimer(now: number): boolean {
    this.isStalled = now >= this.#stallsAt;
    if (now < this.#pingDueAt) return false;
    this.#pingDueAt = Infinity;
    this.#isPingQueued = true;
    this.datagrams?.queueProbe();
    this.expectAcknowledgement(now);
    return true;
  }

  /** Repeats the first pings of a stream. */
  restartPings(now: number): void {
    this.#roundTripsMs = [this.roundTripMs];
    if (this.#pingDueAt !== Infinity) this.#pingDueAt = now;
  }

  /** Returns the next message of the stream, if there is one. */
  takeBatch(now: number): Batch | undefined {
    const hasPing = this.#isPingQueued;
    if (!hasPing && this.outbox.isEmpty && this.backupOutbox.isEmpty) return undefined;
    // The callback that queued the calls may have run long, which is no silence of the executor.
    if (!this.#hasSentSinceResponse && !this.isStalled && this.#stallsAt !== Infinity) {
      this.#stallsAt = this.#getStallTime(now);
    }
    this.#hasSentSinceResponse = true;
    if (hasPing) this.#pingSentAt = now;
    this.#isPingQueued = false;
    const capacity = { callCount: MAX_BATCH_CALL_COUNT, byteCount: MAX_BATCH_BYTES };
    const calls = this.outbox.takeCalls(capacity, (call) => !call.isFinished);
    const backups = this.backupOutbox.takeCalls(capacity, (call) => call.isLive);
    return hasPing || calls.length + backups.length > 0 ? { hasPing, calls, backups } : undefined;
  }

  /** Returns when the ping was sent. The first pings follow each other at once, as do those after a lost probe. */
  recordPong(datagramSequence: number, intervalMs: number, now: number): number | undefined {
    const sentAt = this.#pingSentAt;
    if (sentAt === undefined) return undefined;
    this.#pingSentAt = undefined;
    this.#roundTripsMs = [...this.#roundTripsMs, now - sentAt].slice(-ROUND_TRIP_SAMPLE_COUNT);
    this.roundTripMs = Math.min(...this.#roundTripsMs);
    const probeDelayMs = this.datagrams?.recordProbeResult(datagramSequence);
    this.#pingDueAt = now + (probeDelayMs ?? (this.#roundTripsMs.length < ROUND_TRIP_SAMPLE_COUNT ? 0 : intervalMs));
    return sentAt;
  }

  #getStallTime(sentAt: number): number {
    return sentAt + 2 * this.roundTripMs + STALL_TIMEOUT_MS;
  }
}
