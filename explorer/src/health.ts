/** The serving node's assessment of the network, which has no proof. */

import type { Client, Health, Problem } from "@veract/sdk";
import { type Content, renderBadge, renderNotice, type Tone } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

const TONES: Record<Problem["severity"], Tone> = {
  outage: "failure",
  degraded: "warning",
  notice: "neutral",
};

/** Replaces "healthy" once that assessment has expired. */
export function renderExpiredBadge(): HTMLElement {
  return renderBadge("neutral", "waiting for nodes");
}

/** An assessment takes seconds to notice a failure, so a lane without a leader overrides it. */
export function renderHealthBadge(
  { isHealthy, canSettle, ttlMs }: Health,
  hasAllLeaders: boolean,
): HTMLElement {
  if (isHealthy && !hasAllLeaders) return renderBadge("warning", "a lane has no leader");
  if (isHealthy) return ttlMs > 0 ? renderBadge("success", "healthy") : renderExpiredBadge();
  return canSettle ? renderBadge("warning", "degraded") : renderBadge("failure", "outage");
}

export function describeAudit({ audit }: Health): string {
  if (!audit)
    return "No auditor runs, so compute units that collude go unnoticed. Start `veract audit --follow`.";
  const findings = [
    [audit.unauditedLaneCount, "lanes without an auditor"],
    [audit.unpublishedProofCount, "unpublished fraud proofs"],
    [audit.missingDeliveryCount, "missing messages or timers"],
  ] as const;
  return [
    audit.auditedTime ? `Through ${formatTime(audit.auditedTime)}` : "No block is audited yet",
    ...findings.flatMap(([count, text]) => (count ? [`${text}: ${formatCount(count)}`] : [])),
  ].join("; ");
}

export function renderProblem({ severity, cause, remedy }: Problem): HTMLElement {
  const title = severity === "outage" ? `Messages cannot settle: ${cause}` : cause;
  return renderNotice(TONES[severity], title, remedy);
}

/** Renders the worst problem of the node `name` itself. */
export function renderNodeCondition({ problems }: Health, name: string): Content {
  // A node that reaches no other knows nothing about them.
  if (problems.some(({ kind }) => kind === "isolated")) return renderBadge("warning", "unknown");
  const isShared = ({ kind }: Problem) => kind.startsWith("no_") || kind === "lane_stalled";
  const problem = problems.find((problem) => !isShared(problem) && problem.nodes.includes(name));
  if (!problem) return renderBadge("success", "working");
  const text = problem.kind.replace(/^node_/, "").replaceAll("_", " ");
  return renderBadge(problem.severity === "notice" ? "neutral" : "failure", text);
}

/** Renders the first outage, if there is one. */
export async function renderOutage(client: Client): Promise<Content[]> {
  const { problems } = await client.readHealth();
  return problems
    .filter(({ severity }) => severity === "outage")
    .slice(0, 1)
    .map(renderProblem);
}
