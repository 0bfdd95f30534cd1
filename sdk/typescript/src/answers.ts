/** What executors answer. */

import type { Simulation } from "./generated/quorate/v1/preview_pb.js";

/** Final: the ledger accepted the transaction in `slot`. */
export interface Submitted {
  readonly status: "submitted";
  /** Base58. */
  readonly signature: string;
  readonly slot: number;
  /** Undefined if the executor knows the intent only from a block. */
  readonly pinnedSlot: number | undefined;
  readonly voters: readonly string[];
  /** The action that ran under this id differs from this request's. Undefined if that is unknown. */
  readonly isConflict: boolean | undefined;
  /** The ledger executed the transaction with an error. It paid its fee and used up the id, but had no other effect. */
  readonly hasFailed: boolean;
  /** With `hasFailed`: the JSON text of Solana's `meta.err`. */
  readonly executionError: string | undefined;
  readonly feeLamports: number | undefined;
  /** On Solana, where `slot` is the block height. */
  readonly solanaSlot: number | undefined;
}

/** Final: the intent never lands. */
export interface Refused {
  readonly status: "refused";
  /** A refusal code of docs/reference/refusals.md. */
  readonly reason: string;
  /** Only for a dry run: the values behind `reason`, for people. `quorate explain` has those of other intents. */
  readonly detail?: string;
}

/** Final for a dry run: a quorum built equal bytes, and nothing was sent. */
export interface Certified {
  readonly status: "certified";
  readonly pinnedSlot: number;
  readonly voters: readonly string[];
  /** On Solana: what the transaction would do. */
  readonly simulation?: Simulation;
}

/** Not final. Ask again, and never fire the action under a new id. */
export interface Pending {
  readonly status: "pending";
  readonly reason: string;
}

export type FinalAnswer = Submitted | Refused | Certified;
export type Answer = FinalAnswer | Pending;
