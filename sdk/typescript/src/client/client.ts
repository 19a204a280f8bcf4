/** The client. It returns only values that it has verified, unless a method says otherwise. */

import { ensure, ensureEqual, StaleAnswerError, UnavailableError } from "../errors.js";
import { type OptionSchema, parseOptions, selectOptions } from "../options.js";
import { assignmentCodec, checkAssignment } from "../protocol/assignment.js";
import { encodePayload, type Hex, type Payload } from "../protocol/bytes.js";
import { hashObject } from "../protocol/hash.js";
import { signDigest, type Signer } from "../protocol/keys.js";
import {
  type ClientMessage,
  getShard,
  hashClientMessage,
  type HashedEntry,
} from "../protocol/message.js";
import { hashModuleUpload, type PolicyAction, type PolicyScope } from "../protocol/policy.js";
import type { Registry } from "../protocol/registry.js";
import type { CheckContext } from "../protocol/signatures.js";
import type { DryRunAnswer, Outcome, ProcessCode } from "../protocol/statements.js";
import type { Level } from "../verifier/bundle.js";
import { MAX_FILE_BYTES } from "../verifier/proof-file.js";
import {
  type Answer,
  type AnswerFormat,
  checkAnswer,
  DRY_RUN_FORMAT,
  STATE_FORMAT,
} from "./answers.js";
import { encodeMessage, fetchBatchAnswer } from "./batch.js";
import { fetchVerifiedBundle } from "./bundles.js";
import {
  type AttestedResult,
  buildCascade,
  type Cascade,
  checkResults,
  findFinalOutcome,
} from "./cascade.js";
import { Connection, type ConnectOptions, type RefusalRule } from "./connection.js";
import { checkCursor, type Cursor, HistoryChangedError, parseCursor } from "./cursor.js";
import {
  checkController,
  checkSpawn,
  checkUpgradable,
  checkUpgrade,
  settleControl,
  type SpawnOverrides,
} from "./control.js";
import {
  decodeField,
  type GatewayRequest,
  MAX_CASCADE_JSON_BYTES,
  REQUEST_OPTIONS,
} from "./gateway.js";
import { fetchHealth, type Health } from "./health.js";
import {
  type LogEntries,
  type LogRange,
  type Marked,
  type MarkOptions,
  readLog,
  subscribeLog,
  type SubscribeOptions,
} from "./log.js";
import { markEntries, markEntry, markResults } from "./marks.js";
import { restoreProof } from "./published-proof.js";
import { getMessagePath, getProcessPath, validateId } from "./paths.js";
import { defineMessageRule, defineReadRule, loadShard } from "./refusals.js";
import { changePolicy } from "./policy.js";
import { type FeedItem, type FeedOptions, readProcessFeed } from "./process-feed.js";
import {
  isMatch,
  readResultPage,
  RESULT_RANGE_OPTIONS,
  type ResultRange,
  type ResultSubscription,
  subscribeResults,
} from "./results.js";
import { findProcesses, type ProcessFilter } from "./search.js";
import {
  awaitSubmission,
  CONTROL_OPTIONS,
  type ControlOptions,
  copyArguments,
  MESSAGE_OPTIONS,
  type MessageOptions,
  signControl,
  signMessage,
  signSpawn,
  SPAWN_OPTIONS,
  type SpawnOptions,
} from "./signing.js";
import { checkStateTransfer } from "./state-transfer.js";
import { type OwnerTransfer, transferOwner } from "./transfer.js";

const MAX_TRACKED_PROCESS_COUNT = 100_000;

export interface ReadOptions {
  /** Default: the gateway's latest slot, which must not precede one that this client has seen. */
  slot?: bigint;
}

export interface DryRunOptions extends ReadOptions {
  /**
   * The message's time in microseconds since the Unix epoch, unless the slot's is later.
   * Default: the network's current time, or with `slot` the time of that slot.
   */
  timestamp?: bigint;
}

const READ_OPTIONS: OptionSchema<ReadOptions> = { slot: "a bigint" };
const DRY_RUN_OPTIONS: OptionSchema<DryRunOptions> = { ...READ_OPTIONS, timestamp: "a bigint" };
const BUNDLE_OPTIONS = { slot: "a bigint", level: '"segment" or "full"' } as const;

function checkAssignedEntry(context: CheckContext, json: unknown, messageId: Hex): HashedEntry {
  const entry = checkAssignment(context, decodeField(assignmentCodec, json)).find(
    (entry) => entry.messageId === messageId,
  );
  ensure(entry, `the assignment does not hold message ${messageId}`);
  return entry;
}

interface TrackedCursor extends Cursor {
  recoveryEpoch: bigint;
  /** The highest slots of earlier epochs, until the log is known to contain them. */
  unchecked: Cursor[];
}

export class Client {
  readonly #connection: Connection;
  /** The highest verified position of recently used processes, least recent first. */
  readonly #cursors = new Map<Hex, TrackedCursor>();

  private constructor(connection: Connection) {
    this.#connection = connection;
  }

  /** Creates a client. Given a genesis, it makes no request until its first use. */
  static async create(options: ConnectOptions): Promise<Client> {
    return new Client(await Connection.open(options));
  }

  /**
   * Creates a client and loads the registry. If that fails for a third of `timeoutMs`, later calls
   * load it, so that `readHealth` works in an outage.
   */
  static async connect(options: ConnectOptions): Promise<Client> {
    const connection = await Connection.open(options);
    await connection.loadInitialRegistry();
    return new Client(connection);
  }

  /** The registry as of the last refresh. Before the first, reading its `convictions` throws. */
  get registry(): Registry {
    return this.#connection.registry;
  }

  refreshRegistry(): Promise<Registry> {
    return this.#connection.pool.runOperation((gateway) =>
      this.#connection.refreshRegistry(gateway),
    );
  }

  /** Like {@link refreshRegistry}, and a storage majority confirms that no certified record is missing. */
  getCurrentRegistry(): Promise<Registry> {
    return this.#connection.pool.runOperation(async (gateway) => {
      await this.#connection.refreshRegistry(gateway);
      return this.#connection.confirmRegistry(gateway);
    });
  }

  /** Returns the network's time in milliseconds since the Unix epoch, even if this machine's is wrong. */
  getNetworkTime(): Promise<number> {
    return this.#connection.getNetworkTime();
  }

  /** Uploads `module` unless the registry has it, and returns its hash. A closed network needs `key`. */
  async uploadModule(module: Uint8Array, key?: Signer): Promise<Hex> {
    module = new Uint8Array(module);
    const hash = hashObject(module);
    if ((await this.getCurrentRegistry()).hasModule(hash)) return hash;
    const signature =
      key && (await signDigest(key, this.registry.networkId, hashModuleUpload(hash)));
    const query = { owner: key?.publicKey, signature };
    return this.#connection.pool.runOperation(async (gateway) => {
      await gateway.fetchJson({ path: "modules", query, body: module });
      const registry = await this.#connection.confirmRegistry(gateway);
      if (!registry.hasModule(hash))
        throw new UnavailableError(`module ${hash} is not yet in the registry`);
      return hash;
    });
  }

  /** Holds the outboxes and timers of `scope`. `key` is the owner's or the administrator's. */
  pause(key: Signer, scope: PolicyScope): Promise<Registry> {
    return this.changePolicy(key, { kind: "pause", scope });
  }

  resume(key: Signer, scope: PolicyScope): Promise<Registry> {
    return this.changePolicy(key, { kind: "resume", scope });
  }

  /** Signs and applies `action`, and returns a registry that includes it. */
  changePolicy(key: Signer, action: PolicyAction): Promise<Registry> {
    return changePolicy(this.#connection, key, action);
  }

  /**
   * Gives `newKey` all rights of the owner `oldKey`, and the control that `key` had. Repeating it is safe.
   * `newKey` signs too. It may be a public key if `key` is the administrator's, or in a repetition.
   */
  transferOwner(key: Signer, oldKey: Hex, newKey: Signer | Hex): Promise<OwnerTransfer> {
    return transferOwner(this, this.#connection, key, oldKey, newKey);
  }

  /** Spawns a process from a module or its hash, and waits for the outcome of its init call. */
  async spawnProcess(
    key: Signer,
    module: Uint8Array | Hex,
    options?: SpawnOptions & SpawnOverrides,
  ): Promise<{ process: Hex; outcome: Outcome }> {
    options = parseOptions(options, {
      ...SPAWN_OPTIONS,
      allowFinal: "a boolean",
      allowMissing: "a boolean",
    });
    [module, options] = copyArguments(module, options);
    const hash = typeof module === "string" ? module : await this.uploadModule(module, key);
    await checkSpawn(this, module, options);
    if (options.committeeSize !== undefined) await this.refreshRegistry();
    const signing = await this.#prepareSigning(
      selectOptions(options, SPAWN_OPTIONS),
      options.shard,
    );
    const { entry, outcome } = await this.settleSigned(
      await signSpawn(this.registry, key, hash, signing),
    );
    return { process: entry.process, outcome };
  }

  /**
   * Replaces the code of `process`. A refusal or a failed migration is the status of `outcome`.
   * Without `allowIncompatible`, an interface that changes the meaning of a payload is an error.
   */
  async upgradeProcess(
    key: Signer,
    process: Hex,
    module: Uint8Array | Hex,
    options?: ControlOptions & { allowIncompatible?: boolean; allowFinal?: boolean },
  ): Promise<Cascade & { outcome: Outcome }> {
    options = parseOptions(options, {
      ...CONTROL_OPTIONS,
      allowIncompatible: "a boolean",
      allowFinal: "a boolean",
    });
    [module, options] = copyArguments(module, options);
    if (!options.allowIncompatible) await checkUpgrade(this, process, module);
    await checkStateTransfer(this, process, module);
    const hash = typeof module === "string" ? module : await this.uploadModule(module, key);
    if (!options.allowFinal) await checkUpgradable(this, module, { isUpgrade: true });
    const signing = await this.#prepareSigning(selectOptions(options, CONTROL_OPTIONS), process);
    return settleControl(
      this,
      await signControl(this.registry, key, process, { kind: "upgrade", module: hash }, signing),
    );
  }

  /**
   * Passes control to a public key or process id. Null makes `process` immutable for ever.
   * Without `allowMissing`, a process that is not running is an error.
   */
  async setController(
    key: Signer,
    process: Hex,
    controller: Hex | null,
    options?: MessageOptions & { allowMissing?: boolean },
  ): Promise<Cascade & { outcome: Outcome }> {
    const { allowMissing, ...messageOptions } = parseOptions(options, {
      ...MESSAGE_OPTIONS,
      allowMissing: "a boolean",
    });
    if (!allowMissing) await checkController(this, controller);
    const signing = await this.#prepareSigning(messageOptions, process);
    return settleControl(
      this,
      await signControl(
        this.registry,
        key,
        process,
        { kind: "setController", controller },
        signing,
      ),
    );
  }

  /** Discards the memory and timers of `process`. Every later message fails. */
  async retireProcess(
    key: Signer,
    process: Hex,
    options?: MessageOptions,
  ): Promise<Cascade & { outcome: Outcome }> {
    options = parseOptions(options, MESSAGE_OPTIONS);
    const signing = await this.#prepareSigning(options, process);
    return settleControl(
      this,
      await signControl(this.registry, key, process, { kind: "retire" }, signing),
    );
  }

  /** Sends `payload`, and returns its certified entry. */
  async sendMessage(
    key: Signer,
    process: Hex,
    payload: Payload,
    options?: MessageOptions,
  ): Promise<HashedEntry> {
    options = parseOptions(options, MESSAGE_OPTIONS);
    const bytes = encodePayload(payload);
    const signing = await this.#prepareSigning(options, process);
    return this.submitSigned(await signMessage(this.registry, key, process, bytes, signing));
  }

  /** Sends `payload`, and waits until it and all its descendants have attested results. */
  async settleMessage(
    key: Signer,
    process: Hex,
    payload: Payload,
    options?: MessageOptions,
  ): Promise<Cascade & { outcome: Outcome }> {
    options = parseOptions(options, MESSAGE_OPTIONS);
    const bytes = encodePayload(payload);
    const signing = await this.#prepareSigning(options, process);
    return this.settleSigned(await signMessage(this.registry, key, process, bytes, signing));
  }

  /** Submits `message`. Repeating the call, at any gateway, returns the original entry. */
  async submitSigned(message: ClientMessage): Promise<HashedEntry> {
    return this.#submitMessage(message, 0);
  }

  /** Submits `message` and waits for settlement. The call is safe to repeat. */
  async settleSigned(message: ClientMessage): Promise<Cascade & { outcome: Outcome }> {
    const request = { path: "messages", body: { message: encodeMessage(message) } };
    const rule = defineMessageRule(this.#connection, message);
    const settlement = this.#fetchCascade(request, rule, hashClientMessage(message), true);
    const cascade = await awaitSubmission(message, settlement);
    const outcome = findFinalOutcome(cascade);
    ensure(outcome, "a settled cascade has no first result");
    return { ...cascade, outcome };
  }

  /** Submits up to 4,096 messages, which take slots in any order and succeed or fail separately. */
  async submitBatch(messages: ClientMessage[]): Promise<PromiseSettledResult<HashedEntry>[]> {
    const { entries, countUnanswered } = await fetchBatchAnswer(this.#connection, messages);
    return Promise.allSettled(
      messages.map(async (message, index) => {
        const entry = entries.get(hashClientMessage(message));
        // One gateway's failure has no proof, so such a message goes through failover by itself.
        return entry
          ? this.#recordSlot(entry)
          : this.#submitMessage(message, countUnanswered(index));
      }),
    );
  }

  /** Returns the certified entry of a message. Its target `process` speeds up the search. */
  async findMessage(
    messageId: Hex,
    options?: { process?: Hex } & MarkOptions,
  ): Promise<Marked<HashedEntry>> {
    const { process, skipMarks } = parseOptions(options, {
      process: "a string",
      skipMarks: "a boolean",
    });
    const entry = await this.#fetchEntry(
      { path: getMessagePath(messageId), query: { process } },
      defineReadRule(this.#connection, { process }),
      messageId,
    );
    return skipMarks ? entry : markEntry(this, this.#connection, entry);
  }

  /** Returns a message's descendants so far, or with `wait` once they are settled. */
  async readCascade(
    messageId: Hex,
    options?: { process?: Hex; wait?: boolean } & MarkOptions,
  ): Promise<Cascade> {
    const schema = { process: "a string", wait: "a boolean", skipMarks: "a boolean" } as const;
    const { process, wait = false, skipMarks } = parseOptions(options, schema);
    const cascade = await this.#fetchCascade(
      { path: `${getMessagePath(messageId)}/cascade`, query: { process } },
      defineReadRule(this.#connection, { process }),
      messageId,
      wait,
    );
    return skipMarks
      ? cascade
      : { ...cascade, entry: await markEntry(this, this.#connection, cascade.entry) };
  }

  /** Throws a {@link HistoryChangedError} unless the log of `process` contains `cursor`. */
  async checkCursor(process: Hex, cursor: Cursor | string): Promise<void> {
    await checkCursor(this.#connection, process, parseCursor(cursor)).catch(
      async (error: unknown) => {
        if (error instanceof HistoryChangedError) await this.#forgetLostSlots(process);
        throw error;
      },
    );
  }

  /** Later reads are about the new history. A foreign cursor shows none, so the highest slot is checked too. */
  async #forgetLostSlots(process: Hex): Promise<void> {
    const [highest, { recoveryEpoch }] = [this.#cursors.get(process), this.registry];
    if (!highest) return;
    await checkCursor(this.#connection, process, highest).then(
      () => Object.assign(highest, { recoveryEpoch, unchecked: [] }),
      (error: unknown) => error instanceof HistoryChangedError && this.#cursors.delete(process),
    );
  }

  /** Returns one page of the log. */
  async readLog(process: Hex, range?: LogRange): Promise<LogEntries> {
    const page = await this.#readFromKnownSlot(process, (slot) =>
      readLog(this.#connection, process, range, slot),
    );
    for (const entry of page.entries.slice(-1)) this.#recordSlot(entry);
    return range?.skipMarks
      ? page
      : { ...page, entries: await markEntries(this, this.#connection, page.entries) };
  }

  /** Yields each entry once, in order, as the log grows. It resumes at another gateway on failure. */
  subscribeLog(
    process: Hex,
    options?: SubscribeOptions,
  ): AsyncGenerator<Marked<HashedEntry>, void> {
    const entries = subscribeLog(this.#connection, process, options, (page) =>
      markEntries(this, this.#connection, page),
    );
    return this.#recordSlots(entries, options?.signal);
  }

  /** Returns the first attested results in `range` that match its filters. It is empty only if no stored one does. */
  async readResults(
    process: Hex,
    range?: ResultRange & MarkOptions,
  ): Promise<Marked<AttestedResult>[]> {
    const schema = { ...RESULT_RANGE_OPTIONS, skipMarks: "a boolean" } as const;
    const { tags, failed, skipMarks, ...start } = parseOptions(range, schema);
    for (let remaining = start; ;) {
      const results = await this.#readFromKnownSlot(process, (slot) =>
        readResultPage(this.#connection, process, remaining, slot),
      );
      const last = results.at(-1);
      if (!last) return [];
      this.#recordSlot(last);
      const matches = results.filter((result) => isMatch(result, { tags, failed }));
      if (matches.length > 0 || last.slot === start.to)
        return skipMarks ? matches : markResults(this, this.#connection, matches);
      remaining = { after: last, to: start.to };
    }
  }

  /** Yields each slot's attested result once, in order, as the log grows. It survives failures like `subscribeLog`. */
  subscribeResults(
    process: Hex,
    options?: ResultSubscription,
  ): AsyncGenerator<Marked<AttestedResult>, void> {
    const results = subscribeResults(this.#connection, process, options, (page) =>
      markResults(this, this.#connection, page),
    );
    return this.#recordSlots(results, options?.signal);
  }

  /**
   * Yields the attested results of every process of an owner or a module, those of one process in
   * order. The committees sign that none is missing.
   */
  readProcessFeed(options?: FeedOptions): AsyncGenerator<FeedItem, void> {
    const items = readProcessFeed(this.#connection, options, (page) =>
      markResults(this, this.#connection, page),
    );
    return this.#recordSlots(items, options?.signal);
  }

  /** Yields the ids of the spawned processes that match `filter`, ascending. Storage nodes sign that none is missing. */
  findProcesses(filter?: ProcessFilter): AsyncGenerator<Hex, void> {
    return findProcesses(this, this.#connection, filter);
  }

  async readState(process: Hex, options?: ReadOptions): Promise<Answer & { stateRoot: Hex }> {
    return this.#fetchAnswer(STATE_FORMAT, process, options, { path: "state" }, ({ value }) => {
      ensure(value.kind === "root", "the answer is not a state root");
      return { stateRoot: value.stateRoot };
    });
  }

  /** Returns the module and controller of `process`. */
  /** A storage majority confirms the default slot, because the answer decides what cannot be undone. */
  async readCode(process: Hex, options?: ReadOptions): Promise<Answer & ProcessCode> {
    const fetchCode = (options?: ReadOptions) =>
      this.#fetchAnswer(STATE_FORMAT, process, options, { path: "code" }, ({ value }) => {
        ensure(value.kind === "code", "the answer is not about the code");
        return value.code;
      });
    const answer = await fetchCode(options);
    if (options?.slot !== undefined) return answer;
    const slot = await this.#connection.confirmLastSlot(answer.process);
    return answer.slot >= slot ? answer : fetchCode({ slot });
  }

  async runQuery(
    process: Hex,
    payload: Payload,
    options?: ReadOptions,
  ): Promise<Answer & { outcome: Outcome }> {
    const body = encodePayload(payload);
    return this.#fetchAnswer(
      STATE_FORMAT,
      process,
      options,
      { path: "query", body },
      ({ value }) => {
        ensure(
          value.kind === "query" && value.query === hashObject(body),
          "the answer is for another query",
        );
        return { outcome: value.outcome };
      },
    );
  }

  /** Returns what a message from the public key `sender` would do. It leaves no trace. */
  async dryRunMessage(
    sender: Hex,
    process: Hex,
    payload: Payload,
    options?: DryRunOptions,
  ): Promise<
    Answer & Pick<DryRunAnswer, "timestamp" | "outcome" | "outbox" | "timers" | "events">
  > {
    const { slot, timestamp } = parseOptions(options, DRY_RUN_OPTIONS);
    const [senderId, body] = [validateId("sender", sender), encodePayload(payload)];
    const minTimestamp =
      timestamp ??
      (slot === undefined ? BigInt(Math.floor(await this.getNetworkTime())) * 1000n : 0n);
    const request = {
      path: "dry-run",
      query: { sender: senderId, timestamp: minTimestamp },
      body,
      // An answer of 32 MiB has its payloads as escaped text, as base64 and in each signer's proof.
      maxJsonBytes: MAX_CASCADE_JSON_BYTES,
    };
    return this.#fetchAnswer(DRY_RUN_FORMAT, process, { slot }, request, (answer) => {
      ensure(
        answer.sender === sender && answer.payload === hashObject(request.body),
        "the answer is for another message",
      );
      ensureEqual("requested time of the dry run", answer.minTimestamp, minTimestamp);
      const { outcome, outbox, timers, events } = answer;
      return { timestamp: answer.timestamp, outcome, outbox, timers, events };
    });
  }

  downloadModule(hash: Hex): Promise<Uint8Array> {
    return this.#downloadObject("modules", hash);
  }

  /** Downloads the file of a conviction in the registry. `verifyProofFile` checks its content. */
  async downloadFraudProof(hash: Hex): Promise<Uint8Array> {
    return restoreProof(this.#connection.pool, await this.#downloadObject("fraud-proofs", hash));
  }

  /** Downloads a dispute bundle without verifying it. `verifyProofFile` does that. */
  async downloadBundle(process: Hex, slot?: bigint, level?: Level): Promise<Uint8Array> {
    const query = parseOptions({ slot, level }, BUNDLE_OPTIONS);
    const request = { path: `${getProcessPath(process)}/bundle`, query };
    const rule = defineReadRule(this.#connection, { process, slot: slot ?? 1n });
    return this.#connection.runOperation(rule, (gateway) =>
      gateway.fetchBytes(request, MAX_FILE_BYTES),
    );
  }

  /** Like {@link downloadBundle}, for the committee's signed answer to a query. */
  async downloadAnswer(process: Hex, payload: Payload, options?: ReadOptions): Promise<Uint8Array> {
    const { slot } = parseOptions(options, READ_OPTIONS);
    const path = `${getProcessPath(process)}/query/file`;
    const request = { path, query: { slot }, body: encodePayload(payload) };
    const rule = defineReadRule(this.#connection, { process, slot: slot ?? 1n });
    return this.#connection.runOperation(rule, (gateway) =>
      gateway.fetchBytes(request, MAX_FILE_BYTES),
    );
  }

  /** Like {@link downloadBundle} without refuted messages, and asks the next gateway while `verify` refuses the file. */
  fetchVerifiedBundle<T>(
    process: Hex,
    slot: bigint,
    verify: (file: Uint8Array) => Promise<T>,
  ): Promise<T> {
    const request = {
      path: `${getProcessPath(process)}/bundle`,
      query: { slot, replay_only: true },
    };
    const rule = defineReadRule(this.#connection, { process, slot });
    return fetchVerifiedBundle(this.#connection, request, rule, verify);
  }

  /** Like {@link downloadBundle}, for a message and all its descendants. It waits until they settle. */
  async downloadCascadeBundle(
    messageId: Hex,
    options?: { process?: Hex; level?: Level },
  ): Promise<Uint8Array> {
    const { process, level } = parseOptions(options, {
      process: "a string",
      level: BUNDLE_OPTIONS.level,
    });
    const request = { path: `${getMessagePath(messageId)}/bundle`, query: { process, level } };
    const rule = defineReadRule(this.#connection, { process });
    return this.#connection.runOperation(rule, (gateway) =>
      gateway.fetchBytes(request, MAX_FILE_BYTES),
    );
  }

  /** Returns one gateway's assessment of the network. It has no proof. */
  readHealth(): Promise<Health> {
    return this.#connection.pool.runOperation(fetchHealth);
  }

  /** Returns a gateway's JSON as it is, for routes without proof such as `network` and `processes`. */
  async fetchUnverified(request: GatewayRequest): Promise<unknown> {
    request = parseOptions(request, REQUEST_OPTIONS);
    return this.#connection.pool.runOperation((gateway) => gateway.fetchJson(request));
  }

  async #downloadObject(collection: string, hash: Hex): Promise<Uint8Array> {
    const path = `${collection}/${validateId("hash", hash)}`;
    return this.#connection.pool.runOperation(async (gateway) => {
      const bytes = await gateway.fetchBytes({ path });
      ensureEqual("hash of the download", hashObject(bytes), hash);
      return bytes;
    });
  }

  /** Loads the registry if it lacks the shard or process `target`, and adds the time to `options`. */
  async #prepareSigning<Options extends MessageOptions>(
    options: Options,
    target: Hex | number = 0,
  ): Promise<Options> {
    const shard = typeof target === "number" ? target : getShard(validateId("process", target, 24));
    if (shard >= this.registry.parameters.shardCount)
      await this.#connection.pool.runOperation((gateway) =>
        loadShard(this.#connection, gateway, shard),
      );
    return { ...options, signedAtMs: options.signedAtMs ?? (await this.getNetworkTime()) };
  }

  #submitMessage(message: ClientMessage, unansweredCount: number): Promise<HashedEntry> {
    const request = { path: "messages", body: { message: encodeMessage(message) } };
    const rule = defineMessageRule(this.#connection, message, unansweredCount);
    return awaitSubmission(message, this.#fetchEntry(request, rule, hashClientMessage(message)));
  }

  async #fetchEntry(
    request: GatewayRequest,
    rule: RefusalRule,
    messageId: Hex,
  ): Promise<HashedEntry> {
    return this.#recordSlot(
      await this.#connection.fetchVerified(request, rule, (context, json) =>
        checkAssignedEntry(context, json, messageId),
      ),
    );
  }

  async #fetchCascade(
    request: GatewayRequest,
    rule: RefusalRule,
    messageId: Hex,
    wait: boolean,
  ): Promise<Cascade> {
    const cascade = await this.#connection.fetchVerified(
      { ...request, query: { ...request.query, wait }, maxJsonBytes: MAX_CASCADE_JSON_BYTES },
      rule,
      (context, json, sinceVersion) => {
        const cascade = buildCascade(
          checkAssignedEntry(context, json, messageId),
          checkResults(context, json, sinceVersion),
        );
        ensure(cascade.isSettled || !wait, `the results do not settle message ${messageId}`);
        return cascade;
      },
    );
    for (const { result } of cascade.messages) this.#recordSlot(result ?? cascade.entry);
    return cascade;
  }

  async #fetchAnswer<Statement extends Omit<Answer, "signers">, Value>(
    format: AnswerFormat<Statement>,
    process: Hex,
    options: ReadOptions | undefined,
    { path, query, body, maxJsonBytes }: GatewayRequest,
    extractValue: (statement: Statement) => Value,
  ): Promise<Answer & Value> {
    const { slot } = parseOptions(options, READ_OPTIONS);
    const request = {
      path: `${getProcessPath(process)}/${path}`,
      query: { ...query, slot },
      body,
      maxJsonBytes,
    };
    const payload = body instanceof Uint8Array ? body : undefined;
    const rule = defineReadRule(this.#connection, { process, slot: slot ?? 1n, payload });
    const fetchAnswer = (minimumSlot: bigint) =>
      this.#connection.fetchVerified(request, rule, (context, json, sinceVersion) => {
        const answer = checkAnswer(context, format, json, sinceVersion);
        ensureEqual("process of the answer", answer.process, process);
        if (slot !== undefined) ensureEqual("slot of the answer", answer.slot, slot);
        if (answer.slot < minimumSlot)
          throw new StaleAnswerError(
            `the answer at slot ${answer.slot} precedes the known slot ${minimumSlot}`,
          );
        const known = this.#cursors.get(process);
        if (known?.slot === answer.slot && known.logHash !== answer.logHash)
          throw new StaleAnswerError(
            `the answer is about another log than the known slot ${known.slot}`,
          );
        return {
          process,
          slot: answer.slot,
          logHash: answer.logHash,
          signers: answer.signers,
          ...extractValue(answer),
        };
      });
    return this.#recordSlot(
      await this.#readFromKnownSlot(process, (knownSlot) => fetchAnswer(slot ?? knownSlot)),
    );
  }

  /** Runs `read` with the highest verified slot. If every answer precedes it, the cause is looked up. */
  async #readFromKnownSlot<T>(process: Hex, read: (knownSlot: bigint) => Promise<T>): Promise<T> {
    const cursor = this.#cursors.get(process);
    try {
      const value = await read(cursor?.slot ?? 0n);
      await this.#checkEarlierEpochs(process);
      return value;
    } catch (error) {
      if (cursor && error instanceof UnavailableError && error.cause instanceof StaleAnswerError) {
        await this.checkCursor(process, cursor).catch((cause: unknown) => {
          if (cause instanceof HistoryChangedError) throw cause;
        });
      }
      throw error;
    }
  }

  /** A log that has grown again after a recovery passes every comparison of slots. */
  async #checkEarlierEpochs(process: Hex): Promise<void> {
    const [{ recoveryEpoch }, unchecked] = [this.registry, this.#listUncheckedCursors(process)];
    if (unchecked.length === 0) return;
    for (const cursor of unchecked) await this.checkCursor(process, cursor);
    const highest = this.#cursors.get(process);
    if (highest) Object.assign(highest, { recoveryEpoch, unchecked: [] });
  }

  #listUncheckedCursors(process: Hex): Cursor[] {
    const cursor = this.#cursors.get(process);
    if (!cursor) return [];
    const isCurrent = cursor.recoveryEpoch === this.registry.recoveryEpoch;
    return isCurrent ? cursor.unchecked : [...cursor.unchecked, cursor];
  }

  #recordSlot<T extends Cursor & { process: Hex }>(position: T): T {
    const { process, slot, logHash } = position;
    const cursors = this.#cursors;
    const highest = cursors.get(process);
    const { recoveryEpoch } = this.registry;
    const cursor = { slot, logHash, recoveryEpoch, unchecked: this.#listUncheckedCursors(process) };
    cursors.delete(process);
    cursors.set(process, highest && highest.slot > slot ? highest : cursor);
    if (cursors.size > MAX_TRACKED_PROCESS_COUNT)
      cursors.delete(cursors.keys().next().value ?? process);
    return position;
  }

  async *#recordSlots<T extends Cursor & { process: Hex }>(
    positions: AsyncIterable<T>,
    signal: AbortSignal | undefined,
  ): AsyncGenerator<T, void> {
    try {
      for await (const position of positions) {
        await this.#checkEarlierEpochs(position.process);
        yield this.#recordSlot(position);
      }
    } catch (error) {
      // An abort fails the request that is in progress.
      if (!signal?.aborted || !(error instanceof UnavailableError)) throw error;
    }
  }
}
