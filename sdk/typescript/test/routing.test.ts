/** Runs the scenarios of sdk/hedging-scenarios.toml. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { create } from "@bufbuild/protobuf";
import { parse } from "smol-toml";

import type { Answer } from "../src/answers.js";
import type { DecodedBatch } from "../src/decoding.js";
import { ENCODED_PING, MAX_INTENT_BYTES, PING_TAG } from "../src/encoding.js";
import { ProvisionalReplySchema, ServerStateSchema } from "../src/generated/quorate/v1/executor_pb.js";
import { InDoubtError, RejectedError } from "../src/index.js";
import { Call, type Kind } from "../src/routing/call.js";
import { Router } from "../src/routing/router.js";
import { ReconnectBackoff } from "../src/transport.js";
import { REPOSITORY } from "./cluster.js";

interface Step {
  endpoints?: number[];
  behavior?: string;
  delay_ms?: number;
  quorum_delay_ms?: number;
  state?: { pin_slot?: number; has_quorum?: boolean; certificate_delay_us?: number };
  link?: "connect" | "disconnect" | "revoke";
  kind?: Kind;
  fire_count?: number;
  interval_ms?: number;
  advance_ms?: number;
  expected?: Record<string, unknown>;
}

const SUITE = structuredClone(parse(readFileSync(`${REPOSITORY}/sdk/hedging-scenarios.toml`, "utf8"))) as unknown as {
  regions: string[];
  round_trips_ms: Record<string, number[]>;
  certificate_delays_ms: number[];
  http_statuses: Record<string, number>;
  scenarios: Record<string, { region: string; steps: Step[] }>;
};
const ANSWERS: Record<string, Answer> = {
  submit: { status: "submitted" } as Answer,
  pending: { status: "pending", reason: "no_quorum" },
};
const STREAM_ERRORS = {
  disconnect: new RejectedError(503, "unreachable", "test"),
  revoke: new RejectedError(401, "unauthenticated", "test"),
};
const STEP_MS = 0.125;
const WINDOW_MS = 300;

function createStateBatch(index: number, state: NonNullable<Step["state"]>): DecodedBatch {
  const {
    pin_slot = 100,
    has_quorum = true,
    certificate_delay_us = SUITE.certificate_delays_ms[index]! * 1000,
  } = state;
  const fields = { pinSlot: BigInt(pin_slot), hasQuorum: has_quorum, certificateDelayUs: BigInt(certificate_delay_us) };
  return { acknowledgedTags: [], replies: [], state: create(ServerStateSchema, { ...fields, isReady: true }) };
}

class Harness {
  now = 1_000;
  readonly router;
  readonly results: Record<string, number> = {};
  readonly batchesByArrival = new Map<number, [number, DecodedBatch][]>();
  readonly executors;
  /** By tag. */
  readonly calls = new Map<number, Call>();
  readonly latenciesMs = new Map<number, number>();

  constructor(region: string) {
    this.router = new Router(SUITE.regions, region, 4, () => undefined);
    this.executors = SUITE.round_trips_ms[region]!.map((roundTripMs) => {
      return {
        roundTripMs,
        behavior: "submit",
        delayMs: 0,
        quorumDelayMs: 0,
        copyCount: 0,
        unreadTags: [] as number[],
      };
    });
    this.applyStep({ link: "connect", advance_ms: 1_000 });
  }

  fireCall(kind: Kind, byteCount = 4): void {
    const [tag, encoded] = [this.calls.size + 1, Buffer.alloc(byteCount)];
    encoded.writeUint32BE(tag);
    const call = new Call(tag, encoded, kind, this.now + WINDOW_MS, this.now + 5_000, (result) => {
      let label = result instanceof RejectedError ? result.code : (result as Answer).status;
      if (result instanceof InDoubtError) label = `in doubt: ${result.reason}`;
      this.results[label] = (this.results[label] ?? 0) + 1;
    });
    call.pinnedSlot = 100;
    call.onProvisional = () => (this.results.provisional = (this.results.provisional ?? 0) + 1);
    this.calls.set(tag, call);
    try {
      this.router.scheduler.startCall(call, this.now);
    } catch (error) {
      assert.ok(error instanceof RejectedError);
      call.onFinish(error);
    }
  }

  applyStep(step: Step): void {
    const { router, now } = this;
    for (const index of step.endpoints ?? this.executors.keys()) {
      const executor = this.executors[index]!;
      const { behavior, delay_ms: delayMs = 0, quorum_delay_ms: quorumDelayMs = 0 } = step;
      if (behavior) Object.assign(executor, { behavior, delayMs, quorumDelayMs });
      if (step.state) router.handleBatch(index, createStateBatch(index, step.state), now);
      if (step.link === "connect")
        router.handleConnected(index, createStateBatch(index, {}), now - executor.roundTripMs, now);
      else if (step.link) router.handleDisconnected(index, STREAM_ERRORS[step.link], now);
    }
    for (let count = 0; count < (step.fire_count ?? 0); count++) {
      this.fireCall(step.kind ?? "submit");
      this.advanceTime(step.interval_ms ?? 1);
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
      if (this.router.getTimer() <= this.now) this.router.handleTimer(this.now);
    }
  }

  serveEndpoint(index: number): void {
    const executor = this.executors[index]!;
    const { behavior, delayMs, quorumDelayMs, roundTripMs, unreadTags } = executor;
    for (const encoded of this.router.takeBatch(index, this.now)) {
      unreadTags.push(encoded === ENCODED_PING ? PING_TAG : Buffer.from(encoded).readUint32BE());
      executor.copyCount += Number(encoded !== ENCODED_PING);
    }
    const sendBatch = (
      extraDelayMs: number,
      acknowledgedTags: number[],
      replies: DecodedBatch["replies"],
      provisionalReplies: DecodedBatch["provisionalReplies"] = [],
    ) => {
      const arrivesAt = this.now + roundTripMs + extraDelayMs;
      const earlierBatches = this.batchesByArrival.get(arrivesAt) ?? [];
      this.batchesByArrival.set(arrivesAt, [
        ...earlierBatches,
        [index, { acknowledgedTags, replies, provisionalReplies }],
      ]);
    };
    const [httpStatus, answer] = [SUITE.http_statuses[behavior], ANSWERS[behavior]];
    const certificateDelayMs = SUITE.certificate_delays_ms[index]!;
    const certifiedAfterMs = delayMs + quorumDelayMs + certificateDelayMs;
    for (const tag of behavior === "paused" ? [] : unreadTags.splice(0)) {
      const call = this.calls.get(tag);
      if (!call) {
        sendBatch(0, [tag], []);
      } else if (httpStatus) {
        sendBatch(0, [], [[tag, new RejectedError(httpStatus, behavior, "test")]]);
      } else {
        if (call.kind === "submit") sendBatch(delayMs, [tag], []);
        if (answer) sendBatch(certifiedAfterMs + certificateDelayMs, [], [[tag, answer]]);
        const createReply = (confirmed?: object) =>
          create(ProvisionalReplySchema, { tag: BigInt(tag), provisional: { confirmed } });
        if (behavior === "provisional")
          sendBatch(certifiedAfterMs + certificateDelayMs, [], [], [undefined, {}, undefined, {}].map(createReply));
        const latencyMs = this.now + WINDOW_MS - call.deadline + roundTripMs / 2 + certifiedAfterMs;
        if (behavior === "submit")
          this.latenciesMs.set(tag, Math.min(latencyMs, this.latenciesMs.get(tag) ?? Infinity));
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
      const latenciesMs = [...harness.latenciesMs.values()];
      const actual: Record<string, unknown> = {
        copy_counts: copyCounts,
        max_copy_count: copyCounts.reduce((sum, count) => sum + count),
        results: harness.results,
        hedge_count: harness.router.scheduler.statistics.hedgeCount,
        pin_slot: harness.router.table.pinSlot,
        missed_count: harness.calls.size - latenciesMs.filter((latencyMs) => latencyMs <= WINDOW_MS).length,
        max_latency_ms: Math.max(...latenciesMs),
      };
      for (const [key, expected] of Object.entries(step.expected ?? {})) {
        if (key.startsWith("max_")) assert.ok(Number(actual[key]) <= Number(expected), `${key}=${String(actual[key])}`);
        else assert.deepEqual(actual[key], expected);
      }
    }
  });
}

test("batches stay within the limits of the server", () => {
  const harness = new Harness("ap");
  for (let count = 0; count < 3_100; count++) harness.fireCall("submit", count < 3_000 ? 100 : MAX_INTENT_BYTES);
  for (let sentCount = 0; sentCount < 3_100;) {
    const batch = harness.router.takeBatch(4, harness.now);
    assert.ok(batch.length >= 1 && batch.length <= 1_024);
    assert.ok(Buffer.concat(batch).length <= 256 << 10);
    sentCount += batch.length;
  }
});

test("the reconnect delay doubles to a limit, and is longer after a permanent error", () => {
  const backoff = new ReconnectBackoff();
  for (const maxDelayMs of [100, 200, 400, 800, 1_000, 1_000, 5_000]) {
    const delayMs = backoff.getNextDelayMs(maxDelayMs === 5_000 ? STREAM_ERRORS.revoke : STREAM_ERRORS.disconnect);
    assert.ok(delayMs >= maxDelayMs / 2 && delayMs <= maxDelayMs, `delayMs=${delayMs}`);
  }
});
