/** The network's health, nodes and most recently active processes. */

import { type Client, CONTROL_LANE, type Hex, type RegisteredNode } from "@veract/sdk";
import {
  type Content,
  createElement,
  loadContent,
  renderBadge,
  renderCode,
  renderFields,
  renderHeading,
  renderNote,
  renderSection,
  renderTable,
} from "../dom.js";
import { formatCount, formatNodes, formatTime, renderProcessLink } from "../format.js";
import { getModuleName } from "../network.js";

const RECENT_PROCESS_COUNT = 15;

interface Lane {
  lane: number;
  leader: number | null;
  height: number | null;
  certified_time: number | null;
  replicas: number[];
  shards: { holder: number | null; committee: number[] }[];
}

interface ProcessHead {
  process: Hex;
  shard: number;
  last_slot: number;
  timestamp: number;
}

function describeWork({ id, role }: RegisteredNode, lanes: Lane[]): string {
  const shards = lanes.flatMap((lane) => lane.shards);
  if (role === "scheduler")
    return `shards held: ${shards.filter(({ holder }) => holder === id).length}`;
  if (role === "compute")
    return `committees: ${shards.filter(({ committee }) => committee.includes(id)).length}`;
  return `lanes led: ${lanes.filter(({ leader }) => leader === id).length}`;
}

function renderNodes(nodes: readonly RegisteredNode[], lanes: Lane[]): HTMLElement {
  return renderTable(
    nodes.map((node) => ({
      Name: node.name,
      Role: node.role,
      "Registry status": renderBadge(
        node.status === "active" ? "success" : node.status === "convicted" ? "failure" : "warning",
        node.status,
      ),
      Work: describeWork(node, lanes),
      Gateway: renderCode(node.httpUrl),
    })),
  );
}

function renderLanes(nodes: readonly RegisteredNode[], lanes: Lane[]): HTMLElement {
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

export async function renderNetworkPage(client: Client): Promise<Content[]> {
  const { healthy, lanes } = (await client.fetchUnverified({ path: "network" })) as {
    healthy: boolean;
    lanes: Lane[];
  };
  // Without a control lane leader, a refresh would only time out.
  const hasControlLeader = lanes.some(
    ({ lane, leader }) => lane === CONTROL_LANE && leader !== null,
  );
  const { networkId, version, nodes, parameters } = hasControlLeader
    ? await client.refreshRegistry()
    : client.registry;
  return [
    renderHeading(
      "Network",
      healthy ? renderBadge("success", "healthy") : renderBadge("failure", "degraded"),
    ),
    renderFields({
      "Network id": renderCode(networkId),
      "Registry version": formatCount(version),
      Committees: `${parameters.committeeThreshold} of ${parameters.committeeSize} compute units sign each result`,
    }),
    renderNote(
      "Compare the network id with one that you trust. Health, lanes and recent processes are this node's report, and have no proof.",
    ),
    renderSection(
      "Recent processes",
      loadContent(createElement("div", {}), () => renderRecentProcesses(client)),
    ),
    renderSection("Lanes", renderLanes(nodes, lanes)),
    renderSection("Nodes", renderNodes(nodes, lanes)),
  ];
}
