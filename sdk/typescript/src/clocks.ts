/** The recent steps of the bot's wall clock, and the suspensions of its machine. */

import { uptime } from "node:os";

/** A smaller change of the offset is no step. */
const STEP_THRESHOLD_MS = 10;
/** The longest window. After a longer backward step, a stamp that would be older than this counts as a fresh one. */
export const MAX_WINDOW_MS = 60_000;
const MAX_SEGMENT_COUNT = 64;
/** Two readings of the uptime, which has a resolution of 10 ms, may differ by this much without a suspension. */
const UPTIME_ERROR_MS = 20;
/** A trigger time further ahead may be rejected, and a delayed backup could then still be accepted. */
export const MAX_BACKUP_LEAD_MS = 500;

/** Returns for how long after `unixTimeMs` an executor may accept a backup of a trigger at `triggeredAtMs`. */
export function computeRemainingWindowMs(windowMs: number, triggeredAtMs: number, unixTimeMs: number): number {
  return windowMs + Math.min(triggeredAtMs - unixTimeMs, MAX_BACKUP_LEAD_MS);
}

/** A monotonic clock that counts the time for which the machine was suspended. On Linux, `performance.now` does not. */
export class MonotonicClock {
  #suspendedMs = 0;
  #wallOffsetMs = Date.now() - performance.now();
  #uptimeOffsetMs: number;

  constructor(private readonly getUptimeMs = () => uptime() * 1_000) {
    this.#uptimeOffsetMs = getUptimeMs() - performance.now();
  }

  /** The uptime is slow to read, so only a jump of the wall clock does so. */
  getTimeMs(): number {
    const [unixTimeMs, now] = [Date.now(), performance.now()];
    const wallJumpMs = unixTimeMs - now - this.#wallOffsetMs;
    this.#wallOffsetMs = unixTimeMs - now;
    if (Math.abs(wallJumpMs) > UPTIME_ERROR_MS) {
      const uptimeJumpMs = this.getUptimeMs() - performance.now() - this.#uptimeOffsetMs;
      if (uptimeJumpMs > UPTIME_ERROR_MS) {
        const suspensionMs = Math.abs(wallJumpMs - uptimeJumpMs) <= UPTIME_ERROR_MS ? wallJumpMs : uptimeJumpMs;
        this.#suspendedMs += suspensionMs;
        this.#uptimeOffsetMs += uptimeJumpMs;
      }
    }
    return now + this.#suspendedMs;
  }
}

export const monotonicClock = new MonotonicClock();

/** The wall clock may have been the monotonic clock plus `offsetMs` from `start` to `end`. */
interface Segment {
  offsetMs: number;
  start: number;
  end: number;
}

export class WallClock {
  readonly #current: Segment;
  #earlier: Segment[] = [];

  constructor(unixTimeMs: number, now: number) {
    this.#current = { offsetMs: unixTimeMs - now, start: -Infinity, end: now };
  }

  /**
   * Returns whether the clock has stepped. That happened at an unknown time since the previous reading, so both
   * segments cover that time.
   */
  recordReading(unixTimeMs: number, now: number): boolean {
    const current = this.#current;
    const hasStepped = Math.abs(unixTimeMs - now - current.offsetMs) > STEP_THRESHOLD_MS;
    if (hasStepped) {
      this.#earlier = [...this.#earlier, { ...current, end: now }].slice(-MAX_SEGMENT_COUNT);
      current.start = current.end;
    }
    current.offsetMs = unixTimeMs - now;
    current.end = now;
    return hasStepped;
  }

  /** Returns the offset at the earliest time at which the clock may have shown `stampMs`, or the present one. */
  findOffsetMs(stampMs: number): number {
    const current = this.#current;
    // A stamp is rounded down to a millisecond.
    const isAfter = ({ offsetMs }: Segment, start: number) => stampMs - offsetMs + 1 >= start;
    const segments = this.#earlier.filter(
      (segment) =>
        (segment.offsetMs - current.offsetMs <= MAX_WINDOW_MS || isAfter(segment, current.end - MAX_WINDOW_MS)) &&
        isAfter(segment, segment.start) &&
        stampMs - segment.offsetMs <= segment.end,
    );
    if (segments.length === 0 || isAfter(current, current.start)) segments.push(current);
    return Math.max(...segments.map((segment) => segment.offsetMs));
  }
}
