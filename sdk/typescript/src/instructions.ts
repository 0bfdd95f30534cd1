/** Converts the instructions of `@solana/web3.js`, of `@solana/kit` and of aggregators' JSON to one form. */

import { createFieldError } from "./errors.js";
import type { Instruction, Instructions, JsonInstruction, KitInstruction } from "./intent.js";
import { checkArray, checkBoolean, checkBytes, checkKeys, encodeAddress } from "./validation.js";

/** The bits of an `AccountRole` of `@solana/kit`. */
const WRITABLE_BIT = 1;
const SIGNER_BIT = 2;
const KIT_ACCOUNT_KEYS = ["address", "role", "signer", "lookupTableAddress", "addressIndex"];
const ACCOUNT_KEYS = ["pubkey", "isSigner", "isWritable"];
const BASE64 = /^(?:[A-Za-z0-9+/]{4})*(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?$/;

export interface EncodedInstruction {
  programId: Uint8Array;
  accounts: { pubkey: Uint8Array; isSigner: boolean; isWritable: boolean }[];
  data: Uint8Array;
}

export function encodeInstructions(action: Instructions): {
  instructions: EncodedInstruction[];
  lookupTables: Uint8Array[];
} {
  const lookupTables = checkArray("lookupTables", action.lookupTables ?? []).map((table) =>
    encodeAddress("lookupTables", table),
  );
  const instructions = checkArray("instructions", action.instructions).map((instruction) => {
    if (typeof instruction === "object" && instruction !== null && "programAddress" in instruction) {
      return encodeKitInstruction(instruction, lookupTables);
    }
    return encodeInstruction(instruction);
  });
  return { instructions, lookupTables };
}

function encodeInstruction(instruction: Instruction | JsonInstruction): EncodedInstruction {
  const isJson = typeof instruction?.data === "string" && "accounts" in instruction;
  checkKeys("instructions", instruction, ["programId", isJson ? "accounts" : "keys", "data"]);
  const [field, accounts] = "accounts" in instruction ? ["accounts", instruction.accounts] : ["keys", instruction.keys];
  return {
    programId: encodeAddress("programId", instruction.programId),
    accounts: checkArray(field, accounts).map((account) => ({
      pubkey: encodeAddress("pubkey", checkKeys(field, account, ACCOUNT_KEYS).pubkey),
      isSigner: checkBoolean("isSigner", account.isSigner),
      isWritable: checkBoolean("isWritable", account.isWritable),
    })),
    data: isJson ? decodeBase64(instruction.data) : checkBytes("data", instruction.data),
  };
}

/** Adds the lookup tables that the accounts name to `lookupTables`. */
function encodeKitInstruction(instruction: KitInstruction, lookupTables: Uint8Array[]): EncodedInstruction {
  // Program clients add `byteDelta`, which only describes the instruction.
  checkKeys("instructions", instruction, ["programAddress", "accounts", "data", "byteDelta"]);
  const accounts = checkArray("accounts", instruction.accounts ?? []).map((account) => {
    const { address, role, lookupTableAddress } = checkKeys("accounts", account, KIT_ACCOUNT_KEYS);
    if (role !== (role & (WRITABLE_BIT | SIGNER_BIT))) throw createFieldError("role", role, "an AccountRole, 0 to 3");
    if (lookupTableAddress !== undefined) {
      const table = encodeAddress("lookupTableAddress", lookupTableAddress);
      if (lookupTables.every((other) => Buffer.compare(other, table) !== 0)) lookupTables.push(table);
    }
    const pubkey = encodeAddress("address", address);
    return { pubkey, isSigner: (role & SIGNER_BIT) !== 0, isWritable: (role & WRITABLE_BIT) !== 0 };
  });
  const data = checkBytes("data", instruction.data ?? new Uint8Array());
  return { programId: encodeAddress("programAddress", instruction.programAddress), accounts, data };
}

/** `Buffer.from` skips what is not base64. */
function decodeBase64(text: string): Uint8Array {
  if (!BASE64.test(text)) throw createFieldError("data", text, "base64 text");
  return Buffer.from(text, "base64");
}
