/** A real cluster in a temporary directory. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cp, mkdtemp, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { Client, type Genesis, parseGenesis, SecretKey } from "@veract/sdk";
import { Market } from "@veract/sdk/market";
import { readModule, REPOSITORY_DIRECTORY } from "./fixtures.js";

const EXECUTABLE =
  process.env.VERACT_EXECUTABLE ?? join(REPOSITORY_DIRECTORY, "target/debug/veract");
const SMALL_LAYOUT = ["--schedulers", "2", "--compute", "4", "--storage", "3"];

// Tests that dispute by hand need their culprits unconvicted, and the others no auditor's load.
process.env.VERACT_NO_AUDITOR = "1";

interface NodeStatus {
  name: string;
  pid: number;
  config: string;
  http_url: string;
}

function runVeract(
  ...commandArguments: string[]
): Promise<{ exitCode: number; stdout: string; stderr: string }> {
  return new Promise((resolve, reject) => {
    execFile(EXECUTABLE, [...commandArguments, "--json"], (error, stdout, stderr) => {
      const exitCode = error ? error.code : 0;
      if (typeof exitCode === "number") resolve({ exitCode, stdout, stderr });
      else
        reject(
          new Error(`cannot run ${EXECUTABLE}; run \`cargo build\` or set VERACT_EXECUTABLE`, {
            cause: error,
          }),
        );
    });
  });
}

async function runClusterCommand(
  directory: string,
  ...commandArguments: string[]
): Promise<unknown> {
  const { exitCode, stdout, stderr } = await runVeract(
    "cluster",
    ...commandArguments,
    "--dir",
    directory,
  );
  assert.equal(exitCode, 0, stderr);
  return JSON.parse(stdout);
}

export class TestCluster {
  private constructor(
    readonly directory: string,
    readonly networkFile: string,
    readonly genesis: Genesis,
    readonly nodes: NodeStatus[],
  ) {}

  static async start(layout = SMALL_LAYOUT): Promise<TestCluster> {
    return TestCluster.#startIn(await mkdtemp(join(tmpdir(), "veract-typescript-")), layout);
  }

  /** Only an inventory sets `shardCount`. It names the ports that a first cluster has reserved. */
  static async startWithShards(shardCount: number, layout: string[]): Promise<TestCluster> {
    const { directory, genesis } = await TestCluster.start(layout);
    await runClusterCommand(directory, "down");
    for (const name of await readdir(directory))
      await rm(join(directory, name), { recursive: true });
    const nodes = genesis.nodes.map(
      ({ role, address }) =>
        `[[nodes]]\nrole = "${role}"\nhosts = ["127.0.0.1"]\nport = ${address.split(":")[1]}\n`,
    );
    const path = join(directory, "inventory.toml");
    await writeFile(
      path,
      `admission = "open"\n[parameters]\nshard_count = ${shardCount}\n${nodes.join("")}`,
    );
    const { exitCode, stderr } = await runVeract("network", "init", path, "--out", directory);
    assert.equal(exitCode, 0, stderr);
    return TestCluster.#startIn(directory, []);
  }

  static async #startIn(directory: string, layout: string[]): Promise<TestCluster> {
    await runClusterCommand(directory, "up", ...layout);
    const { nodes } = (await runClusterCommand(directory, "status")) as { nodes: NodeStatus[] };
    const networkFile = join(directory, "network.toml");
    return new TestCluster(
      directory,
      networkFile,
      parseGenesis(await readFile(networkFile, "utf8")),
      nodes,
    );
  }

  getNode(name: string): NodeStatus {
    const node = this.nodes.find((node) => node.name === name);
    assert(node, `no node is named ${name}`);
    return node;
  }

  connectClient(gatewayUrls?: string[]): Promise<Client> {
    return Client.connect({ genesis: this.genesis, gatewayUrls });
  }

  runCommand(...commandArguments: string[]) {
    return runVeract(...commandArguments, "--network", this.networkFile);
  }

  async #runCheckedCommand(...commandArguments: string[]): Promise<void> {
    const { exitCode, stderr } = await this.runCommand(...commandArguments);
    assert.equal(exitCode, 0, stderr);
  }

  async readAdministratorKey(): Promise<SecretKey> {
    const keyFile = await readFile(join(this.directory, "administrator.key"), "utf8");
    return SecretKey.fromSeed(/secret_key = "(\w+)"/.exec(keyFile)?.[1] ?? "");
  }

  /** Backs up one storage node, and returns the function that restores the whole network from it. */
  async backUp(): Promise<(options?: { losesRegistryFiles?: boolean }) => Promise<void>> {
    const backup = join(this.directory, `backup-${crypto.randomUUID()}`);
    // A node that lags would lack the last slots, so the backup follows a restart.
    for (const command of ["down", "up"]) await runClusterCommand(this.directory, command);
    const source = this.getNode("storage-0").config;
    await this.#runCheckedCommand("backup", "--config", source, "--out", backup);
    return async ({ losesRegistryFiles = false } = {}) => {
      await runClusterCommand(this.directory, "down");
      for (const name of ["data", "network.registry"])
        await rm(join(this.directory, name), { recursive: true, force: true });
      for (const { config } of losesRegistryFiles ? this.nodes : [])
        for (const name of ["network.registry", "node.key.positions"])
          await rm(join(config, "..", name), { force: true });
      for (const { config } of this.nodes.filter(({ name }) => name.startsWith("storage"))) {
        await this.#runCheckedCommand("restore", backup, "--config", config);
        await this.#runCheckedCommand("network", "accept-data-loss", "--config", config, "--yes");
      }
      await runClusterCommand(this.directory, "up");
    };
  }

  /** Copies the files of all nodes, and returns the function that puts them back. No node notices that. */
  async createSnapshot(): Promise<() => Promise<void>> {
    const snapshot = join(this.directory, `snapshot-${crypto.randomUUID()}`);
    const copyFiles = async (from: string, to: string) => {
      await runClusterCommand(this.directory, "down");
      for (const name of ["data", "nodes"]) {
        await rm(join(to, name), { recursive: true, force: true });
        await cp(join(from, name), join(to, name), { recursive: true });
      }
      await runClusterCommand(this.directory, "up");
    };
    await copyFiles(this.directory, snapshot);
    return () => copyFiles(snapshot, this.directory);
  }

  async stop(): Promise<void> {
    await runClusterCommand(this.directory, "down");
    await rm(this.directory, { recursive: true });
  }
}

/** Spawns one auction with its price bots, a seller and a funded bidder. */
export async function createMarket(client: Client) {
  const [operator, bidder] = [SecretKey.generate(), SecretKey.generate()];
  const market = await Market.create(client, operator, readModule);
  const seller = (await market.spawnEscrow(operator.publicKey, 0n)).process;
  const escrow = await market.spawnEscrow(bidder.publicKey, 1_000_000_000_000n);
  const priceBot = await market.spawnPriceBot(await market.spawnPriceBot());
  return {
    market,
    operator,
    bidder,
    escrow,
    seller,
    priceBot,
    auction: await market.spawnAuction({ lotNumber: 0, seller, priceBot }),
  };
}
