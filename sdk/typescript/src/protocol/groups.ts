/** Keeps groups of nodes evenly loaded, and moves few of them when the members change. */

/** Ascending node ids for each shard or lane. */
export type Groups = Map<number, number[]>;

export function createRange(length: number): number[] {
  return Array.from({ length }, (_, index) => index);
}

function computeScore(key: number, node: number): bigint {
  let score = BigInt.asUintN(64, ((BigInt(key) << 16n) | BigInt(node)) + 0x9e3779b97f4a7c15n);
  score = BigInt.asUintN(64, (score ^ (score >> 30n)) * 0xbf58476d1ce4e5b9n);
  score = BigInt.asUintN(64, (score ^ (score >> 27n)) * 0x94d049bb133111ebn);
  return score ^ (score >> 31n);
}

export function sortIds(ids: number[]): number[] {
  return ids.toSorted((first, second) => first - second);
}

export function subtractIds(ids: number[], excluded: number[]): number[] {
  const excludedSet = new Set(excluded);
  return ids.filter((id) => !excludedSet.has(id));
}

/** Sorts `nodes` by `(getRank(node), score(key, node))`. */
export function sortCandidates(
  nodes: number[],
  key: number,
  getRank: (node: number) => number,
): number[] {
  return nodes
    .map((node) => ({ node, rank: getRank(node), score: computeScore(key, node) }))
    .sort((first, second) => first.rank - second.rank || Number(first.score - second.score))
    .map(({ node }) => node);
}

/** Counts occurrences of integers. */
export class Counter {
  readonly #counts: number[] = [];

  getCount = (key: number): number => this.#counts[key] ?? 0;

  addCounts(keys: readonly number[], amount = 1): void {
    for (const key of keys) this.#counts[key] = this.getCount(key) + amount;
  }

  sortByCount(keys: readonly number[]): number[] {
    return keys.toSorted((first, second) => this.getCount(first) - this.getCount(second));
  }
}

/** Extends `group` to `size` with the `members` that have the lowest `load`. */
export function fillGroup(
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

export function rebalanceGroups(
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
