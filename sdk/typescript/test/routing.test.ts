/** Runs the scenarios of sdk/routing-scenarios.toml, and tests the messages that the router's output becomes. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { create, fromBinary } from "@bufbuild/protobuf";
import { parse } from "smol-toml";

import { DatagramSession } from "../src/datagrams.js";
import { encodeBackups, encodeBatch, encodeSettle, MAX_INTENT_BYTES } from "../src/encoding.js";
import { CallBatchSchema, HelloSchema } from "../src/generated/quorate/v1/executor_pb.js";
import { MAX_DATAGRAM_BATCH_BYTES } from "../src/routing/datagram-path.js";
import { ReconnectBackoff } from "../src/transport.js";
import { REPOSITORY } from "./cluster.js";
import { Harness, STREAM_ERRORS, SUITE } from "./scenario-harness.js";

for (const [name, { region, steps }] of Object.entries(SUITE.scenarios)) {
  test(name, () => {
    const harness = new Harness(region);
    for (const step of steps) {
      harness.applyStep(step);
      const actual = harness.measureTotals();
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
    const batch = harness.router.table.findLink(4)!.takeBatch(harness.now)!;
    assert.ok(batch.calls.length >= 1 && batch.calls.length + batch.backups.length < 1_024);
    assert.ok(encodeBatch(batch).length <= 256 << 10);
    sentCount += batch.calls.length;
  }
});

test("a long callback between a call and its batch is no stall of the executor", () => {
  const harness = new Harness("us");
  harness.fireCall("submit", 10);
  harness.now += 200;
  harness.applyStep({ advance_ms: 400 });
  assert.deepEqual(harness.measureTotals().call_counts, [1, 0, 0, 0, 0]);
});

test("datagrams carry several backups within their limit", () => {
  const harness = new Harness("us");
  for (let count = 0; count < 26; count++) harness.fireCall("submit", 100);
  harness.fireCall("submit", MAX_DATAGRAM_BATCH_BYTES);
  const path = harness.router.table.findLink(1)!.datagrams!;
  const takeByteCount = () => encodeBackups(path.takeDatagram()!.backups).length;
  assert.deepEqual(Array.from({ length: 3 }, takeByteCount), [1_300, 1_300, MAX_DATAGRAM_BATCH_BYTES]);
  assert.equal(path.takeDatagram(), undefined);
});

test("a batch has its ping, its calls and its backups in their own fields", () => {
  const [call, ...backups] = [1, 2, 3].map((tag) => ({ encoded: encodeSettle(tag, "a") }));
  const batch = fromBinary(CallBatchSchema, encodeBatch({ hasPing: true, calls: [call!], backups }));
  const tags = [batch.calls, batch.backups].map((calls) => calls.map(({ tag }) => Number(tag)).join());
  assert.deepEqual([tags, batch.defersAcknowledgements], [["0,1", "2,3"], true]);
});

test("a sealed datagram equals the shared vector", () => {
  const vector = parse(readFileSync(`${REPOSITORY}/sdk/datagram-vector.toml`, "utf8"));
  const readBytes = (name: string) => Buffer.from(vector[name] as string, "hex");
  const hello = create(HelloSchema, { datagramKey: readBytes("key"), datagramSessionId: vector.session_id as number });
  const datagram = DatagramSession.fromHello(hello)!.sealBatch(vector.sequence as number, readBytes("batch"));
  assert.deepEqual(datagram, readBytes("datagram"));
});

test("the reconnect delay doubles to a limit, and is longer after a permanent error", () => {
  const backoff = new ReconnectBackoff();
  for (const maxDelayMs of [100, 200, 400, 800, 1_000, 1_000, 5_000]) {
    const delayMs = backoff.getNextDelayMs(maxDelayMs === 5_000 ? STREAM_ERRORS.revoke : STREAM_ERRORS.disconnect);
    assert.ok(delayMs >= maxDelayMs / 2 && delayMs <= maxDelayMs, `delayMs=${delayMs}`);
  }
});
