/** Runs the scenarios of sdk/routing-scenarios.toml. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { create } from "@bufbuild/protobuf";
import { parse } from "smol-toml";

import type { Answer } from "../src/answers.js";
import { ENCODED_PING, MAX_INTENT_BYTES, PING_TAG } from "../src/encoding.js";
import { ServerStateSchema } from "../src/generated/quorate/v1/executor_pb.js";
import { InDoubtError, RejectedError } from "../src/index.js";
import { Call } from "../src/routing/call.js";
import { LinkTable } from "../src/routing/link-table.js";
import { type DecodedBatch, Router } from "../src/routing/router.js";
import { REPOSITORY } from "./cluster.js";

interface Step {
  endpoints?: number[];
  behavior?: string;
  delay_ms?: number;
  state?: { pin_slot?: number; has_quorum?: boolean };
  link?: "connect" | "disconnect";
  fire_count?: number;
  advance_ms?: number;
  expected?: Record<string, unknown>;
}

const SUITE = structuredClone(parse(readFileSync(`${REPOSITORY}/sdk/routing-scenarios.toml`, "utf8"))) as unknown as {
  regions: string[];
  round_trips_ms: Record<string, number[]>;
  http_statuses: Record<string, number>;
  scenarios: Record<string, { region: string; steps: Step[] }>;
};
const ANSWERS: Record<string, Answer> = {
  submit: { status: "submitted", signature: "", slot: 101, pinnedSlot: 100, voters: [], isConflict: false },
  pending: { status: "pending", reason: "no_quorum" },
};
const STEP_MS = 0.125;
const ANSWER_DELAY_MS = 80;

function createState({ pin_slot = 100, has_quorum = true }: NonNullable<Step["state"]>) {
  return create(ServerStateSchema, { pinSlot: BigInt(pin_slot), isReady: true, hasQuorum: has_quorum });
}

class Harness {
  now = 0;
  lastTag = 0;
  readonly router = new Router(new LinkTable(SUITE.regions, undefined, 4), () => undefined, 0);
  readonly results: Record<string, number> = {};
  readonly batchesByArrival = new Map<number, [number, DecodedBatch][]>();
  readonly executors;

  constructor(region: string) {
    this.executors = SUITE.round_trips_ms[region]!.map((roundTripMs) => {
      return { roundTripMs, behavior: "submit", delayMs: 0, copyCount: 0, unreadTags: [] as number[] };
    });
    this.applyStep({ link: "connect", advance_ms: 1_000 });
  }

  fireIntent(byteCount = 4): void {
    const encoded = Buffer.alloc(byteCount);
    encoded.writeUint32BE(++this.lastTag);
    const call = new Call(this.lastTag, encoded, true, this.now + 5_000, this.now + 300, (result) => {
      let label = result instanceof RejectedError ? result.code : (result as Answer).status;
      if (result instanceof InDoubtError) label = `in doubt: ${result.reason}`;
      this.results[label] = (this.results[label] ?? 0) + 1;
    });
    this.router.startCall(call, this.now);
  }

  applyStep(step: Step): void {
    const { router, now } = this;
    for (const index of step.endpoints ?? this.executors.keys()) {
      const executor = this.executors[index]!;
      if (step.behavior) Object.assign(executor, { behavior: step.behavior, delayMs: step.delay_ms ?? 0 });
      if (step.state)
        router.handleBatch(index, { acknowledgedTags: [], replies: [], state: createState(step.state) }, now);
      if (step.link === "connect") router.handleConnected(index, createState({}), executor.roundTripMs, now);
      if (step.link === "disconnect") router.handleDisconnected(index, new RejectedError(503, "unreachable", ""), now);
    }
    for (let count = 0; count < (step.fire_count ?? 0); count++) {
      this.fireIntent();
      this.advanceTime(1);
    }
    this.advanceTime(step.advance_ms ?? 0);
  }

  advanceTime(durationMs: number): void {
    for (const endsAt = this.now + durationMs; this.now < endsAt;) {
      for (const index of this.executors.keys()) this.serveEndpoint(index);
      this.now += STEP_MS;
      for (const [index, batch] of this.batchesByArrival.get(this.now) ?? []) {
        this.router.handleBatch(index, batch, this.now);
      }
      if (this.router.timerAt <= this.now) this.router.handleTimer(this.now);
    }
  }

  serveEndpoint(index: number): void {
    const executor = this.executors[index]!;
    const { behavior, delayMs, unreadTags } = executor;
    for (const encoded of this.router.takeBatch(index, this.now)) {
      unreadTags.push(encoded === ENCODED_PING ? PING_TAG : Buffer.from(encoded).readUint32BE());
      executor.copyCount += Number(encoded !== ENCODED_PING);
    }
    const sendBatch = (extraDelayMs: number, acknowledgedTags: number[], replies: DecodedBatch["replies"]) => {
      const arrivesAt = this.now + executor.roundTripMs + extraDelayMs;
      const earlierBatches = this.batchesByArrival.get(arrivesAt) ?? [];
      this.batchesByArrival.set(arrivesAt, [...earlierBatches, [index, { acknowledgedTags, replies }]]);
    };
    const [httpStatus, answer] = [SUITE.http_statuses[behavior], ANSWERS[behavior]];
    for (const tag of behavior === "paused" ? [] : unreadTags.splice(0)) {
      if (tag === PING_TAG) {
        sendBatch(0, [tag], []);
      } else if (httpStatus) {
        sendBatch(0, [], [[tag, new RejectedError(httpStatus, behavior, "test")]]);
      } else {
        sendBatch(delayMs, [tag], []);
        if (answer) sendBatch(delayMs + ANSWER_DELAY_MS, [], [[tag, answer]]);
      }
    }
  }
}

for (const [name, { region, steps }] of Object.entries(SUITE.scenarios)) {
  test(name, () => {
    const harness = new Harness(region);
    for (const step of steps) {
      harness.applyStep(step);
      const copyCounts = harness.executors.map((executor) => executor.copyCount);
      const copyCount = copyCounts.reduce((sum, count) => sum + count);
      const actual: Record<string, unknown> = {
        copy_counts: copyCounts,
        results: harness.results,
        hedge_count: harness.router.statistics.hedgeCount,
        pin_slot: harness.router.table.pinSlot,
      };
      for (const [key, expected] of Object.entries(step.expected ?? {})) {
        if (key === "max_copy_count") assert.ok(copyCount <= Number(expected), `copyCount=${copyCount}`);
        else assert.deepEqual(actual[key], expected);
      }
    }
  });
}

test("batches stay within the limits of the server", () => {
  const harness = new Harness("ap");
  for (let count = 0; count < 3_100; count++) harness.fireIntent(count < 3_000 ? 100 : MAX_INTENT_BYTES);
  for (let sentCount = 0; sentCount < 3_100;) {
    const batch = harness.router.takeBatch(4, harness.now);
    assert.ok(batch.length >= 1 && batch.length <= 1_024);
    assert.ok(Buffer.concat(batch).length <= 256 << 10);
    sentCount += batch.length;
  }
});
