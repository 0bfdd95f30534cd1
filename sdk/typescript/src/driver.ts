/** The loops and the timer that connect the router to sockets and to the clock. */

import { randomInt } from "node:crypto";
import { EventEmitter, setMaxListeners } from "node:events";

import type { DescMessage, MessageInitShape, MessageShape } from "@bufbuild/protobuf";

import { BatchDecoder } from "./decoding.js";
import { createUnreachableError, RejectedError } from "./errors.js";
import type { ResolvedOptions } from "./options.js";
import type { Call } from "./routing/call.js";
import { Router } from "./routing/router.js";
import { type Method, ReconnectBackoff, type Stream, Transport } from "./transport.js";

function createClosedError(): RejectedError {
  return new RejectedError(400, "client_closed", "the client is closed");
}

interface Sender {
  readonly stream: Stream<unknown>;
  /** A batch is scheduled or being written. */
  isBusy: boolean;
}

/** Emits `change` when a stream has opened, ended or reported a new state. */
export class Driver extends EventEmitter<{ change: [] }> {
  readonly router: Router;
  readonly #senders = new Map<number, Sender>();
  readonly #closer = new AbortController();
  readonly #endpointLoops: Promise<void>[];
  readonly #maxInFlightCount: number;
  #timer: NodeJS.Timeout | undefined;
  #timerAt = Infinity;

  constructor(options: ResolvedOptions) {
    super();
    const regions = options.endpoints.map((endpoint) => endpoint.region);
    const transports = options.endpoints.map((endpoint) => new Transport(endpoint, options));
    this.router = new Router(regions, options.region, randomInt(2 ** 32), (index) => this.#scheduleBatch(index));
    this.#maxInFlightCount = options.maxInFlightCount;
    setMaxListeners(0, this.#closer.signal);
    this.#endpointLoops = transports.map((transport, index) => this.#runEndpoint(index, transport));
  }

  get isClosed(): boolean {
    return this.#closer.signal.aborted;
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
    const [links, now] = [this.router.table.listReady(), performance.now()];
    links.sort((left, right) => left.getHealth(now) - right.getHealth(now) || left.roundTripMs - right.roundTripMs);
    let error = this.isClosed ? createClosedError() : createUnreachableError("no executor is ready");
    for (const { index } of links) {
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
    this.#closer.abort();
    clearTimeout(this.#timer);
    await Promise.all(this.#endpointLoops);
  }

  /** The timer serves hedges, resends and pings. No first copy waits for it. */
  #updateTimer(): void {
    const timerAt = this.router.getTimer();
    if (timerAt >= this.#timerAt || this.isClosed) return;
    clearTimeout(this.#timer);
    this.#timerAt = timerAt;
    // After a stall of the event loop, acknowledgements wait in the sockets and must not count as overdue. So the
    // clock is read first, then the loop reads the sockets, and then the router runs.
    this.#timer = setTimeout(
      () => setImmediate((now: number) => this.#handleTimer(now), performance.now()),
      Math.max(1, Math.ceil(this.#timerAt - performance.now())),
    );
  }

  #handleTimer(now: number): void {
    this.#timerAt = Infinity;
    this.router.handleTimer(now);
    this.#updateTimer();
  }

  /** Keeps one stream to an endpoint open. */
  async #runEndpoint(index: number, transport: Transport): Promise<void> {
    const backoff = new ReconnectBackoff();
    while (!this.isClosed) {
      const error = await this.#runStream(index, transport, backoff).catch((cause: unknown) => cause);
      const failure = error instanceof RejectedError ? error : createUnreachableError(String(error));
      this.#senders.delete(index);
      if (this.isClosed) return;
      this.router.handleDisconnected(index, failure, performance.now());
      this.#updateTimer();
      this.emit("change");
      await backoff.waitForNextAttempt(failure, this.#closer.signal);
    }
  }

  async #runStream(index: number, transport: Transport, backoff: ReconnectBackoff): Promise<void> {
    const openedAt = performance.now();
    const decoder = new BatchDecoder();
    const stream = transport.openStream(
      "StreamIntents",
      (encoded) => decoder.decodeBatch(encoded),
      this.#closer.signal,
    );
    for await (const batch of stream.responses) {
      if (this.#senders.has(index)) {
        this.router.handleBatch(index, batch, performance.now());
      } else {
        this.#senders.set(index, { stream, isBusy: false });
        this.router.handleConnected(index, batch, openedAt, performance.now());
        backoff.resetDelay();
      }
      this.#updateTimer();
      if (batch.state) this.emit("change");
    }
  }

  /** The calls that one callback of the application starts share a message. */
  #scheduleBatch(index: number): void {
    const sender = this.#senders.get(index);
    if (!sender || sender.isBusy) return;
    sender.isBusy = true;
    process.nextTick(() => this.#sendBatch(index, sender));
  }

  /** Each message holds whatever is queued when the previous one has been written. */
  #sendBatch(index: number, sender: Sender): void {
    // The sender of an ended stream must not take the next stream's calls.
    if (this.#senders.get(index) !== sender) return;
    const batch = this.router.takeBatch(index, performance.now());
    sender.isBusy = batch.length > 0;
    if (!sender.isBusy) return;
    sender.stream.sendRequest(Buffer.concat(batch), () => this.#sendBatch(index, sender));
  }
}
