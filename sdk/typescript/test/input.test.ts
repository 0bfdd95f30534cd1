/** Encoding, and the errors for bad intents and bad configuration files. */

import assert from "node:assert/strict";
import { chmodSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { inspect } from "node:util";

import { fromBinary } from "@bufbuild/protobuf";
import { AccountRole, address, type Instruction as KitInstruction } from "@solana/kit";
import { PublicKey, TransactionInstruction } from "@solana/web3.js";

import { encodeSubmit, parseIntentId } from "../src/encoding.js";
import { CallBatchSchema } from "../src/generated/quorate/v1/executor_pb.js";
import {
  type Action,
  Client,
  type ClientOptions,
  type Instructions,
  type Intent,
  loadClientOptions,
} from "../src/index.js";

const ADDRESS = new PublicKey("7oS2QDUiiDLERgrf2YXNRhofg6kpjUmki5D55MyKFbKC");
const action: Action = { kind: "liquidation", position: ADDRESS };
const TEXT = address(ADDRESS.toBase58());
const FLAGS = [
  [false, false],
  [false, true],
  [true, false],
  [true, true],
] as const;
const WEB3_INSTRUCTION = new TransactionInstruction({
  programId: ADDRESS,
  keys: FLAGS.map(([isSigner, isWritable]) => ({ pubkey: ADDRESS, isSigner, isWritable })),
  data: Buffer.of(1, 2),
});
const JSON_INSTRUCTION = {
  programId: TEXT,
  accounts: FLAGS.map(([isSigner, isWritable]) => ({ pubkey: TEXT, isSigner, isWritable })),
  data: "AQI=",
};
const ROLES = [AccountRole.READONLY, AccountRole.WRITABLE, AccountRole.READONLY_SIGNER, AccountRole.WRITABLE_SIGNER];
const KIT_INSTRUCTION: KitInstruction = {
  programAddress: TEXT,
  accounts: ROLES.map((role) => ({ address: TEXT, role })),
  data: Uint8Array.of(1, 2),
};
const CONFIG = `version = 1
region = "us"
token_file = "token"
[[endpoint]]
name = "us-1"
region = "us"
url = "http://127.0.0.1:7400"
`;
const directory = mkdtempSync(join(tmpdir(), "quorate-sdk-"));
after(() => rmSync(directory, { recursive: true }));

test("concatenated calls are one batch", () => {
  const addresses = [ADDRESS, ADDRESS.toBase58(), ADDRESS.toBytes()];
  const custom: Action = { kind: "custom", strategy: "stop_loss", version: 2, addresses, parameters: Buffer.of(1) };
  const intents: Intent[] = [
    { intentId: "a😀", action, label: "desk/é", minSolanaSlot: 7, priority: "high" },
    { intentId: "@7:b", action, lifetimeSlots: 4, transactionVersion: 1 },
    { intentId: "c", action: custom, pinnedSlot: 2n ** 63n + 1n },
  ];
  const encoded = new Uint8Array(Buffer.concat(intents.map((intent, index) => encodeSubmit(index + 1, intent, 5, 99))));
  const messages = fromBinary(CallBatchSchema, encoded).calls.map(({ tag, operation, defaultPinSlot }, index) => {
    assert.ok(tag === BigInt(index + 1) && operation.case === "submit");
    assert.deepEqual([operation.value.triggeredAtMs, defaultPinSlot], [5n, 99n]);
    return operation.value;
  });
  assert.deepEqual(
    messages.map((message) => message.pinnedSlot),
    [undefined, undefined, 2n ** 63n + 1n],
  );
  assert.deepEqual([messages[0]?.label, messages[0]?.minSolanaSlot, messages[0]?.priority], ["desk/é", 7n, "high"]);
  assert.deepEqual([messages[1]?.lifetimeSlots, messages[1]?.transactionVersion], [4, 1]);
  assert.deepEqual(messages[2]?.action.value, {
    $typeName: "quorate.v1.Custom",
    strategy: "stop_loss",
    version: 2,
    addresses: Array(3).fill(ADDRESS.toBytes()),
    parameters: Uint8Array.of(1),
  });
});

function wrapInstruction(instruction: unknown): object {
  return { action: { kind: "instructions", instructions: [instruction] } };
}

function encodeInstructions(instructions: Instructions["instructions"], lookupTables?: string[]): Buffer {
  return Buffer.from(
    encodeSubmit(1, { intentId: "a", action: { kind: "instructions", instructions, lookupTables } }, 0),
  );
}

test("the instructions of web3.js, of kit and of an aggregator encode equally", () => {
  assert.deepEqual(encodeInstructions([KIT_INSTRUCTION]), encodeInstructions([WEB3_INSTRUCTION]));
  assert.deepEqual(encodeInstructions([JSON_INSTRUCTION]), encodeInstructions([WEB3_INSTRUCTION]));
});

test("a kit instruction brings its lookup table, and needs no data", () => {
  const account = { address: TEXT, role: AccountRole.WRITABLE };
  const fromTable = { ...account, lookupTableAddress: TEXT, addressIndex: 3 };
  const expected = encodeInstructions(
    [{ programAddress: TEXT, accounts: [account, account], data: Buffer.of() }],
    [TEXT],
  );
  assert.deepEqual(encodeInstructions([{ programAddress: TEXT, accounts: [fromTable, fromTable] }]), expected);
});

test("a misspelled client option is named", async () => {
  const options = { endpoints: [], token: "token", timeout_ms: 1 } as ClientOptions;
  await assert.rejects(Client.connect(options), { name: "ConfigError", message: /'timeout_ms'/ });
});

test("an invalid intent id is rejected", () => {
  for (const intentId of ["", "é".repeat(65), "\ud800", "@7", "@7:", "@07:a", "@-1:a", `@${1n << 64n}:a`, undefined]) {
    assert.throws(() => parseIntentId(intentId!), { code: "invalid_intent_id" });
  }
});

test("an invalid field is named", () => {
  const cases: [object, RegExp][] = [
    [{ action: { kind: "liquidation", position: "0OIl" } }, /position: expected a PublicKey.*'0OIl'/],
    [{ action: { kind: "liquidation" } }, /position: expected a PublicKey.*undefined/],
    [{ action: { kind: "swap" } }, /action.kind: expected one of .*'swap'/],
    [{ action: { kind: "custom", strategy: "a", parameters: "AQ==" } }, /parameters: expected a Uint8Array/],
    [{ action: { kind: "custom", strategy: "a", parameters: Buffer.alloc(20_000) } }, /request_too_large/],
    [{ label: "é".repeat(33) }, /label: expected at most 64 bytes of UTF-8/],
    [{ minSolanaSlot: -1 }, /minSolanaSlot: expected/],
    [{ priority: "urgent" }, /priority: expected/],
    [{ dryRun: "false" }, /dryRun: expected true or false, got 'false'/],
    [{ action: { kind: "custom" } }, /strategy: expected a string/],
    [{ action: { kind: "custom", strategy: "a", addresses: ADDRESS } }, /addresses: expected an array/],
    [
      { action: { kind: "rebalance", portfolio: ADDRESS, targetWeights: [{ mint: ADDRESS, weight_bps: 1 }] } },
      /'weight_bps'/,
    ],
    [{ action: { kind: "rebalance", portfolio: ADDRESS, targetWeights: [{ mint: ADDRESS }] } }, /weightBps: expected/],
    [{ action: { kind: "instructions" } }, /instructions: expected an array, got undefined/],
    [wrapInstruction(null), /instructions: expected an object, got null/],
    [
      wrapInstruction({ ...WEB3_INSTRUCTION, keys: [{ pubkey: ADDRESS, is_signer: true, is_writable: true }] }),
      /keys: expected only the keys .*'is_signer'/,
    ],
    [
      wrapInstruction({ ...WEB3_INSTRUCTION, keys: [{ pubkey: ADDRESS, isSigner: true }] }),
      /isWritable: expected true or false/,
    ],
    [wrapInstruction({ ...WEB3_INSTRUCTION, accounts: [] }), /instructions: expected only the keys .*'accounts'/],
    [wrapInstruction({ ...JSON_INSTRUCTION, data: "AQ" }), /data: expected base64 text, got 'AQ'/],
    [wrapInstruction({ ...KIT_INSTRUCTION, accounts: [{ address: TEXT, isSigner: true }] }), /'isSigner'/],
    [wrapInstruction({ ...KIT_INSTRUCTION, accounts: [{ address: TEXT, role: 4 }] }), /role: expected an AccountRole/],
    [wrapInstruction({ ...KIT_INSTRUCTION, accounts: [{ address: TEXT }] }), /role: expected an AccountRole/],
    [{ computeUnitPrice: -1n }, /computeUnitPrice: expected an unsigned 64-bit integer, got -1n/],
    [{ windowMs: 2 ** 32 }, /windowMs: expected an unsigned 32-bit integer, got 4294967296/],
  ];
  for (const [fields, message] of cases) {
    assert.throws(() => encodeSubmit(1, { intentId: "a", action, ...fields }, 0), { name: "RejectedError", message });
  }
});

function writeConfig(text: string, tokenMode = 0o600): string {
  writeFileSync(join(directory, "token"), "\ufeffsecret\r\n");
  chmodSync(join(directory, "token"), tokenMode);
  writeFileSync(join(directory, "client.toml"), `\ufeff${text.replaceAll("\n", "\r\n")}`);
  return join(directory, "client.toml");
}

test("files with a byte order mark and CRLF load", async () => {
  const { endpoints, token, region } = await loadClientOptions(writeConfig(CONFIG));
  assert.deepEqual(endpoints, [{ name: "us-1", region: "us", url: "http://127.0.0.1:7400" }]);
  assert.deepEqual([token, region], ["secret", "us"]);
});

test("an invalid configuration names the file and the cause", async () => {
  const cases = [
    ["version = 1", "version = 2", "version: expected 1, got 2"],
    ["token_file", "token_path", "unknown key 'token_path'"],
    ['name = "us-1"', "", "missing key 'name'"],
    ['"us-1"', "1", "name: expected a value of type string, got 1"],
    ['"token"', '"absent"', "absent"],
    ["127.0.0.1", "127.0.0.1.invalid", "http on a loopback address"],
    ["http:", "https:", "https needs ca_file"],
    ["[[endpoint]]", "[[endpoint", "Invalid TOML"],
  ] as const;
  for (const [oldText, newText, expected] of cases) {
    const message = new RegExp(`client.toml: .*${expected}`);
    await assert.rejects(loadClientOptions(writeConfig(CONFIG.replace(oldText, newText))), {
      name: "ConfigError",
      message,
    });
  }
  await assert.rejects(loadClientOptions(writeConfig(CONFIG, 0o644)), /has mode 644/);
});

test("a configuration error quotes no URL", async () => {
  for (const value of ['"https://host/?api-key=SECRET', '"ftp://host/?SECRET"', '["https://host/?SECRET"]']) {
    const path = writeConfig(CONFIG.replace('"http://127.0.0.1:7400"', value));
    await assert.rejects(loadClientOptions(path), (error) => !inspect(error).includes("SECRET"));
  }
});

test("a configuration error quotes no token", async () => {
  const path = writeConfig(CONFIG.replace('"token"', '"qrt_SECRET"'));
  await assert.rejects(loadClientOptions(path), (error) => !inspect(error).includes("SECRET"));
});
