/** The network's nodes, modules and convictions, derived from genesis and certified records. */

import { ensure, ensureAtMost, ensureEqual } from "../errors.js";
import type { Hex } from "./bytes.js";
import {
  checkRecordProof,
  defineRecordHash,
  type RecordProof,
  recordProofCodec,
  RecordTag,
} from "./certificate.js";
import {
  bool,
  type Codec,
  type Decoded,
  defineEnum,
  defineList,
  defineOption,
  defineStruct,
  defineUnion,
  text,
  u16,
  u64,
} from "./codec.js";
import {
  checkParameters,
  computeNetworkId,
  type Genesis,
  type NetworkParameters,
  type NodeDescriptor,
  nodeDescriptorCodec,
  type Role,
} from "./genesis.js";
import {
  defineHash,
  hashCodec,
  HashTag,
  processIdCodec,
  publicKeyCodec,
  signatureCodec,
} from "./hash.js";
import { isPublicKeyValid } from "./keys.js";
import {
  createAddedRange,
  createGenesisRange,
  getLane,
  getShardRange,
  laneAdditionCodec,
  type LaneRange,
  listShards,
} from "./lane-ranges.js";
import {
  CONTROL_LANE,
  createPlacement,
  CUT_LANE,
  listMembers,
  NODE_STATUSES,
  placeCommittees,
  placeReplicas,
  type RegisteredNode,
} from "./placement.js";
import {
  applyPolicyCommand,
  applyUsage,
  createPolicy,
  findEnforcedScope,
  type Policy,
  policyCommandCodec,
  replaceAdministrator,
  setAdmitted,
  usageCodec,
} from "./policy.js";
import { type CheckContext, runChecks } from "./signatures.js";

const MAX_NODE_COUNT = 20_000;
const MAX_SITE_COUNT = 1_024;
const MIN_VALIDATOR_COUNT = 3;
/** What to do about a registry whose records the network no longer has. */
export const RESTORE_REMEDY =
  "if the network was restored from a backup or has accepted data loss, create a new client";

const siteAssignmentsCodec = defineStruct({
  assignments: defineList(defineStruct({ site: defineOption(text), nodes: defineList(u16) })),
});
const revocationVersionCodec = defineEnum([0, 1, 2]);
const revokedSlotCodec = defineStruct({ process: processIdCodec, slot: u64 });
/** With `requiresRecords`, only its certified record shows that a checkpoint follows the revocation. */
const revocationCodec: Codec<
  (Decoded<typeof revokedSlotCodec> & { requiresRecords: boolean }) | null
> = {
  read(reader) {
    const version = revocationVersionCodec.read(reader);
    return version === 0
      ? null
      : { ...revokedSlotCodec.read(reader), requiresRecords: version === 2 };
  },
  write(writer, revoked) {
    revocationVersionCodec.write(writer, revoked ? (revoked.requiresRecords ? 2 : 1) : 0);
    if (revoked) revokedSlotCodec.write(writer, revoked);
  },
};
const convictionCodec = defineStruct({
  proof: hashCodec,
  culprits: defineList(u16),
  revokedCheckpoint: revocationCodec,
});
const commandFields = {
  sequence: u64,
  change: defineUnion({
    add: defineStruct({ descriptor: nodeDescriptorCodec }),
    drain: defineStruct({ node: u16 }),
    remove: defineStruct({ node: u16 }),
    setSites: siteAssignmentsCodec,
    addToSite: defineStruct({ descriptor: nodeDescriptorCodec, site: text }),
    setAdministrator: defineStruct({ key: publicKeyCodec }),
    setAddress: defineStruct({ node: u16, address: text, httpUrl: text }),
    setSitesV2: siteAssignmentsCodec,
    convict: convictionCodec,
    setValidatorCount: defineStruct({ count: u16 }),
    addLanes: laneAdditionCodec,
    openLanes: defineStruct({}),
    openLanesV2: defineStruct({ nonce: u64 }),
  }),
};
const commandCodec = defineStruct({ ...commandFields, signature: signatureCodec });
const recoveryCodec = defineStruct({ epoch: u64, missingModules: defineList(hashCodec) });
const admissionsCodec = defineList(defineStruct({ key: publicKeyCodec, isAdmitted: bool }));
export const registryRecordCodec = defineStruct({
  previous: hashCodec,
  change: defineUnion({
    command: commandCodec,
    liveness: defineStruct({ suspended: defineList(u16), resumed: defineList(u16) }),
    module: defineStruct({ module: hashCodec }),
    conviction: convictionCodec,
    policy: policyCommandCodec,
    ownedModule: defineStruct({ module: hashCodec, owner: publicKeyCodec }),
    usage: usageCodec,
    recovery: recoveryCodec,
    restore: recoveryCodec,
    lostRevocations: defineStruct({
      recoveryVersion: u64,
      abandonedVersion: u64,
      revoked: admissionsCodec,
      reverted: admissionsCodec,
    }),
  }),
});
export const registryUpdateCodec = defineStruct({
  baseVersion: u64,
  records: defineList(registryRecordCodec),
  proof: recordProofCodec,
});

/** A published fraud proof, and the registry version that recorded it. */
export type Conviction = Decoded<typeof convictionCodec> & { version: bigint };

export const hashCommand = defineHash(HashTag.administratorCommand, defineStruct(commandFields));
export const hashRegistryRecord = defineRecordHash(RecordTag.registry, registryRecordCodec);

function checkNodeStrings(id: number, strings: readonly string[]): void {
  ensure(
    strings.every((field) => /^[!-~]{1,300}$/.test(field)),
    `the strings of node ${id} must be 1 to 300 printable ASCII characters`,
  );
}

/**
 * How one registry relates to another of the same network. It is `abandoned` if it has a record that a
 * later recovery in the other has lost, and the other is then `recovered`.
 */
export type RegistryRelation = "equal" | "earlier" | "later" | "abandoned" | "recovered" | "forked";

/** One version of the registry. {@link Registry.applyUpdate} returns a later one. */
export class Registry {
  readonly networkId: Hex;
  #state = {
    version: 0n,
    lastRecordHash: "",
    recordHashes: [] as Hex[],
    commandCount: 0n,
    nodes: [] as RegisteredNode[],
    lowercaseNames: new Set<string>(),
    publicKeys: new Set<Hex>(),
    /** The versions that added each module, alternating with those of recoveries that lost it. */
    moduleVersions: new Map<Hex, bigint[]>(),
    enforcedVersions: new Map<Hex, bigint>(),
    recoveries: [] as { epoch: bigint; version: bigint; historyId: Hex }[],
    convictions: [] as Conviction[],
    laneRanges: [] as LaneRange[],
    placement: createPlacement(),
    policy: createPolicy("", undefined),
  };

  /** Validates `genesis`, and builds version 0. */
  constructor(readonly genesis: Genesis) {
    checkParameters(genesis);
    ensure(isPublicKeyValid(genesis.administrator), "the administrator key is invalid");
    this.#state.laneRanges.push(createGenesisRange(genesis.parameters));
    this.#state.policy = createPolicy(genesis.administrator, genesis.admittedKeys);
    this.networkId = this.#state.lastRecordHash = computeNetworkId(genesis);
    for (const descriptor of genesis.nodes) this.#addNode(descriptor);
    for (const role of ["scheduler", "compute", "storage"] as const) this.#checkMemberCount(role);
    this.#updatePlacement();
  }

  get version(): bigint {
    return this.#state.version;
  }

  /** Those of the genesis, with the current numbers of lanes and shards. */
  get parameters(): NetworkParameters {
    const { firstLane, laneCount, firstShard, shardCount } = this.#getLastRange();
    const totals = { laneCount: firstLane + laneCount, shardCount: firstShard + shardCount };
    return { ...this.genesis.parameters, ...totals };
  }

  /** The lanes of the genesis, and then those of each addition. */
  get laneRanges(): readonly LaneRange[] {
    return this.#state.laneRanges;
  }

  #getLastRange(version = this.version): LaneRange {
    const range = this.laneRanges.findLast((range) => range.version <= version);
    ensure(range, "the first lane range has version 0");
    return range;
  }

  getLane(shard: number): number {
    return getLane(this.laneRanges, shard);
  }

  listShards(lane: number): number[] {
    return listShards(this.laneRanges, lane);
  }

  /** Returns the number of matching attestations that a statement about `shard` needs. */
  getThreshold(shard: number): number {
    return getShardRange(this.laneRanges, shard).committeeThreshold;
  }

  /** Returns the shard count of the entries of `shard` at `version`, and whether they spread spawns. */
  getEntryRules(shard: number, version: bigint): { shardCount: number; spreadsSpawns: boolean } {
    const { firstLane, firstShard, shardCount, openedVersion } = this.#getLastRange(version);
    const spreadsSpawns =
      firstLane > 0 &&
      openedVersion !== null &&
      openedVersion <= version &&
      this.getThreshold(shard) === this.genesis.parameters.committeeThreshold;
    return { shardCount: firstShard + shardCount, spreadsSpawns };
  }

  get nodes(): readonly RegisteredNode[] {
    return this.#state.nodes;
  }

  get convictions(): readonly Conviction[] {
    return this.#state.convictions;
  }

  get policy(): Policy {
    return this.#state.policy;
  }

  /** Orders the network's histories: 0 for the first, and about the time of each recovery in seconds. */
  get recoveryEpoch(): bigint {
    return this.#state.recoveries.at(-1)?.epoch ?? 0n;
  }

  /** The version that recorded the last recovery; 0 without one. */
  get recoveryVersion(): bigint {
    return this.#state.recoveries.at(-1)?.version ?? 0n;
  }

  /** Returns what replaces the network id in the signatures of compute units and of commands. */
  getHistoryId(version = this.version): Hex {
    const last = this.#state.recoveries.findLast((recovery) => recovery.version <= version);
    return last?.historyId ?? this.networkId;
  }

  getNode(id: number): RegisteredNode {
    const node = this.nodes[id];
    ensure(node, () => `node ${id} is unknown at registry version ${this.version}`);
    return node;
  }

  /** Returns every committee that `shard` has had, oldest first. */
  listCommittees(shard: number): readonly { version: bigint; members: readonly number[] }[] {
    return this.#state.placement.committees.get(shard) ?? [];
  }

  getCommittee(shard: number, version = this.version): readonly number[] {
    this.checkVersion(version);
    const committee = this.listCommittees(shard).findLast((entry) => entry.version <= version);
    ensure(committee, () => `shard ${shard} does not exist`);
    return committee.members;
  }

  #listReplicaSets(lane: number): readonly (readonly number[])[] {
    // Under full replication all data lanes have the same sets.
    const isCutLane = lane === CUT_LANE && this.parameters.replicationFactor === null;
    return this.#state.placement.replicaSets.get(isCutLane ? 0 : lane) ?? [];
  }

  getReplicaSet(lane: number, membership: number): readonly number[] {
    const replicas = this.#listReplicaSets(lane)[membership];
    ensure(
      replicas,
      `lane ${lane} has no replica set ${membership} at registry version ${this.version}`,
    );
    return replicas;
  }

  /**
   * Whether a majority of this version's latest replica set has signed `proof`. Otherwise a replaced
   * administrator key may have added its signers, or used the key of a node that was removed since.
   */
  hasCurrentQuorum({ vote, signatures }: RecordProof): boolean {
    const replicas = this.#listReplicaSets(vote.lane).at(-1) ?? [];
    return (
      signatures.filter(({ signer }) => replicas.includes(signer)).length * 2 > replicas.length
    );
  }

  /** Returns the version that recorded the pause or transfer with `signature`. */
  findEnforcedVersion(signature: Hex): bigint | undefined {
    return this.#state.enforcedVersions.get(signature);
  }

  hasModule(module: Hex, version = this.version): boolean {
    const changes = this.#state.moduleVersions.get(module) ?? [];
    return changes.filter((change) => change <= version).length % 2 === 1;
  }

  checkVersion(version: bigint): void {
    ensure(
      version <= this.version,
      () => `registry version ${version} is after the known version ${this.version}`,
    );
  }

  /** Returns what this registry is to `other`. An abandoned history may have any number of versions. */
  compareWith(other: Registry): RegistryRelation {
    const [hashes, otherHashes] = [this.#state.recordHashes, other.#state.recordHashes];
    // Equal records have equal predecessors, so the last one that both have decides.
    const index = Math.min(hashes.length, otherHashes.length) - 1;
    if (hashes[index] === otherHashes[index]) {
      if (this.version === other.version) return "equal";
      return this.version < other.version ? "earlier" : "later";
    }
    if (this.recoveryEpoch === other.recoveryEpoch) return "forked";
    return this.recoveryEpoch < other.recoveryEpoch ? "abandoned" : "recovered";
  }

  /** Verifies `update`, and returns the registry after it. */
  async applyUpdate({
    baseVersion,
    records,
    proof,
  }: Decoded<typeof registryUpdateCodec>): Promise<Registry> {
    this.checkVersion(baseVersion);
    const knownCount = Number(this.version - baseVersion);
    const lastKnown = records[knownCount - 1];
    ensure(
      !lastKnown || hashRegistryRecord(lastKnown) === this.#state.lastRecordHash,
      `registry update has another record at version ${this.version}; ${RESTORE_REMEDY}`,
    );
    const newRecords = records.slice(knownCount);
    if (newRecords.length === 0) return this;
    const next = new Registry(this.genesis);
    next.#state = structuredClone(this.#state);
    return runChecks(next, (context) => {
      for (const record of newRecords) next.applyRecord(context, record);
      checkRecordProof(context, proof, next.#state.lastRecordHash, CONTROL_LANE);
      return next;
    });
  }

  /** Applies `record` in place, without a certificate. Applications use `applyUpdate`. */
  applyRecord(context: CheckContext, record: Decoded<typeof registryRecordCodec>): void {
    const { change } = record;
    const state = this.#state;
    ensure(
      record.previous === state.lastRecordHash,
      () => `registry record does not follow version ${state.version}; ${RESTORE_REMEDY}`,
    );
    state.lastRecordHash = hashRegistryRecord(record);
    state.recordHashes.push(state.lastRecordHash);
    state.version++;
    switch (change.kind) {
      case "policy":
        applyPolicyCommand(state.policy, change);
        if (findEnforcedScope(change.action))
          state.enforcedVersions.set(change.signature, state.version);
        return;
      case "usage":
        applyUsage(state.policy, change);
        return;
      case "lostRevocations":
        for (const { key } of change.revoked) setAdmitted(state.policy, key, false);
        for (const { key, isAdmitted } of change.reverted) {
          setAdmitted(state.policy, key, isAdmitted);
          state.policy.revokedKeys.delete(key);
        }
        return;
      case "module":
      case "ownedModule":
        if (!this.hasModule(change.module)) this.#toggleModule(change.module);
        return;
      case "recovery":
      case "restore": {
        const { epoch, missingModules } = change;
        ensure(
          epoch > this.recoveryEpoch,
          `recovery epoch ${epoch} is not above ${this.recoveryEpoch}`,
        );
        state.recoveries.push({ epoch, version: state.version, historyId: state.lastRecordHash });
        for (const module of missingModules) if (this.hasModule(module)) this.#toggleModule(module);
        return;
      }
      case "command":
        this.#applyCommand(context, change);
        break;
      case "liveness":
        for (const node of change.suspended) this.#setStatus(node, "suspended");
        for (const node of change.resumed) this.#setStatus(node, "active");
        break;
      case "conviction":
        this.#applyConviction(change);
    }
    const isOpening =
      change.kind === "command" && ["openLanes", "openLanesV2"].includes(change.change.kind);
    this.#updatePlacement(change.kind !== "liveness" && !isOpening);
  }

  #addLanes(addition: Decoded<typeof laneAdditionCodec>): void {
    ensure(
      this.#getLastRange().openedVersion !== null,
      "the lanes that were added last are not open yet",
    );
    const range = createAddedRange(this.parameters, addition, this.version);
    this.#state.laneRanges.push(range);
    this.#checkMemberCount("compute");
    if (this.parameters.replicationFactor !== null) return;
    // The blocks and reports of every lane name the replica sets of the cuts.
    const { replicaSets } = this.#state.placement;
    for (let lane = range.firstLane; lane < range.firstLane + range.laneCount; lane++)
      replicaSets.set(lane, [...(replicaSets.get(0) ?? [])]);
  }

  #applyConviction(change: Decoded<typeof convictionCodec>): void {
    const state = this.#state;
    for (const node of change.culprits) {
      // Otherwise a minority could convict the other replicas and certify that record alone.
      ensure(
        !listMembers(this.nodes, "storage").includes(node),
        `a conviction cannot remove storage node ${node}`,
      );
      this.#setStatus(node, "convicted");
    }
    state.convictions.push({ ...change, version: state.version });
  }

  #toggleModule(module: Hex): void {
    const { moduleVersions, version } = this.#state;
    moduleVersions.set(module, [...(moduleVersions.get(module) ?? []), version]);
  }

  #applyCommand(context: CheckContext, command: Decoded<typeof commandCodec>): void {
    const { sequence, change, signature } = command;
    ensureEqual("administrator command sequence", sequence, this.#state.commandCount++);
    context.requireSignature(
      this.#state.policy.administrator,
      hashCommand(command),
      signature,
      "the administrator",
      this.getHistoryId(),
    );
    if (change.kind === "add") {
      this.#addNode(change.descriptor);
    } else if (change.kind === "addToSite") {
      this.#addNode(change.descriptor);
      this.#assignSite(change.site, [this.nodes.length - 1]);
    } else if (change.kind === "setAdministrator") {
      ensure(isPublicKeyValid(change.key), "the new administrator key is invalid");
      replaceAdministrator(this.#state.policy, change.key);
    } else if (change.kind === "convict") {
      this.#applyConviction(change);
    } else if (change.kind === "setValidatorCount") {
      // No proof depends on the validators, so only the command's validity matters.
      ensure(
        this.parameters.replicationFactor === null && change.count >= MIN_VALIDATOR_COUNT,
        `validator count ${change.count} must be at least ${MIN_VALIDATOR_COUNT}, in a network without a replication factor`,
      );
    } else if (change.kind === "addLanes") {
      this.#addLanes(change);
    } else if (change.kind === "openLanes" || change.kind === "openLanesV2") {
      ensure(this.#getLastRange().openedVersion === null, "all lanes are open");
      this.#getLastRange().openedVersion = this.version;
    } else if (change.kind === "setAddress") {
      const { node, address, httpUrl } = change;
      checkNodeStrings(node, [address, httpUrl]);
      Object.assign(this.getNode(node), { address, httpUrl });
    } else if (change.kind === "setSites" || change.kind === "setSitesV2") {
      this.#state.placement.avoidsMinoritySites ||= change.kind === "setSitesV2";
      for (const { site, nodes } of change.assignments) this.#assignSite(site ?? undefined, nodes);
    } else {
      this.#setStatus(change.node, change.kind === "drain" ? "draining" : "removed");
      this.#checkMemberCount(this.getNode(change.node).role);
    }
  }

  #addNode(descriptor: NodeDescriptor): void {
    const { name, address, httpUrl, publicKey } = descriptor;
    const id = this.nodes.length;
    ensureAtMost("node count", id + 1, MAX_NODE_COUNT);
    ensure(isPublicKeyValid(publicKey), `the key of node ${id} is invalid`);
    checkNodeStrings(id, [name, address, httpUrl]);
    const { lowercaseNames, publicKeys } = this.#state;
    ensure(
      !lowercaseNames.has(name.toLowerCase()) && !publicKeys.has(publicKey),
      `the name or key of node ${name} is already registered`,
    );
    lowercaseNames.add(name.toLowerCase());
    publicKeys.add(publicKey);
    this.#state.nodes.push({ ...descriptor, id, status: "active" });
  }

  #assignSite(site: string | undefined, ids: readonly number[]): void {
    const { siteNames } = this.#state.placement;
    if (site !== undefined && !siteNames.includes(site)) {
      ensure(
        /^[a-z0-9._-]{1,64}$/.test(site),
        "a site must be 1 to 64 lowercase letters, digits, '-', '_' or '.'",
      );
      ensureAtMost("site count", siteNames.push(site), MAX_SITE_COUNT);
    }
    for (const node of ids.map((id) => this.getNode(id))) {
      if (site === undefined) delete node.site;
      else node.site = site;
    }
  }

  #setStatus(id: number, status: RegisteredNode["status"]): void {
    const node = this.getNode(id);
    if (
      node.status === "suspended" ||
      NODE_STATUSES.indexOf(status) > NODE_STATUSES.indexOf(node.status)
    )
      node.status = status;
  }

  #checkMemberCount(role: Role): void {
    const { replicationFactor } = this.parameters;
    const committeeSize = Math.max(...this.laneRanges.map((range) => range.committeeSize));
    const minimum = { scheduler: 1, compute: committeeSize, storage: replicationFactor ?? 1 }[role];
    const count = listMembers(this.nodes, role).length;
    ensure(count >= minimum, `${count} ${role} members are below the minimum of ${minimum}`);
  }

  #updatePlacement(mayMoveWork = true): void {
    const { placement, nodes, laneRanges, version } = this.#state;
    placeReplicas(placement, nodes, this.parameters);
    placeCommittees(placement, nodes, this.parameters, laneRanges, version, mayMoveWork);
  }
}
