/** The correction of the bot's clock. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { computeRemainingWindowMs, MonotonicClock, WallClock } from "../src/clocks.js";
import { ClockOffset } from "../src/routing/clock.js";
import { Link } from "../src/routing/link.js";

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

test("a stamp from before an uncounted pause is not corrected by it", () => {
  const clock = new ClockOffset(5);
  recordRound(clock, 0, [0, 0, 0]);
  recordRound(clock, 2_000, [10_000, 10_000, 10_000]);
  const getCorrectionMs = (timeMs: number) => clock.getCorrectionMs(TIME_MS + timeMs, timeMs);
  assert.deepEqual([1_000, 3_000].map(getCorrectionMs), [0, 9_960]);
});

test("a slew extends no deadline and costs little of a window", () => {
  for (const direction of [1, -1]) {
    const getErrorMs = (timeMs: number) => direction * (10_000 - Math.floor(timeMs / 12));
    const clock = new ClockOffset(3);
    for (let timeMs = 80, pingMs = 0; timeMs < 20_000; timeMs += 10) {
      if (timeMs >= pingMs + 80) {
        recordRound(clock, pingMs, Array<number>(3).fill(getErrorMs(pingMs + 40)));
        clock.recordWallOffset(TIME_MS);
        pingMs = timeMs + clock.limitPingIntervalMs(4_000);
      }
      const excessMs = clock.getCorrectionMs(TIME_MS + timeMs, timeMs) - getErrorMs(timeMs);
      // The slew shows once it has outgrown the round trip.
      assert.ok(timeMs < 1_500 || (excessMs >= -70 && excessMs <= 0), `timeMs=${timeMs}, excessMs=${excessMs}`);
    }
  }
});

test("a backward slew extends no deadline of an old stamp", () => {
  for (const slewDivisor of [10, 50]) {
    const clock = new ClockOffset(3);
    for (let timeMs = 0; timeMs <= 60_000; timeMs += 100) {
      recordRound(clock, timeMs, Array<number>(3).fill(timeMs / slewDivisor - 10_000));
    }
    const correctionMs = clock.getCorrectionMs(TIME_MS + 100, 100);
    assert.ok(correctionMs >= -10_050 && correctionMs <= -10_000, `correctionMs=${correctionMs}`);
  }
});

test("pings restart at once after a step", () => {
  const link = new Link(0, 1, false);
  const exchangePing = (now: number) => link.takeBatch(now) && link.recordPong(0, 2_000, now);
  const countPings = (now: number) => {
    let pingCount = 0;
    for (link.handleTimer(now); exchangePing(now) !== undefined; link.handleTimer(now)) pingCount++;
    return pingCount;
  };
  assert.deepEqual([countPings(0), countPings(10)], [3, 0]);
  link.restartPings(20);
  assert.equal(countPings(20), 3);
});

test("an old lower bound does not outlast a drift within the round trip", () => {
  const clock = new ClockOffset(3);
  recordRound(clock, 0, [0, 0, 0]);
  recordRound(clock, 100_000, [-70, -70, -70]);
  assert.equal(clock.getCorrectionMs(TIME_MS + 101_000 - 500, 101_000), 390);
});

for (const [name, stepMs, stampMs, now, expectedErrorMs] of [
  ["before a backward step", -2_000, 900, 2_900, 0],
  ["long before its submission and a backward step", -30_000, 900, 63_000, 0],
  ["after the repeated times", -2_000, 1_500, 3_500, -2_000],
  ["after a backward step beyond the longest window", -3_600_000, -3_598_000, 2_000, -3_600_000],
  ["before a forward step", 2_000, 900, 1_500, 0],
  ["after a forward step", 2_000, 3_500, 1_500, 2_000],
] as const) {
  test(`a stamp from ${name} gets the earliest time at which the clock showed it`, () => {
    const clock = new WallClock(TIME_MS + 1_000, 1_000);
    clock.recordReading(TIME_MS + 1_400 + stepMs, 1_400);
    clock.recordReading(TIME_MS + now + stepMs, now);
    assert.equal(clock.findOffsetMs(TIME_MS + stampMs), TIME_MS + expectedErrorMs);
  });
}

test("the monotonic clock counts a suspension, and no step of the wall clock", (context) => {
  let [unixTimeMs, uptimeMs] = [TIME_MS, 50_000];
  context.mock.method(Date, "now", () => unixTimeMs);
  context.mock.method(performance, "now", () => 100);
  const clock = new MonotonicClock(() => uptimeMs);
  unixTimeMs += 5_000;
  assert.equal(clock.getTimeMs(), 100);
  [unixTimeMs, uptimeMs] = [unixTimeMs + 3_004, uptimeMs + 3_000];
  assert.equal(clock.getTimeMs(), 3_104);
});

test("the remaining window includes the lead of a trigger that gets a backup", () => {
  const windowsMs = [-100, 0, 490, 600_000].map((leadMs) => computeRemainingWindowMs(300, TIME_MS + leadMs, TIME_MS));
  assert.deepEqual(windowsMs, [200, 300, 790, 800]);
});

test("an ended slew leaves no correction", () => {
  for (let initialErrorMs = 400; initialErrorMs < 500; initialErrorMs += 5) {
    const clock = new ClockOffset(3);
    for (let timeMs = 0; timeMs < 20_000; timeMs += 200) {
      const errorMs = Math.max(0, initialErrorMs - Math.floor(timeMs / 12));
      recordRound(clock, timeMs, [errorMs, errorMs, errorMs]);
      clock.recordWallOffset(TIME_MS);
    }
    assert.equal(clock.getCorrectionMs(TIME_MS + 20_000, 20_000), 0, `initialErrorMs=${initialErrorMs}`);
  }
});
