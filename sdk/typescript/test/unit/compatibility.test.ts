/** The proof files that earlier releases wrote; see docs/formats.md. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { parseGenesis, type Verdict, verifyProofFile } from "@veract/sdk";
import { readJson, REPOSITORY_DIRECTORY } from "../support/fixtures.js";

const FIXTURES_DIRECTORY = "crates/cli/tests/fixtures";

function verifyFixtureFile(fixture: string, name: string): Promise<Verdict> {
  const directory = join(REPOSITORY_DIRECTORY, FIXTURES_DIRECTORY, fixture);
  const genesis = parseGenesis(readFileSync(join(directory, "network.toml"), "utf8"));
  return verifyProofFile(genesis, readFileSync(join(directory, name)));
}

for (const fixture of ["v1", "v2", "v3", "v4", "v5", "v6", "v7", "v7-archive"]) {
  test(`the assignment and the bundle of fixture ${fixture} verify`, async () => {
    const { states } = readJson(`${FIXTURES_DIRECTORY}/${fixture}/expected.json`) as {
      states: [{ process: string; slot: number; state_root: string }];
    };
    const assignment = await verifyFixtureFile(fixture, "message.assignment");
    assert(assignment.kind === "assignment");
    assert.equal(assignment.entries[0]?.process, states[0].process);
    const bundle = await verifyFixtureFile(fixture, "process.bundle");
    assert(bundle.kind === "bundle");
    const { process, slot, stateRoot } = bundle;
    assert.deepEqual({ process, slot: Number(slot), state_root: stateRoot }, states[0]);
  });
}

for (const fixture of ["v2", "v3", "v4", "v5", "v6", "v7"]) {
  test(`the cascade bundle and the fraud proof of fixture ${fixture} verify`, async () => {
    const cascade = await verifyFixtureFile(fixture, "cascade.bundle");
    assert(cascade.kind === "cascade");
    assert.equal(cascade.messages.length, 5);
    const fraud = await verifyFixtureFile(fixture, "fraud.proof");
    assert(fraud.kind === "fraud_proof");
    assert.deepEqual(
      fraud.culprits.map((node) => fraud.nodeNames[node]),
      ["compute-0"],
    );
  });
}

test("the bundle of a released JavaScript process replays to its state root", async () => {
  const { states } = readJson(`${FIXTURES_DIRECTORY}/v7-archive/expected.json`) as {
    states: [unknown, { state_root: string }];
  };
  const bundle = await verifyFixtureFile("v7-archive", "javascript.bundle");
  assert(bundle.kind === "bundle");
  assert.equal(bundle.stateRoot, states[1].state_root);
});
