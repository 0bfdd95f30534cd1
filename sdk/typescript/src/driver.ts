/** The loops and the timer that connect the router to sockets and to the clock. */

import { randomInt } from "node:crypto";
import { EventEmitter, setMaxListeners } from "node:events";

import type { DescMessage, MessageInitShape, MessageShape } from "@bufbuild/protobuf";

import { monotonicClock, WallClock } from "./clocks.js";
import { connectSocket, DatagramSession } from "./datagrams.js";
import { BatchDecoder } from "./decoding.js";
import { isSameTarget, type Target } from "./directory.js";
import type { Discovery } from "./discovery.js";
import { createUnreachableError, RejectedError } from "./errors.js";
import type { ResolvedOptions } from "./options.js";
import type { Call } from "./routing/call.js";
import { Router } from "./routing/router.js";
import { Sender } from "./sender.js";
import { type Method, ReconnectBackoff, Transport } from "./transport.js";

function createClosedError(): RejectedError {
  return new RejectedError(400, "client_closed", "the client is closed");
}

/**
 * It has streams to one set of executors, which forward the calls that other groups own. Emits `change` when a stream
 * has opened, ended or reported a new state.
 */
export class Driver extends EventEmitter<{ change: [] }> {
  readonly router: Router;
  /** By endpoint index. */
  readonly targets: Target[];
  /** By endpoint index: ends the present stream, or the wait for the next one. */
  readonly #attempts: AbortController[] = [];
  readonly wallClock = new WallClock(Date.now(), monotonicClock.getTimeMs());
  readonly #senders = new Map<number, Sender>();
  readonly #closer = new AbortController();
  readonly #endpointLoops: Promise<void>[];
  readonly #maxInFlightCount: number;
  readonly #usesDatagrams: boolean;
  #timer: NodeJS.Timeout | undefined;
  #timerAt = Infinity;

  constructor(
    private readonly options: ResolvedOptions,
    private readonly discovery: Discovery,
  ) {
    super();
    this.targets = discovery.directory.listCallTargets();
    discovery.onReply = () => this.#updateTargets();
    const regions = this.targets.map((target) => target.region);
    this.router = new Router(regions, options.region, randomInt(2 ** 32), {
      onBatch: (link) => this.#senders.get(link.index)?.scheduleBatch(link),
      onDatagram: (link) => this.#senders.get(link.index)?.scheduleDatagrams(link),
    });
    this.#usesDatagrams = options.backupTransport === "datagram";
    this.#maxInFlightCount = options.maxInFlightCount;
    setMaxListeners(0, this.#closer.signal);
    this.#endpointLoops = this.targets.map((_, index) => this.#runEndpoint(index));
  }

  /** It aborts when the client closes. */
  get closeSignal(): AbortSignal {
    return this.#closer.signal;
  }

  get isClosed(): boolean {
    return this.#closer.signal.aborted;
  }

  /** Returns the wall clock and the monotonic clock, and records any step between them. */
  readClocks(): { unixTimeMs: number; now: number } {
    const [unixTimeMs, now] = [Date.now(), monotonicClock.getTimeMs()];
    const hasStepped = this.wallClock.recordReading(unixTimeMs, now);
    if (this.router.clockOffset.recordWallOffset(unixTimeMs - now) || hasStepped) {
      this.router.restartPings(now);
      this.#updateTimer();
    }
    return { unixTimeMs, now };
  }

  /** Throws `RejectedError` if the call cannot start. */
  startCall(call: Call, now: number): void {
    if (this.isClosed) throw createClosedError();
    if (this.router.scheduler.calls.size >= this.#maxInFlightCount) {
      const detail = `the client has maxInFlightCount=${this.#maxInFlightCount} calls without a result`;
      throw new RejectedError(429, "rate_limited", detail);
    }
    this.router.scheduler.startCall(call, now);
    this.#updateTimer();
  }

  /** Asks the ready executors in turn, the healthiest and nearest first, on their streams' connections. */
  async callMethod<Input extends DescMessage, Output extends DescMessage>(
    method: Method<Input, Output>,
    request: MessageInitShape<Input>,
    timeoutMs: number,
  ): Promise<MessageShape<Output>> {
    let error = this.isClosed ? createClosedError() : createUnreachableError("no executor is ready");
    for (const { index } of this.router.table.listReady()) {
      const stream = this.#senders.get(index)?.stream;
      try {
        if (stream && error.isTransient) return await stream.callMethod(method, request, timeoutMs);
      } catch (rejection) {
        error = rejection as RejectedError;
      }
    }
    throw error;
  }

  async close(): Promise<void> {
    const [{ scheduler }, error] = [this.router, createClosedError()];
    for (const call of scheduler.calls.values()) scheduler.expireCall(call, error);
    for (const controller of [this.#closer, ...this.#attempts]) controller.abort();
    this.discovery.close();
    clearTimeout(this.#timer);
    await Promise.all(this.#endpointLoops);
  }

  /** Returns each group's executors: the ready ones first, by their health and distance. */
  listGroups(): Map<string, Target[]> {
    const ready = this.router.table.listReady().map(({ index }) => this.targets[index]!);
    const getRank = (target: Target) => {
      const rank = ready.findIndex((other) => isSameTarget(other, target));
      return rank >= 0 ? rank : ready.length + Number(target.region !== this.options.region);
    };
    const groups = this.discovery.directory.listGroups();
    for (const targets of groups.values()) targets.sort((left, right) => getRank(left) - getRank(right));
    return groups;
  }

  /** A group that succeeds the client's own may have another size. Surplus endpoints then repeat its executors. */
  #updateTargets(): void {
    const targets = this.discovery.directory.listCallTargets();
    for (const [index, previous] of this.targets.entries()) {
      this.targets[index] = targets[index % targets.length]!;
      if (!isSameTarget(previous, this.targets[index])) this.#attempts[index]?.abort();
    }
    const regions = this.targets.map((target) => target.region);
    this.router.table.setRegions(regions, this.options.region);
  }

  /** The timer serves extra copies, resends and pings. No first copy waits for it. */
  #updateTimer(): void {
    const timerAt = this.router.getTimer();
    if (timerAt >= this.#timerAt || this.isClosed) return;
    clearTimeout(this.#timer);
    this.#timerAt = timerAt;
    // After a stall of the event loop, acknowledgements wait in the sockets and must not count as overdue. So the
    // clock is read first, then the loop reads the sockets, and then the router runs.
    this.#timer = setTimeout(
      () => setImmediate((now: number) => this.#handleTimer(now), monotonicClock.getTimeMs()),
      Math.max(1, Math.ceil(this.#timerAt - monotonicClock.getTimeMs())),
    );
  }

  #handleTimer(now: number): void {
    this.#timerAt = Infinity;
    this.router.handleTimer(now);
    this.#updateTimer();
  }

  /** Keeps one stream to an endpoint open. */
  async #runEndpoint(index: number): Promise<void> {
    const backoff = new ReconnectBackoff();
    while (!this.isClosed) {
      const [target, { signal }] = [this.targets[index]!, (this.#attempts[index] = new AbortController())];
      const error = await this.#runStream(index, target, backoff, signal).catch((cause: unknown) => cause);
      const failure = error instanceof RejectedError ? error : createUnreachableError(String(error));
      if (this.isClosed) return;
      this.router.handleDisconnected(index, failure, this.readClocks().now);
      this.#updateTimer();
      this.emit("change");
      if (!signal.aborted) this.discovery.refreshDocument(target);
      await backoff.waitForNextAttempt(failure, signal);
    }
  }

  async #runStream(index: number, target: Target, backoff: ReconnectBackoff, signal: AbortSignal): Promise<void> {
    const transport = new Transport(target, this.options);
    const address = await transport.findAddress(signal);
    const socket = this.#usesDatagrams ? await connectSocket(address, transport.port) : undefined;
    try {
      const [openedAt, decoder] = [monotonicClock.getTimeMs(), new BatchDecoder()];
      const stream = transport.openStream(address, "StreamIntents", (encoded) => decoder.decodeBatch(encoded), signal);
      for await (const batch of stream.responses) {
        if (this.#senders.has(index)) {
          this.router.handleBatch(index, batch, this.readClocks().now);
        } else {
          // The link counts the sequence numbers of this session, so both begin and end together.
          const session = this.#usesDatagrams ? batch.hello && DatagramSession.fromHello(batch.hello) : undefined;
          this.#senders.set(index, new Sender(stream, session, socket));
          this.router.handleConnected(index, batch, session !== undefined, openedAt, monotonicClock.getTimeMs());
          backoff.resetDelay();
          this.discovery.refreshDocument();
        }
        this.#updateTimer();
        if (!batch.state) continue;
        if (batch.state.documentVersion > this.discovery.directory.version) this.discovery.refreshDocument(target);
        this.emit("change");
      }
    } finally {
      this.#senders.get(index)?.close();
      this.#senders.delete(index);
      socket?.close();
    }
  }
}
