/** Measures the client's send rate and replay rate on a standard cluster. Prints one JSON line per run. */

import assert from "node:assert/strict";
import { type Hex, SecretKey, signMessage, verifyProcess, verifyProofFile } from "@veract/sdk";
import { encodeBid } from "@veract/sdk/market";
import { createMarket, TestCluster } from "../test/support/cluster.js";
import { readModule } from "../test/support/fixtures.js";

const RUN_COUNT = 3;
const SINGLE_MESSAGE_COUNT = 2000;
const SINGLE_CONCURRENCY = 32;
const BATCH_SIZE = 500;
const BATCH_COUNT = 20;
const BATCH_CONCURRENCY = 4;
const BID_BATCH_COUNT = 10;

async function repeatConcurrently(
  count: number,
  concurrency: number,
  run: () => Promise<unknown>,
): Promise<void> {
  let startedCount = 0;
  await Promise.all(
    Array.from({ length: concurrency }, async () => {
      while (startedCount++ < count) await run();
    }),
  );
}

/** Returns the items per second of `run`. */
async function measureRate(itemCount: number, run: () => Promise<unknown>): Promise<number> {
  const start = performance.now();
  await run();
  return Math.round((itemCount * 1000) / (performance.now() - start));
}

const cluster = await TestCluster.start([]);
try {
  const client = await cluster.connectClient();
  const sendBatch = async (key: SecretKey, process: Hex, getPayload: () => Uint8Array) => {
    const messages = Array.from({ length: BATCH_SIZE }, () =>
      signMessage(client.registry, key, process, getPayload()),
    );
    assert(
      (await client.submitBatch(await Promise.all(messages))).every(
        ({ status }) => status === "fulfilled",
      ),
    );
  };
  const key = SecretKey.generate();
  const payload = new Uint8Array(32);
  const { process: counter } = await client.spawnProcess(key, await readModule("counter"));
  const { bidder, escrow, auction } = await createMarket(client);
  let amount = 0n;
  await repeatConcurrently(BID_BATCH_COUNT, 1, () =>
    sendBatch(bidder, auction, () => encodeBid(escrow, ++amount)),
  );
  await client.settleMessage(bidder, auction, encodeBid(escrow, amount + 1n));
  const { slot } = await client.readState(auction);
  const bundleSlot = client.registry.parameters.checkpointSlots - 1n;
  const bundle = await client.downloadBundle(auction, bundleSlot);

  for (let run = 0; run < RUN_COUNT; run++) {
    const rates = {
      single_sends_per_second: await measureRate(SINGLE_MESSAGE_COUNT, () =>
        repeatConcurrently(SINGLE_MESSAGE_COUNT, SINGLE_CONCURRENCY, () =>
          client.sendMessage(key, counter, payload),
        ),
      ),
      batched_sends_per_second: await measureRate(BATCH_COUNT * BATCH_SIZE, () =>
        repeatConcurrently(BATCH_COUNT, BATCH_CONCURRENCY, () =>
          sendBatch(key, counter, () => payload),
        ),
      ),
      full_replay_slots_per_second: await measureRate(Number(slot), () =>
        verifyProcess(client, auction, { slot }),
      ),
      bundle_slots_per_second: await measureRate(Number(bundleSlot), () =>
        verifyProofFile(cluster.genesis, bundle),
      ),
    };
    console.log(
      JSON.stringify({ ...rates, slot_count: Number(slot), bundle_slot_count: Number(bundleSlot) }),
    );
  }
} finally {
  await cluster.stop();
}
