/** Lists processes by owner and module. A gateway gives no proof of such a list, so two are asked. */

import { ensure } from "../errors.js";
import { type OptionSchema, parseOptions } from "../options.js";
import { type Hex, isHex } from "../protocol/bytes.js";
import type { Connection } from "./connection.js";
import { type GatewayPool, isGatewayFailure } from "./gateway-pool.js";
import { getField } from "./gateway.js";
import { validateId } from "./paths.js";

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

function checkProcessId(value: unknown): Hex {
  ensure(typeof value === "string" && isHex(value, 24), "expected a process id");
  return value;
}

/** Calls `reportSingleSource` for each page that only one gateway has answered. */
export async function* findProcesses(
  connection: Connection,
  filter: ProcessFilter | undefined,
  reportSingleSource?: () => void,
): AsyncGenerator<Hex, void> {
  filter = parseOptions(filter, PROCESS_FILTER_OPTIONS);
  const owner = filter.owner === undefined ? undefined : validateId("owner", filter.owner);
  const module = filter.module === undefined ? undefined : validateId("module", filter.module);
  const fetchPage = (pool: GatewayPool, from: Hex) =>
    pool.runOperation(async (gateway) => {
      const json = await gateway.fetchJson({
        path: "processes/search",
        query: { owner, module, from },
      });
      const [processes, next] = [getField(json, "processes"), getField(json, "next")];
      ensure(Array.isArray(processes), "expected a list of processes");
      ensure(next === null || checkProcessId(next) > from, "the next page does not advance");
      return {
        url: gateway.url,
        ids: processes.map((item) => checkProcessId(getField(item, "process"))),
        next: next === null ? null : checkProcessId(next),
      };
    });
  // The second pool keeps its order, so that a silent gateway delays only one page.
  const otherPools = new Map<string, GatewayPool | undefined>();
  const fetchPages = async (from: Hex) => {
    const page = await fetchPage(connection.pool, from);
    if (!otherPools.has(page.url))
      otherPools.set(page.url, connection.pool.excludeGateway(page.url));
    const otherPool = otherPools.get(page.url);
    try {
      return otherPool ? [page, await fetchPage(otherPool, from)] : [page];
    } catch (error) {
      if (!isGatewayFailure(error)) throw error;
      otherPools.set(page.url, undefined);
      return [page];
    }
  };
  for (let from: Hex | undefined = "00".repeat(24); from !== undefined;) {
    const pages: Awaited<ReturnType<typeof fetchPages>> = await fetchPages(from);
    if (pages.length === 1) reportSingleSource?.();
    const next = pages.flatMap(({ next }) => next ?? []).sort()[0];
    const ids = new Set(pages.flatMap(({ ids }) => ids));
    yield* [...ids].filter((id) => next === undefined || id < next).sort();
    from = next;
  }
}
