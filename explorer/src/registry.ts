/** The registry, together with how far it can be believed. */

import { CONTROL_LANE, type RegisteredNode, type Registry } from "@veract/sdk";
import { raceWithTimeout } from "../../sdk/typescript/src/client/gateway-pool.js";
import { renderNotice } from "./dom.js";
import { formatCount } from "./format.js";
import { getClient } from "./network.js";

/** Without a control lane leader, a gateway needs about 3 s for each request of a refresh. */
const REFRESH_TIMEOUT_MS = 1500;

export interface Lane {
  lane: number;
  leader: number | null;
  height: number | null;
  certified_time: number | null;
  replicas: number[];
  /** Absent in the answers of earlier releases. */
  validators?: number[];
  shards: { holder: number | null; committee: number[] }[];
}

export type ReportedNode = Pick<RegisteredNode, "id" | "name" | "role" | "status"> & {
  http_url: string;
};

/** The answer of `/v1/network`, which has no proof. */
export interface NetworkReport {
  registry_version: number;
  nodes: ReportedNode[];
  lanes: Lane[];
}

export interface RegistryView {
  /** The latest version that this browser has verified. */
  registry: Registry;
  /** From the later of `registry` and the report. */
  nodes: ReportedNode[];
  /** Present unless `registry` is verified and current. A page that shows either must show it. */
  notice: HTMLElement | undefined;
}

export function listNodeNames({ nodes }: { nodes: readonly { name: string }[] }): string[] {
  return nodes.map(({ name }) => name);
}

export async function fetchNetworkReport(): Promise<NetworkReport> {
  return (await (await getClient()).fetchUnverified({ path: "network" })) as NetworkReport;
}

export async function loadRegistry(report: NetworkReport): Promise<RegistryView> {
  const client = await getClient();
  const hasControlLeader = report.lanes.some(
    ({ lane, leader }) => lane === CONTROL_LANE && leader !== null,
  );
  if (client.registry.version < report.registry_version) {
    const refresh = client.refreshRegistry().catch(() => undefined);
    await (hasControlLeader ? refresh : raceWithTimeout([refresh], REFRESH_TIMEOUT_MS));
  }
  const { registry } = client;
  const isVerified = registry.version >= report.registry_version;
  const causes = [
    hasControlLeader ? "" : "The storage tier has no quorum, so later changes may be missing.",
    isVerified
      ? ""
      : `This browser has verified version ${formatCount(registry.version)} only. The node reports version ${formatCount(report.registry_version)}, without proof.`,
  ].filter(Boolean);
  return {
    registry,
    nodes: isVerified
      ? registry.nodes.map((node) => ({ ...node, http_url: node.httpUrl }))
      : report.nodes,
    notice:
      causes.length > 0
        ? renderNotice("warning", "The registry may be out of date", ...causes)
        : undefined,
  };
}
