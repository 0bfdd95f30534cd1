/** Decodes the stream's responses. What each intent gets is read directly, which is several times faster than reflection. */

import { type DescMessage, fromBinary, type MessageShape, toJson } from "@bufbuild/protobuf";
import protobuf, { type Reader } from "protobufjs/minimal.js";

import type { Answer, Submitted } from "./answers.js";
import { encodeBase58 } from "./base58.js";
import { createUnreachableError, RejectedError } from "./errors.js";
import { listFieldKeys } from "./field-keys.js";
import {
  type Hello,
  HelloSchema,
  type ProvisionalReply,
  ProvisionalReplySchema,
  ReplyBatchSchema,
  ReplySchema,
  type ServerState,
  ServerStateSchema,
} from "./generated/quorate/v1/executor_pb.js";
import { ErrorSchema, IntentAnswerSchema, SubmittedSchema } from "./generated/quorate/v1/intent_pb.js";
import { SimulationSchema } from "./generated/quorate/v1/preview_pb.js";

const BATCH = listFieldKeys(ReplyBatchSchema);
const REPLY = listFieldKeys(ReplySchema);
const ANSWER = listFieldKeys(IntentAnswerSchema);
const SUBMITTED = listFieldKeys(SubmittedSchema);
const WIRE_TYPE_MASK = 7;

export interface DecodedBatch {
  acknowledgedTags: number[];
  replies: (readonly [number, Answer | RejectedError])[];
  rejectedBackupTags?: Set<number>;
  hasWaitingCalls?: boolean;
  provisionalReplies?: ProvisionalReply[];
  state?: ServerState;
  hello?: Hello;
  timeMs?: number;
  datagramSequence?: number;
  batchingIntervalUs?: number;
}

/** Decodes the batches of one stream. */
export class BatchDecoder {
  #executorNames: readonly string[] = [];

  decodeBatch(encoded: Buffer): DecodedBatch {
    const reader = protobuf.Reader.create(encoded);
    const batch: DecodedBatch = {
      acknowledgedTags: [],
      replies: [],
      rejectedBackupTags: undefined,
      hasWaitingCalls: undefined,
      provisionalReplies: undefined,
      state: undefined,
      hello: undefined,
      timeMs: undefined,
      datagramSequence: undefined,
      batchingIntervalUs: undefined,
    };
    while (reader.pos < reader.len) {
      const key = reader.uint32();
      if (key === BATCH.replies) batch.replies.push(this.#readReply(reader));
      else if (key === BATCH.acknowledgedTags) {
        for (const end = readEnd(reader); reader.pos < end;) batch.acknowledgedTags.push(readNumber(reader));
      } else if (key === BATCH.rejectedBackupTags) {
        batch.rejectedBackupTags ??= new Set();
        for (const end = readEnd(reader); reader.pos < end;) batch.rejectedBackupTags.add(readNumber(reader));
      } else if (key === BATCH.waitingTags) batch.hasWaitingCalls = reader.bytes().length > 0;
      else if (key === BATCH.state) batch.state = fromBinary(ServerStateSchema, reader.bytes());
      else if (key === BATCH.timeMs) batch.timeMs = readNumber(reader);
      else if (key === BATCH.datagramSequence) batch.datagramSequence = readNumber(reader);
      else if (key === BATCH.batchingIntervalUs) batch.batchingIntervalUs = reader.uint32();
      else if (key === BATCH.hello) {
        batch.hello = fromBinary(HelloSchema, reader.bytes());
        this.#executorNames = batch.hello.executorNames;
      } else if (key === BATCH.provisionalReplies)
        (batch.provisionalReplies ??= []).push(fromBinary(ProvisionalReplySchema, reader.bytes()));
      else reader.skipType(key & WIRE_TYPE_MASK);
    }
    return batch;
  }

  #readReply(reader: Reader): [number, Answer | RejectedError] {
    let tag = 0;
    let result: Answer | RejectedError | undefined;
    for (const end = readEnd(reader); reader.pos < end;) {
      const key = reader.uint32();
      if (key === REPLY.tag) tag = readNumber(reader);
      else if (key === REPLY.answer) result = this.#decodeAnswer(reader.bytes());
      else if (key === REPLY.error) {
        const { httpStatus, code, message } = fromBinary(ErrorSchema, reader.bytes());
        result = new RejectedError(httpStatus, code, message);
      } else reader.skipType(key & WIRE_TYPE_MASK);
    }
    // The router treats a call with this code as in doubt.
    return [tag, result ?? createUnreachableError("the executor's reply has no known status")];
  }

  #decodeAnswer(encoded: Uint8Array): Answer | undefined {
    if (encoded[0] === ANSWER.submitted) return this.#readSubmitted(protobuf.Reader.create(encoded).skip(1));
    const { status } = fromBinary(IntentAnswerSchema, encoded);
    switch (status.case) {
      case "certified": {
        const { pinnedSlot, voterMask, simulation } = status.value;
        return {
          status: "certified",
          pinnedSlot: Number(pinnedSlot),
          voters: this.#listVoters(voterMask),
          ...(simulation && { simulation: addJsonMethod(SimulationSchema, simulation) }),
        };
      }
      case "refused": {
        const { reason, detail } = status.value;
        return { status: "refused", reason, ...(detail !== undefined && { detail }) };
      }
      case "pending":
        return { status: "pending", reason: status.value.reason };
      default:
        return undefined;
    }
  }

  #readSubmitted(reader: Reader): Submitted {
    const answer: { -readonly [Key in keyof Submitted]: Submitted[Key] } = {
      status: "submitted",
      signature: "",
      slot: 0,
      pinnedSlot: undefined,
      voters: [],
      isConflict: undefined,
      hasFailed: false,
      executionError: undefined,
      feeLamports: undefined,
      solanaSlot: undefined,
    };
    for (const end = readEnd(reader); reader.pos < end;) {
      const key = reader.uint32();
      if (key === SUBMITTED.signature) answer.signature = encodeBase58(reader.bytes());
      else if (key === SUBMITTED.slot) answer.slot = readNumber(reader);
      else if (key === SUBMITTED.pinnedSlot) answer.pinnedSlot = readNumber(reader);
      else if (key === SUBMITTED.voterMask) answer.voters = this.#listVoters(reader.uint32());
      else if (key === SUBMITTED.conflict) answer.isConflict = reader.bool();
      else if (key === SUBMITTED.hasFailed) answer.hasFailed = reader.bool();
      else if (key === SUBMITTED.executionError) answer.executionError = reader.string();
      else if (key === SUBMITTED.feeLamports) answer.feeLamports = readNumber(reader);
      else if (key === SUBMITTED.solanaSlot) answer.solanaSlot = readNumber(reader);
      else reader.skipType(key & WIRE_TYPE_MASK);
    }
    return answer;
  }

  #listVoters(mask: number): string[] {
    return this.#executorNames.filter((_, index) => (mask >> index) & 1);
  }
}

/** Lets `JSON.stringify` write `message`, whose `bigint` fields it otherwise rejects. */
export function addJsonMethod<Schema extends DescMessage>(schema: Schema, message: MessageShape<Schema>) {
  const value = () => toJson(schema, message, { alwaysEmitImplicit: true });
  return Object.defineProperty(message, "toJSON", { value });
}

/** Reads the length of an embedded value, and returns the position of its end. */
function readEnd(reader: Reader): number {
  return reader.uint32() + reader.pos;
}

function readNumber(reader: Reader): number {
  return protobuf.util.LongBits.from(reader.uint64()).toNumber(true);
}
