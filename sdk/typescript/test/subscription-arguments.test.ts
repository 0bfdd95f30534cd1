/** A subscription applies its filter and its abort signal, or rejects them. */

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Client, type ClientOptions, computeIntentKey, ExecutorClient, loadClientOptions } from "../src/index.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
let options: ClientOptions;
let client: Client;

before(async () => {
  options = await loadClientOptions((await cluster.waitForDescription()).client_config);
  client = await Client.connect(options);
});
after(async () => {
  await client?.close();
  await cluster.stop();
});

test("a signal and a filter apply as separate arguments and as options", { timeout: 90_000 }, async () => {
  await client.settle("settled");
  const settledKey = computeIntentKey("settled");
  for await (const page of client.subscribeOutcomes()) if (page.outcomes.some((row) => row.intentKey === settledKey)) break;
  const settledAtMs = Date.now();
  const forms = [
    (signal: AbortSignal) => client.subscribeOutcomes("earliest", signal, { token: "other" }),
    (signal: AbortSignal) => client.subscribeOutcomes("earliest", { signal, token: "other" }),
  ];
  for (const subscribe of forms) {
    const controller = new AbortController();
    for await (const page of subscribe(controller.signal)) {
      assert.deepEqual(page.outcomes, []);
      if ((page.checkpointTimeMs ?? 0) > settledAtMs) controller.abort();
    }
    assert.ok(controller.signal.aborted);
  }
});

test("an argument that would be ignored is rejected", async () => {
  const { signal } = new AbortController();
  const subscribe = client.subscribeOutcomes.bind(client) as (...values: unknown[]) => unknown;
  assert.throws(() => subscribe("earliest", { signal }, { token: "other" }), /filter: expected/);
  assert.throws(() => subscribe("earliest", signal, { sinceMs: 1 }), /filter: expected only the keys token/);
  assert.throws(() => subscribe("earliest", new Map([["token", "other"]])), /options: expected a plain object/);
  const executor = new ExecutorClient(options, options.endpoints[0]!.name);
  const pages = executor.subscribeOutcomes("earliest", { token: "other" } as unknown as AbortSignal);
  await assert.rejects(pages.next(), /signal: expected an AbortSignal/);
});
