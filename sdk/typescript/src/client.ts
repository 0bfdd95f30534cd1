/** A bot's connection to a cluster. */

import { once } from "node:events";

import type { Answer, FinalAnswer, Pending } from "./answers.js";
import { computeRemainingWindowMs, MAX_BACKUP_LEAD_MS, MAX_WINDOW_MS, monotonicClock } from "./clocks.js";
import { addJsonMethod } from "./decoding.js";
import { Discovery } from "./discovery.js";
import { Driver } from "./driver.js";
import { encodeRead, encodeSettle, encodeSubmit, INTENT_KEYS, parseIntentId } from "./encoding.js";
import { createFieldError } from "./errors.js";
import { Executor } from "./generated/quorate/v1/executor_pb.js";
import { type Provisional, ProvisionalSchema } from "./generated/quorate/v1/preview_pb.js";
import type { Intent } from "./intent.js";
import { type ClientOptions, findEndpoint, type ResolvedOptions, resolveOptions } from "./options.js";
import { Call, type Kind } from "./routing/call.js";
import type { Statistics } from "./routing/dispatcher.js";
import { type ClusterPage, followOutcomes } from "./subscription.js";
import { checkKeys, checkSignal, checkUint32, checkUint64 } from "./validation.js";

/** Once one executor is ready, `connect` waits at most this long in all for the others, to know the nearest. */
const CONNECT_GRACE_PERIOD_MS = 1_000;
const DEFAULT_WINDOW_MS = 300;
const DEFAULT_WAIT_MS = 5_000;
const MAX_WAIT_MS = 60_000;
/** A read fails if its reply takes this much longer than its wait. */
const READ_MARGIN_MS = 2_000;

export interface SubmitOptions {
  /** On Solana: gets the signature, and later the confirmed result. Neither is final. */
  readonly onProvisional?: (provisional: Provisional) => void;
}

export interface ReadOptions {
  /** The executor's longest wait for a final answer. Defaults to 5,000. */
  readonly waitMs?: number;
  /** The name of the only executor to ask. Defaults to the nearest, with failover. */
  readonly executor?: string;
}

export interface SubscribeOptions {
  /** Only the outcomes of the API token with this name pass. */
  readonly token?: string;
  readonly signal?: AbortSignal;
}

type TokenFilter = Pick<SubscribeOptions, "token">;

function resolveSubscribeOptions(
  signalOrOptions: AbortSignal | SubscribeOptions | undefined,
  filter: TokenFilter | undefined,
): SubscribeOptions {
  if (signalOrOptions === undefined || signalOrOptions instanceof AbortSignal)
    return { token: checkKeys("filter", filter ?? {}, ["token"]).token, signal: signalOrOptions };
  if (filter !== undefined) throw createFieldError("filter", filter, "none after an object of options");
  const { token, signal } = checkKeys("options", signalOrOptions, ["token", "signal"]);
  return { token, signal: checkSignal(signal) };
}

/** One stream to each executor. They keep the process alive until `close`. */
export class Client {
  readonly #options: ResolvedOptions;
  readonly #driver: Driver;
  #lastTag = 0;

  private constructor(options: ResolvedOptions, discovery: Discovery) {
    this.#options = options;
    this.#driver = new Driver(options, discovery);
  }

  /**
   * Learns the executors from the seeds, and waits until one is ready. Fails with `RejectedError` on a bad token, or after
   * `options.timeoutMs`.
   */
  static async connect(options: ClientOptions): Promise<Client> {
    const resolved = resolveOptions(options);
    const [discovery, deadline] = [new Discovery(resolved), monotonicClock.getTimeMs() + resolved.timeoutMs];
    let client;
    try {
      await discovery.waitForDocument(deadline);
      client = new Client(resolved, discovery);
      await client.#waitUntilReady(deadline);
      return client;
    } catch (error) {
      discovery.close();
      await client?.close();
      throw error;
    }
  }

  /** The default pin: the newest slot that the fastest quorum holds. */
  get pinSlot(): number {
    return this.#driver.router.table.pinSlot;
  }

  getStatistics(): Statistics {
    return { ...this.#driver.router.dispatcher.statistics };
  }

  /** Returns the names of the connected executors that datagrams do not reach. Their backups go on the stream. */
  listBlockedEndpoints(): string[] {
    return this.#driver.router.table.listBlockedIndexes().map((index) => this.#driver.targets[index]!.name);
  }

  /** Sends `intent` when the current callback returns. The promise fails with `RejectedError` or `InDoubtError`. */
  submit(intent: Intent, options: SubmitOptions = {}): Promise<FinalAnswer> {
    return new Promise((resolve, reject) => {
      const { clockOffset, table } = this.#driver.router;
      const boundSlot = parseIntentId(checkKeys("intent", intent, INTENT_KEYS).intentId);
      const [tag, { now, unixTimeMs: readingMs }] = [++this.#lastTag, this.#driver.readClocks()];
      // The time and the pin are fixed here, so that every copy is the same request.
      const localTimeMs = Number(checkUint64("triggeredAtMs", intent.triggeredAtMs ?? readingMs));
      const hasStamp = intent.triggeredAtMs !== undefined;
      const unixTimeMs = hasStamp ? now + this.#driver.wallClock.findOffsetMs(localTimeMs) : readingMs;
      const ageMs = Math.max(0, unixTimeMs - localTimeMs);
      const triggeredAtMs = Math.max(0, localTimeMs + clockOffset.getCorrectionMs(unixTimeMs - ageMs, now - ageMs));
      const namedSlot = intent.pinnedSlot ?? boundSlot;
      const encoded = encodeSubmit(tag, intent, triggeredAtMs, namedSlot === undefined ? table.pinSlot : undefined);
      const windowMs = intent.windowMs ?? DEFAULT_WINDOW_MS;
      const deadline = now + computeRemainingWindowMs(windowMs, localTimeMs, unixTimeMs);
      // The router never ends an intent with `pending`.
      const onFinish = (result: Answer | Error) =>
        result instanceof Error ? reject(result) : resolve(result as FinalAnswer);
      const call = new Call(tag, encoded, "submit", deadline, now + this.#options.timeoutMs, onFinish);
      call.hasDefaultPin = namedSlot === undefined;
      call.allowsBackups = localTimeMs <= unixTimeMs + MAX_BACKUP_LEAD_MS && windowMs <= MAX_WINDOW_MS;
      const { onProvisional } = checkKeys("options", options, ["onProvisional"]);
      call.onProvisional =
        onProvisional &&
        ((provisional) => queueMicrotask(() => onProvisional(addJsonMethod(ProvisionalSchema, provisional))));
      if (boundSlot === undefined || boundSlot === BigInt(namedSlot!))
        call.pinnedSlot = Number(namedSlot ?? table.pinSlot);
      this.#driver.startCall(call, now);
    });
  }

  /**
   * Submits `intent` with each of `prices` in turn, under the ids `ID/0`, `ID/1` and so on. It goes on only after the
   * refusal `ledger_timeout`, and returns the last answer. After an error, the same call resumes the ladder.
   */
  async submitPriceLadder(
    intent: Intent,
    prices: readonly (number | bigint)[],
    options: SubmitOptions = {},
  ): Promise<FinalAnswer> {
    parseIntentId(checkKeys("intent", intent, INTENT_KEYS).intentId);
    for (const [index, computeUnitPrice] of prices.entries()) {
      const answer = await this.submit({ ...intent, intentId: `${intent.intentId}/${index}`, computeUnitPrice }, options);
      const hasTimedOut = answer.status === "refused" && answer.reason === "ledger_timeout";
      if (!hasTimedOut || index + 1 === prices.length) return answer;
    }
    throw createFieldError("prices", prices, "at least one price");
  }

  /**
   * Returns the final answer for an id without starting it. An id that no executor has started is refused for good,
   * with the reason `not_started`. Call it after a crash, or after `InDoubtError`.
   */
  async settle(intentId: string): Promise<FinalAnswer> {
    const tag = ++this.#lastTag;
    const encoded = encodeSettle(tag, intentId);
    return (await this.#startIdCall(tag, encoded, "settle", this.#options.timeoutMs)) as FinalAnswer;
  }

  /** Returns the base58 address of the key that executors derive for `intentId`. The intent may name it as a signer. */
  async getTemporarySigner(intentId: string): Promise<string> {
    parseIntentId(intentId);
    return (await this.#driver.callMethod(Executor.method.getTemporarySigner, { intentId }, READ_MARGIN_MS)).address;
  }

  /** Reads an intent. An id of which a quorum has no record fails with `RejectedError` and the code `unknown_intent`. */
  async getIntent(intentId: string, options: ReadOptions = {}): Promise<FinalAnswer | Pending> {
    const { executor } = checkKeys("options", options, ["waitMs", "executor"]);
    const waitMs = Math.min(checkUint32("waitMs", options.waitMs ?? DEFAULT_WAIT_MS), MAX_WAIT_MS);
    const { targets } = this.#driver;
    const index = executor === undefined ? undefined : targets.indexOf(findEndpoint(targets, executor));
    const tag = ++this.#lastTag;
    return this.#startIdCall(tag, encodeRead(tag, intentId, waitMs), "read", waitMs + READ_MARGIN_MS, index);
  }

  /**
   * Yields the outcomes of the whole cluster, whichever executors are up. A page may be empty. The generator ends when
   * `signal` aborts or the client closes.
   *
   * @param cursor "earliest", "latest", or the `nextCursor` of such a page.
   */
  subscribeOutcomes(cursor?: string, options?: SubscribeOptions): AsyncGenerator<ClusterPage, void>;
  subscribeOutcomes(cursor?: string, signal?: AbortSignal, filter?: TokenFilter): AsyncGenerator<ClusterPage, void>;
  subscribeOutcomes(
    cursor = "earliest",
    signalOrOptions?: AbortSignal | SubscribeOptions,
    filter?: TokenFilter,
  ): AsyncGenerator<ClusterPage, void> {
    const { token, signal } = resolveSubscribeOptions(signalOrOptions, filter);
    const listGroups = () => this.#driver.listGroups();
    const signals = [this.#driver.closeSignal, ...(signal ? [signal] : [])];
    const source = { options: this.#options, listGroups, token, requestedAt: monotonicClock.getTimeMs() };
    return followOutcomes({ ...source, signal: AbortSignal.any(signals) }, cursor);
  }

  /** Ends the streams at once. Intents that were sent and have no answer fail with `InDoubtError`. */
  close(): Promise<void> {
    return this.#driver.close();
  }

  /** The call is overdue when an intent with the default window would be. */
  #startIdCall(tag: number, encoded: Uint8Array, kind: Kind, timeoutMs: number, fixedIndex?: number): Promise<Answer> {
    return new Promise((resolve, reject) => {
      const now = monotonicClock.getTimeMs();
      const onFinish = (result: Answer | Error) => (result instanceof Error ? reject(result) : resolve(result));
      const call = new Call(tag, encoded, kind, now + DEFAULT_WINDOW_MS, now + timeoutMs, onFinish);
      call.fixedIndex = fixedIndex;
      this.#driver.startCall(call, now);
    });
  }

  async #waitUntilReady(deadline: number): Promise<void> {
    const { table } = this.#driver.router;
    const graceEndsAt = Math.min(monotonicClock.getTimeMs() + CONNECT_GRACE_PERIOD_MS, deadline);
    for (;;) {
      const now = monotonicClock.getTimeMs();
      const isSettled = table.hasTriedAllEndpoints() || now >= graceEndsAt;
      if (isSettled && table.listReady().length > 0) return;
      const error = table.explainUnavailability();
      if (now >= deadline || table.hasPermanentError()) throw error;
      const delayMs = Math.min((now < graceEndsAt ? graceEndsAt : deadline) - now, CONNECT_GRACE_PERIOD_MS);
      await once(this.#driver, "change", { signal: AbortSignal.timeout(Math.ceil(delayMs)) }).catch(() => undefined);
    }
  }
}
