/** Requests whose responses are verified under an up-to-date registry. */

import {
  describeError,
  ensureEqual,
  InvalidInputError,
  UnavailableError,
  VerificationError,
} from "../errors.js";
import { type OptionSchema, parseOptions } from "../options.js";
import type { Hex } from "../protocol/bytes.js";
import { decode, type Decoded, defineList } from "../protocol/codec.js";
import { computeNetworkId, type Genesis, genesisCodec } from "../protocol/genesis.js";
import { getShard } from "../protocol/message.js";
import { Registry, registryUpdateCodec, RESTORE_REMEDY } from "../protocol/registry.js";
import { MAX_TIMESTAMP_SKEW, ReportQuorum, reportsCodec } from "../protocol/report.js";
import { type CheckContext, runChecks } from "../protocol/signatures.js";
import {
  GatewayPool,
  isGatewayFailure,
  type OperationOptions,
  UnprovenRefusalError,
} from "./gateway-pool.js";
import { decodeField, type Gateway, type GatewayRequest, getField, readNumber } from "./gateway.js";
import { validateId } from "./paths.js";
import { generateNonce } from "./signing.js";

const REGISTRY_FILE_VERSION = 1;
const DEFAULT_TIMEOUT_MS = 30_000;
/** Bounds how long an honest gateway leaves the client unaware of a conviction. */
const MAX_REGISTRY_AGE_MS = 10_000;
/** The time between the election of a recovery's leader and the append of its records. */
const RECOVERY_APPEND_ALLOWANCE_MS = 1000;
/** Covers one hedge of the gateway pool, after a gateway that reaches no storage majority. */
const HISTORY_CHECK_TIMEOUT_MS = 3000;

export type ConnectOptions = {
  /** The time limit of each request, retries included. Default: 30,000. */
  timeoutMs?: number;
  /** The contents of `network.registry`. Keys that it has replaced can no longer forge a registry. */
  registryFile?: Uint8Array;
} & (
  | {
      genesis: Genesis;
      /** The id that `genesis` must have. */
      networkId?: Hex;
      /** In order of preference. Default: the nodes of `genesis`, from a random one on. */
      gatewayUrls?: string[];
    }
  | {
      genesis?: undefined;
      /** The trusted id, against which the downloaded genesis is checked. */
      networkId: Hex;
      gatewayUrls: string[];
    }
);

const CONNECT_OPTIONS: OptionSchema<ConnectOptions> = {
  genesis: "an object",
  networkId: "a string",
  gatewayUrls: "an array",
  timeoutMs: "a positive number",
  registryFile: "a Uint8Array",
};

/** Checks a response. `sinceVersion` is the registry version when the request was sent. */
export type ResponseCheck<T> = (context: CheckContext, json: unknown, sinceVersion: bigint) => T;

/** Decides whether a gateway was right to call a request invalid. */
export interface RefusalRule {
  /** Called before each copy of the request is sent. */
  recordAttempt?: () => void;
  /** Returns the error that ends the request, or undefined if the refusal is unfounded. */
  proveRefusal: (gateway: Gateway) => Promise<Error | undefined>;
}

function listGenesisUrls({ nodes }: Genesis): string[] {
  const urls = nodes.map((node) => node.httpUrl);
  return [...urls.splice(Math.floor(Math.random() * urls.length)), ...urls];
}

/** Version 0 before any gateway has answered. An empty list would claim that nobody is convicted. */
class UnloadedRegistry extends Registry {
  override get convictions(): never {
    throw new UnavailableError(
      "the convictions are unknown until the registry is loaded; call refreshRegistry()",
    );
  }
}

async function loadRegistry(genesis: Genesis, { registryFile }: ConnectOptions): Promise<Registry> {
  let registry: Registry = new UnloadedRegistry(genesis);
  if (!registryFile) return registry;
  ensureEqual("version of registryFile", registryFile[0] ?? 0, REGISTRY_FILE_VERSION);
  for (const update of decode(defineList(registryUpdateCodec), registryFile.subarray(1)))
    registry = await registry.applyUpdate(update);
  return registry;
}

/** It includes the last record of `base`, which shows whether the network still has that. */
function fetchUpdate(gateway: Gateway, base: Registry): Promise<unknown> {
  const query = { after_version: base.version > 0n ? base.version - 1n : 0n };
  return gateway.fetchJson({ path: "registry", query });
}

/** Returns the registry of `gateway` at `version` or at its end, and the last update that leads to it. */
async function fetchUpToVersion(
  gateway: Gateway,
  base: Registry,
  version: bigint,
): Promise<[Registry, Decoded<typeof registryUpdateCodec>]> {
  const update = decodeField(registryUpdateCodec, await fetchUpdate(gateway, base));
  const next = await base.applyUpdate(update);
  const isComplete = next === base || next.version >= version;
  return isComplete ? [next, update] : fetchUpToVersion(gateway, next, version);
}

export class Connection {
  #refreshTime = -Infinity;
  /** When a storage majority was last asked for the registry, and whether it has confirmed it. */
  #confirmation = { time: -Infinity, isConfirmed: Promise.resolve(false) };
  /** The wall clock at `#refreshTime`. */
  #refreshWallTime = 0;
  /** From this machine's clock to the network's. */
  #clockOffsetMs = 0;
  /** Whether the time that a gateway last reported differs from the corrected clock. */
  #isClockDoubtful = false;
  /** Since when a majority with a leader has reported a shorter registry than this client's. */
  #shortRegistryTime: number | undefined;

  private constructor(
    readonly pool: GatewayPool,
    public registry: Registry,
  ) {}

  static async open(options: ConnectOptions): Promise<Connection> {
    options = parseOptions(options, CONNECT_OPTIONS);
    const { timeoutMs = DEFAULT_TIMEOUT_MS, gatewayUrls } = options;
    const networkId = options.networkId?.toLowerCase();
    if (options.genesis) {
      const registry = await loadRegistry(options.genesis, options);
      if (networkId !== undefined && networkId !== registry.networkId)
        throw new InvalidInputError(
          `genesis is that of network ${registry.networkId}, not of networkId ${networkId}`,
        );
      const urls = gatewayUrls ?? listGenesisUrls(options.genesis);
      return new Connection(new GatewayPool(urls, timeoutMs), registry);
    }
    if (networkId === undefined) throw new InvalidInputError("pass genesis or networkId");
    validateId("networkId", networkId);
    const pool = new GatewayPool(gatewayUrls ?? [], timeoutMs);
    const genesis = await pool.runOperation(async (gateway) => {
      const genesis = decodeField(genesisCodec, await gateway.fetchJson({ path: "genesis" }));
      ensureEqual("network id of the gateway", computeNetworkId(genesis), networkId);
      return genesis;
    });
    return new Connection(pool, await loadRegistry(genesis, options));
  }

  /**
   * Loads the registry, unless no gateway answers within a third of the timeout. The first to answer
   * may have missed a recovery, which another one can show.
   */
  async loadInitialRegistry(): Promise<void> {
    const [base, timeoutMs] = [this.registry, Math.ceil(this.pool.timeoutMs / 3)];
    const leaveAbandonedHistory = async (gateway: Gateway) => {
      const reports = await runChecks(this.registry, await this.#requestReports(gateway));
      if (reports.getRegistryPosition().epoch <= this.registry.recoveryEpoch) return;
      [this.registry, this.#refreshTime] = [base, -Infinity];
      await this.refreshRegistry(gateway);
    };
    try {
      await this.pool.runOperation((gateway) => this.refreshRegistry(gateway), {
        signal: AbortSignal.timeout(timeoutMs),
      });
      if (this.pool.gatewayCount === 1) return;
      await this.pool.runOperation(leaveAbandonedHistory, {
        signal: AbortSignal.timeout(Math.min(timeoutMs, HISTORY_CHECK_TIMEOUT_MS)),
      });
    } catch (error) {
      if (!isGatewayFailure(error)) throw error;
    }
  }

  /** Returns a registry with every change that was certified before this call. */
  async confirmRegistry(gateway: Gateway): Promise<Registry> {
    const [known, queryTime] = [this.registry, performance.now()];
    const reports = await this.fetchReports(gateway);
    const { epoch, version } = reports.getRegistryPosition();
    const isBehind = () => this.registry.recoveryEpoch < epoch || this.registry.version < version;
    this.#checkReportedVersion(reports, known, queryTime);
    if (isBehind()) await this.refreshRegistry(gateway);
    if (isBehind())
      throw new UnavailableError(
        `gateway ${gateway.url} lacks registry version ${version} of recovery epoch ${epoch}`,
      );
    return this.registry;
  }

  /** Returns whether a storage majority has recently confirmed the registry, and asks one unless that is known. */
  confirmRecentRegistry(timeoutMs: number): Promise<boolean> {
    const time = performance.now();
    if (time - this.#confirmation.time > MAX_REGISTRY_AGE_MS) {
      const options = { signal: AbortSignal.timeout(Math.ceil(timeoutMs)) };
      const confirmation = this.pool.runOperation(
        (gateway) => this.confirmRegistry(gateway),
        options,
      );
      this.#confirmation = {
        time,
        isConfirmed: confirmation.then(
          () => true,
          () => false,
        ),
      };
    }
    return this.#confirmation.isConfirmed;
  }

  /** Applies every registry update that `gateway` has. Fails if a recovery has lost a known record. */
  async refreshRegistry(gateway: Gateway): Promise<Registry> {
    for (;;) {
      const base = this.registry;
      const json = await fetchUpdate(gateway, base);
      const differenceUs =
        readNumber(getField(json, "time")) - (Date.now() + this.#clockOffsetMs) * 1000;
      this.#isClockDoubtful = Math.abs(differenceUs) > MAX_TIMESTAMP_SKEW;
      if (getField(json, "proof") === null) {
        if (base.version > 0n) await this.#checkStoredVersion(gateway, base);
        break;
      }
      const update = decodeField(registryUpdateCodec, json);
      const next = await base.applyUpdate(update);
      if (next === base) break;
      if (!base.hasCurrentQuorum(update.proof)) {
        const fetchOther = (other: Gateway) => fetchUpToVersion(other, base, next.version);
        for (const [other, otherUpdate] of await this.pool.askOthers(gateway, fetchOther))
          await Promise.all([other.applyUpdate(update), next.applyUpdate(otherUpdate)]);
      }
      if (next.compareWith(this.registry) === "later") this.registry = next;
    }
    if (this.registry instanceof UnloadedRegistry)
      this.registry = new Registry(this.registry.genesis);
    [this.#refreshTime, this.#refreshWallTime] = [performance.now(), Date.now()];
    return this.registry;
  }

  /** Returns fresh reports on the lane of `process`, or on the control lane. */
  async fetchReports(gateway: Gateway, process?: Hex, messageId?: Hex): Promise<ReportQuorum> {
    return this.verifyResponse(gateway, await this.#requestReports(gateway, process, messageId));
  }

  /** Returns fresh reports on the data lane `lane`. */
  fetchLaneReports(gateway: Gateway, lane: number): Promise<ReportQuorum> {
    // A query names its lane by any process id in one of its shards.
    const [shard = 0] = this.registry.listShards(lane);
    return this.fetchReports(gateway, shard.toString(16).padStart(4, "0").padEnd(48, "0"));
  }

  /** Returns a last slot of `process` that is at least the one which was certified before this call. */
  async confirmLastSlot(process: Hex): Promise<bigint> {
    return this.pool.runOperation(async (gateway) => {
      const shard = getShard(process);
      if (shard >= this.registry.parameters.shardCount) await this.confirmRegistry(gateway);
      if (shard >= this.registry.parameters.shardCount) return 0n;
      return (await this.fetchReports(gateway, process)).getMaximum(({ lastSlot }) => lastSlot);
    });
  }

  /** Tells a `gateway` that lags from a network that has lost the last records of `registry`. */
  async #checkStoredVersion(gateway: Gateway, registry: Registry): Promise<void> {
    const queryTime = performance.now();
    const reports = await runChecks(registry, await this.#requestReports(gateway));
    this.#checkReportedVersion(reports, registry, queryTime);
    const { epoch } = reports.getRegistryPosition();
    if (epoch > registry.recoveryEpoch)
      throw new UnavailableError(`gateway ${gateway.url} lacks the recovery of epoch ${epoch}`);
  }

  /**
   * Fails if `reports`, which were requested at `queryTime`, end before `registry`. Restored replicas
   * report the registry of their backup until their first leader has appended the later records, so
   * that is a loss only if it persists under a leader.
   */
  #checkReportedVersion(reports: ReportQuorum, registry: Registry, queryTime: number): void {
    const { version } = reports.getRegistryPosition();
    const isSuspect = version < registry.version && reports.hasLeader;
    this.#shortRegistryTime = isSuspect
      ? (this.#shortRegistryTime ?? performance.now())
      : undefined;
    if (version >= registry.version) return;
    const cause = `the network's registry ends at version ${version}, and this client has version ${registry.version}`;
    if (queryTime >= (this.#shortRegistryTime ?? Infinity) + RECOVERY_APPEND_ALLOWANCE_MS)
      throw new VerificationError(`${cause}; ${RESTORE_REMEDY}`);
    const leader = isSuspect ? "" : "the control lane has no leader, and ";
    throw new UnavailableError(`${cause}; ${leader}a recovery may still append the later records`);
  }

  /** Returns the check of the reports that `gateway` sends. */
  async #requestReports(gateway: Gateway, process?: Hex, messageId?: Hex) {
    const query = {
      nonce: generateNonce(),
      process: process ?? null,
      messageId: messageId ?? null,
    };
    const json = await gateway.fetchJson({
      path: "reports",
      query: { nonce: query.nonce, process, message_id: messageId },
    });
    return (context: CheckContext) =>
      new ReportQuorum(context, query, decodeField(reportsCodec, json));
  }

  /** A gateway's time only prompts a check. The correction comes from a storage majority. */
  async getNetworkTime(): Promise<number> {
    if (!this.#hasRecentRegistry || this.#isClockDoubtful) {
      await this.pool.runOperation(async (gateway) => {
        if (!this.#hasRecentRegistry) await this.refreshRegistry(gateway);
        if (!this.#isClockDoubtful) return;
        const sentAtMs = Date.now();
        const timeMs = Number((await this.fetchReports(gateway)).getTime() / 1000n);
        this.#clockOffsetMs = timeMs - Math.min(Math.max(timeMs, sentAtMs), Date.now());
        this.#isClockDoubtful = false;
      });
    }
    return Date.now() + this.#clockOffsetMs;
  }

  get #hasRecentRegistry(): boolean {
    const ageMs = performance.now() - this.#refreshTime;
    // After a step of the wall clock or a suspension, both the age and the clock's offset are unknown.
    const stepUs = (Date.now() - this.#refreshWallTime - ageMs) * 1000;
    return ageMs <= MAX_REGISTRY_AGE_MS && Math.abs(stepUs) <= MAX_TIMESTAMP_SKEW;
  }

  /** Refreshes the registry unless it is recent, and returns its version. */
  async refreshOldRegistry(gateway: Gateway): Promise<bigint> {
    if (!this.#hasRecentRegistry) await this.refreshRegistry(gateway);
    return this.registry.version;
  }

  fetchVerified<T>(
    request: GatewayRequest,
    rule: RefusalRule,
    check: ResponseCheck<T>,
    options?: OperationOptions,
  ): Promise<T> {
    return this.runOperation(
      rule,
      async (gateway) => {
        const sinceVersion = await this.refreshOldRegistry(gateway);
        rule.recordAttempt?.();
        // A check reads the proofs, which the large readable fields only repeat.
        const json = await gateway.fetchJson(request, true);
        return this.verifyResponse(gateway, (context) => check(context, json, sinceVersion));
      },
      options,
    );
  }

  /** Like {@link GatewayPool.runOperation}, but only a refusal that `rule` proves is invalid input. */
  async runOperation<T>(
    rule: RefusalRule,
    operation: (gateway: Gateway) => Promise<T>,
    options?: OperationOptions,
  ): Promise<T> {
    const outcome = await this.pool.runOperation(async (gateway) => {
      try {
        return { value: await operation(gateway) };
      } catch (claim) {
        if (!(claim instanceof InvalidInputError)) throw claim;
        const text = `gateway ${gateway.url} refused the request without proof: ${claim.message}`;
        const error = await rule.proveRefusal(gateway).catch((cause: unknown) => {
          if (!isGatewayFailure(cause)) throw cause;
          throw new UnprovenRefusalError(`${text}; ${describeError(cause)}`, { cause });
        });
        if (!error) throw new UnprovenRefusalError(text);
        return { error };
      }
    }, options);
    if (outcome.error) throw outcome.error;
    return outcome.value;
  }

  /** Runs `check`, and after a failure once more under any newer registry that `gateway` has. */
  async verifyResponse<T>(gateway: Gateway, check: (context: CheckContext) => T): Promise<T> {
    const { registry } = this;
    try {
      return await runChecks(registry, check);
    } catch (error) {
      if (
        !(error instanceof VerificationError) ||
        (await this.refreshRegistry(gateway)) === registry
      )
        throw error;
      return runChecks(this.registry, check);
    }
  }
}
