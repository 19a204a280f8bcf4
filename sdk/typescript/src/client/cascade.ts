/** Builds the tree of a message's descendants from attested results. */

import { ensure, ensureEqual } from "../errors.js";
import { areBytesEqual, type Hex } from "../protocol/bytes.js";
import { type Codec, defineList, defineStruct } from "../protocol/codec.js";
import type { HashedEntry } from "../protocol/message.js";
import { type CheckContext, signerFields } from "../protocol/signatures.js";
import {
  type Attested,
  checkAttestation,
  defineAttested,
  type ExecutionResult,
  executionResultCodec,
  hashExecutionResult,
  type Outcome,
} from "../protocol/statements.js";
import { findQuorum } from "./answers.js";
import type { Marked } from "./log.js";
import { decodeField } from "./gateway.js";

const signerCodec = defineStruct(signerFields);
const attestedCodec = defineAttested(executionResultCodec);

/**
 * The members of a committee often sign equal content. An item that differs from its predecessor
 * only in the signer shares its `batch` object, so that it is decoded and hashed once.
 */
export const resultsCodec: Codec<Attested<ExecutionResult>[]> = {
  ...defineList(attestedCodec),
  read(reader) {
    let previous: { attested: Attested<ExecutionResult>; content: Uint8Array } | undefined;
    const read = () => {
      const start = reader.offset;
      const signer = signerCodec.read(reader);
      const remainder = reader.bytes.subarray(reader.offset);
      if (
        previous &&
        areBytesEqual(remainder.subarray(0, previous.content.length), previous.content)
      ) {
        reader.skipBytes(previous.content.length);
        return { ...previous.attested, ...signer };
      }
      reader.offset = start;
      const attested = attestedCodec.read(reader);
      previous = {
        attested,
        content: remainder.subarray(0, remainder.length - reader.remainingLength),
      };
      return attested;
    };
    return defineList({ ...attestedCodec, read }).read(reader);
  },
};

export type AttestedResult = ExecutionResult & { signers: number[] };

export interface CascadeMessage {
  messageId: Hex;
  process: Hex;
  /** The message whose execution sent this one; null for the first. */
  parent: Hex | null;
  /** The position in its causal chain, from 1. */
  depth: number;
  /** Null until the committee's threshold has attested it. */
  result: AttestedResult | null;
}

export interface Cascade {
  /** The certified entry of the first message. */
  entry: Marked<HashedEntry>;
  /** In depth-first order. */
  messages: CascadeMessage[];
  /** Whether every message has an attested result. */
  isSettled: boolean;
}

/** Returns, by message id, the results in a response that reach their committee's threshold. */
export function checkResults(
  context: CheckContext,
  json: unknown,
  sinceVersion: bigint,
): Map<Hex, AttestedResult> {
  return checkBatches(context, decodeField(resultsCodec, json, "results_proof"), sinceVersion);
}

export function checkBatches(
  context: CheckContext,
  batches: Attested<ExecutionResult>[],
  sinceVersion: bigint,
): Map<Hex, AttestedResult> {
  const candidates = new Map<Hex, { result: ExecutionResult; signers: Set<number> }>();
  let previous: { batch: object; digest: Hex; signerSets: Set<number>[] } | undefined;
  for (const attested of batches) {
    if (previous?.batch === attested.batch) {
      context.requireNodeSignature("compute", attested, previous.digest);
    } else {
      const signerSets: Set<number>[] = [];
      const digest = checkAttestation(context, attested, (result) => {
        const leaf = hashExecutionResult(result);
        const candidate = candidates.get(leaf) ?? { result, signers: new Set() };
        candidates.set(leaf, candidate);
        signerSets.push(candidate.signers);
        return leaf;
      });
      previous = { batch: attested.batch, digest, signerSets };
    }
    for (const signers of previous.signerSets) signers.add(attested.signer);
  }
  const results = new Map<Hex, AttestedResult>();
  for (const { result, signers } of candidates.values()) {
    const quorum = findQuorum(context.registry, result.process, sinceVersion, signers);
    if (quorum) results.set(result.messageId, { ...result, signers: quorum });
  }
  return results;
}

export function buildCascade(entry: HashedEntry, results: Map<Hex, AttestedResult>): Cascade {
  const messages = new Map<Hex, CascadeMessage>();
  const stack: Omit<CascadeMessage, "result">[] = [
    { messageId: entry.messageId, process: entry.process, parent: null, depth: 1 },
  ];
  for (let message = stack.pop(); message; message = stack.pop()) {
    const { messageId, process, depth } = message;
    const result = results.get(messageId) ?? null;
    ensure(!messages.has(messageId), () => `message ${messageId} occurs twice in the cascade`);
    messages.set(messageId, { ...message, result });
    if (!result) continue;
    ensureEqual("process of a result", result.process, process);
    if (depth === 1) ensureEqual("log hash of the first result", result.logHash, entry.logHash);
    for (const child of result.outbox.toReversed()) {
      stack.push({
        messageId: child.messageId,
        process: child.target,
        parent: messageId,
        depth: depth + 1,
      });
    }
  }
  const list = [...messages.values()];
  return { entry, messages: list, isSettled: list.every(({ result }) => result) };
}

/**
 * Returns the outcome of the slot that ran the first message, which is a later one if the message was
 * deferred. Its status is `deferred` only if that slot has no result yet.
 */
export function findFinalOutcome({ messages }: Cascade): Outcome | undefined {
  let current = messages[0]?.result;
  // The copy is the last message of its slot's outbox, and follows its parent in `messages`.
  for (const { messageId, result } of messages) {
    if (current?.outcome.status !== "deferred") break;
    if (result && messageId === current.outbox.at(-1)?.messageId) current = result;
  }
  return current?.outcome;
}
