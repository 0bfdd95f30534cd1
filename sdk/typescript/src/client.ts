/** A bot's connection to a cluster. */

import { once } from "node:events";

import type { Answer, FinalAnswer, Pending } from "./answers.js";
import { Driver } from "./driver.js";
import { encodeRead, encodeSubmit } from "./encoding.js";
import { RejectedError } from "./errors.js";
import type { Intent } from "./intent.js";
import { type ClientOptions, findEndpoint, type ResolvedOptions, resolveOptions } from "./options.js";
import { Call } from "./routing/call.js";
import type { Statistics } from "./routing/router.js";

/** Once one executor is ready, `connect` waits at most this long in all for the others, to know the nearest. */
const CONNECT_GRACE_PERIOD_MS = 1_000;
const DEFAULT_WINDOW_MS = 300;
const DEFAULT_WAIT_MS = 5_000;
const MAX_WAIT_MS = 60_000;
/** A read fails if its reply takes this much longer than its wait. */
const READ_MARGIN_MS = 2_000;

export interface ReadOptions {
  /** The executor's longest wait for a final answer. Defaults to 5,000. */
  readonly waitMs?: number;
  /** The name of the only executor to ask. Defaults to the nearest, with failover. */
  readonly executor?: string;
}

/** One stream to each executor. They keep the process alive until `close`. */
export class Client {
  readonly #options: ResolvedOptions;
  readonly #driver: Driver;
  #lastTag = 0;

  private constructor(options: ResolvedOptions) {
    this.#options = options;
    this.#driver = new Driver(options);
  }

  /** Waits until an executor is ready. Fails with `RejectedError` on a bad token, or after `options.timeoutMs`. */
  static async connect(options: ClientOptions): Promise<Client> {
    const client = new Client(resolveOptions(options));
    try {
      await client.#waitUntilReady();
    } catch (error) {
      await client.close();
      throw error;
    }
    return client;
  }

  /** The default pin: the newest slot that the fastest quorum holds. */
  get pinSlot(): number {
    return this.#driver.router.table.pinSlot;
  }

  getStatistics(): Statistics {
    return { ...this.#driver.router.statistics };
  }

  /** Sends `intent` when the current callback returns. The promise fails with `RejectedError` or `InDoubtError`. */
  submit(intent: Intent): Promise<FinalAnswer> {
    const encodeCall = (tag: number) => encodeSubmit(tag, intent, this.pinSlot);
    // The router never ends an intent with `pending`.
    return this.#startCall(encodeCall, intent, this.#options.timeoutMs) as Promise<FinalAnswer>;
  }

  /** Reads an intent. An id of which a quorum has no record fails with `RejectedError` and the code `unknown_intent`. */
  async getIntent(intentId: string, options: ReadOptions = {}): Promise<FinalAnswer | Pending> {
    const { executor } = options;
    const waitMs = Math.min(options.waitMs ?? DEFAULT_WAIT_MS, MAX_WAIT_MS);
    const index =
      executor === undefined ? undefined : this.#options.endpoints.indexOf(findEndpoint(this.#options, executor));
    return this.#startCall((tag) => encodeRead(tag, intentId, waitMs), undefined, waitMs + READ_MARGIN_MS, index);
  }

  /** Ends the streams at once. Intents that were sent and have no answer fail with `InDoubtError`. */
  close(): Promise<void> {
    return this.#driver.close(createClosedError());
  }

  /** `intent` is undefined for a read. */
  #startCall(
    encodeCall: (tag: number) => Uint8Array,
    intent: Intent | undefined,
    timeoutMs: number,
    fixedIndex?: number,
  ): Promise<Answer> {
    return new Promise((resolve, reject) => {
      const limit = this.#options.maxInFlightCount;
      if (this.#driver.isClosed) throw createClosedError();
      if (this.#driver.router.calls.size >= limit) {
        throw new RejectedError(429, "rate_limited", `the client has maxInFlightCount=${limit} calls without a result`);
      }
      const tag = ++this.#lastTag;
      const now = performance.now();
      const onFinish = (result: Answer | Error) => (result instanceof Error ? reject(result) : resolve(result));
      const encoded = encodeCall(tag);
      const windowEndsAt = now + (intent ? (intent.windowMs ?? DEFAULT_WINDOW_MS) : timeoutMs);
      const call = new Call(tag, encoded, intent !== undefined, now + timeoutMs, windowEndsAt, onFinish, fixedIndex);
      call.isSlotBound = intent?.intentId.startsWith("@") ?? false;
      this.#driver.startCall(call, now);
    });
  }

  async #waitUntilReady(): Promise<void> {
    const { table } = this.#driver.router;
    const deadline = performance.now() + this.#options.timeoutMs;
    const graceEndsAt = Math.min(performance.now() + CONNECT_GRACE_PERIOD_MS, deadline);
    for (;;) {
      const now = performance.now();
      const isSettled = table.hasTriedAllEndpoints() || now >= graceEndsAt;
      if (isSettled && table.listReady(now).length > 0) return;
      const error = table.explainUnavailability();
      if (now >= deadline || (isSettled && !error.isTransient)) throw error;
      const delayMs = Math.min((now < graceEndsAt ? graceEndsAt : deadline) - now, CONNECT_GRACE_PERIOD_MS);
      await once(this.#driver, "change", { signal: AbortSignal.timeout(Math.ceil(delayMs)) }).catch(() => undefined);
    }
  }
}

function createClosedError(): RejectedError {
  return new RejectedError(400, "client_closed", "the client is closed");
}
