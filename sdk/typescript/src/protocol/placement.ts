/** Derives committees and replica sets. Homes only route traffic, which is a gateway's job. */

import type { NetworkParameters, NodeDescriptor, Role } from "./genesis.js";
import {
  Counter,
  createRange,
  fillGroup,
  type Groups,
  rebalanceGroups,
  sortCandidates,
  sortIds,
  subtractIds,
} from "./groups.js";
import { placeLaneMembers } from "./lane-members.js";
import { getLane, getShardRange, type LaneRange, listShards } from "./lane-ranges.js";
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

/** Gives the lanes their sites, if the nodes' sites allow it. */
function placeLanes(
  placement: Placement,
  nodes: readonly RegisteredNode[],
  parameters: NetworkParameters,
): void {
  const lanes = createRange(parameters.laneCount);
  const counts = countLanesBySite(
    parameters,
    groupMembers(placement, nodes, "scheduler"),
    groupMembers(placement, nodes, "compute"),
    groupMembers(placement, nodes, "storage"),
  );
  if (counts.size === 0) {
    if (placement.laneSites.splice(0).length > 0) placement.unitLanes.clear();
    return;
  }
  const hasReplica = (lane: number, site: number) =>
    (placement.replicaTargets.get(lane) ?? []).some((id) => getSite(placement, nodes[id]) === site);
  placement.laneSites = assignLaneSites(lanes, counts, placement.laneSites, hasReplica);
}

/** Gives the compute units their lanes, and the shards their base committees. */
function placeUnits(
  placement: Placement,
  nodes: readonly RegisteredNode[],
  { laneCount, committeeSize }: NetworkParameters,
  ranges: readonly LaneRange[],
): void {
  const { laneSites, unitLanes, baseCommittees } = placement;
  const [lanes, units] = [createRange(laneCount), listMembers(nodes, "compute")];
  const hasSites = laneSites.length > 0;
  const pools = hasSites ? groupMembers(placement, nodes, "compute") : new Map([[NO_SITE, units]]);
  for (const [site, members] of pools) {
    const siteLanes = lanes.filter((lane) => !hasSites || laneSites[lane]?.home === site);
    if (ranges.length > 1) {
      placeLaneMembers(ranges, baseCommittees, unitLanes, members, siteLanes, MIN_UNITS_PER_LANE);
    } else if (hasSites) {
      const lanesPerUnit = Math.ceil((MIN_UNITS_PER_LANE * siteLanes.length) / members.length);
      rebalanceGroups(unitLanes, members, () => lanesPerUnit, siteLanes);
    } else {
      assignLanes(unitLanes, members, laneCount);
    }
  }
  if (ranges.length > 1) return;
  for (const lane of lanes) {
    const laneUnits = units.filter((unit) => unitLanes.get(unit)?.includes(lane));
    rebalanceGroups(baseCommittees, listShards(ranges, lane), () => committeeSize, laneUnits);
  }
}

/**
 * Records the committee of each shard from `version` on. It follows {@link placeReplicas}.
 * A network that has grown balances its committees in steps, and takes one only if this version `mayMoveWork`.
 */
export function placeCommittees(
  placement: Placement,
  nodes: readonly RegisteredNode[],
  parameters: NetworkParameters,
  ranges: readonly LaneRange[],
  version: bigint,
  mayMoveWork: boolean,
): void {
  const units = listMembers(nodes, "compute");
  const isActive = (unit: number) => nodes[unit]?.status === "active";
  const hasLane = (unit: number, lane: number) => placement.unitLanes.get(unit)?.includes(lane);
  placeLanes(placement, nodes, parameters);
  if (mayMoveWork || ranges.length === 1) placeUnits(placement, nodes, parameters, ranges);
  const load = new Counter();
  for (const base of placement.baseCommittees.values()) load.addCounts(base);
  for (const shard of createRange(parameters.shardCount)) {
    const [lane, { committeeSize }] = [getLane(ranges, shard), getShardRange(ranges, shard)];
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
