/**
 * Encodes each call once, as a `CallBatch` of one call. Protobuf reads a concatenation of those as one batch.
 *
 * The generated messages are encoded by reflection, which is several times slower than writing the fields directly.
 */

import { fromBinary, toBinary } from "@bufbuild/protobuf";
import protobuf, { type Writer } from "protobufjs/minimal.js";

import { createFieldError, describeMismatch, RejectedError } from "./errors.js";
import {
  AccountMetaSchema,
  CustomSchema,
  InstructionSchema,
  InstructionsSchema,
  IntentSchema,
  LiquidationSchema,
  RebalanceSchema,
  TargetWeightSchema,
} from "./generated/quorate/v1/intent_pb.js";
import { CallBatchSchema, CallSchema } from "./generated/quorate/v1/executor_pb.js";
import { listFieldKeys } from "./field-keys.js";
import { encodeInstructions } from "./instructions.js";
import type { Action, Address, Instructions, Intent } from "./intent.js";
import {
  checkArray,
  checkBoolean,
  checkBytes,
  checkKeys,
  checkString,
  checkUint32,
  checkUint64,
  encodeAddress,
} from "./validation.js";

const MAX_INTENT_ID_BYTES = 128;
const MAX_LABEL_BYTES = 64;
export const MAX_INTENT_BYTES = 16 << 10;
const SLOT_BOUND_ID = /^@(0|[1-9][0-9]*):./s;
const UNPAIRED_SURROGATE = /\p{Surrogate}/u;
export const INTENT_KEYS: readonly (keyof Intent)[] = [
  "intentId",
  "action",
  "triggeredAtMs",
  "windowMs",
  "pinnedSlot",
  "computeUnitLimit",
  "computeUnitPrice",
  "feePayer",
  "dryRun",
  "label",
  "minSolanaSlot",
  "priority",
  "lifetimeSlots",
  "transactionVersion",
];
const ACTION_KEYS: { [Kind in Action["kind"]]: readonly (keyof Extract<Action, { kind: Kind }>)[] } = {
  liquidation: ["kind", "position", "version"],
  rebalance: ["kind", "portfolio", "targetWeights", "version"],
  instructions: ["kind", "instructions", "lookupTables"],
  custom: ["kind", "strategy", "addresses", "parameters", "version"],
};
const BATCH = listFieldKeys(CallBatchSchema);
const CALL = listFieldKeys(CallSchema);
const INTENT = listFieldKeys(IntentSchema);
const LIQUIDATION = listFieldKeys(LiquidationSchema);
const REBALANCE = listFieldKeys(RebalanceSchema);
const TARGET_WEIGHT = listFieldKeys(TargetWeightSchema);
const CUSTOM = listFieldKeys(CustomSchema);
const INSTRUCTIONS = listFieldKeys(InstructionsSchema);
const INSTRUCTION = listFieldKeys(InstructionSchema);
const ACCOUNT = listFieldKeys(AccountMetaSchema);
export const PING_TAG = 0;
const ENCODED_PING = startCall(PING_TAG).ldelim().finish();
const ENCODED_BATCH_OPTIONS = protobuf.Writer.create().uint32(BATCH.defersAcknowledgements).bool(true).finish();

type EncodedCalls = readonly { readonly encoded: Uint8Array }[];

/** Returns one message of the stream. */
export function encodeBatch(batch: { hasPing: boolean; calls: EncodedCalls; backups: EncodedCalls }): Buffer {
  const parts = batch.hasPing ? [ENCODED_BATCH_OPTIONS, ENCODED_PING] : [ENCODED_BATCH_OPTIONS];
  for (const call of batch.calls) parts.push(call.encoded);
  if (batch.backups.length > 0) parts.push(encodeBackups(batch.backups));
  return Buffer.concat(parts);
}

/** Returns a batch that has `calls` as its backups. A backup differs from its call only in the field's key. */
export function encodeBackups(calls: EncodedCalls): Buffer {
  const batch = Buffer.concat(calls.map((call) => call.encoded));
  let offset = 0;
  for (const { encoded } of calls) {
    batch[offset] = BATCH.backups;
    offset += encoded.length;
  }
  return batch;
}

export function encodeRead(tag: number, intentId: string, waitMs: number): Uint8Array {
  parseIntentId(intentId);
  return startCall(tag).uint32(CALL.waitMs).uint32(waitMs).uint32(CALL.getIntentId).string(intentId).ldelim().finish();
}

export function encodeSettle(tag: number, intentId: string): Uint8Array {
  parseIntentId(intentId);
  return startCall(tag).uint32(CALL.settleIntentId).string(intentId).ldelim().finish();
}

/** The caller has validated the intent's keys and its id. */
export function encodeSubmit(tag: number, intent: Intent, triggeredAtMs: number, defaultPinSlot?: number): Uint8Array {
  const writer = startCall(tag);
  writeUint64(writer, CALL.defaultPinSlot, "pinSlot", defaultPinSlot);
  writer.uint32(CALL.submit).fork().uint32(INTENT.intentId).string(intent.intentId);
  writeUint64(writer, INTENT.triggeredAtMs, "triggeredAtMs", triggeredAtMs);
  writeUint32(writer, INTENT.windowMs, "windowMs", intent.windowMs);
  writeUint64(writer, INTENT.pinnedSlot, "pinnedSlot", intent.pinnedSlot);
  writeUint32(writer, INTENT.computeUnitLimit, "computeUnitLimit", intent.computeUnitLimit);
  writeUint64(writer, INTENT.computeUnitPrice, "computeUnitPrice", intent.computeUnitPrice);
  if (intent.feePayer !== undefined) writeAddress(writer, INTENT.feePayer, "feePayer", intent.feePayer);
  if (intent.dryRun !== undefined) writer.uint32(INTENT.dryRun).bool(checkBoolean("dryRun", intent.dryRun));
  if (intent.label !== undefined) writer.uint32(INTENT.label).string(checkLabel(intent.label));
  writeUint64(writer, INTENT.minSolanaSlot, "minSolanaSlot", intent.minSolanaSlot);
  if (intent.priority !== undefined) writer.uint32(INTENT.priority).string(checkPriority(intent.priority));
  writeUint32(writer, INTENT.lifetimeSlots, "lifetimeSlots", intent.lifetimeSlots);
  writeUint32(writer, INTENT.transactionVersion, "transactionVersion", intent.transactionVersion);
  writeAction(writer, intent.action);
  const encoded = writer.ldelim().ldelim().finish();
  if (encoded.length > MAX_INTENT_BYTES) {
    const detail = describeMismatch("intent", encoded.length, `at most ${MAX_INTENT_BYTES} encoded bytes`);
    throw new RejectedError(413, "request_too_large", detail);
  }
  return encoded;
}

function checkPriority(priority: string): string {
  if (["high", "normal", "low"].includes(priority)) return priority;
  throw createFieldError("priority", priority, '"high", "normal" or "low"');
}

function checkLabel(label: string): string {
  if (Buffer.byteLength(checkString("label", label)) <= MAX_LABEL_BYTES && !UNPAIRED_SURROGATE.test(label)) return label;
  throw createFieldError("label", label, `at most ${MAX_LABEL_BYTES} bytes of UTF-8`);
}

export function replaceDefaultPin(encoded: Uint8Array, defaultPinSlot: number): Uint8Array {
  const batch = fromBinary(CallBatchSchema, encoded);
  batch.calls[0]!.defaultPinSlot = BigInt(defaultPinSlot);
  return toBinary(CallBatchSchema, batch);
}

/** `fork` opens an embedded message, and `ldelim` closes it. */
function startCall(tag: number): Writer {
  return protobuf.Writer.create().uint32(BATCH.calls).fork().uint32(CALL.tag).uint64(tag);
}

/** Validates `intentId`, and returns its slot if it has the slot-bound form. */
export function parseIntentId(intentId: string): bigint | undefined {
  const createError = (expected: string) =>
    new RejectedError(400, "invalid_intent_id", describeMismatch("intentId", intentId, expected));
  // UTF-8 would replace an unpaired surrogate, and so give two different ids the same bytes.
  const isText = typeof intentId === "string" && !UNPAIRED_SURROGATE.test(intentId);
  if (!isText || intentId === "" || Buffer.byteLength(intentId) > MAX_INTENT_ID_BYTES) {
    throw createError(`1 to ${MAX_INTENT_ID_BYTES} bytes of UTF-8`);
  }
  if (!intentId.startsWith("@")) return undefined;
  const digits = SLOT_BOUND_ID.exec(intentId)?.[1];
  if (digits === undefined || BigInt(digits) >> 64n) {
    throw createError('"@SLOT:KEY" with a decimal SLOT without leading zeros');
  }
  return BigInt(digits);
}

function writeAction(writer: Writer, action: Action): void {
  if (!Object.hasOwn(ACTION_KEYS, action?.kind)) {
    throw createFieldError("action.kind", action?.kind, `one of ${Object.keys(ACTION_KEYS).join(", ")}`);
  }
  checkKeys("action", action, ACTION_KEYS[action.kind]);
  writer.uint32(INTENT[action.kind]).fork();
  switch (action.kind) {
    case "instructions":
      writeInstructions(writer, action);
      break;
    case "liquidation":
      writeAddress(writer, LIQUIDATION.position, "position", action.position);
      writeUint32(writer, LIQUIDATION.version, "version", action.version);
      break;
    case "rebalance":
      writeAddress(writer, REBALANCE.portfolio, "portfolio", action.portfolio);
      for (const weight of checkArray("targetWeights", action.targetWeights)) {
        const { mint, weightBps } = checkKeys("targetWeights", weight, ["mint", "weightBps"]);
        writeAddress(writer.uint32(REBALANCE.targetWeights).fork(), TARGET_WEIGHT.mint, "mint", mint);
        writer.uint32(TARGET_WEIGHT.weightBps).uint32(checkUint32("weightBps", weightBps)).ldelim();
      }
      writeUint32(writer, REBALANCE.version, "version", action.version);
      break;
    case "custom":
      writer.uint32(CUSTOM.strategy).string(checkString("strategy", action.strategy));
      writeUint32(writer, CUSTOM.version, "version", action.version);
      for (const address of checkArray("addresses", action.addresses ?? []))
        writeAddress(writer, CUSTOM.addresses, "addresses", address);
      writer.uint32(CUSTOM.parameters).bytes(checkBytes("parameters", action.parameters ?? new Uint8Array()));
  }
  writer.ldelim();
}

function writeInstructions(writer: Writer, action: Instructions): void {
  const { instructions, lookupTables } = encodeInstructions(action);
  for (const { programId, accounts, data } of instructions) {
    writer.uint32(INSTRUCTIONS.instructions).fork().uint32(INSTRUCTION.programId).bytes(programId);
    for (const { pubkey, isSigner, isWritable } of accounts) {
      writer.uint32(INSTRUCTION.accounts).fork().uint32(ACCOUNT.pubkey).bytes(pubkey);
      if (isSigner) writer.uint32(ACCOUNT.isSigner).bool(true);
      if (isWritable) writer.uint32(ACCOUNT.isWritable).bool(true);
      writer.ldelim();
    }
    writer.uint32(INSTRUCTION.data).bytes(data).ldelim();
  }
  for (const table of lookupTables) writer.uint32(INSTRUCTIONS.lookupTables).bytes(table);
}

function writeAddress(writer: Writer, key: number, field: string, address: Address): void {
  writer.uint32(key).bytes(encodeAddress(field, address));
}

function writeUint32(writer: Writer, key: number, field: string, value: number | undefined): void {
  if (value !== undefined) writer.uint32(key).uint32(checkUint32(field, value));
}

function writeUint64(writer: Writer, key: number, field: string, value: number | bigint | undefined): void {
  if (value === undefined) return;
  const checked = checkUint64(field, value);
  const split = (bits: bigint) => ({ low: Number(bits & 0xffff_ffffn), high: Number(bits >> 32n), unsigned: true });
  writer.uint32(key).uint64(typeof checked === "bigint" ? split(checked) : checked);
}
