/** The correction of the bot's clock. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { ClockOffset } from "../src/routing/clock.js";

const TIME_MS = 1_800_000_000_000;

/** Each executor with an error reads its clock halfway through a round trip of 80 ms that starts at `startMs`. */
function recordRound(clock: ClockOffset, startMs: number, errorsMs: number[]): void {
  errorsMs.forEach((errorMs, index) => {
    clock.recordSample(index, TIME_MS + startMs + 40 + errorMs, startMs, startMs + 80);
  });
}

test("the clock is corrected by the bound that cannot extend a deadline", () => {
  const clock = new ClockOffset(5);
  recordRound(clock, 0, [0, 0, 0, 0, 0]);
  const getCorrectionMs = (errorMs: number) => clock.getCorrectionMs(TIME_MS + errorMs, 0);
  assert.deepEqual([-500, -51, -50, 0, 51, 52, 3_000].map(getCorrectionMs), [460, 11, 0, 0, 0, -92, -3_040]);
});

test("a minority of executors changes no deadline", () => {
  const cases: [number, number[]][] = [
    [5, [0, 0, 0, 0, 350]],
    [5, [0, 0, 0, 350, 350]],
    [5, [0, 0, 0, -350, -350]],
    [5, [350, 350]],
    [2, [0, 350]],
    [1, [350]],
  ];
  for (const [endpointCount, errorsMs] of cases) {
    const clock = new ClockOffset(endpointCount);
    recordRound(clock, 0, errorsMs);
    assert.equal(clock.getCorrectionMs(TIME_MS, 0), 0, `endpointCount=${endpointCount}, errorsMs=${errorsMs.join()}`);
  }
});

test("an old lower bound does not outlast a drift within the round trip", () => {
  const clock = new ClockOffset(3);
  recordRound(clock, 0, [0, 0, 0]);
  recordRound(clock, 100_000, [-70, -70, -70]);
  assert.equal(clock.getCorrectionMs(TIME_MS - 500, 0), 390);
});
