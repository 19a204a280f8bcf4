/** A gateway's assessment of the network, which has no proof. */

import { ensure } from "../errors.js";
import { Gateway, getField, readNumber, readText } from "./gateway.js";

const SEVERITIES = ["outage", "degraded", "notice"] as const;
const MAX_TEXT_CHARACTERS = 1000;
const DIAGNOSIS_GATEWAY_COUNT = 3;
const MIN_DIAGNOSIS_INTERVAL_MS = 3000;

export interface Problem {
  severity: (typeof SEVERITIES)[number];
  /** Such as `disk_full`. docs/monitoring.md lists them. */
  kind: string;
  /** The names of the nodes that have the problem or cause it. */
  nodes: string[];
  cause: string;
  remedy: string;
}

/** What the auditors report. Anyone can send such a report. */
export interface AuditSummary {
  /** Every block that was certified before this time, in microseconds, is replayed. 0 before the first. */
  auditedTime: number;
  lagMs: number;
  /** The lanes that no auditor replays. */
  unauditedLaneCount: number;
  /** Frauds whose proof the network has not accepted. */
  unpublishedProofCount: number;
  /** Messages and timers that have not arrived, although no rule holds them. */
  missingDeliveryCount: number;
}

export interface Health {
  /** Whether every node works, and a message to any shard can settle. */
  isHealthy: boolean;
  canSettle: boolean;
  /** The most severe first. */
  problems: Problem[];
  /** `undefined` if no auditor runs. */
  audit: AuditSummary | undefined;
  /** The milliseconds for which this is current. With 0, the next certificate query is late, as when nodes are silent. */
  ttlMs: number;
}

function convertText(json: unknown): string {
  return readText(json, MAX_TEXT_CHARACTERS);
}

function convertProblem(json: unknown): Problem {
  const severity = SEVERITIES.find((severity) => severity === getField(json, "severity"));
  const nodes = getField(json, "nodes");
  ensure(severity && Array.isArray(nodes), "a problem has no severity or no nodes");
  const [kind = "", cause = "", remedy = ""] = ["kind", "cause", "remedy"].map((name) =>
    convertText(getField(json, name)),
  );
  return { severity, kind, nodes: nodes.map(convertText), cause, remedy };
}

function convertAudit(json: unknown): AuditSummary | undefined {
  if (json === null || json === undefined) return undefined;
  const readField = (name: string) => readNumber(getField(json, name)) || 0;
  return {
    auditedTime: readField("audited_time"),
    lagMs: readField("lag_ms"),
    unauditedLaneCount: readField("unaudited_lane_count"),
    unpublishedProofCount: readField("unpublished_proof_count"),
    missingDeliveryCount: readField("missing_delivery_count"),
  };
}

export async function fetchHealth(gateway: Gateway): Promise<Health> {
  const json = await gateway.fetchJson({ path: "health" });
  const problems = getField(json, "problems");
  ensure(Array.isArray(problems), "the response has no field problems");
  return {
    isHealthy: getField(json, "healthy") === true,
    canSettle: getField(json, "can_settle") === true,
    problems: problems.map(convertProblem),
    audit: convertAudit(getField(json, "audit")),
    ttlMs: readNumber(getField(json, "ttl_ms")) || 0,
  };
}

/** Looks for an outage while operations are slow, so that their timeouts can name it without delay. */
export class OutageDiagnosis {
  #outage: Problem | undefined;
  #startTime = -Infinity;

  /** Asks the first few of `urls`, unless a lookup has started recently. `signal` ends it. */
  startLookup(urls: readonly string[], signal: AbortSignal): void {
    if (performance.now() - this.#startTime < MIN_DIAGNOSIS_INTERVAL_MS) return;
    this.#startTime = performance.now();
    const requests = urls
      .slice(0, DIAGNOSIS_GATEWAY_COUNT)
      .map((url) => fetchHealth(new Gateway(url, signal)));
    Promise.any(requests).then(
      ({ problems }) => (this.#outage = problems.find(({ severity }) => severity === "outage")),
      () => (this.#outage = undefined),
    );
  }

  /** Returns the suffix for the message of a timeout. */
  describeOutage(): string {
    const outage = this.#outage;
    return outage ? `; the network has an outage: ${outage.cause}. ${outage.remedy}` : "";
  }
}
