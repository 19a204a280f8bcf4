/** The network's health, nodes and most recently active processes. */

import { type Client, CONTROL_LANE, type Hex } from "@veract/sdk";
import {
  type Content,
  renderBadge,
  renderCode,
  renderFields,
  renderHeading,
  renderNote,
  renderSection,
  renderTable,
} from "../dom.js";
import { formatCount, formatNodes, formatTime, renderProcessLink } from "../format.js";
import { renderLive } from "../live.js";
import { getModuleName } from "../network.js";
import { fetchNetworkReport, type Lane, loadRegistry, type ReportedNode } from "../registry.js";

const RECENT_PROCESS_COUNT = 15;

interface ProcessHead {
  process: Hex;
  shard: number;
  last_slot: number;
  timestamp: number;
}

function describeWork({ id, role }: ReportedNode, lanes: Lane[]): string {
  const shards = lanes.flatMap((lane) => lane.shards);
  if (role === "scheduler")
    return `shards held: ${shards.filter(({ holder }) => holder === id).length}`;
  if (role === "compute")
    return `committees: ${shards.filter(({ committee }) => committee.includes(id)).length}`;
  return `lanes led: ${lanes.filter(({ leader }) => leader === id).length}`;
}

function renderNodes(nodes: readonly ReportedNode[], lanes: Lane[]): HTMLElement {
  return renderTable(
    nodes.map((node) => ({
      Name: node.name,
      Role: node.role,
      "Registry status": renderBadge(
        node.status === "active" ? "success" : node.status === "convicted" ? "failure" : "warning",
        node.status,
      ),
      Work: describeWork(node, lanes),
      Gateway: renderCode(node.http_url),
    })),
  );
}

function renderLanes(nodes: readonly ReportedNode[], lanes: Lane[]): HTMLElement {
  return renderTable(
    lanes.map(({ lane, leader, height, certified_time, replicas, shards }) => ({
      Lane: lane === CONTROL_LANE ? "control" : String(lane),
      Leader: leader === null ? renderBadge("failure", "none") : formatNodes(nodes, [leader]),
      Replicas: String(replicas.length),
      "Shards held":
        shards.length > 0
          ? `${shards.filter(({ holder }) => holder !== null).length} of ${shards.length}`
          : "",
      Height: height === null ? "unknown" : formatCount(height),
      "Last block": certified_time === null ? "unknown" : formatTime(certified_time),
    })),
  );
}

async function renderRecentProcesses(client: Client): Promise<Content[]> {
  const heads = (await client.fetchUnverified({
    path: "processes",
    query: { count: RECENT_PROCESS_COUNT },
  })) as ProcessHead[];
  const rows = heads.map(async ({ process, shard, last_slot, timestamp }) => ({
    Process: renderProcessLink(process, await getModuleName(client, process)),
    Shard: String(shard),
    "Last slot": formatCount(last_slot),
    "Last entry": formatTime(timestamp),
  }));
  return [
    renderTable(
      await Promise.all(rows),
      "No process has been spawned. Try: veract spawn example:counter",
    ),
  ];
}

async function renderOverview(): Promise<Content[]> {
  const report = await fetchNetworkReport();
  const { healthy, lanes } = report;
  const { registry, nodes, notice } = await loadRegistry(report);
  const { networkId, version, parameters } = registry;
  return [
    renderHeading(
      "Network",
      healthy ? renderBadge("success", "healthy") : renderBadge("failure", "degraded"),
    ),
    notice ?? "",
    renderFields({
      "Network id": renderCode(networkId),
      "Registry version":
        report.registry_version > version
          ? `${formatCount(report.registry_version)}, not verified`
          : formatCount(version),
      Committees: `${parameters.committeeThreshold} of ${parameters.committeeSize} compute units sign each result`,
    }),
    renderNote(
      "Compare the network id with one that you trust. Health, lanes and recent processes are this node's report, and have no proof.",
    ),
    renderSection("Lanes", renderLanes(nodes, lanes)),
    renderSection("Nodes", renderNodes(nodes, lanes)),
  ];
}

export function renderNetworkPage(client: Client): Content[] {
  return [
    renderLive(renderOverview, { isVolatile: true }),
    renderSection(
      "Recent processes",
      renderLive(() => renderRecentProcesses(client)),
    ),
  ];
}
