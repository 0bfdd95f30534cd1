/** Encodes each call once, as a `CallBatch` of one call. Protobuf reads a concatenation of those as one batch. */

import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";

import { createFieldError, describeMismatch, RejectedError } from "./errors.js";
import { CallBatchSchema, type CallSchema } from "./generated/quorate/v1/executor_pb.js";
import type { IntentSchema } from "./generated/quorate/v1/intent_pb.js";
import { encodeInstructions } from "./instructions.js";
import type { Action, Intent } from "./intent.js";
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
];
const ACTION_KEYS: { [Kind in Action["kind"]]: readonly (keyof Extract<Action, { kind: Kind }>)[] } = {
  liquidation: ["kind", "position", "version"],
  rebalance: ["kind", "portfolio", "targetWeights", "version"],
  instructions: ["kind", "instructions", "lookupTables"],
  custom: ["kind", "strategy", "addresses", "parameters", "version"],
};
export const PING_TAG = 0;
export const ENCODED_PING = encodeCall({ tag: BigInt(PING_TAG) });

export function encodeRead(tag: number, intentId: string, waitMs: number): Uint8Array {
  parseIntentId(intentId);
  const operation = { case: "getIntentId", value: intentId } as const;
  return encodeCall({ tag: BigInt(tag), waitMs: waitMs, operation });
}

export function encodeSettle(tag: number, intentId: string): Uint8Array {
  parseIntentId(intentId);
  return encodeCall({ tag: BigInt(tag), operation: { case: "settleIntentId", value: intentId } });
}

/** The caller has validated the intent's keys and its id. */
export function encodeSubmit(tag: number, intent: Intent, triggeredAtMs: number, defaultPinSlot?: number): Uint8Array {
  const value = {
    intentId: intent.intentId,
    action: encodeAction(intent.action),
    pinnedSlot: encodeOptional("pinnedSlot", intent.pinnedSlot, encodeUint64),
    triggeredAtMs: BigInt(triggeredAtMs),
    windowMs: encodeOptional("windowMs", intent.windowMs, checkUint32),
    computeUnitLimit: encodeOptional("computeUnitLimit", intent.computeUnitLimit, checkUint32),
    computeUnitPrice: encodeOptional("computeUnitPrice", intent.computeUnitPrice, encodeUint64),
    feePayer: encodeOptional("feePayer", intent.feePayer, encodeAddress),
    dryRun: encodeOptional("dryRun", intent.dryRun, checkBoolean),
  };
  const encoded = encodeCall({
    tag: BigInt(tag),
    defaultPinSlot: encodeOptional("pinSlot", defaultPinSlot, encodeUint64),
    operation: { case: "submit", value },
  });
  if (encoded.length > MAX_INTENT_BYTES) {
    const detail = describeMismatch("intent", encoded.length, `at most ${MAX_INTENT_BYTES} encoded bytes`);
    throw new RejectedError(413, "request_too_large", detail);
  }
  return encoded;
}

function encodeCall(call: MessageInitShape<typeof CallSchema>): Uint8Array {
  return toBinary(CallBatchSchema, create(CallBatchSchema, { calls: [call] }));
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

function encodeAction(action: Action): MessageInitShape<typeof IntentSchema>["action"] {
  if (!Object.hasOwn(ACTION_KEYS, action?.kind)) {
    throw createFieldError("action.kind", action?.kind, `one of ${Object.keys(ACTION_KEYS).join(", ")}`);
  }
  checkKeys("action", action, ACTION_KEYS[action.kind]);
  if (action.kind === "instructions") return { case: action.kind, value: encodeInstructions(action) };
  const version = encodeOptional("version", action.version, checkUint32);
  switch (action.kind) {
    case "liquidation":
      return { case: action.kind, value: { position: encodeAddress("position", action.position), version } };
    case "rebalance": {
      const targetWeights = checkArray("targetWeights", action.targetWeights).map((weight) => ({
        mint: encodeAddress("mint", checkKeys("targetWeights", weight, ["mint", "weightBps"]).mint),
        weightBps: checkUint32("weightBps", weight.weightBps),
      }));
      const portfolio = encodeAddress("portfolio", action.portfolio);
      return { case: action.kind, value: { portfolio, targetWeights, version } };
    }
    case "custom": {
      const addresses = checkArray("addresses", action.addresses ?? []).map((address) =>
        encodeAddress("addresses", address),
      );
      const parameters = checkBytes("parameters", action.parameters ?? new Uint8Array());
      return {
        case: action.kind,
        value: { strategy: checkString("strategy", action.strategy), addresses, parameters, version },
      };
    }
  }
}

function encodeOptional<Value, Encoded>(
  field: string,
  value: Value | undefined,
  encode: (field: string, value: Value) => Encoded,
): Encoded | undefined {
  return value === undefined ? undefined : encode(field, value);
}

function encodeUint64(field: string, value: number | bigint): bigint {
  return BigInt(checkUint64(field, value));
}
