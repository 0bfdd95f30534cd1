/** Fires intents from one process at a fixed rate, and prints the achieved rate, the latency and the CPU time. */

import { randomBytes } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { parseArgs } from "node:util";

import { PublicKey, TransactionInstruction } from "@solana/web3.js";

import { type Action, Client, loadClientOptions, RejectedError } from "../src/index.js";

const UNHEALTHY_POSITION = new PublicKey("7oS2QDUiiDLERgrf2YXNRhofg6kpjUmki5D55MyKFbKC");
const EXCHANGE_PROGRAM = new PublicKey("Exchange11111111111111111111111111111111111");
const WARMUP_COUNT = 2_000;
const USAGE = "usage: --config CLIENT_TOML [--rate 5000] [--duration-s 5] [--action liquidation|instructions]";

/** Either kind gives a transaction of about 1.1 KB. The client encodes the action anew for each intent. */
function createAction(kind: string): Action {
  if (kind === "liquidation") return { kind, position: UNHEALTHY_POSITION };
  if (kind !== "instructions") throw new Error(USAGE);
  const instructions = [true, false].map((isWritable) => {
    const keys = Array.from({ length: 12 }, () => ({
      pubkey: new PublicKey(randomBytes(32)),
      isSigner: false,
      isWritable,
    }));
    return new TransactionInstruction({ programId: EXCHANGE_PROGRAM, keys, data: Buffer.alloc(24) });
  });
  return { kind, instructions };
}

async function runBenchmark(client: Client, action: Action, rate: number, durationS: number): Promise<void> {
  const runId = randomBytes(4).toString("hex");
  const intentCount = Math.floor(rate * durationS);
  const resultCounts: Record<string, number> = {};
  const latencies: Promise<number>[] = [];
  const initialCpuUsage = process.cpuUsage();
  const startedAt = performance.now();

  /** Open loop: an intent's window and latency start at its due time, however late this process is. */
  async function measureIntent(index: number): Promise<number> {
    const dueAt = startedAt + (index * 1000) / rate;
    const triggeredAtMs = Math.floor(performance.timeOrigin + dueAt);
    const result = await client.submit({ intentId: `benchmark/${runId}/${index}`, action, triggeredAtMs }).then(
      (answer) => (answer.status === "refused" ? answer.reason : answer.status),
      (error: Error) => (error instanceof RejectedError ? error.code : error.name),
    );
    resultCounts[result] = (resultCounts[result] ?? 0) + 1;
    return performance.now() - dueAt;
  }

  while (latencies.length < intentCount) {
    await setTimeout(1);
    const dueCount = Math.min(intentCount, ((performance.now() - startedAt) * rate) / 1000);
    while (latencies.length < dueCount) latencies.push(measureIntent(latencies.length));
  }
  const firingS = (performance.now() - startedAt) / 1000;
  const latenciesMs = await Promise.all(latencies);
  const { user, system } = process.cpuUsage(initialCpuUsage);

  latenciesMs.sort((left, right) => left - right);
  const formatQuantile = (quantile: number) => latenciesMs[Math.floor(intentCount * quantile)]?.toFixed(1);
  const cpuPercent = ((user + system) / firingS / 1e4).toFixed();
  console.log(`fired ${(intentCount / firingS).toFixed()} intents/s; results`, resultCounts);
  console.log(`answer p50 ${formatQuantile(0.5)} ms, p99 ${formatQuantile(0.99)} ms`);
  console.log(`CPU ${cpuPercent}% of a core, ${((user + system) / intentCount).toFixed()} us per intent`);
  console.log(JSON.stringify(client.getStatistics()));
}

const { values } = parseArgs({
  options: {
    config: { type: "string" },
    rate: { type: "string", default: "5000" },
    "duration-s": { type: "string", default: "5" },
    action: { type: "string", default: "liquidation" },
  },
});
if (values.config === undefined) throw new Error(USAGE);
const action = createAction(values.action);
const client = await Client.connect(await loadClientOptions(values.config));
// The first intents run before the compiler has optimized their code.
await Promise.allSettled(
  Array.from({ length: WARMUP_COUNT }, (_, index) =>
    client.submit({ intentId: `warmup/${index}`, action, dryRun: true }),
  ),
);
await runBenchmark(client, action, Number(values.rate), Number(values["duration-s"]));
await client.close();
