/** A ladder of prices, with scripted answers. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, type FinalAnswer, InDoubtError, type Intent } from "../src/index.js";

const timeout = { status: "refused", reason: "ledger_timeout" } as FinalAnswer;
const stalePin = { status: "refused", reason: "stale_pin" } as FinalAnswer;
const landing = { status: "submitted" } as FinalAnswer;
const intent: Intent = { intentId: "a", action: { kind: "instructions", instructions: [] }, lifetimeSlots: 4 };

test("only a ledger timeout leads to the next price", async () => {
  const inDoubt = new InDoubtError("no_reply");
  const cases = [[landing], [timeout, landing], [timeout, stalePin], [timeout, inDoubt], [timeout, timeout, timeout]];
  for (const answers of cases) {
    const attempts: Intent[] = [];
    const submit = (attempt: Intent) => {
      const answer = answers[attempts.push(attempt) - 1]!;
      return answer instanceof Error ? Promise.reject(answer) : Promise.resolve(answer);
    };
    const runLadder = (prices: number[]) => Client.prototype.submitPriceLadder.call({ submit }, intent, prices);
    assert.equal(await runLadder([10, 20, 40]).catch((error: unknown) => error), answers.at(-1));
    const expected = [10, 20, 40].map((price, index) => ({ ...intent, intentId: `a/${index}`, computeUnitPrice: price }));
    assert.deepEqual(attempts, expected.slice(0, answers.length));
    await assert.rejects(runLadder([]), /prices: expected/);
  }
});
