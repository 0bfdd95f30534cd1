/** Calls to one executor: the outcome stream, status, explanations and the emergency stop. */

import type { DescMessage, MessageInitShape, MessageShape } from "@bufbuild/protobuf";

import { monotonicClock } from "./clocks.js";
import type { Target } from "./directory.js";
import { Discovery } from "./discovery.js";
import { createUnreachableError, RejectedError } from "./errors.js";
import { Executor } from "./generated/quorate/v1/executor_pb.js";
import type {
  ExecutorStatus,
  Explanation,
  OutcomePage,
  StopState,
  StoredOutcome,
} from "./generated/quorate/v1/status_pb.js";
import { type ClientOptions, findEndpoint, resolveOptions } from "./options.js";
import { type Method, ReconnectBackoff, Transport } from "./transport.js";
import { checkArray, checkBoolean, checkKeys, checkSignal, checkString, checkUint64 } from "./validation.js";

const MAX_FIND_COUNT = 1_000;
/** A slow reply makes a stop look younger than it is, so a resume repeats its query. */
const MAX_STOP_QUERY_COUNT = 3;

export interface OutcomeFilter {
  /** Unix time. Outcomes from `sinceMs` up to but excluding `untilMs` match. */
  readonly sinceMs?: number;
  readonly untilMs?: number;
  /** The name of an API token. */
  readonly token?: string;
}

/** The executor `name`. Each call opens a connection, so this class suits tools, not a bot's triggers. */
export class ExecutorClient {
  readonly #transport: Transport;
  readonly #timeoutMs: number;

  /** It calls the address that `options` has. `discover` returns the present machines instead. */
  constructor(
    options: ClientOptions,
    readonly name: string,
    target?: Target,
  ) {
    this.#timeoutMs = resolveOptions(options).timeoutMs;
    this.#transport = new Transport(target ?? findEndpoint(options.endpoints, name), options);
  }

  /** Asks all of `options.endpoints` for the cluster document, and returns the executors of its highest version. */
  static async discover(options: ClientOptions): Promise<ExecutorClient[]> {
    const [{ timeoutMs }, discovery] = [resolveOptions(options), new Discovery(options)];
    // Each call reports the failure of its own executor.
    await discovery.searchDocument(monotonicClock.getTimeMs() + timeoutMs);
    discovery.close();
    const targets = [...discovery.directory.listGroups().values()].flat();
    return targets.map((target) => new ExecutorClient(options, target.name, target));
  }

  getStatus(): Promise<ExecutorStatus> {
    return this.#callMethod(Executor.method.getStatus, {});
  }

  explainIntent(intentId: string): Promise<Explanation> {
    return this.#callMethod(Executor.method.explainIntent, { intentId });
  }

  /**
   * Returns the outcomes that this executor has stored for `intentIds`, in their order. It asks no peer. Rejects with
   * the code `outside_retention` if the outcome of an id may have been dropped.
   */
  async findOutcomes(intentIds: readonly string[]): Promise<StoredOutcome[]> {
    const ids = checkArray("intentIds", intentIds).map((intentId) => checkString("intentIds", intentId));
    const outcomes = [];
    for (let start = 0; start < ids.length; start += MAX_FIND_COUNT) {
      const request = { intentIds: ids.slice(start, start + MAX_FIND_COUNT) };
      const found = await this.#callMethod(Executor.method.findOutcomes, request);
      if (found.outsideRetentionIds.length > 0) {
        const message = `intentId ${JSON.stringify(found.outsideRetentionIds[0])} has left the retention`;
        throw new RejectedError(410, "outside_retention", message);
      }
      outcomes.push(...found.outcomes);
    }
    return outcomes;
  }

  /** Applies or lifts this executor's emergency stop. A resume fails if a stop begins after this call. */
  async setStopped(isStopped: boolean): Promise<StopState> {
    const method = Executor.method.setStopped;
    if (checkBoolean("isStopped", isStopped)) return this.#callMethod(method, { isStopped });
    const issuedAtMs = monotonicClock.getTimeMs();
    for (let queryCount = 0; queryCount < MAX_STOP_QUERY_COUNT; queryCount++) {
      const state = await this.#callMethod(method, { isQuery: true });
      const { resumeNonce, stopAgeMs } = state;
      // An executor of release 0.5.0 takes the query for the resume.
      if (resumeNonce === undefined || stopAgeMs === undefined) return state;
      if (stopAgeMs >= monotonicClock.getTimeMs() - issuedAtMs) return this.#callMethod(method, { resumeNonce });
    }
    const detail = "a stop has begun, or the executor has started, after this resume was issued";
    throw new RejectedError(503, "stopped", detail);
  }

  /**
   * Yields this executor's outcomes in the order of its store, without gaps or repeats across reconnects. A page may be
   * empty. The generator reconnects for as long as the executor is down or recovering, and ends when `signal` aborts.
   *
   * @param cursor "earliest", "latest", or the `nextCursor` of a page from this executor.
   */
  async *subscribeOutcomes(
    cursor = "earliest",
    signal?: AbortSignal,
    filter: OutcomeFilter = {},
  ): AsyncGenerator<OutcomePage, void> {
    checkSignal(signal);
    const { sinceMs, untilMs, token } = checkKeys("filter", filter, ["sinceMs", "untilMs", "token"]);
    const encodeTime = (field: string, timeMs?: number) =>
      timeMs === undefined ? undefined : BigInt(checkUint64(field, timeMs));
    const request = { sinceMs: encodeTime("sinceMs", sinceMs), untilMs: encodeTime("untilMs", untilMs), token };
    const backoff = new ReconnectBackoff();
    while (!signal?.aborted) {
      try {
        for await (const page of this.#transport.sendRequest(Executor.method.streamOutcomes, { ...request, cursor }, signal)) {
          cursor = page.nextCursor;
          backoff.resetDelay();
          yield page;
        }
      } catch (error) {
        if (!(error instanceof RejectedError && error.isTransient)) throw error;
        await backoff.waitForNextAttempt(error, signal);
      }
    }
  }

  async #callMethod<Input extends DescMessage, Output extends DescMessage>(
    method: Method<Input, Output>,
    request: MessageInitShape<Input>,
  ): Promise<MessageShape<Output>> {
    const signal = AbortSignal.timeout(Math.ceil(this.#timeoutMs));
    try {
      for await (const response of this.#transport.sendRequest(method, request, signal)) return response;
    } catch (error) {
      if (!signal.aborted) throw error;
    }
    throw createUnreachableError(`${this.name}: no reply in timeoutMs=${this.#timeoutMs}`);
  }
}
