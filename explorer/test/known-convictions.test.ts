/** The convictions of the serving node apply to a page's files. A mock serves the registry of a test vector. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { computeNetworkId, hashObject, parseGenesis, SecretKey } from "@veract/sdk";
import { decodeHex, encodeBase64 } from "../../sdk/typescript/src/protocol/bytes.js";
import { decode, encode } from "../../sdk/typescript/src/protocol/codec.js";
import { genesisCodec } from "../../sdk/typescript/src/protocol/genesis.js";
import { registryUpdateCodec } from "../../sdk/typescript/src/protocol/registry.js";
import { proofFileCodec } from "../../sdk/typescript/src/verifier/proof-file.js";
import { readJson, REPOSITORY_DIRECTORY } from "../../sdk/typescript/test/support/fixtures.js";
import { startServer } from "../../sdk/typescript/test/support/mock-gateway.js";
import { certifyRecords } from "../../sdk/typescript/test/support/registry-updates.js";
import { dropFile, launchBrowser, openPage } from "./browser.js";

const browser = await launchBrowser();
after(() => browser.close());
const vectors = readJson("docs/spec/vectors/proof-files-starts.json") as {
  genesis: unknown;
  files: { name: string; file: string }[];
};
const genesis = parseGenesis(JSON.stringify(vectors.genesis));
const networkId = computeNetworkId(genesis);
const storageKeys = new Map(
  genesis.nodes.flatMap(({ name, role }, id) =>
    role === "storage"
      ? [[id, SecretKey.fromSeed(hashObject(new TextEncoder().encode(name)))] as const]
      : [],
  ),
);
const readVector = (name: string) =>
  decode(proofFileCodec, decodeHex(vectors.files.find((file) => file.name === name)?.file ?? ""));

async function readExplorer(): Promise<string> {
  const path = join(REPOSITORY_DIRECTORY, "crates/gateway/assets/explorer.html");
  const html = await readFile(path, "utf8");
  return html.replace("{{genesis}}", encodeBase64(encode(genesisCodec, genesis)));
}

test("a file that omits a revocation fails once the node supplies it", async (context) => {
  const revoked = readVector("refused: revoked checkpoint");
  assert(revoked.registryUpdate);
  const proof = encodeBase64(encode(registryUpdateCodec, revoked.registryUpdate));
  // Anyone could download this update before the conviction, which is the last record.
  const records = revoked.registryUpdate.records.slice(0, -1);
  const earlierUpdate = await certifyRecords(networkId, records, 0, storageKeys);
  const file = encode(proofFileCodec, { ...revoked, registryUpdate: earlierUpdate });
  const html = await readExplorer();
  let hasRegistry = false;
  const url = await startServer(context, (request, response) => {
    if (request.url === "/") response.writeHead(200, { "content-type": "text/html" }).end(html);
    else if (hasRegistry && request.url?.startsWith("/v1/registry"))
      response.end(JSON.stringify({ network_id: networkId, time: Date.now() * 1000, proof }));
    else response.writeHead(503).end(JSON.stringify({ kind: "unavailable", error: "mock" }));
  });

  const page = await openPage(context, browser, `${url}/#/file`);
  await page.getByLabel("Network id").fill(networkId);
  await dropFile(page, file);
  await page.getByText("Verified at trust level").waitFor();
  assert.match(
    await page.getByRole("status").innerText(),
    /does not cover[^]*Fraud proofs against the trusted states that the file omits/,
  );

  hasRegistry = true;
  await page.getByText("The file relies on compute units that a fraud proof has refuted").waitFor();
  assert.equal(await page.getByText("Verified at trust level").count(), 0);
});

test("a report names the refuted messages of its file", async (context) => {
  const { files } = readJson("docs/spec/vectors/proof-files-refutations.json") as typeof vectors;
  const html = await readExplorer();
  const url = await startServer(context, (request, response) => {
    if (request.url === "/") response.writeHead(200, { "content-type": "text/html" }).end(html);
    else response.writeHead(503).end(JSON.stringify({ kind: "unavailable", error: "mock" }));
  });
  const page = await openPage(context, browser, `${url}/#/file`);
  await page.getByLabel("Network id").fill(networkId);
  await dropFile(page, decodeHex(files[0]?.file ?? ""));
  await page.getByText("Refuted messages: 2").waitFor();
  await page.getByText("Disputed messages: 1").waitFor();
});
