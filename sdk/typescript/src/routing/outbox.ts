/** The calls or the backups that wait to be sent, and the limits of one message. */

import type { Call } from "./call.js";

/** What a message can still hold. */
export interface Capacity {
  callCount: number;
  byteCount: number;
}

export class Outbox {
  #calls: Call[] = [];
  #takenCount = 0;

  get isEmpty(): boolean {
    return this.#calls.length === 0;
  }

  pushCall(call: Call): void {
    this.#calls.push(call);
  }

  listCalls(): Call[] {
    return this.#calls.slice(this.#takenCount);
  }

  /** Removes calls while they fit `capacity`, which it reduces, and returns those for which `isNeeded` holds. */
  takeCalls(capacity: Capacity, isNeeded: (call: Call) => boolean): Call[] {
    const taken = [];
    for (; this.#takenCount < this.#calls.length; this.#takenCount++) {
      const call = this.#calls[this.#takenCount]!;
      if (!isNeeded(call)) continue;
      if (capacity.callCount === 0 || call.encoded.length > capacity.byteCount) break;
      capacity.callCount -= 1;
      capacity.byteCount -= call.encoded.length;
      taken.push(call);
    }
    if (2 * this.#takenCount >= this.#calls.length && !this.isEmpty) {
      this.#calls = this.listCalls();
      this.#takenCount = 0;
    }
    return taken;
  }
}
