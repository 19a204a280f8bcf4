/** Lists processes by owner and module. A gateway gives no proof of such a list. */

import { ensure } from "../errors.js";
import { type OptionSchema, parseOptions } from "../options.js";
import { type Hex, isHex } from "../protocol/bytes.js";
import type { Connection } from "./connection.js";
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

export async function* findProcesses(
  connection: Connection,
  filter: ProcessFilter | undefined,
): AsyncGenerator<Hex, void> {
  filter = parseOptions(filter, PROCESS_FILTER_OPTIONS);
  const owner = filter.owner === undefined ? undefined : validateId("owner", filter.owner);
  const module = filter.module === undefined ? undefined : validateId("module", filter.module);
  const fetchPage = (from: Hex) =>
    connection.pool.runOperation(async (gateway) => {
      const json = await gateway.fetchJson({
        path: "processes/search",
        query: { owner, module, from },
      });
      const [processes, next] = [getField(json, "processes"), getField(json, "next")];
      ensure(Array.isArray(processes), "expected a list of processes");
      ensure(next === null || checkProcessId(next) > from, "the next page does not advance");
      return {
        ids: processes.map((item) => checkProcessId(getField(item, "process"))),
        next: next === null ? null : checkProcessId(next),
      };
    });
  for (let from: Hex | null = "00".repeat(24); from !== null;) {
    const page = await fetchPage(from);
    yield* page.ids;
    from = page.next;
  }
}
