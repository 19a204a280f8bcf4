/** Places the base committees of a network that has grown. A unit's load counts over all lanes. */

import { Counter, fillGroup, type Groups, sortIds } from "./groups.js";
import { getShardRange, type LaneRange, listShards } from "./lane-ranges.js";

interface Lane {
  id: number;
  members: Set<number>;
  /** Each group loses at most one working member per version. */
  shards: { shard: number; group: number[]; isChanged: boolean }[];
}

/** Gives each of `units` a lane, and each of `lanes` at least `minCount` units. */
function joinLanes(lanes: Lane[], units: number[], load: Counter, minCount: number): void {
  const members = load.sortByCount(units);
  const joinFirst = (unit: number, candidates: Lane[], getRank: (lane: Lane) => number) => {
    const ranking = candidates.toSorted((first, second) => getRank(first) - getRank(second));
    const count = Math.ceil((minCount * candidates.length) / members.length);
    for (const lane of ranking.slice(0, count)) lane.members.add(unit);
  };
  const newLanes = lanes.filter((lane) => lane.members.size === 0);
  for (const unit of members) joinFirst(unit, newLanes, (lane) => lane.members.size);
  const getMeanLoad = (lane: Lane) => {
    const total = [...lane.members].reduce((sum, unit) => sum + load.getCount(unit), 0);
    return Math.floor((1_000 * total) / lane.members.size);
  };
  for (const unit of members) {
    if (!lanes.some((lane) => lane.members.has(unit)))
      joinFirst(unit, lanes, (lane) => -getMeanLoad(lane));
  }
  for (const lane of lanes)
    for (const unit of members) if (lane.members.size < minCount) lane.members.add(unit);
}

function balanceLane({ members, shards }: Lane, load: Counter): void {
  for (;;) {
    const receiver = load.sortByCount(sortIds([...members])).at(0);
    if (receiver === undefined) return;
    const candidates = shards
      .filter(({ group, isChanged }) => !isChanged && !group.includes(receiver))
      .flatMap((item) => item.group.map((donor) => ({ item, donor })));
    const move = candidates
      .sort((a, b) => load.getCount(a.donor) - load.getCount(b.donor) || a.donor - b.donor)
      .at(-1);
    if (!move || load.getCount(move.donor) <= load.getCount(receiver) + 1) return;
    const { item, donor } = move;
    item.group[item.group.indexOf(donor)] = receiver;
    item.isChanged = true;
    load.addCounts([donor], -1);
    load.addCounts([receiver]);
  }
}

/** Spreads the shards of `laneIds` over `units`, and updates their `groups` and `unitLanes`. */
export function placeLaneMembers(
  ranges: readonly LaneRange[],
  groups: Groups,
  unitLanes: Map<number, number[]>,
  units: number[],
  laneIds: number[],
  minCount: number,
): void {
  const [load, unitSet] = [new Counter(), new Set(units)];
  const lanes = laneIds.map((id): Lane => {
    const shards = listShards(ranges, id).map((shard) => {
      const previous = groups.get(shard) ?? [];
      const group = previous.filter((unit) => unitSet.has(unit));
      load.addCounts(group);
      return { shard, group, isChanged: group.length < previous.length };
    });
    const members = units.filter((unit) => unitLanes.get(unit)?.includes(id));
    return { id, members: new Set([...members, ...shards.flatMap(({ group }) => group)]), shards };
  });
  joinLanes(lanes, units, load, minCount);
  for (const { members, shards } of lanes) {
    for (const { shard, group } of shards)
      fillGroup(shard, group, getShardRange(ranges, shard).committeeSize, [...members], load);
  }
  for (const lane of lanes) balanceLane(lane, load);
  const listLanes = (unit: number) => lanes.filter(({ members }) => members.has(unit));
  for (const { members, shards } of lanes) {
    for (const { shard, group } of shards) groups.set(shard, sortIds(group));
    const serving = new Set(shards.flatMap(({ group }) => group));
    for (const unit of sortIds([...members]).filter((unit) => !serving.has(unit)))
      if (members.size > minCount && listLanes(unit).length > 1) members.delete(unit);
  }
  for (const unit of units)
    unitLanes.set(
      unit,
      listLanes(unit).map(({ id }) => id),
    );
}
