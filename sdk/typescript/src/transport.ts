/** gRPC calls to one executor, each on its own connection. */

import { isIP, isIPv6 } from "node:net";
import { setTimeout } from "node:timers/promises";
import { checkServerIdentity } from "node:tls";

import {
  create,
  type DescMessage,
  fromBinary,
  type MessageInitShape,
  type MessageShape,
  toBinary,
} from "@bufbuild/protobuf";
import * as grpc from "@grpc/grpc-js";

import { CONNECT_TIMEOUT_MS, findReachableAddress, permitsMachine, SocketClosingCredentials } from "./connection.js";
import type { Target } from "./directory.js";
import { createUnreachableError, RejectedError } from "./errors.js";
import { type ClientOptions, parseUrl } from "./options.js";

const KEEP_ALIVE_INTERVAL_MS = 2_500;
const FIRST_RECONNECT_DELAY_MS = 100;
const MAX_RECONNECT_DELAY_MS = 1_000;
/** After an error that only an operator can correct, such as a revoked token. */
const PERMANENT_ERROR_DELAY_MS = 5_000;
const CODE_TRAILER = "quorate-error-code";
/** A 408 is absent: it says that the path stalled within a message, so the executor counts as unreachable. */
const HTTP_STATUSES = new Map([
  [grpc.status.INVALID_ARGUMENT, 400],
  [grpc.status.UNAUTHENTICATED, 401],
  [grpc.status.PERMISSION_DENIED, 403],
  [grpc.status.NOT_FOUND, 404],
  [grpc.status.UNIMPLEMENTED, 405],
  [grpc.status.FAILED_PRECONDITION, 410],
  [grpc.status.OUT_OF_RANGE, 413],
  [grpc.status.RESOURCE_EXHAUSTED, 429],
  [grpc.status.INTERNAL, 500],
  [grpc.status.UNAVAILABLE, 503],
]);
const CHANNEL_OPTIONS: grpc.ChannelOptions = {
  "grpc.keepalive_time_ms": KEEP_ALIVE_INTERVAL_MS,
  "grpc.keepalive_timeout_ms": KEEP_ALIVE_INTERVAL_MS,
  "grpc-node.flow_control_window": 16 << 20,
  // A batch of replies is as large as the client's own calls make it.
  "grpc.max_receive_message_length": -1,
  // A shared connection would keep its reconnect backoff, which grows to two minutes.
  "grpc.use_local_subchannel_pool": 1,
  // The router decides on resends, and needs to know of every copy.
  "grpc.enable_retries": 0,
  "grpc.enable_http_proxy": 0,
  "grpc.enable_channelz": 0,
  "grpc.service_config_disable_resolution": 1,
};

export interface Method<Input, Output> {
  name: string;
  input: Input;
  output: Output;
}

export interface Stream<Response> {
  /** Reading it ends with a `RejectedError`, or when the signal aborts. */
  readonly responses: AsyncGenerator<Response, never>;
  /** Calls `onWritten` once flow control admits the next request. */
  sendRequest(encoded: Uint8Array, onWritten?: () => void): void;
  endRequests(): void;
  /** Makes a unary call on the stream's connection. */
  callMethod<Input extends DescMessage, Output extends DescMessage>(
    method: Method<Input, Output>,
    request: MessageInitShape<Input>,
    timeoutMs: number,
  ): Promise<MessageShape<Output>>;
}

export class Transport {
  readonly #host: string;
  readonly port: number;
  readonly #name: string;
  readonly #credentials = grpc.credentials.createInsecure();
  readonly #channelOptions = { ...CHANNEL_OPTIONS };
  readonly #metadata = new grpc.Metadata();

  constructor(endpoint: Target, { token, caPem = "" }: ClientOptions) {
    const { hostname, port, isSecure } = parseUrl(endpoint);
    const host = hostname.replace(/^\[|\]$/g, "");
    this.#host = host;
    this.port = port;
    this.#name = endpoint.name;
    this.#metadata.set("authorization", `Bearer ${token}`);
    if (!isSecure) return;
    const { machineName } = endpoint;
    this.#credentials = grpc.credentials.createSsl(Buffer.from(caPem), null, null, {
      checkServerIdentity: (_, certificate) =>
        machineName === undefined || permitsMachine(certificate, machineName)
          ? checkServerIdentity(host, certificate)
          : new Error(`the certificate is not that of machine_name=${machineName}`),
    });
    // This is the TLS server name, where Node does not permit an IP address.
    this.#channelOptions["grpc.ssl_target_name_override"] = isIP(host) ? "executor.invalid" : host;
  }

  /** Returns the IP address for `openStream`. */
  findAddress(signal?: AbortSignal): Promise<string> {
    return findReachableAddress(this.#host, this.port, signal).catch((error: NodeJS.ErrnoException) => {
      throw createUnreachableError(`${this.#name}: ${error.message || error.code}`);
    });
  }

  /** Connects, and yields the responses to one request. */
  async *sendRequest<Input extends DescMessage, Output extends DescMessage>(
    { name, input, output }: Method<Input, Output>,
    request: MessageInitShape<Input>,
    signal?: AbortSignal,
  ): AsyncGenerator<MessageShape<Output>> {
    const encoded = toBinary(input, create(input, request));
    const stream = this.openStream(await this.findAddress(signal), name, (response) => fromBinary(output, response), signal);
    stream.sendRequest(encoded);
    stream.endRequests();
    yield* stream.responses;
  }

  /** Connects and starts a call. The caller must read `responses`, whose end closes the connection. */
  openStream<Response>(
    address: string,
    method: string,
    decodeResponse: (encoded: Buffer) => Response,
    signal?: AbortSignal,
  ): Stream<Response> {
    const credentials = new SocketClosingCredentials(this.#credentials);
    const target = `${isIPv6(address) ? `[${address}]` : address}:${this.port}`;
    const client = new grpc.Client(target, credentials, this.#channelOptions);
    const call = client.makeBidiStreamRequest(
      `/quorate.v1.Executor/${method}`,
      (encoded: Uint8Array) => Buffer.from(encoded.buffer, encoded.byteOffset, encoded.length),
      decodeResponse,
      this.#metadata,
    );
    // The reader gets the error. Without this listener, the one of its own cancellation would end the process.
    call.on("error", () => undefined);
    return {
      responses: this.#readResponses(client, credentials, call, signal),
      sendRequest: (encoded, onWritten) => call.write(encoded, onWritten),
      endRequests: () => call.end(),
      callMethod: ({ name, input, output }, request, timeoutMs) =>
        new Promise((resolve, reject) => {
          client.makeUnaryRequest(
            `/quorate.v1.Executor/${name}`,
            () => Buffer.from(toBinary(input, create(input, request))),
            (encoded) => fromBinary(output, encoded),
            request,
            this.#metadata,
            { deadline: Date.now() + timeoutMs },
            (error, response) => (error ? reject(this.#convertError(error)) : resolve(response!)),
          );
        }),
    };
  }

  async *#readResponses<Response>(
    client: grpc.Client,
    credentials: SocketClosingCredentials,
    call: grpc.ClientDuplexStream<Uint8Array, Response>,
    signal?: AbortSignal,
  ): AsyncGenerator<Response, never> {
    const cancelCall = () => call.cancel();
    signal?.addEventListener("abort", cancelCall);
    const connectTimer = globalThis.setTimeout(() => {
      if (client.getChannel().getConnectivityState(false) === grpc.connectivityState.READY) return;
      call.destroy(new Error(`no connection in ${CONNECT_TIMEOUT_MS} ms`));
    }, CONNECT_TIMEOUT_MS);
    try {
      if (!signal?.aborted) yield* call as AsyncIterable<Response>;
    } catch (error) {
      throw this.#convertError(error as Partial<grpc.ServiceError>);
    } finally {
      clearTimeout(connectTimer);
      signal?.removeEventListener("abort", cancelCall);
      call.cancel();
      client.close();
      credentials.closeSockets();
    }
    throw createUnreachableError(`${this.#name}: the executor ended the stream`);
  }

  /** A status without a code of ours comes from the transport. */
  #convertError({ code, details, message, metadata }: Partial<grpc.ServiceError>): RejectedError {
    const [errorCode] = metadata?.get(CODE_TRAILER) ?? [];
    const httpStatus = HTTP_STATUSES.get(code ?? grpc.status.UNKNOWN);
    if (typeof errorCode === "string" && httpStatus) return new RejectedError(httpStatus, errorCode, details ?? "");
    return createUnreachableError(`${this.#name}: ${details ?? message}`);
  }
}

export class ReconnectBackoff {
  #delayMs = 0;

  resetDelay(): void {
    this.#delayMs = 0;
  }

  /** Doubles the delay. The result is random, so that all bots do not arrive at once. */
  getNextDelayMs({ isTransient }: RejectedError): number {
    this.#delayMs = Math.min(Math.max(2 * this.#delayMs, FIRST_RECONNECT_DELAY_MS), MAX_RECONNECT_DELAY_MS);
    return ((1 + Math.random()) / 2) * (isTransient ? this.#delayMs : PERMANENT_ERROR_DELAY_MS);
  }

  /** Ends early if `signal` aborts. */
  async waitForNextAttempt(error: RejectedError, signal?: AbortSignal): Promise<void> {
    await setTimeout(this.getNextDelayMs(error), undefined, { signal }).catch(() => undefined);
  }
}
