/** What a client knows of one executor. */

import type { ServerState } from "../generated/quorate/v1/executor_pb.js";
import type { Call } from "./call.js";

/** An acknowledgement is overdue at least this long after the round trip. */
const MIN_ACKNOWLEDGEMENT_MARGIN_MS = 3;
/** A stall of this length is a failure. */
const MAX_STALL_MS = 100;
/** The round trip is the minimum of this many samples. */
const ROUND_TRIP_SAMPLE_COUNT = 4;
/** Longer delays come from outages, and say nothing about the next call. */
const MAX_DELAY_SAMPLE_MS = 300;
/** An acknowledgement delay that lasts this long is a standing queue, not a burst. */
const STANDING_PERIOD_MS = 250;
const HALF_LIFE_MS = 1_000;

/** How suitable an executor is for a call. Lower is better. */
export enum Health {
  Healthy,
  /** It has no quorum, or has stalled for `MAX_STALL_MS`. */
  Failed,
  Stopped,
  Recovering,
}

/** The longest recent delay, which halves each `HALF_LIFE_MS`. */
class PeakDelay {
  #delayMs = 0;
  #recordedAt = 0;

  recordDelay(delayMs: number, now: number): void {
    if (delayMs <= this.getDelayMs(now)) return;
    this.#delayMs = Math.min(delayMs, MAX_DELAY_SAMPLE_MS);
    this.#recordedAt = now;
  }

  getDelayMs(now: number): number {
    return this.#delayMs && this.#delayMs / (1 << Math.min(30, Math.max(0, (now - this.#recordedAt) / HALF_LIFE_MS)));
  }
}

export class Link {
  pinSlot = 0;
  certificateDelayMs = 0;
  isReady = false;
  hasQuorum = false;
  isStopped = false;
  outbox: Call[] = [];
  /** The standing delay of acknowledgements, or how much later a hedge started and still answered first. */
  readonly penalty = new PeakDelay();
  /** The time to an acknowledgement, less the round trip. */
  readonly #acknowledgementDelay = new PeakDelay();
  /** The start of the present `STANDING_PERIOD_MS`, and its shortest such delay. */
  #periodStartedAt = 0;
  #shortestDelayMs = 0;
  /** When an acknowledgement was due, if the executor has not responded since. */
  stalledSince: number | undefined;
  /** Infinite while a ping is queued or under way. */
  pingDueAt = Infinity;
  isPingQueued = true;
  pingSentAt = 0;
  /** The moving average of the time to a `submitted` answer. */
  #answerTimeMs: number | undefined;
  #roundTripsMs: number[];
  #respondedAt = -Infinity;

  constructor(
    readonly index: number,
    public roundTripMs: number,
  ) {
    this.#roundTripsMs = [roundTripMs];
  }

  updateState({ pinSlot, certificateDelayUs, isReady, hasQuorum, isStopped }: ServerState): void {
    const certificateDelayMs = Number(certificateDelayUs) / 1000;
    Object.assign(this, { pinSlot: Number(pinSlot), certificateDelayMs, isReady, hasQuorum, isStopped });
  }

  getHealth(now: number): Health {
    if (!this.isReady) return Health.Recovering;
    if (this.isStopped) return Health.Stopped;
    return this.hasQuorum && now - (this.stalledSince ?? now) < MAX_STALL_MS ? Health.Healthy : Health.Failed;
  }

  /** Whether the executor may get a hedge or a retry. */
  isResponsive(): boolean {
    return this.isReady && this.hasQuorum && !this.isStopped && this.stalledSince === undefined;
  }

  /** Returns the predicted time from a send to the intent's first certificate. */
  getScoreMs(now: number): number {
    const observedDelayMs = Math.max(this.penalty.getDelayMs(now), now - (this.stalledSince ?? now));
    return this.roundTripMs / 2 + this.certificateDelayMs + observedDelayMs;
  }

  getAcknowledgementTimeoutMs(now: number): number {
    return this.roundTripMs + Math.max(2 * this.#acknowledgementDelay.getDelayMs(now), MIN_ACKNOWLEDGEMENT_MARGIN_MS);
  }

  /** Without samples: the outcome takes as long to return as the request takes to reach a quorum. */
  getAnswerTimeMs(): number {
    return this.#answerTimeMs ?? this.roundTripMs + 2 * this.certificateDelayMs;
  }

  recordResponse(now: number): void {
    this.#respondedAt = now;
    this.stalledSince = undefined;
  }

  recordAcknowledgement(sentAt: number, now: number): void {
    const delayMs = now - sentAt - this.roundTripMs;
    this.#acknowledgementDelay.recordDelay(delayMs, now);
    this.#shortestDelayMs = Math.min(this.#shortestDelayMs, delayMs);
    if (now < this.#periodStartedAt + STANDING_PERIOD_MS) return;
    this.penalty.recordDelay(this.#shortestDelayMs, now);
    this.#periodStartedAt = now;
    this.#shortestDelayMs = delayMs;
  }

  /** An executor that still responds to other calls is slow, not stalled. */
  recordOverdueAcknowledgement(sentAt: number): void {
    if (this.#respondedAt <= sentAt + this.roundTripMs) this.stalledSince ??= sentAt + this.roundTripMs;
  }

  /** An answer that is faster than a certificate is that of a known id. */
  recordAnswerTime(timeMs: number): void {
    if (timeMs < this.roundTripMs + this.certificateDelayMs) return;
    const sampleMs = Math.min(timeMs, this.roundTripMs + MAX_DELAY_SAMPLE_MS);
    this.#answerTimeMs = (7 * (this.#answerTimeMs ?? sampleMs) + sampleMs) / 8;
  }

  /** The first pings of a stream follow each other at once. */
  recordPong(intervalMs: number, now: number): void {
    this.#roundTripsMs = [...this.#roundTripsMs, now - this.pingSentAt].slice(-ROUND_TRIP_SAMPLE_COUNT);
    this.roundTripMs = Math.min(...this.#roundTripsMs);
    this.pingDueAt = now + (this.#roundTripsMs.length === ROUND_TRIP_SAMPLE_COUNT ? intervalMs : 0);
  }
}
