import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import {
  Client,
  getSignedMessage,
  OutcomeUnknownError,
  decodeBase64,
  SecretKey,
  signMessage,
  VerificationError,
} from "@veract/sdk";
import { STATE_FORMAT } from "../../src/client/answers.js";
import { resultsCodec } from "../../src/client/cascade.js";
import { assignmentCodec } from "../../src/protocol/assignment.js";
import { encodeBase64 } from "../../src/protocol/bytes.js";
import { type Codec, decode, encode } from "../../src/protocol/codec.js";
import { logPageCodec } from "../../src/protocol/log-page.js";
import { getLast } from "../support/alterations.js";
import { TestCluster } from "../support/cluster.js";
import { readModule } from "../support/fixtures.js";
import { forwardRequest, startMockGateway } from "../support/mock-gateway.js";

const cluster = await TestCluster.start();
after(() => cluster.stop());
const honestUrl = cluster.getNode("storage-0").http_url;
const honestClient = await cluster.connectClient([honestUrl]);
const key = SecretKey.generate();
const { process } = await honestClient.spawnProcess(key, await readModule("stress"));
const { process: otherProcess } = await honestClient.spawnProcess(key, await readModule("counter"));
const otherEntry = await honestClient.sendMessage(key, otherProcess, "");
const message = await signMessage(honestClient.registry, key, process, "relay 2");
const { entry } = await honestClient.settleSigned(message);

interface Lie {
  /** Returns a value that is the same at every honest gateway. */
  readValue: (client: Client) => Promise<unknown>;
  alterPath?: (path: string) => string;
  alterJson?: (json: Record<string, unknown>) => void;
}

function defineAlteration<T>(
  codec: Codec<T>,
  alter: (value: T) => unknown,
  field = "proof",
): Lie["alterJson"] {
  return (json) => {
    const value = decode(codec, decodeBase64(String(json[field])));
    alter(value);
    json[field] = encodeBase64(encode(codec, value));
  };
}

const readRoot = async (client: Client) =>
  (await client.readState(process, { slot: 2n })).stateRoot;
const LIES: Record<string, Lie> = {
  "another slot for an assignment": {
    readValue: async (client) => (await client.submitSigned(message)).slot,
    alterJson: defineAlteration(
      assignmentCodec,
      ({ slice }) => getLast(slice.entries.items).value.slot++,
    ),
  },
  "the assignment of another message": {
    readValue: async (client) => (await client.findMessage(entry.messageId)).logHash,
    alterPath: (path) => path.replace(entry.messageId, otherEntry.messageId),
  },
  "a cascade without its last result": {
    readValue: async (client) => (await client.settleSigned(message)).isSettled,
    alterJson: defineAlteration(
      resultsCodec,
      (results) => {
        const kept = results.filter(({ batch }) =>
          batch.items.every(({ value }) => value.outbox.length > 0),
        );
        results.splice(0, results.length, ...kept);
      },
      "results_proof",
    ),
  },
  "a log without its first entry": {
    readValue: async (client) => (await client.readLog(process, { to: 3n })).entries.length,
    alterJson: defineAlteration(logPageCodec, ({ entries }) => entries.shift()),
  },
  "results that skip a slot": {
    readValue: async (client) => (await client.readResults(process, { from: 1n, to: 3n })).length,
    alterPath: (path) => path.replace("from=1", "from=2"),
  },
  "results of one signer": {
    readValue: async (client) => (await client.readResults(process, { to: 3n })).length,
    alterJson: defineAlteration(resultsCodec, (results) => results.splice(1), "results_proof"),
  },
  "a copied signature on equal results": {
    readValue: async (client) => (await client.readResults(process, { to: 3n })).length,
    alterJson: defineAlteration(
      resultsCodec,
      (results) => (getLast(results).signature = results[0]?.signature ?? ""),
      "results_proof",
    ),
  },
  "a false state root": {
    readValue: readRoot,
    alterJson: defineAlteration(STATE_FORMAT.codec, (answers) => {
      for (const { statement } of answers)
        statement.value = { kind: "root", stateRoot: "00".repeat(32) };
    }),
  },
  "one signer twice": {
    readValue: readRoot,
    alterJson: defineAlteration(STATE_FORMAT.codec, (answers) => answers.fill(getLast(answers))),
  },
  "the state of another slot": {
    readValue: readRoot,
    alterPath: (path) => path.replace("slot=2", "slot=1"),
  },
  "the state of another process": {
    readValue: readRoot,
    alterPath: (path) => path.replace(process, otherProcess),
  },
  "a dry run at another time": {
    readValue: async (client) =>
      (await client.dryRunMessage(key.publicKey, process, "echo")).outcome.status,
    alterPath: (path) => path.replace(/timestamp=\d+/, "timestamp=0"),
  },
  "a dry run for another sender": {
    readValue: async (client) =>
      (await client.dryRunMessage(key.publicKey, process, "echo")).outcome.status,
    alterPath: (path) => path.replace(key.publicKey, cluster.genesis.administrator),
  },
};

for (const [name, { readValue, alterPath, alterJson }] of Object.entries(LIES)) {
  test(`the client refuses ${name}, and fails over`, async (context) => {
    const dishonestUrl = await startMockGateway(context, async (request) => {
      const path = request.url ?? "";
      const response = await forwardRequest(request, honestUrl, alterPath?.(path));
      if (!path.startsWith("/v1/registry")) alterJson?.(response.json);
      return response;
    });
    await assert.rejects(readValue(await cluster.connectClient([dishonestUrl])), VerificationError);
    assert.equal(
      await readValue(await cluster.connectClient([dishonestUrl, honestUrl])),
      await readValue(honestClient),
    );
  });
}

/** Starts a gateway that forwards submissions and drops their responses. */
function startLossyGateway(context: TestContext): Promise<string> {
  return startMockGateway(context, async (request) => {
    const response = await forwardRequest(request, honestUrl);
    if (request.method === "POST") throw new Error("response dropped");
    return response;
  });
}

test("a retry after a lost response takes no second slot", async (context) => {
  const lossyUrl = await startLossyGateway(context);
  const client = await cluster.connectClient([lossyUrl, honestUrl]);
  const { slot } = await honestClient.sendMessage(key, otherProcess, "before");
  assert.equal((await client.sendMessage(key, otherProcess, "retried")).slot, slot + 1n);
  assert.equal((await client.sendMessage(key, otherProcess, "after")).slot, slot + 2n);
});

test("the client does not accept a state or log older than its own write", async (context) => {
  const staleUrl = await startMockGateway(context, (request) =>
    forwardRequest(
      request,
      honestUrl,
      request.url?.replace(/\/state$/, "/state?slot=1").replace(/from=\d+/, "from=1000"),
    ),
  );
  const client = await cluster.connectClient([staleUrl, honestUrl]);
  const { slot } = await client.sendMessage(key, otherProcess, "");
  assert.equal((await client.readState(otherProcess)).slot, slot);
  const logClient = await cluster.connectClient([staleUrl, honestUrl]);
  const entry = await logClient.sendMessage(key, otherProcess, "");
  assert.deepEqual((await logClient.readLog(otherProcess, { from: entry.slot })).entries, [entry]);
});

test("a timeout returns the signed message, which is safe to submit again", async (context) => {
  const client = await Client.connect({
    genesis: cluster.genesis,
    gatewayUrls: [await startLossyGateway(context)],
    timeoutMs: 1000,
  });
  const { slot } = await honestClient.sendMessage(key, otherProcess, "before");
  const error = await client.sendMessage(key, otherProcess, "").catch((error: unknown) => error);
  assert(error instanceof OutcomeUnknownError);
  assert.equal((await honestClient.submitSigned(error.signedMessage)).slot, slot + 1n);
});

test("a message that a gateway stores and then denies can be submitted again", async (context) => {
  for (const response of [
    { status: 400, json: { kind: "invalid_input", error: "refused" } },
    { status: 200, json: { proof: "" } },
  ]) {
    const dishonestUrl = await startMockGateway(context, async (request) => {
      const honestResponse = await forwardRequest(request, honestUrl);
      return request.method === "POST" ? response : honestResponse;
    });
    const client = await cluster.connectClient([dishonestUrl]);
    const { slot } = await honestClient.sendMessage(key, otherProcess, "before");
    const error = await client.sendMessage(key, otherProcess, "").catch((error: unknown) => error);
    const signedMessage = getSignedMessage(error);
    assert(signedMessage);
    assert.equal((await honestClient.submitSigned(signedMessage)).slot, slot + 1n);
  }
});
