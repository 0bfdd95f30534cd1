/** Asynchronous client of a quorate cluster. The manual is docs/bots/typescript-sdk.md. */

export type { Certified, FinalAnswer, Pending, Refused, Submitted } from "./answers.js";
export { Client, type ReadOptions, type SubmitOptions, type SubscribeOptions } from "./client.js";
export { ConfigError, InDoubtError, QuorateError, RejectedError } from "./errors.js";
export { ExecutorClient, type OutcomeFilter } from "./executor-client.js";
export type { Provisional, Simulation } from "./generated/quorate/v1/preview_pb.js";
export type {
  ExecutorStatus,
  Explanation,
  OutcomePage,
  StopState,
  StoredOutcome,
} from "./generated/quorate/v1/status_pb.js";
export type {
  Action,
  Address,
  Custom,
  Instruction,
  Instructions,
  Intent,
  JsonInstruction,
  KitInstruction,
  Liquidation,
  Rebalance,
} from "./intent.js";
export { computeIntentKey } from "./intent.js";
export { type ClientOptions, type Endpoint, loadClientOptions } from "./options.js";
export type { Statistics } from "./routing/dispatcher.js";
export type { ClusterPage } from "./subscription.js";
