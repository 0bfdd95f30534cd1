/** What executors answer. */

import bs58 from "bs58";

import { createUnreachableError, RejectedError } from "./errors.js";
import type { Reply } from "./generated/quorate/v1/executor_pb.js";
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
  /** The action that ran under this id differs from this request's. */
  readonly isConflict: boolean;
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
  /** A refusal code of docs/refusals.md. */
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

export function decodeReply({ result }: Reply, executorNames: readonly string[]): Answer | RejectedError {
  if (result.case === "error") {
    return new RejectedError(result.value.httpStatus, result.value.code, result.value.message);
  }
  const listVoters = (mask: number) => executorNames.filter((_, index) => (mask >> index) & 1);
  const status = result.value?.status;
  switch (status?.case) {
    case "submitted": {
      const { signature, slot, pinnedSlot, voterMask, conflict, hasFailed, executionError, feeLamports, solanaSlot } =
        status.value;
      return {
        status: "submitted",
        signature: bs58.encode(signature),
        slot: Number(slot),
        pinnedSlot: convertOptional(pinnedSlot),
        voters: listVoters(voterMask),
        isConflict: conflict,
        hasFailed,
        executionError,
        feeLamports: convertOptional(feeLamports),
        solanaSlot: convertOptional(solanaSlot),
      };
    }
    case "certified": {
      const { pinnedSlot, voterMask, simulation } = status.value;
      return {
        status: "certified",
        pinnedSlot: Number(pinnedSlot),
        voters: listVoters(voterMask),
        ...(simulation && { simulation }),
      };
    }
    case "refused": {
      const { reason, detail } = status.value;
      return { status: "refused", reason, ...(detail === undefined ? {} : { detail }) };
    }
    case "pending":
      return { status: status.case, reason: status.value.reason };
    default:
      // The router treats a call with this code as in doubt.
      return createUnreachableError("the executor's reply has no known status");
  }
}

export function convertOptional(value: bigint | undefined): number | undefined {
  return value === undefined ? undefined : Number(value);
}
