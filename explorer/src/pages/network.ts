/** The network's health, nodes and most recently active processes. */

import { type Client, CONTROL_LANE, type Health, type Hex } from "@veract/sdk";
import {
  type Content,
  createElement,
  renderBadge,
  renderCode,
  renderFields,
  renderHeading,
  renderNote,
  renderSection,
  renderTable,
} from "../dom.js";
import { formatCount, formatNodes, formatTime, renderProcessLink } from "../format.js";
import {
  describeAudit,
  renderExpiredBadge,
  renderHealthBadge,
  renderNodeCondition,
  renderProblem,
} from "../health.js";
import { LiveContent, markVolatile, updateChildren } from "../live.js";
import { getProcessInfo } from "../network.js";
import {
  fetchNetworkReport,
  type Lane,
  listNodeNames,
  loadRegistry,
  type NetworkReport,
  type ReportedNode,
} from "../registry.js";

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

function renderNodes(nodes: readonly ReportedNode[], lanes: Lane[], health: Health): HTMLElement {
  return renderTable(
    nodes.map((node) => ({
      Name: node.name,
      Role: node.role,
      Condition: node.status === "removed" ? "" : renderNodeCondition(health, node.name),
      "Registry status":
        node.status === "active"
          ? "member"
          : renderBadge(node.status === "convicted" ? "failure" : "warning", node.status),
      Work: describeWork(node, lanes),
      Gateway: renderCode(node.http_url),
    })),
  );
}

function renderLanes(nodes: readonly ReportedNode[], lanes: Lane[]): HTMLElement {
  return renderTable(
    lanes.map(({ lane, leader, height, certified_time, replicas, validators, shards }) => ({
      Lane: lane === CONTROL_LANE ? "control" : String(lane),
      Leader:
        leader === null
          ? renderBadge("failure", "none")
          : formatNodes(listNodeNames({ nodes }), [leader]),
      Replicas: String(replicas.length),
      Validators:
        validators && validators.length < replicas.length
          ? formatNodes(listNodeNames({ nodes }), validators)
          : "all",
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
    Process: renderProcessLink(process, (await getProcessInfo(client, process))?.label),
    Shard: String(shard),
    "Last slot": formatCount(last_slot),
    "Last entry": formatTime(timestamp),
  }));
  return [
    renderTable(
      await Promise.all(rows),
      "No process has been spawned. Try: veract spawn example:counter",
      heads.map(({ process }) => process),
    ),
  ];
}

/** A grant outlives its scheduler until another one takes over. */
function dropDeadHolders({ lanes, nodes }: NetworkReport, { problems }: Health): Lane[] {
  const downNames = new Set(
    problems.flatMap(({ kind, nodes }) => (kind === "node_down" ? nodes : [])),
  );
  const isDown = (id: number | null) => downNames.has(nodes[id ?? -1]?.name ?? "");
  return lanes.map((lane) => ({
    ...lane,
    shards: lane.shards.map((shard) => (isDown(shard.holder) ? { ...shard, holder: null } : shard)),
  }));
}

async function loadOverview(
  client: Client,
): Promise<Record<"summary" | "topology", Content[]> & { ttlMs: number }> {
  const report = await fetchNetworkReport();
  const { registry, nodes, notice } = await loadRegistry(report);
  // In an outage those take seconds, which would make an earlier assessment out of date.
  const health = await client.readHealth();
  const { networkId, version, laneRanges } = registry;
  const committees = new Set(
    laneRanges.map((range) => `${range.committeeThreshold} of ${range.committeeSize}`),
  );
  const summary = [
    renderHeading(
      "Network",
      renderHealthBadge(
        health,
        report.lanes.every(({ leader }) => leader !== null),
      ),
    ),
    createElement("div", {}, ...health.problems.map(renderProblem), notice ?? ""),
    renderFields({
      "Network id": renderCode(networkId),
      "Registry version":
        report.registry_version > version
          ? `${formatCount(report.registry_version)}, not verified`
          : formatCount(version),
      Committees: `${[...committees].join(" or ")} compute units sign each result`,
      Audited: describeAudit(health),
    }),
    renderNote(
      "Compare the network id with one that you trust. Health, the audit, lanes and recent processes are this node's report, and have no proof.",
    ),
  ];
  const lanes = dropDeadHolders(report, health);
  const topology = [
    renderSection("Lanes", renderLanes(nodes, lanes)),
    renderSection("Nodes", renderNodes(nodes, lanes, health)),
  ];
  return { summary, topology, ttlMs: health.ttlMs };
}

export function renderNetworkPage(client: Client): Content[] {
  // The processes need every lane, so they load apart from the health that explains their failure.
  const processes = new LiveContent(() => renderRecentProcesses(client));
  const topology = createElement("div", {});
  markVolatile(topology);
  let expiryTimer: ReturnType<typeof setTimeout> | undefined;
  const expireBadge = (): void =>
    summary.element.querySelector("h1 .success")?.replaceWith(renderExpiredBadge());
  const reloadOverview = async () => {
    const overview = await loadOverview(client).catch((error: unknown) => {
      topology.replaceChildren();
      throw error;
    });
    updateChildren(topology, overview.topology);
    clearTimeout(expiryTimer);
    expiryTimer = setTimeout(expireBadge, overview.ttlMs);
    return overview.summary;
  };
  // An assessment arrives with about half of its lifetime of 2 s.
  const summary = new LiveContent(reloadOverview, { isVolatile: true, intervalMs: 500 });
  return [summary.element, renderSection("Recent processes", processes.element), topology];
}
