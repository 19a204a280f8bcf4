/** The modules at the limits of the profile, with their results. The Rust tests generate them. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { gunzipSync } from "node:zlib";
import { decodeHex, encodeHex, type Hex } from "../../src/protocol/bytes.js";
import { decode } from "../../src/protocol/codec.js";
import { hashObject } from "../../src/protocol/hash.js";
import { entryCodec, hashEntry } from "../../src/protocol/message.js";
import { compileModule } from "../../src/vm/instance.js";
import { Process } from "../../src/vm/process.js";

interface ProfileCase extends Record<
  "module" | "rewritten_module_hash" | "process" | "state_root",
  Hex
> {
  name: string;
  entries: Hex[];
  outcomes: object[];
}

interface Profile extends Record<"shard_count" | "checkpoint_slots" | "checkpoint_fuel", number> {
  network_id: Hex;
  cases: ProfileCase[];
}

const path = join(import.meta.dirname, "../../../../crates/vm/tests/profile.json.gz");
const profile = JSON.parse(gunzipSync(readFileSync(path)).toString()) as Profile;
const parameters = {
  shardCount: profile.shard_count,
  checkpointSlots: BigInt(profile.checkpoint_slots),
  checkpointFuel: BigInt(profile.checkpoint_fuel),
};

export const caseNames = profile.cases.map(({ name }) => name);

/** Replays the log of the case `name`, and compares it with the results of the other engines. */
export async function replayCase(name: string): Promise<void> {
  const found = profile.cases.find((candidate) => candidate.name === name);
  assert(found, `no case is named ${name}`);
  const { module, entries, outcomes, ...expected } = found;
  const compiled = await compileModule(decodeHex(module));
  assert.equal(hashObject(compiled.bytes), expected.rewritten_module_hash);
  const loadModule = () => Promise.resolve(compiled);
  const process = new Process(
    { networkId: profile.network_id, parameters, loadModule },
    expected.process,
  );
  for (const [index, entry] of entries.entries()) {
    const { outcome } = await process.applyEntry(hashEntry(decode(entryCodec, decodeHex(entry))));
    const { status, fuelUsed, output } = outcome;
    assert.deepEqual(
      { status, fuel_used: Number(fuelUsed), output: encodeHex(output) },
      outcomes[index],
    );
  }
  assert.equal(await process.computeStateRoot(), expected.state_root);
}
