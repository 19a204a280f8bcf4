/** The attested results of every process of an owner or a module. */

import { ensure } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import { type AttestedResult, checkResults } from "./cascade.js";
import type { Connection } from "./connection.js";
import { getField } from "./gateway.js";
import { validateId } from "./paths.js";
import { defineReadRule } from "./refusals.js";
import type { ProcessFilter } from "./search.js";

const POLL_INTERVAL_MS = 200;

export interface FeedOptions extends ProcessFilter {
  /** The `cursor` of an earlier item. */
  after?: string;
  /** Wait for further results at the end. */
  follow?: boolean;
  signal?: AbortSignal;
}

export type FeedItem = AttestedResult & { cursor: string };

export async function* readProcessFeed(
  connection: Connection,
  { after, follow = false, signal, ...filter }: FeedOptions,
): AsyncGenerator<FeedItem, void> {
  const owner = filter.owner === undefined ? undefined : validateId("owner", filter.owner);
  const module = filter.module === undefined ? undefined : validateId("module", filter.module);
  const lastSlots = new Map<Hex, bigint>();
  while (!signal?.aborted) {
    const request = { path: "results", query: { owner, module, after } };
    const rule = defineReadRule(connection, {});
    const page = await connection.fetchVerified(request, rule, (context, json, sinceVersion) => {
      const [results, views] = [
        checkResults(context, json, sinceVersion),
        getField(json, "results"),
      ];
      ensure(Array.isArray(views), "expected a list of results");
      const slots = new Map<Hex, bigint>();
      const items = views.map((view): FeedItem => {
        const result = results.get(String(getField(view, "message_id")));
        ensure(result, "a result of the page is not attested");
        const { process, slot } = result;
        const lastSlot = slots.get(process) ?? lastSlots.get(process);
        // A process may leave the module of the feed and return to it.
        ensure(
          lastSlot === undefined || slot === lastSlot + 1n || (module && slot > lastSlot),
          () => `slot ${slot} of ${process} does not follow slot ${lastSlot}`,
        );
        slots.set(process, slot);
        return { ...result, cursor: String(getField(view, "cursor")) };
      });
      return { items, cursor: String(getField(json, "cursor")), isAtEnd: getField(json, "at_end") };
    });
    for (const item of page.items) {
      lastSlots.set(item.process, item.slot);
      yield item;
    }
    after = page.cursor;
    if (page.isAtEnd && !follow) return;
    if (page.isAtEnd) await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}
