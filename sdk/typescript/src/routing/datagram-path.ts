/**
 * The datagrams to one executor, and whether they arrive. A *probe*, which is any datagram, goes out with each ping. The
 * pong names the highest sequence number received.
 */

import type { Call } from "./call.js";
import { Outbox } from "./outbox.js";

/** The limit of the encoded batch in one datagram. A larger backup goes on the stream. */
export const MAX_DATAGRAM_BATCH_BYTES = 1_344;
/** After this many pongs in a row without a probe, backups go on the stream. */
const MAX_LOST_PROBE_COUNT = 3;
/** Those pongs can all overtake one delayed probe, so the port counts as blocked only after one more, this much later. */
const CONFIRMATION_DELAY_MS = 500;

export interface Datagram {
  readonly sequence: number;
  readonly backups: Call[];
}

export class DatagramPath {
  readonly outbox = new Outbox();
  /** A probe has arrived, and the port has not been blocked since. Otherwise backups go on the stream. */
  isOpen = false;
  #isProbeQueued = true;
  #lastSequence = 0;
  /** The sequence number of the oldest probe that no pong has confirmed. A ping can overtake its probe. */
  #awaitedSequence = 1;
  #lostProbeCount = 0;

  get isBlocked(): boolean {
    return this.#lostProbeCount > MAX_LOST_PROBE_COUNT;
  }

  canCarry(call: Call): boolean {
    return this.isOpen && call.kind === "submit" && call.encoded.length <= MAX_DATAGRAM_BATCH_BYTES;
  }

  queueProbe(): void {
    this.#isProbeQueued = true;
    if (this.#lostProbeCount === 0) this.#awaitedSequence = this.#lastSequence + 1;
  }

  /** Returns the next datagram, if it has backups or a probe is due. */
  takeDatagram(): Datagram | undefined {
    const capacity = { callCount: MAX_DATAGRAM_BATCH_BYTES, byteCount: MAX_DATAGRAM_BATCH_BYTES };
    const backups = this.outbox.takeCalls(capacity, (call) => call.isLive);
    if (backups.length === 0 && !this.#isProbeQueued) return undefined;
    this.#isProbeQueued = false;
    return { sequence: ++this.#lastSequence, backups };
  }

  /** Returns the delay of the next probe in ms, unless that is the next regular ping's. */
  recordProbeResult(receivedSequence: number): number | undefined {
    const hasArrived = receivedSequence >= this.#awaitedSequence;
    this.#lostProbeCount = hasArrived ? 0 : this.#lostProbeCount + 1;
    const isUncertain = this.#lostProbeCount < MAX_LOST_PROBE_COUNT;
    this.isOpen = hasArrived || (this.isOpen && isUncertain);
    if (hasArrived || this.isBlocked) return undefined;
    return isUncertain ? 0 : CONFIRMATION_DELAY_MS;
  }
}
