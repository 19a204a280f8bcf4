/** A client and an independent verifier for Veract. */

export type { Answer } from "./client/answers.js";
export type { AttestedResult, Cascade, CascadeMessage } from "./client/cascade.js";
export { Client, type DryRunOptions, type ReadOptions } from "./client/client.js";
export type { ConnectOptions } from "./client/connection.js";
export { type Cursor, formatCursor, HistoryChangedError, type Start } from "./client/cursor.js";
export { findFirstEntry, readEntries, readEvidence } from "./client/evidence.js";
export { verifyProofFileOnline } from "./client/file-history.js";
export type { AuditSummary, Health, Problem } from "./client/health.js";
export { readInterface } from "./client/interface.js";
export type { LogEntries, LogRange, Marked, SubscribeOptions } from "./client/log.js";
export type { ResultFilter, ResultRange, ResultSubscription } from "./client/results.js";
export type { ProcessFilter } from "./client/search.js";
export {
  type ControlOptions,
  type MessageOptions,
  OutcomeUnknownError,
  getSignedMessage,
  signControl,
  signMessage,
  signSpawn,
  type SpawnOptions,
} from "./client/signing.js";
export { readTimestamps } from "./client/timestamps.js";
export type { OwnerTransfer } from "./client/transfer.js";
export {
  type VerifiedCascade,
  findRefutedMessages,
  verifyCascade,
  type VerifyOptions,
  verifyProcess,
} from "./client/verification.js";
export {
  describeError,
  InvalidInputError,
  NotFoundError,
  ResourceError,
  UnavailableError,
  VerificationError,
} from "./errors.js";
export { ModuleInterface, type PayloadRole } from "./interface/interface.js";
export type { JsonValue } from "./interface/scalars.js";
export { InterfaceError } from "./interface/types.js";
export { type Action, type ControlAction, getModule } from "./protocol/body.js";
export {
  decodeBase64,
  decodeHex,
  decodeText,
  encodeHex,
  type Hex,
  isHex,
  type Payload,
} from "./protocol/bytes.js";
export { computeNetworkId, decodeGenesis, type Genesis, parseGenesis } from "./protocol/genesis.js";
export { hashObject } from "./protocol/hash.js";
export { createWebCryptoSigner, SecretKey, type Signer } from "./protocol/keys.js";
export {
  type ClientMessage,
  getShard,
  getSpawn,
  hashClientMessage,
  type HashedEntry,
  isCorrection,
  isImmutable,
  type Message,
} from "./protocol/message.js";
export { CONTROL_LANE, type RegisteredNode } from "./protocol/placement.js";
export {
  isPaused,
  type Policy,
  type PolicyAction,
  type PolicyScope,
  type Runaway,
} from "./protocol/policy.js";
export type { Conviction, Registry } from "./protocol/registry.js";
export {
  type ExecutionResult,
  findPrincipalTimer,
  type FiredTimer,
  hasFailure,
  type Outcome,
  type ProcessEvent,
} from "./protocol/statements.js";
export type { VerifiedAnswer } from "./verifier/answer.js";
export type { Level, VerifiedState } from "./verifier/bundle.js";
export type { ReplayedCascade, ReplayedMessage } from "./verifier/cascade-bundle.js";
export {
  type Evidence,
  hasFailed,
  type Neighbor,
  type OutputExcerpt,
  selectRivals,
} from "./verifier/evidence.js";
export type { VerifiedFraud } from "./verifier/fraud.js";
export { type FileHistory, type Verdict, verifyProofFile } from "./verifier/proof-file.js";
export { hasDisputes, type RefutedMessage, type RefutedMessages } from "./verifier/refutations.js";
export type { Progress, ReplayedSlot, ReplayOptions } from "./verifier/replay.js";
export type { TrustedState } from "./verifier/start.js";
export type { CodeHistory } from "./vm/process.js";
export type { Upgrade } from "./vm/state.js";
export { IncompatibleUpgradeError } from "./interface/compatibility.js";
export type { ProcessCode } from "./protocol/statements.js";
export type { FeedItem, FeedOptions } from "./client/process-feed.js";
