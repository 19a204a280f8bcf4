/** What a gateway answers if it reads a storage node that has only slot 1 of a log. */

import { decodeField } from "../../src/client/gateway.js";
import { encode } from "../../src/protocol/codec.js";
import { logPageCodec } from "../../src/protocol/log-page.js";

/** `requestUrl` is that of a log page from slot 1. */
export async function readLaggingPage(requestUrl: string): Promise<Record<string, unknown>> {
  const url = new URL(requestUrl);
  url.searchParams.set("to", "1");
  const page = decodeField(logPageCodec, await (await fetch(url)).json());
  return { proof: Buffer.from(encode(logPageCodec, { ...page, lastSlot: 1n })).toString("base64") };
}
