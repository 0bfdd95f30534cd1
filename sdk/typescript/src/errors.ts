/** The errors of this package. */

import { inspect } from "node:util";

/** The base of every error of this package. */
export class QuorateError extends Error {}

/** A client option or a configuration file is invalid. */
export class ConfigError extends QuorateError {
  override readonly name = "ConfigError";
}

/** The call had no effect: it was never sent, or every executor that got it rejected it. */
export class RejectedError extends QuorateError {
  override readonly name = "RejectedError";

  constructor(
    readonly httpStatus: number,
    /** An error code of docs/reference/refusals.md. */
    readonly code: string,
    detail: string,
  ) {
    super(`${code}: ${detail}`);
  }

  /** Whether another executor, or a later attempt, may take the same request. */
  get isTransient(): boolean {
    return this.httpStatus === 429 || this.httpStatus === 503;
  }
}

/**
 * No final answer arrived, and an executor may have taken the intent. Settle the id; never fire the
 * action under a new id.
 */
export class InDoubtError extends QuorateError {
  override readonly name = "InDoubtError";

  constructor(
    /** The last pending reason or error, or `no_reply`. */
    readonly reason: string,
  ) {
    super(`no final answer, and the intent may have landed: ${reason}`);
  }
}

export function createUnreachableError(detail: string): RejectedError {
  return new RejectedError(503, "unreachable", detail);
}

export function createFieldError(field: string, value: unknown, expected: string): RejectedError {
  return new RejectedError(400, "invalid_field", describeMismatch(field, value, expected));
}

export function describeMismatch(field: string, value: unknown, expected: string): string {
  return `${field}: expected ${expected}, got ${inspect(value, { breakLength: Infinity }).slice(0, 200)}`;
}
