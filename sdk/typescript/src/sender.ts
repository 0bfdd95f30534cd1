/** Sends what the router has queued for one stream. What one callback of the application starts shares a message. */

import type { Socket } from "node:dgram";

import { monotonicClock } from "./clocks.js";
import type { DatagramSession } from "./datagrams.js";
import { encodeBackups, encodeBatch } from "./encoding.js";
import type { Link } from "./routing/link.js";
import type { Stream } from "./transport.js";

export class Sender {
  /** A batch is scheduled or being written. */
  #isStreamBusy = false;
  #hasScheduledDatagrams = false;
  #isClosed = false;

  constructor(
    readonly stream: Stream<unknown>,
    private readonly session: DatagramSession | undefined,
    private readonly socket: Socket | undefined,
  ) {}

  scheduleBatch(link: Link): void {
    if (this.#isStreamBusy) return;
    this.#isStreamBusy = true;
    process.nextTick(() => this.#sendBatch(link));
  }

  scheduleDatagrams(link: Link): void {
    if (this.#hasScheduledDatagrams) return;
    this.#hasScheduledDatagrams = true;
    process.nextTick(() => this.#sendDatagrams(link));
  }

  /** The router counts what is still queued at the end of the stream as never sent. */
  close(): void {
    this.#isClosed = true;
  }

  /** Each message holds whatever is queued when the previous one has been written. */
  #sendBatch(link: Link): void {
    const batch = this.#isClosed ? undefined : link.takeBatch(monotonicClock.getTimeMs());
    this.#isStreamBusy = batch !== undefined;
    if (batch) this.stream.sendRequest(encodeBatch(batch), () => this.#sendBatch(link));
  }

  #sendDatagrams({ datagrams }: Link): void {
    this.#hasScheduledDatagrams = false;
    if (this.#isClosed || !datagrams || !this.session) return;
    for (let datagram = datagrams.takeDatagram(); datagram; datagram = datagrams.takeDatagram()) {
      this.socket?.send(this.session.sealBatch(datagram.sequence, encodeBackups(datagram.backups)));
    }
  }
}
