/** The direct reader against the generated messages. */

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";

import { create, toBinary } from "@bufbuild/protobuf";
import bs58 from "bs58";

import { encodeBase58 } from "../src/base58.js";
import { BatchDecoder } from "../src/decoding.js";
import { ReplyBatchSchema } from "../src/generated/quorate/v1/executor_pb.js";
import { SubmittedSchema } from "../src/generated/quorate/v1/intent_pb.js";
import { RejectedError } from "../src/index.js";

test("every field of a batch is decoded", () => {
  const signature = Uint8Array.from({ length: 64 }, (_, index) => index);
  const value = {
    signature,
    slot: 2n ** 40n,
    pinnedSlot: 0n,
    voterMask: 0b101,
    conflict: true,
    hasFailed: true,
    executionError: "{}",
    feeLamports: 5_000n,
    solanaSlot: 9n,
  };
  const message = {
    acknowledgedTags: [0n, 2n ** 33n],
    replies: [
      { tag: 1n, result: { case: "answer", value: { status: { case: "submitted", value } } } } as const,
      { tag: 2n, result: { case: "error", value: { httpStatus: 503, code: "overloaded", message: "test" } } } as const,
      { tag: 3n },
    ],
    rejectedBackupTags: [2n],
    waitingTags: [5n],
    provisionalReplies: [{ tag: 4n, provisional: { signature: "a" } }],
    state: { pinSlot: 7n },
    hello: { executorNames: ["a", "b", "c"] },
    timeMs: 1_800_000_000_000n,
    datagramSequence: 8n,
    batchingIntervalUs: 900,
  };
  assert.deepEqual(
    [ReplyBatchSchema.fields.length, SubmittedSchema.fields.length],
    [message, value].map((fields) => Object.keys(fields).length),
  );
  const [decoder, batch] = [new BatchDecoder(), create(ReplyBatchSchema, message)];
  const encoded = Buffer.from(toBinary(ReplyBatchSchema, batch));
  // The first batch of a stream names the executors.
  decoder.decodeBatch(encoded);
  const submitted = {
    status: "submitted",
    signature: bs58.encode(signature),
    slot: 2 ** 40,
    pinnedSlot: 0,
    voters: ["a", "c"],
    isConflict: true,
    hasFailed: true,
    executionError: "{}",
    feeLamports: 5_000,
    solanaSlot: 9,
  };
  assert.deepEqual(decoder.decodeBatch(encoded), {
    acknowledgedTags: [0, 2 ** 33],
    replies: [
      [1, submitted],
      [2, new RejectedError(503, "overloaded", "test")],
      [3, new RejectedError(503, "unreachable", "the executor's reply has no known status")],
    ],
    rejectedBackupTags: new Set([2]),
    hasWaitingCalls: true,
    provisionalReplies: batch.provisionalReplies,
    state: batch.state,
    hello: batch.hello,
    timeMs: 1_800_000_000_000,
    datagramSequence: 8,
    batchingIntervalUs: 900,
  });
});

test("an unknown conflict stays unknown", () => {
  for (const conflict of [undefined, false, true]) {
    const status = { case: "submitted", value: conflict === undefined ? {} : { conflict } } as const;
    const batch = create(ReplyBatchSchema, { replies: [{ result: { case: "answer", value: { status } } }] });
    const [, answer] = new BatchDecoder().decodeBatch(Buffer.from(toBinary(ReplyBatchSchema, batch))).replies[0]!;
    assert.ok("isConflict" in answer);
    assert.equal(answer.isConflict, conflict);
  }
});

test("a dry run's answer can be written as JSON", () => {
  const status = { case: "certified", value: { simulation: { computeUnits: 150n } } } as const;
  const batch = create(ReplyBatchSchema, { replies: [{ result: { case: "answer", value: { status } } }] });
  const [, answer] = new BatchDecoder().decodeBatch(Buffer.from(toBinary(ReplyBatchSchema, batch))).replies[0]!;
  assert.match(JSON.stringify(answer), /"simulation":\{"hasFailed":false,"computeUnits":"150"/);
});

test("base58 equals that of bs58 for every length and number of leading zeros", () => {
  for (let length = 0; length <= 64; length++) {
    for (let zeroCount = 0; zeroCount <= length; zeroCount++) {
      const digest = createHash("sha512").update(`${length}/${zeroCount}`).digest();
      for (const bytes of [digest.subarray(0, length), Buffer.alloc(length, 0xff)]) {
        assert.equal(encodeBase58(bytes.fill(0, 0, zeroCount)), bs58.encode(bytes));
      }
    }
  }
});
