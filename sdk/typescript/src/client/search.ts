/** Lists processes by owner and module, from pages that storage nodes sign. */

import { ensure, ensureEqual, StaleAnswerError } from "../errors.js";
import { type OptionSchema, parseOptions } from "../options.js";
import { getModule } from "../protocol/body.js";
import type { Hex } from "../protocol/bytes.js";
import { getShard } from "../protocol/message.js";
import {
  hashProcessList,
  type ProcessList,
  processListsCodec,
  type ReportQuorum,
} from "../protocol/report.js";
import type { Client } from "./client.js";
import type { Connection } from "./connection.js";
import { readLogPages } from "./evidence.js";
import { raceWithTimeout } from "./gateway-pool.js";
import { decodeField } from "./gateway.js";
import { validateId } from "./paths.js";
import { defineReadRule } from "./refusals.js";

const PAGE_SIZE = 1024;
const CONCURRENT_READ_COUNT = 16;
/** The time for which a committee may take to name a module, before the log is searched too. */
const LOG_SEARCH_DELAY_MS = 1000;

type ListedProcess = ProcessList["processes"][number];

export interface ProcessFilter {
  /** The public key that spawned a process or its first ancestor. */
  owner?: Hex;
  /** The hash of the module that a process now runs. */
  module?: Hex;
}

export const PROCESS_FILTER_OPTIONS: OptionSchema<ProcessFilter> = {
  owner: "a string",
  module: "a string",
};

function formatFirstId(shard: number): Hex {
  return shard.toString(16).padStart(4, "0").padEnd(48, "0");
}

/** Yields pages with every process of `owner` that was certified before the call. */
async function* readProcessPages(
  connection: Connection,
  owner: Hex | undefined,
): AsyncGenerator<ListedProcess[], void> {
  const [registry, quorums] = await connection.pool.runOperation(async (gateway) => {
    const registry = await connection.confirmRegistry(gateway);
    const lanes = [...Array(registry.parameters.laneCount).keys()];
    const quorums: ReportQuorum[] = await Promise.all(
      lanes.map((lane) => connection.fetchLaneReports(gateway, lane)),
    );
    return [registry, quorums] as const;
  });
  const endId = formatFirstId(registry.parameters.shardCount);
  const fetchPage = (from: Hex) =>
    connection.fetchVerified(
      { path: "processes/search", query: { owner, from, proof_only: true } },
      defineReadRule(connection, {}),
      (context, json) => {
        const [lists, processes] = [decodeField(processListsCodec, json), [] as ListedProcess[]];
        ensure(lists.length > 0, "the response has no list of processes");
        let next = from;
        for (const signed of lists) {
          const [{ statement: list, signer }, shard] = [signed, getShard(next)];
          if (next === endId) break;
          ensureEqual("first id of a list", list.first, next);
          ensureEqual("owner of a list", String(list.owner), String(owner ?? null));
          context.requireNodeSignature("storage", signed, hashProcessList(list));
          const { status } = context.registry.getNode(signer);
          ensure(status !== "removed", `node ${signer} has signed a list, and is removed`);
          if (!quorums[registry.getLane(shard)]?.isCoveredBy(list))
            throw new StaleAnswerError(`the list of shard ${shard} precedes this call`);
          processes.push(...list.processes.slice(0, PAGE_SIZE - 1));
          next = list.processes[PAGE_SIZE - 1]?.process ?? formatFirstId(shard + 1);
        }
        return { processes, next };
      },
    );
  for (let from = formatFirstId(0); from !== endId;) {
    const { processes, next } = await fetchPage(from);
    yield processes;
    from = next;
  }
}

/** Whether `process` runs `module` at `lastSlot`. */
async function runsModule(
  client: Client,
  { process, lastSlot }: ListedProcess,
  module: Hex,
): Promise<boolean> {
  const reading = { isFinished: false };
  const hasAnswer = () => reading.isFinished;
  const answer = client
    .readCode(process, { slot: lastSlot })
    .then((code) => code.module === module && !code.isRetired)
    .finally(() => (reading.isFinished = true));
  // The committee answers only after the backlog of the process, which may be a stranger's.
  const searchLog = async () => {
    await raceWithTimeout([answer], LOG_SEARCH_DELAY_MS);
    if (hasAnswer()) return answer;
    for await (const entries of readLogPages(client, process, 1n, lastSlot)) {
      const hasModule = entries.some(
        ({ message }) => message.kind !== "timer" && getModule(message.body) === module,
      );
      if (hasModule || hasAnswer()) return answer;
    }
    return false;
  };
  return Promise.race([answer, searchLog().catch(() => answer)]);
}

export async function* findProcesses(
  client: Client,
  connection: Connection,
  filter: ProcessFilter | undefined,
): AsyncGenerator<Hex, void> {
  filter = parseOptions(filter, PROCESS_FILTER_OPTIONS);
  const owner = filter.owner === undefined ? undefined : validateId("owner", filter.owner);
  const module = filter.module === undefined ? undefined : validateId("module", filter.module);
  for await (const page of readProcessPages(connection, owner)) {
    const [matches, items] = [new Set(module === undefined ? page : []), page.values()];
    const checkItems = async () => {
      if (module === undefined) return;
      for (const item of items) if (await runsModule(client, item, module)) matches.add(item);
    };
    await Promise.all(Array.from({ length: CONCURRENT_READ_COUNT }, checkItems));
    yield* page.filter((item) => matches.has(item)).map(({ process }) => process);
  }
}
