/** A fraud proof that is too large for a blob is published without its older registry records. */

import { ensure } from "../errors.js";
import { decode, encode } from "../protocol/codec.js";
import { registryUpdateCodec } from "../protocol/registry.js";
import { proofFileCodec } from "../verifier/proof-file.js";
import type { GatewayPool } from "./gateway-pool.js";
import { decodeField } from "./gateway.js";

/** Returns the file that `blob` abridges. The added records are verified with the file. */
export async function restoreProof(pool: GatewayPool, blob: Uint8Array): Promise<Uint8Array> {
  const file = decode(proofFileCodec, blob);
  const kept = file.registryUpdate;
  if (!kept?.baseVersion) return blob;
  const omittedCount = Number(kept.baseVersion);
  const omitted = await pool.runOperation(async (gateway) => {
    let records: typeof kept.records = [];
    while (records.length < omittedCount) {
      const query = { after_version: records.length };
      const json = await gateway.fetchJson({ path: "registry", query });
      const page = decodeField(registryUpdateCodec, json);
      ensure(
        Number(page.baseVersion) === records.length && page.records.length > 0,
        `the registry update does not follow version ${records.length}`,
      );
      records = records.concat(page.records);
    }
    return records.slice(0, omittedCount);
  });
  const registryUpdate = { ...kept, baseVersion: 0n, records: omitted.concat(kept.records) };
  return encode(proofFileCodec, { ...file, registryUpdate });
}
