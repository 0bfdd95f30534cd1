/** What a client knows of its stream to one executor. */

import type { ServerState } from "../generated/quorate/v1/executor_pb.js";
import { HedgeDelay, Lateness, MAX_HEDGE_DELAY_MS, MIN_HEDGE_DELAY_MS } from "./delay.js";

/** Sustained delays of this length are a reason to prefer another executor of the same region. */
const LAG_DELAY_MS = 20;
/** A stall of this length is a failure: new calls then go to a farther region if need be. */
const FAILURE_DELAY_MS = 20;
/** The interval is random, because all bots reconnect at once after a restart and would then ping at once. */
const MIN_PING_INTERVAL_MS = 2_000;
const MAX_PING_INTERVAL_MS = 6_000;
/** A stalled link gets no calls to acknowledge, so the reply to a ping this much later also ends a stall. */
const STALL_PROBE_DELAY_MS = 250;
/** The round trip is the minimum of this many samples. */
const SAMPLE_COUNT = 4;
const INITIAL_ANSWER_LATENCY_MS = 200;
/** Longer waits come from outages, and say nothing about the next answer. */
const MAX_ANSWER_LATENCY_MS = 1_000;
const ANSWER_SLACK_MS = 20;

/** How suitable a link is for a call. Lower is better, and a recovering executor gets no calls. */
export enum Health {
  Healthy,
  Slow,
  Unresponsive,
  NoQuorum,
  Stopped,
  Recovering,
}

/** Load alone can make a reply `late`. `failed` means that the executor is known to be in trouble. */
export type Progress = "on-time" | "late" | "failed";

export class Link {
  pinSlot = 0;
  reportedHealth = Health.Recovering;
  /** Tags of the calls to send, oldest first. */
  readonly outbox = new Set<number>();
  /** By tag: the send times of the intents whose acknowledgement is neither here nor overdue, oldest first. */
  readonly unacknowledged = new Map<number, number>();
  stalledSince: number | undefined;
  pingDueAt = Infinity;
  #isPingQueued = true;
  #pingSentAt: number | undefined;
  #acknowledgedAt: number;
  readonly #hedgeDelay: HedgeDelay;
  /** Delays over `LAG_DELAY_MS`. */
  readonly #lag = new Lateness();
  /** Delays over `MAX_HEDGE_DELAY_MS`. */
  readonly #slowness = new Lateness();
  #roundTripsMs: number[];
  /** Follows the upper range of the time to a final answer. */
  #answerLatencyMs: number;

  /** At first, `roundTripMs` is the time that the stream took to open. */
  constructor(
    readonly index: number,
    public roundTripMs: number,
    now: number,
  ) {
    this.#acknowledgedAt = now;
    this.#hedgeDelay = new HedgeDelay(now);
    this.#roundTripsMs = [roundTripMs];
    this.#answerLatencyMs = roundTripMs + INITIAL_ANSWER_LATENCY_MS;
  }

  setState({ pinSlot, isReady, isStopped, hasQuorum }: ServerState): void {
    this.pinSlot = Number(pinSlot);
    if (!isReady) this.reportedHealth = Health.Recovering;
    else if (isStopped) this.reportedHealth = Health.Stopped;
    else this.reportedHealth = hasQuorum ? Health.Healthy : Health.NoQuorum;
  }

  getHealth(now: number): Health {
    if (this.reportedHealth !== Health.Healthy) return this.reportedHealth;
    if (this.stalledSince !== undefined && now >= this.stalledSince + FAILURE_DELAY_MS) return Health.Unresponsive;
    return this.#slowness.isSustained(now) ? Health.Slow : Health.Healthy;
  }

  /** Returns whether another executor of the same region should be preferred. */
  isLagging(now: number): boolean {
    return this.stalledSince !== undefined || this.#lag.isSustained(now);
  }

  getReplyTimeoutMs(isAcknowledged: boolean): number {
    if (isAcknowledged) return this.#answerLatencyMs * 1.5 + ANSWER_SLACK_MS;
    return this.roundTripMs + this.#hedgeDelay.getDelayMs();
  }

  getAcknowledgementDueTime(): number {
    return (this.unacknowledged.values().next().value ?? Infinity) + this.getReplyTimeoutMs(false);
  }

  getProgress(sentAt: number, isAcknowledged: boolean, now: number): Progress {
    const health = this.getHealth(now);
    if (health === Health.Recovering || health === Health.NoQuorum) return "failed";
    if (now < sentAt + this.getReplyTimeoutMs(isAcknowledged)) return "on-time";
    return health === Health.Unresponsive ? "failed" : "late";
  }

  recordAcknowledgement(tag: number, now: number): void {
    this.unacknowledged.delete(tag);
    this.#acknowledgedAt = now;
    this.stalledSince = undefined;
  }

  recordAcknowledgementDelay(sentAt: number, now: number): void {
    const delayMs = now - sentAt - this.roundTripMs;
    this.#hedgeDelay.recordDelay(delayMs, now);
    this.#lag.recordAcknowledgement(delayMs > LAG_DELAY_MS, sentAt, now);
    this.#slowness.recordAcknowledgement(delayMs > MAX_HEDGE_DELAY_MS, sentAt, now);
  }

  /** A link that still acknowledges other intents is slow, not stalled. */
  recordOverdueAcknowledgement(now: number): void {
    if (this.stalledSince !== undefined || now < this.#acknowledgedAt + MIN_HEDGE_DELAY_MS) return;
    this.stalledSince = now;
    if (this.pingDueAt !== Infinity) this.pingDueAt = now + STALL_PROBE_DELAY_MS;
  }

  recordAnswerLatency(latencyMs: number): void {
    const differenceMs = Math.min(latencyMs, MAX_ANSWER_LATENCY_MS) - this.#answerLatencyMs;
    this.#answerLatencyMs += differenceMs / (differenceMs > 0 ? 16 : 64);
  }

  /** Returns whether a ping became due. */
  queueDuePing(now: number): boolean {
    if (now < this.pingDueAt) return false;
    this.pingDueAt = Infinity;
    this.#isPingQueued = true;
    return true;
  }

  /** Returns whether to send a ping now. */
  takePing(now: number): boolean {
    if (!this.#isPingQueued) return false;
    this.#isPingQueued = false;
    this.#pingSentAt = now;
    return true;
  }

  recordPong(now: number): void {
    if (this.#pingSentAt === undefined) return;
    this.#roundTripsMs = [...this.#roundTripsMs, now - this.#pingSentAt].slice(-SAMPLE_COUNT);
    this.roundTripMs = Math.min(...this.#roundTripsMs);
    this.stalledSince = this.#pingSentAt = undefined;
    const intervalMs = MIN_PING_INTERVAL_MS + Math.random() * (MAX_PING_INTERVAL_MS - MIN_PING_INTERVAL_MS);
    this.pingDueAt = this.#roundTripsMs.length < SAMPLE_COUNT ? now : now + intervalMs;
  }
}
