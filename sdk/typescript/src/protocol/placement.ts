/** Derives committees and replica sets. Homes only route traffic, which is a gateway's job. */

import type { NetworkParameters, NodeDescriptor, Role } from "./genesis.js";
import {
  assignLaneSites,
  countLanesBySite,
  countReplicasBySite,
  type LaneSites,
  NO_SITE,
  type SiteMembers,
} from "./sites.js";

export const CONTROL_LANE = 65_535;
/** The lane whose blocks are cuts. It exists only without a replication factor. */
export const CUT_LANE = 65_534;
const MIN_UNITS_PER_LANE = 8;
/** In ascending order of precedence. */
export const NODE_STATUSES = ["active", "suspended", "draining", "removed", "convicted"] as const;

export interface RegisteredNode extends NodeDescriptor {
  id: number;
  status: (typeof NODE_STATUSES)[number];
  /** The node's region or data centre. */
  site?: string;
}

/** Ascending node ids for each shard or lane. */
type Groups = Map<number, number[]>;

/** The state that placement keeps between versions. It is plain data, for `structuredClone`. */
export interface Placement {
  /** Site names in order of first use. */
  siteNames: string[];
  /** Indexed by lane. It is empty unless the lanes have sites. */
  laneSites: LaneSites[];
  unitLanes: Map<number, number[]>;
  baseCommittees: Groups;
  /** Whether the registry has a `setSitesV2` command. */
  avoidsMinoritySites: boolean;
  replicaTargets: Groups;
  /** Each shard's committees, with the version from which each holds. */
  committees: Map<number, { version: bigint; members: number[] }[]>;
  /** Each lane's replica sets, indexed by membership. */
  replicaSets: Map<number, number[][]>;
}

export function createPlacement(): Placement {
  return {
    siteNames: [],
    laneSites: [],
    unitLanes: new Map(),
    baseCommittees: new Map(),
    avoidsMinoritySites: false,
    replicaTargets: new Map(),
    committees: new Map(),
    replicaSets: new Map(),
  };
}

export function listMembers(nodes: readonly RegisteredNode[], role: Role): number[] {
  return nodes
    .filter(
      (node) => node.role === role && (node.status === "active" || node.status === "suspended"),
    )
    .map((node) => node.id);
}

function getSite(placement: Placement, node: RegisteredNode | undefined): number {
  return node?.site === undefined ? NO_SITE : placement.siteNames.indexOf(node.site) + 1;
}

function groupMembers(
  placement: Placement,
  nodes: readonly RegisteredNode[],
  role: Role,
): SiteMembers {
  const groups: SiteMembers = new Map();
  for (const id of listMembers(nodes, role)) {
    const site = getSite(placement, nodes[id]);
    if (!groups.get(site)?.push(id)) groups.set(site, [id]);
  }
  return new Map([...groups].sort(([first], [second]) => first - second));
}

function createRange(length: number): number[] {
  return Array.from({ length }, (_, index) => index);
}

function computeScore(key: number, node: number): bigint {
  let score = BigInt.asUintN(64, ((BigInt(key) << 16n) | BigInt(node)) + 0x9e3779b97f4a7c15n);
  score = BigInt.asUintN(64, (score ^ (score >> 30n)) * 0xbf58476d1ce4e5b9n);
  score = BigInt.asUintN(64, (score ^ (score >> 27n)) * 0x94d049bb133111ebn);
  return score ^ (score >> 31n);
}

function sortIds(ids: number[]): number[] {
  return ids.toSorted((first, second) => first - second);
}

function subtractIds(ids: number[], excluded: number[]): number[] {
  const excludedSet = new Set(excluded);
  return ids.filter((id) => !excludedSet.has(id));
}

/** Sorts `nodes` by `(getRank(node), score(key, node))`. */
function sortCandidates(nodes: number[], key: number, getRank: (node: number) => number): number[] {
  return nodes
    .map((node) => ({ node, rank: getRank(node), score: computeScore(key, node) }))
    .sort((first, second) => first.rank - second.rank || Number(first.score - second.score))
    .map(({ node }) => node);
}

/** Counts occurrences of integers. */
class Counter {
  readonly #counts: number[] = [];

  getCount = (key: number): number => this.#counts[key] ?? 0;

  addCounts(keys: readonly number[], amount = 1): void {
    for (const key of keys) this.#counts[key] = this.getCount(key) + amount;
  }

  sortByCount(keys: readonly number[]): number[] {
    return keys.toSorted((first, second) => this.getCount(first) - this.getCount(second));
  }
}

function assignLanes(unitLanes: Placement["unitLanes"], units: number[], laneCount: number): void {
  const lanesPerUnit = Math.ceil((MIN_UNITS_PER_LANE * laneCount) / Math.max(1, units.length));
  const usage = new Counter();
  usage.addCounts(units.flatMap((unit) => unitLanes.get(unit) ?? []));
  for (const unit of units.filter((unit) => !unitLanes.has(unit))) {
    const lanes = usage.sortByCount(createRange(laneCount)).slice(0, lanesPerUnit);
    unitLanes.set(unit, lanes);
    usage.addCounts(lanes);
  }
}

/** Extends `group` to `size` with the `members` that have the lowest `load`. */
function fillGroup(
  key: number,
  group: number[],
  size: number,
  members: number[],
  load: Counter,
): void {
  if (group.length >= size) return;
  const candidates = subtractIds(members, group);
  const added = sortCandidates(candidates, key, load.getCount).slice(0, size - group.length);
  group.push(...added);
  load.addCounts(added);
}

function rebalanceGroups(
  groups: Groups,
  keys: number[],
  getSize: (key: number) => number,
  members: number[],
): void {
  const load = new Counter();
  const memberSet = new Set(members);
  const selection = keys.map((key) => ({
    key,
    group: sortIds(groups.get(key) ?? [])
      .filter((node) => memberSet.has(node))
      .slice(0, getSize(key)),
  }));
  for (const { group } of selection) load.addCounts(group);
  for (const { key, group } of selection) fillGroup(key, group, getSize(key), members, load);
  for (;;) {
    const sorted = load.sortByCount(members);
    const [receiver, donor] = [sorted.at(0), sorted.at(-1)];
    if (receiver === undefined || donor === undefined) break;
    const group = selection.find(
      ({ group }) => group.includes(donor) && !group.includes(receiver),
    )?.group;
    if (!group || load.getCount(donor) <= load.getCount(receiver) + 1) break;
    group[group.indexOf(donor)] = receiver;
    load.addCounts([donor], -1);
    load.addCounts([receiver]);
  }
  for (const { key, group } of selection) groups.set(key, sortIds(group));
}

/** Gives the lanes their sites, if the nodes' sites allow it, and the compute units their lanes. */
function placeLanes(
  placement: Placement,
  nodes: readonly RegisteredNode[],
  parameters: NetworkParameters,
): void {
  const lanes = createRange(parameters.laneCount);
  const units = groupMembers(placement, nodes, "compute");
  const counts = countLanesBySite(
    parameters,
    groupMembers(placement, nodes, "scheduler"),
    units,
    groupMembers(placement, nodes, "storage"),
  );
  if (counts.size === 0) {
    if (placement.laneSites.splice(0).length > 0) placement.unitLanes.clear();
    assignLanes(placement.unitLanes, listMembers(nodes, "compute"), lanes.length);
    return;
  }
  const hasReplica = (lane: number, site: number) =>
    (placement.replicaTargets.get(lane) ?? []).some((id) => getSite(placement, nodes[id]) === site);
  placement.laneSites = assignLaneSites(lanes, counts, placement.laneSites, hasReplica);
  for (const [site, members] of units) {
    const siteLanes = lanes.filter((lane) => placement.laneSites[lane]?.home === site);
    const lanesPerUnit = Math.ceil((MIN_UNITS_PER_LANE * siteLanes.length) / members.length);
    rebalanceGroups(placement.unitLanes, members, () => lanesPerUnit, siteLanes);
  }
}

/** Records the committee of each shard from `version` on. It follows {@link placeReplicas}. */
export function placeCommittees(
  placement: Placement,
  nodes: readonly RegisteredNode[],
  parameters: NetworkParameters,
  version: bigint,
): void {
  const { laneCount, shardCount, committeeSize } = parameters;
  const units = listMembers(nodes, "compute");
  const isActive = (unit: number) => nodes[unit]?.status === "active";
  const hasLane = (unit: number, lane: number) => placement.unitLanes.get(unit)?.includes(lane);
  placeLanes(placement, nodes, parameters);
  for (const lane of createRange(laneCount)) {
    const shards = createRange(shardCount / laneCount).map((index) => index * laneCount + lane);
    const laneUnits = units.filter((unit) => hasLane(unit, lane));
    rebalanceGroups(placement.baseCommittees, shards, () => committeeSize, laneUnits);
  }
  const load = new Counter();
  for (const base of placement.baseCommittees.values()) load.addCounts(base);
  for (const shard of createRange(shardCount)) {
    const lane = shard % laneCount;
    const sites = placement.laneSites[lane];
    const base = placement.baseCommittees.get(shard) ?? [];
    if (sites) fillGroup(shard, base, committeeSize, units, load);
    const candidates = base.filter(isActive);
    if (candidates.length < committeeSize) {
      const getRank = (unit: number) => {
        const site = getSite(placement, nodes[unit]);
        return [hasLane(unit, lane), site === sites?.home, site === sites?.fallback, true].indexOf(
          true,
        );
      };
      const substitutes = units.filter((unit) => isActive(unit) && !base.includes(unit));
      candidates.push(...sortCandidates(substitutes, shard, getRank));
      candidates.push(...sortIds(base.filter((unit) => !isActive(unit))));
    }
    const members = sortIds(candidates.slice(0, committeeSize));
    const history = placement.committees.get(shard) ?? [];
    if (history.at(-1)?.members.join() !== members.join()) history.push({ version, members });
    placement.committees.set(shard, history);
  }
}

/** Appends the replica sets that lead to each lane's target, one node at a time. */
export function placeReplicas(
  placement: Placement,
  nodes: readonly RegisteredNode[],
  parameters: NetworkParameters,
): void {
  const storage = listMembers(nodes, "storage");
  const { replicaTargets, replicaSets } = placement;
  const { replicationFactor } = parameters;
  const lanes = createRange(parameters.laneCount);
  const storageBySite = groupMembers(placement, nodes, "storage");
  if (!replicationFactor || storageBySite.has(NO_SITE)) {
    rebalanceGroups(replicaTargets, lanes, () => replicationFactor ?? storage.length, storage);
  } else {
    const counts = countReplicasBySite(
      storageBySite,
      lanes,
      replicationFactor,
      placement.avoidsMinoritySites,
    );
    const parts = [...storageBySite].map(([site, members]) => {
      const groups = new Map(replicaTargets);
      rebalanceGroups(groups, lanes, (lane) => counts[lane]?.get(site) ?? 0, members);
      return groups;
    });
    for (const lane of lanes)
      replicaTargets.set(lane, sortIds(parts.flatMap((groups) => groups.get(lane) ?? [])));
  }
  replicaTargets.set(CONTROL_LANE, storage);
  for (const [lane, target] of replicaTargets) {
    const sets = replicaSets.get(lane) ?? [target];
    let current = sets.at(-1) ?? target;
    for (const added of subtractIds(target, current)) {
      current = sortIds([...current, added]);
      sets.push(current);
    }
    for (const removed of subtractIds(current, target)) {
      current = current.filter((node) => node !== removed);
      sets.push(current);
    }
    replicaSets.set(lane, sets);
  }
}
