// The module "veract". ../veract.d.ts documents it.

import { host } from "./host.js";
import { toBytes } from "./text.js";

export { RequestError, TimeoutError } from "./replies.js";
export { schema } from "./schema.js";
export { decodeJson, decodeText, encodeText } from "./text.js";

export const computeSha256 = host.computeSha256;

export const getShard = (process) => parseInt(process.slice(0, 4), 16);

export const isImmutable = (process) => process.slice(4, 8).toLowerCase() !== "c0de";

export function deriveProcessId({
  shard,
  creator,
  nonce,
  module,
  memoryPages,
  fuelPerMessage,
  initPayload,
}) {
  return host.deriveProcessId(
    shard,
    creator,
    nonce,
    module,
    memoryPages,
    fuelPerMessage,
    toBytes(initPayload, "initPayload"),
  );
}
