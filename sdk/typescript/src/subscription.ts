/**
 * The outcomes of a whole cluster, from one executor of each group at a time.
 *
 * Each executor's stream has its own order, so its cursor means nothing at another. A checkpoint does: every outcome with
 * an earlier time has passed. The next executor is read from that time on, without the keys that have passed since.
 */

import { setMaxListeners } from "node:events";

import type { MessageInitShape } from "@bufbuild/protobuf";

import { monotonicClock } from "./clocks.js";
import { isSameTarget, type Target } from "./directory.js";
import { createFieldError, createUnreachableError, RejectedError } from "./errors.js";
import { Executor } from "./generated/quorate/v1/executor_pb.js";
import type { OutcomePage, StoredOutcome } from "./generated/quorate/v1/status_pb.js";
import type { ClientOptions } from "./options.js";
import { ReconnectBackoff, Transport } from "./transport.js";

/** An executor whose checkpoint stands still for this long may be cut off from its peers, and so lack refusals. */
const CHECKPOINT_TIMEOUT_MS = 8_000;
/** An executor sends a page every 5 s, unless its disk hangs. */
const PAGE_TIMEOUT_MS = 15_000;
/** A checkpoint advances in steps, and Solana's block times are whole seconds. */
const LATEST_MARGIN_MS = 1_000;
/** Beyond this many keys of one group since its checkpoint, a change of the executor repeats outcomes. */
const MAX_KEY_COUNT = 1_000_000;

export interface ClusterPage {
  readonly outcomes: StoredOutcome[];
  /** Resumes after this page, in any SDK. */
  readonly nextCursor: string;
  /** Every outcome of the cluster with an earlier time has passed. Absent until every group has caught up. */
  readonly checkpointTimeMs?: number;
}

export interface SubscriptionSource {
  readonly options: ClientOptions;
  /** Returns each group's executors, the preferred one first. */
  readonly listGroups: () => Map<string, Target[]>;
  readonly token?: string;
  readonly signal: AbortSignal;
  /** The monotonic time of the call, at which a subscription from "latest" starts. */
  readonly requestedAt: number;
}

/** One group's part of a cursor. The other SDKs have the same JSON. */
interface GroupCursor {
  readonly executor: string;
  readonly cursor: string;
  readonly checkpoint_time_ms: number | null;
}

/** `null` stands for a group whose subscription from "latest" has not started. */
type Cursors = Map<string, GroupCursor | null>;

export class GroupPosition {
  cursor: GroupCursor;
  #isLatest: boolean;
  /** By key: the times of the outcomes that have passed since the checkpoint. */
  readonly #passedTimesMs = new Map<string, number>();

  /** Without `cursor`, the subscription waits for `tryStartLatest`. */
  constructor(cursor: GroupCursor | null) {
    this.cursor = cursor ?? { executor: "", cursor: "", checkpoint_time_ms: null };
    this.#isLatest = cursor === null;
  }

  createRequest(executor: string, token?: string): { cursor: string; sinceMs?: bigint; token?: string } {
    const own = this.cursor;
    const cursor = this.#isLatest ? "latest" : own.executor === executor ? own.cursor : "earliest";
    return { cursor, sinceMs: own.checkpoint_time_ms ? BigInt(own.checkpoint_time_ms) : undefined, token };
  }

  /**
   * Starts a subscription from "latest" at the checkpoint of `page`, less the time since `requestedAt`. The stream of
   * `page` began later than that, so a new one must follow. Returns whether it has done so.
   */
  tryStartLatest(page: OutcomePage, requestedAt: number): boolean {
    if (!this.#isLatest || !page.checkpointTimeMs) return false;
    const elapsedMs = Math.ceil(monotonicClock.getTimeMs() - requestedAt + LATEST_MARGIN_MS);
    this.cursor = { ...this.cursor, checkpoint_time_ms: Math.max(0, Number(page.checkpointTimeMs) - elapsedMs) };
    this.#isLatest = false;
    return true;
  }

  /** Returns the outcomes of `page` that have not passed before, or `undefined` if the subscription has not started. */
  recordPage(executor: string, page: OutcomePage): StoredOutcome[] | undefined {
    if (this.#isLatest) return undefined;
    const passed = this.#passedTimesMs;
    let checkpointTimeMs = this.cursor.checkpoint_time_ms;
    const outcomes = page.outcomes.filter((row) => (row.timeMs ?? 0) >= (checkpointTimeMs ?? 0) && !passed.has(row.intentKey));
    for (const row of outcomes) if (passed.size < MAX_KEY_COUNT) passed.set(row.intentKey, Number(row.timeMs ?? 0));
    if (page.checkpointTimeMs !== undefined && page.checkpointTimeMs > (checkpointTimeMs ?? -1)) {
      checkpointTimeMs = Number(page.checkpointTimeMs);
      for (const [key, timeMs] of passed) if (timeMs < checkpointTimeMs) passed.delete(key);
    }
    this.cursor = { executor, cursor: page.nextCursor, checkpoint_time_ms: checkpointTimeMs };
    return outcomes;
  }
}

/** Yields the pages of one executor's stream. Ends or fails if one takes longer than `PAGE_TIMEOUT_MS`. */
async function* readPages(
  transport: Transport,
  request: MessageInitShape<typeof Executor.method.streamOutcomes.input>,
  signal: AbortSignal,
): AsyncGenerator<OutcomePage, void> {
  const controller = new AbortController();
  const startTimer = () => setTimeout(() => controller.abort(), PAGE_TIMEOUT_MS);
  const pages = transport.sendRequest(Executor.method.streamOutcomes, request, AbortSignal.any([signal, controller.signal]));
  let timer = startTimer();
  try {
    for await (const page of pages) {
      clearTimeout(timer);
      yield page;
      timer = startTimer();
    }
  } finally {
    clearTimeout(timer);
  }
}

/** Ends once the group has left the cluster. */
async function* followGroup(
  { options, listGroups, token, signal, requestedAt }: SubscriptionSource,
  group: string,
  position: GroupPosition,
): AsyncGenerator<{ outcomes: StoredOutcome[]; cursor: GroupCursor }, void> {
  // The executors whose streams have failed since the last progress, each with whether that is for good.
  const [failures, backoff] = [new Map<string, boolean>(), new ReconnectBackoff()];
  for (let targets; !signal.aborted && (targets = listGroups().get(group)); ) {
    const candidates = targets.filter(({ name }) => !failures.has(name));
    // The executor of the cursor repeats nothing.
    const target = candidates.find(({ name }) => name === position.cursor.executor) ?? candidates[0];
    if (!target) {
      failures.clear();
      await backoff.waitForNextAttempt(createUnreachableError(""), signal);
      continue;
    }
    const { name, machineName } = target;
    // Without a document, the seeds stand for all groups.
    const request = { ...position.createRequest(name, token), group: machineName && group };
    let [progressAt, hasFoundStart] = [monotonicClock.getTimeMs(), false];
    try {
      for await (const page of readPages(new Transport(target, options), request, signal)) {
        if ((hasFoundStart = position.tryStartLatest(page, requestedAt))) break;
        if (page.checkpointTimeMs === undefined || page.checkpointTimeMs > (position.cursor.checkpoint_time_ms ?? -1)) {
          progressAt = monotonicClock.getTimeMs();
          failures.clear();
        }
        const isStalled = monotonicClock.getTimeMs() - progressAt >= CHECKPOINT_TIMEOUT_MS;
        const outcomes = position.recordPage(name, page);
        if (outcomes) yield { outcomes, cursor: position.cursor };
        if (isStalled || !listGroups().get(group)?.some((other) => isSameTarget(other, target))) break;
      }
      if (!hasFoundStart) failures.set(name, false);
    } catch (error) {
      if (error instanceof RejectedError && error.code === "cursor_invalidated" && name === position.cursor.executor) {
        position.cursor = { ...position.cursor, executor: "" };
        continue;
      }
      failures.set(name, error instanceof RejectedError && !error.isTransient);
      // A minority may merely lack the newest tokens.
      if (2 * [...failures.values()].filter(Boolean).length > targets.length) throw error;
    }
  }
}

function parseCursor(cursor: string, groups: string[]): Cursors {
  if (cursor === "earliest") return new Map();
  if (cursor === "latest") return new Map(groups.map((name) => [name, null]));
  const isValid = ([, own]: [string, GroupCursor]) =>
    typeof own.executor === "string" &&
    typeof own.cursor === "string" &&
    (own.checkpoint_time_ms === null || (Number.isSafeInteger(own.checkpoint_time_ms) && own.checkpoint_time_ms >= 0));
  try {
    const entries = Object.entries(JSON.parse(cursor) as Record<string, GroupCursor>);
    if (entries.length > 0 && entries.every(isValid)) return new Map(entries);
  } catch {
    // The error below covers it.
  }
  throw createFieldError("cursor", cursor, "'earliest', 'latest' or the nextCursor of a cluster's subscription");
}

function findCheckpointTimeMs(cursors: Cursors): number | null {
  const timesMs = [...cursors.values()].flatMap((own) => own?.checkpoint_time_ms ?? []);
  return timesMs.length > 0 && timesMs.length === cursors.size ? Math.min(...timesMs) : null;
}

export async function* followOutcomes(source: SubscriptionSource, cursor: string): AsyncGenerator<ClusterPage, void> {
  const [cursors, closer] = [parseCursor(cursor, [...source.listGroups().keys()]), new AbortController()];
  const signal = AbortSignal.any([source.signal, closer.signal]);
  setMaxListeners(0, signal);
  const readers = new Map<string, ReturnType<typeof followGroup>>();
  // Each entry returns one reader's next result. A queue serves the groups in turn.
  const results: (() => [string, Awaited<ReturnType<ReturnType<typeof followGroup>["next"]>>])[] = [];
  let wake: () => void = () => undefined;
  const startRead = (name: string) => {
    const pushResult = (getResult: (typeof results)[number]) => (results.push(getResult), wake());
    readers.get(name)!.next().then(
      (result) => pushResult(() => [name, result]),
      (error: unknown) => pushResult(() => { throw error; }),
    );
  };
  let outcomes: StoredOutcome[] = [];
  try {
    while (!signal.aborted) {
      // A group that the cursor lacks is newer than it, so its earlier outcomes have passed in other groups.
      const newCursor = { executor: "", cursor: "", checkpoint_time_ms: findCheckpointTimeMs(cursors) };
      const groups = source.listGroups();
      for (const name of cursors.keys()) if (!groups.has(name) && !readers.has(name)) cursors.delete(name);
      for (const name of groups.keys()) {
        if (readers.has(name)) continue;
        if (!cursors.has(name)) cursors.set(name, newCursor);
        readers.set(name, followGroup({ ...source, signal }, name, new GroupPosition(cursors.get(name) ?? null)));
        startRead(name);
      }
      if (results.length === 0) await new Promise<void>((resolve) => (wake = resolve));
      const [name, result] = results.shift()!();
      if (result.done) {
        readers.delete(name);
        cursors.delete(name);
        continue;
      }
      startRead(name);
      cursors.set(name, result.value.cursor);
      outcomes = outcomes.concat(result.value.outcomes);
      // A cursor that lacks a group would skip that group's outcomes until it is used.
      if ([...cursors.values()].includes(null)) continue;
      const nextCursor = JSON.stringify(Object.fromEntries(cursors));
      yield { outcomes: outcomes.splice(0), nextCursor, checkpointTimeMs: findCheckpointTimeMs(cursors) ?? undefined };
    }
  } finally {
    closer.abort();
    await Promise.allSettled([...readers.values()].map((reader) => reader.return()));
  }
}
