// Creates a market, places a bid, and verifies the bid's cascade by replay.
// Usage: node place-bid.js NETWORK_FILE

import { readFile } from "node:fs/promises";
import { Client, decodeText, parseGenesis, SecretKey, verifyCascade } from "@veract/sdk";
import { encodeBid, Market } from "@veract/sdk/market";

const networkFile = process.argv[2] ?? ".veract/cluster/network.toml";
const client = await Client.connect({ genesis: parseGenesis(await readFile(networkFile, "utf8")) });

const [operator, bidder] = [SecretKey.generate(), SecretKey.generate()];
const market = await Market.create(client, operator, (name) =>
  readFile(new URL(import.meta.resolve(`@veract/sdk/modules/${name}.wasm`))),
);
const seller = await market.spawnEscrow(operator.publicKey, 0n);
const escrow = await market.spawnEscrow(bidder.publicKey, 1000n);
const priceBot = await market.spawnPriceBot(await market.spawnPriceBot());
const auction = await market.spawnAuction({ lotNumber: 1, seller: seller.process, priceBot });

const { entry, messages } = await client.settleMessage(bidder, auction, encodeBid(escrow, 250n));
console.log(
  `bid ${entry.messageId} took slot ${entry.slot} and settled in ${messages.length} messages`,
);
console.log(decodeText((await client.runQuery(auction, "status")).outcome.output));

const { level, processCount } = await verifyCascade(client, entry.messageId);
console.log(`verified at level ${level} by replaying ${processCount} processes`);
