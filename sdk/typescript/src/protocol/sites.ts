/** Divides lanes and replicas among sites. A site is its name's index plus 1; 0 is "no site". */

import type { NetworkParameters } from "./genesis.js";

export const NO_SITE = 0;

/** The members of one role by site, in ascending order of sites. */
export type SiteMembers = Map<number, number[]>;

export interface LaneSites {
  home: number;
  /** Supplies the substitutes when `home` is lost. */
  fallback: number;
}

/** Returns the first of `items` that no other precedes under `compare`. */
function findMinimum<T>(items: T[], compare: (first: T, second: T) => number): T | undefined {
  return items.toSorted(compare).at(0);
}

function countMembers(members: SiteMembers, sites = [...members.keys()]): number {
  return sites.reduce((total, site) => total + (members.get(site)?.length ?? 0), 0);
}

/** Returns the number of lanes of each site that gets any; nothing if lanes have no sites. */
export function countLanesBySite(
  { laneCount, committeeThreshold }: NetworkParameters,
  schedulers: SiteMembers,
  units: SiteMembers,
  storage: SiteMembers,
): Map<number, number> {
  const [schedulerTotal, unitTotal] = [countMembers(schedulers), countMembers(units)];
  for (const minUnitCount of [committeeThreshold, 1]) {
    const candidates = [...storage.keys()]
      .filter((site) => schedulers.has(site) && countMembers(units, [site]) >= minUnitCount)
      .map((site) => ({
        site,
        count: 0,
        weight: Math.min(
          countMembers(schedulers, [site]) * unitTotal,
          countMembers(units, [site]) * schedulerTotal,
        ),
      }));
    for (let lane = 0; lane < laneCount; lane++) {
      const best = findMinimum(
        candidates,
        (first, second) =>
          second.weight * (2 * first.count + 1) - first.weight * (2 * second.count + 1),
      );
      if (best) best.count++;
    }
    const selected = candidates.filter(({ count }) => count > 0);
    const sites = selected.map(({ site }) => site);
    if (
      sites.some((site) => site !== NO_SITE) &&
      2 * countMembers(schedulers, sites) >= schedulerTotal &&
      2 * countMembers(units, sites) >= unitTotal
    )
      return new Map(selected.map(({ site, count }) => [site, count]));
  }
  return new Map();
}

/** Gives each of `lanes` a site. A lane keeps its `previous` one while that has room in `counts`. */
export function assignLaneSites(
  lanes: number[],
  counts: Map<number, number>,
  previous: LaneSites[],
  hasReplica: (lane: number, site: number) => boolean,
): LaneSites[] {
  const sites = [...counts.keys()];
  const remaining = new Map(counts);
  const getRemaining = (site: number) => remaining.get(site) ?? 0;
  const takeSite = (site: number) => {
    remaining.set(site, getRemaining(site) - 1);
    return site;
  };
  const kept = lanes.map((lane) => {
    const home = previous[lane]?.home;
    const isKept = home !== undefined && getRemaining(home) > 0 && hasReplica(lane, home);
    return isKept ? takeSite(home) : undefined;
  });
  const selectSite = (lane: number) =>
    findMinimum(
      sites.filter((site) => getRemaining(site) > 0),
      (first, second) =>
        Number(hasReplica(lane, second)) - Number(hasReplica(lane, first)) ||
        getRemaining(second) - getRemaining(first),
    ) ?? NO_SITE;
  const nextIndexes = new Map<number, number>();
  return lanes.map((lane) => {
    const home = kept[lane] ?? takeSite(selectSite(lane));
    const index = nextIndexes.get(home) ?? 0;
    nextIndexes.set(home, index + 1);
    const others = sites.filter((site) => site !== home);
    return { home, fallback: others[index % others.length] ?? home };
  });
}

/** Returns, for each of `lanes`, how many of its `replicaCount` replicas each site holds. */
export function countReplicasBySite(
  storage: SiteMembers,
  lanes: number[],
  replicaCount: number,
  avoidsMinoritySites: boolean,
): Map<number, number>[] {
  const minority = Math.floor((replicaCount - 1) / 2);
  const sites = [...storage].map(([site, { length }]) => ({ site, length, count: 0, total: 0 }));
  const getExcess = ({ count }: { count: number }) => Math.max(0, count + 1 - minority);
  const nodeCount = sites.reduce((sum, { length }) => sum + length, 0);
  const isAvoided = (site: { count: number; length: number }) =>
    avoidsMinoritySites && 2 * site.length < nodeCount && getExcess(site) > 0;
  return lanes.map(() => {
    for (const site of sites) site.count = 0;
    for (let replica = 0; replica < replicaCount; replica++) {
      const best = findMinimum(
        sites.filter(({ count, length }) => count < length),
        (first, second) =>
          Number(isAvoided(first)) - Number(isAvoided(second)) ||
          getExcess(first) - getExcess(second) ||
          (first.total + 1) * second.length - (second.total + 1) * first.length,
      );
      if (!best) break;
      best.count++;
      best.total++;
    }
    return new Map(sites.map(({ site, count }) => [site, count]));
  });
}
