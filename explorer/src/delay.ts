/** Why a cascade lacks some of its results. */

import { type Client, type Hex, isPaused } from "@veract/sdk";
import { isProcessPaused } from "../../sdk/typescript/src/client/control.js";
import type { Step } from "./cascade.js";
import { type Content, createElement } from "./dom.js";
import { renderProcessLink } from "./format.js";
import { getProcessInfo } from "./network.js";

/** Each costs one request for its owner. */
const MAX_EXAMINED_PROCESSES = 20;

export interface Delay {
  badge: string;
  title: string;
  explanations: Content[];
  /** Whether a pause holds a message, so that the cascade cannot settle until a resume. */
  hasPause?: boolean;
}

/** A missing result shows that a message is in progress only while the compute units answer. */
export const UNKNOWN_OUTCOME: Delay = {
  badge: "outcome unknown",
  title: "Its results have not arrived",
  explanations: ["The message has its slot, and may have settled already."],
};

async function describeHold(client: Client, process: Hex): Promise<Content[]> {
  const [{ policy }, info] = [client.registry, await getProcessInfo(client, process)];
  if (!info) return [];
  const explainHold = (text: string) => [
    createElement("p", {}, "Process ", renderProcessLink(process, info.label), text),
  ];
  if (isPaused(policy, process, info.owner))
    return explainHold(" is paused. Nothing is lost: the cascade continues when it is resumed.");
  return policy.runaways.has(info.owner)
    ? explainHold(
        " belongs to an owner with a throttled load, which may slow this cascade. Nothing is lost.",
      )
    : [];
}

/** Returns undefined if nothing is known to keep the unsettled `steps` from settling. */
export async function describeDelay(client: Client, steps: Step[]): Promise<Delay | undefined> {
  const [{ canSettle }] = await Promise.all([
    client.readHealth(),
    client.refreshRegistry().catch(() => undefined),
  ]);
  if (!canSettle) return UNKNOWN_OUTCOME;
  const processes = new Map<Hex | null, Hex>(
    steps.map(({ messageId, process }) => [messageId, process]),
  );
  const involved = steps.flatMap(({ result, parent, process }) =>
    result ? [] : [processes.get(parent) ?? process, process],
  );
  const examined = [...new Set(involved)].slice(0, MAX_EXAMINED_PROCESSES);
  const explanations = (
    await Promise.all(examined.map((process) => describeHold(client, process)))
  ).flat();
  if (explanations.length === 0) return undefined;
  const senders = steps.flatMap(({ result, parent }) =>
    result ? [] : (processes.get(parent) ?? []),
  );
  const pauses = examined
    .filter((process) => senders.includes(process))
    .map((process) => isProcessPaused(client, process));
  const hasPause = (await Promise.all(pauses)).includes(true);
  return { badge: "held", title: "Its messages are held", explanations, hasPause };
}
