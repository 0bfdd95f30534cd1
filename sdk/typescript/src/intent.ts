/** Intents and their actions. */

import { createHash } from "node:crypto";

/** A `PublicKey` of `@solana/web3.js`, base58 text, or 32 bytes. */
export type Address = { toBytes(): Uint8Array } | string | Uint8Array;

/** A `TransactionInstruction` of `@solana/web3.js` has this shape. */
export interface Instruction {
  readonly programId: Address;
  readonly keys: readonly { readonly pubkey: Address; readonly isSigner: boolean; readonly isWritable: boolean }[];
  readonly data: Uint8Array;
}

/** An `Instruction` of `@solana/kit` has this shape. A lookup table that an account names is added to the action's. */
export interface KitInstruction {
  readonly programAddress: string;
  readonly accounts?: readonly {
    readonly address: string;
    readonly role: number;
    readonly lookupTableAddress?: string;
  }[];
  readonly data?: ArrayLike<number>;
}

/** An instruction as an aggregator's API returns it. */
export interface JsonInstruction {
  readonly programId: string;
  readonly accounts: readonly { readonly pubkey: string; readonly isSigner: boolean; readonly isWritable: boolean }[];
  /** Base64. */
  readonly data: string;
}

/** Liquidates `position` at the pinned slot's prices. */
export interface Liquidation {
  readonly kind: "liquidation";
  readonly position: Address;
  readonly version?: number;
}

/** Trades `portfolio` to its target weights. */
export interface Rebalance {
  readonly kind: "rebalance";
  readonly portfolio: Address;
  /** Basis points with a sum of 10,000. Their order is part of the action. */
  readonly targetWeights: readonly { readonly mint: Address; readonly weightBps: number }[];
  readonly version?: number;
}

/** The bot's own instructions. With a lookup table, the transaction has a version 0 message. */
export interface Instructions {
  readonly kind: "instructions";
  readonly instructions: readonly (Instruction | KitInstruction | JsonInstruction)[];
  readonly lookupTables?: readonly Address[];
}

/** An action of a strategy that is compiled into the executors. */
export interface Custom {
  readonly kind: "custom";
  readonly strategy: string;
  readonly addresses?: readonly Address[];
  readonly parameters?: Uint8Array;
  readonly version?: number;
}

export type Action = Liquidation | Rebalance | Instructions | Custom;

/** One trigger. At most one transaction ever lands for `intentId`. */
export interface Intent {
  /** 1 to 128 bytes of UTF-8. The form `@SLOT:KEY` is a slot-bound id. */
  readonly intentId: string;
  readonly action: Action;
  /** Unix time on this machine's clock. Defaults to the time of `Client.submit`. */
  readonly triggeredAtMs?: number;
  /** Nothing is sent to the ledger after `triggeredAtMs + windowMs`. Defaults to 300. */
  readonly windowMs?: number;
  /** Defaults to the slot of a slot-bound id, or else to `Client.pinSlot`. */
  readonly pinnedSlot?: number | bigint;
  readonly computeUnitLimit?: number;
  /** Micro-lamports per compute unit. Defaults to the pinned slot's fee estimate. */
  readonly computeUnitPrice?: number | bigint;
  readonly feePayer?: Address;
  /** Executors vote and never send. A dry run does not consume `intentId`. */
  readonly dryRun?: boolean;
  /** Up to 64 bytes of text that the outcome keeps. */
  readonly label?: string;
  /** The pin is a block at or after this Solana slot. It excludes a named pin. */
  readonly minSolanaSlot?: number | bigint;
  /** At most the token's `max_priority`. Defaults to "normal", or to a lower `max_priority`. */
  readonly priority?: "high" | "normal" | "low";
  /** The transaction expires this many slots after its pin. Defaults to the cluster's value, which is the maximum. */
  readonly lifetimeSlots?: number;
  /** 1 selects Solana's version 1 format, of up to 4,096 bytes and without lookup tables. */
  readonly transactionVersion?: 1;
}

/** Returns the text that identifies the intent in the outcome stream. Its bytes start the intent address. */
export function computeIntentKey(intentId: string): string {
  return createHash("sha256").update(intentId).digest("hex").slice(0, 32);
}
