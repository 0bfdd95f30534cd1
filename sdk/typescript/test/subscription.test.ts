/** A cluster's subscription against a scripted server. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";

import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";

import { monotonicClock } from "../src/clocks.js";
import { OutcomePageSchema } from "../src/generated/quorate/v1/status_pb.js";
import { type ClusterPage, followOutcomes } from "../src/subscription.js";

type Page = MessageInitShape<typeof OutcomePageSchema>;

/** Returns the first page of a subscription whose streams each get one of `pages`, or nothing for `undefined`. */
async function readFirstPage(context: TestContext, cursor: string, pages: (Page | undefined)[]): Promise<ClusterPage> {
  const server = createServer().on("stream", (stream) => {
    stream.on("error", () => undefined).respond({ ":status": 200, "content-type": "application/grpc" });
    const page = pages.shift();
    if (!page) return;
    const [message, prefix] = [toBinary(OutcomePageSchema, create(OutcomePageSchema, page)), Buffer.alloc(5)];
    prefix.writeUInt32BE(message.length, 1);
    stream.write(Buffer.concat([prefix, message]));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const endpoints = [{ name: "us-1", region: "us", url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` }];
  const source = {
    options: { endpoints, token: "token" },
    listGroups: () => new Map([["g0", endpoints]]),
    signal: AbortSignal.timeout(60_000),
    requestedAt: monotonicClock.getTimeMs() - 100_000,
  };
  for await (const page of followOutcomes(source, cursor)) return page;
  assert.fail("the subscription has no page");
}

test("a subscription leaves an open stream without pages", async (context) => {
  const page = await readFirstPage(context, "earliest", [undefined, { nextCursor: "a", checkpointTimeMs: 1n }]);
  assert.equal(page.checkpointTimeMs, 1);
});

test("a subscription from latest starts before its request", async (context) => {
  const outcomes = [800_000n, 900_000n].map((timeMs) => ({ intentKey: String(timeMs), timeMs }));
  const page = await readFirstPage(context, "latest", [{ checkpointTimeMs: 1_000_000n }, { outcomes }]);
  assert.deepEqual(page.outcomes.map((row) => row.intentKey), ["900000"]);
});
