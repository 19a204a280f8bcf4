/** Usage: verify-bundle.ts GENESIS_FILE BUNDLE_FILE. Prints the level and the number of upgrades. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { parseGenesis, verifyProofFile } from "@veract/sdk";

const [genesisFile = "", bundleFile = ""] = process.argv.slice(2);
const genesis = parseGenesis(await readFile(genesisFile, "utf8"));
const verdict = await verifyProofFile(genesis, await readFile(bundleFile));
assert(verdict.kind === "bundle");
console.log(`${verdict.level} ${verdict.upgrades.length}`);
