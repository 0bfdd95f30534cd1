/** Checks of a caller's values. JavaScript callers have no compiler, and a misspelled key must not be ignored. */

import bs58 from "bs58";

import { createFieldError } from "./errors.js";
import type { Address } from "./intent.js";

const ADDRESS_BYTES = 32;
/** Decoding base58 takes longer than all other work on an account, and a bot's accounts recur. */
const MAX_CACHED_ADDRESS_COUNT = 10_000;
const decodedAddresses = new Map<string, Uint8Array>();
/** A `PublicKey` is immutable, and converts a big number for each `toBytes`. */
const convertedKeys = new WeakMap<object, Uint8Array>();

export function encodeAddress(field: string, address: Address): Uint8Array {
  let bytes: Uint8Array | undefined;
  if (typeof address === "string") bytes = decodedAddresses.get(address) ?? decodeAddress(address);
  else bytes = address instanceof Uint8Array ? address : (convertedKeys.get(address) ?? convertKey(address));
  if (bytes?.length !== ADDRESS_BYTES)
    throw createFieldError(field, address, "a PublicKey, or 32 bytes, raw or base58");
  return bytes;
}

function convertKey(key: { toBytes(): Uint8Array }): Uint8Array | undefined {
  // The copy does not keep a pooled buffer alive.
  const bytes = key?.toBytes?.().slice();
  if (bytes) convertedKeys.set(key, bytes);
  return bytes;
}

function decodeAddress(text: string): Uint8Array | undefined {
  // Decoding takes quadratic time.
  const bytes = text.length <= 2 * ADDRESS_BYTES ? bs58.decodeUnsafe(text) : undefined;
  if (decodedAddresses.size === MAX_CACHED_ADDRESS_COUNT) decodedAddresses.clear();
  if (bytes) decodedAddresses.set(text, bytes);
  return bytes;
}

export function checkKeys<Value>(field: string, value: Value, expectedKeys: readonly string[]): Value {
  if (typeof value !== "object" || value === null || Array.isArray(value))
    throw createFieldError(field, value, "an object");
  // The content of a Map, a Promise or an AbortSignal is not in its keys.
  if (Symbol.toStringTag in value) throw createFieldError(field, value, "a plain object");
  for (const key of Object.keys(value)) {
    if (!expectedKeys.includes(key)) throw createFieldError(field, key, `only the keys ${expectedKeys.join(", ")}`);
  }
  return value;
}

export function checkSignal(value: unknown): AbortSignal | undefined {
  if (value === undefined || value === null) return undefined;
  if (!(value instanceof AbortSignal)) throw createFieldError("signal", value, "an AbortSignal");
  return value;
}

export function checkArray<Value>(field: string, value: readonly Value[]): readonly Value[] {
  if (!Array.isArray(value)) throw createFieldError(field, value, "an array");
  return value as readonly Value[];
}

export function checkBytes(field: string, value: unknown): Uint8Array {
  if (!(value instanceof Uint8Array)) throw createFieldError(field, value, "a Uint8Array or a Buffer");
  return value;
}

export function checkBoolean(field: string, value: unknown): boolean {
  if (typeof value !== "boolean") throw createFieldError(field, value, "true or false");
  return value;
}

export function checkString(field: string, value: unknown): string {
  if (typeof value !== "string") throw createFieldError(field, value, "a string");
  return value;
}

export function checkUint32(field: string, value: unknown): number {
  if (typeof value === "number" && value >>> 0 === value) return value;
  throw createFieldError(field, value, "an unsigned 32-bit integer");
}

export function checkUint64(field: string, value: number | bigint): number | bigint {
  if (typeof value === "bigint" ? value >> 64n === 0n : Number.isSafeInteger(value) && value >= 0) return value;
  throw createFieldError(field, value, "an unsigned 64-bit integer");
}
