// The module "veract". ../veract.d.ts documents it.

import { host } from "./host.js";
import { decodeId, toBytes } from "./text.js";

export { RequestError, TimeoutError } from "./replies.js";
export { schema } from "./schema.js";
export { decodeJson, decodeText, encodeText } from "./text.js";

export const computeSha256 = host.computeSha256;

const normalizeId = (process) => decodeId(process, "process", 24).toHex();

export const getShard = (process) => parseInt(normalizeId(process).slice(0, 4), 16);

export const isImmutable = (process) => normalizeId(process).slice(4, 8) !== "c0de";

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
