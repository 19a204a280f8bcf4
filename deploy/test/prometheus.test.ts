/** The shipped configuration, alert rules and dashboard in a real Prometheus. The tests run in order. */

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { copyFile, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { SecretKey } from "@veract/sdk";
import { TestCluster } from "../../sdk/typescript/test/support/cluster.js";
import { readModule } from "../../sdk/typescript/test/support/fixtures.js";
import { findFreePort, startServer, waitUntil } from "./servers.js";

const DEPLOY_DIRECTORY = join(import.meta.dirname, "..");
const cluster = await TestCluster.start();
after(() => cluster.stop());
const directory = await mkdtemp(join(tmpdir(), "veract-prometheus-"));
const [configFile, rulesFile] = ["prometheus.yml", "alerts.yml"];
const config = await readFile(join(DEPLOY_DIRECTORY, configFile), "utf8");
await writeFile(join(directory, configFile), config.replaceAll("interval: 5s", "interval: 1s"));
await copyFile(join(DEPLOY_DIRECTORY, rulesFile), join(directory, rulesFile));
const targets = cluster.nodes.map((node) => new URL(node.http_url).host);
await writeFile(join(directory, "targets.json"), JSON.stringify([{ targets }]));
const address = `127.0.0.1:${await findFreePort()}`;
await startServer(
  "prometheus",
  [
    `--config.file=${join(directory, configFile)}`,
    `--storage.tsdb.path=${join(directory, "data")}`,
    `--web.listen-address=${address}`,
    "--log.level=error",
  ],
  `http://${address}/-/ready`,
);
after(() => rm(directory, { recursive: true }));

interface Sample {
  metric: Partial<Record<string, string>>;
  value: [number, string];
}

async function runQuery(query: string): Promise<Sample[]> {
  const response = await fetch(`http://${address}/api/v1/query?query=${encodeURIComponent(query)}`);
  assert(response.ok, `${query}: ${response.status}`);
  return ((await response.json()) as { data: { result: Sample[] } }).data.result;
}

function waitForSample(query: string): Promise<void> {
  return waitUntil(`${query} has a number`, async () =>
    (await runQuery(query)).some(({ value }) => value[1] !== "NaN"),
  );
}

test("promtool accepts the configuration, the rules' tests and every role's metrics", async () => {
  execFileSync("promtool", ["check", "config", join(directory, configFile)]);
  execFileSync("promtool", ["test", "rules", join(import.meta.dirname, "alerts.test.yml")]);
  for (const name of ["scheduler-0", "compute-0", "storage-0"]) {
    const input = await (await fetch(`${cluster.getNode(name).http_url}/metrics`)).text();
    const { status, stderr } = spawnSync("promtool", ["check", "metrics"], { input });
    // Exit code 3 is advice on style, and 1 a syntax error.
    assert([0, 3].includes(status ?? 1), stderr.toString());
  }
});

test("every query of the dashboard has data under load", async () => {
  const [client, key] = [await cluster.connectClient(), SecretKey.generate()];
  const { process } = await client.spawnProcess(key, await readModule("stress"));
  const load = new AbortController();
  const sender = (async () => {
    while (!load.signal.aborted) {
      await client.settleMessage(key, process, "relay 2");
      await client.settleMessage(key, process, "recurse 1000000");
    }
  })();
  const dashboard = await readFile(join(DEPLOY_DIRECTORY, "grafana-dashboard.json"), "utf8");
  const { panels } = JSON.parse(dashboard) as { panels: { targets: { expr: string }[] }[] };
  try {
    for (const { expr } of panels.flatMap((panel) => panel.targets)) {
      const query = expr.replaceAll("$job", "veract").replaceAll("$__rate_interval", "10s");
      await (query.includes("veract_problem") ? runQuery(query) : waitForSample(query));
    }
    await waitForSample(`veract_process_slots_per_second{process="${process}"} > 0`);
    await waitForSample(`veract_owner_slots_per_second{owner="${key.publicKey}"} > 0`);
    await waitForSample(`veract_owner_fuel_per_second{owner="${key.publicKey}"} > 1000`);
    await waitForSample("veract_compute_traps_total > 0");
  } finally {
    load.abort();
    await sender;
  }
});

test("alerts name an outage and its nodes, and clear when it ends", async () => {
  for (const name of ["scheduler-0", "scheduler-1"])
    process.kill(cluster.getNode(name).pid, "SIGKILL");
  await waitForSample('ALERTS{alertname="VeractOutage", kind="no_scheduler", alertstate="firing"}');
  await waitForSample('ALERTS{kind="node_down", node="scheduler-1", alertstate="firing"}');
  const restart = await cluster.runCommand("cluster", "up", "--dir", cluster.directory);
  assert.equal(restart.exitCode, 0, restart.stderr);
  await waitUntil("no alert fires", async () => {
    const alerts = await runQuery('ALERTS{alertstate="firing", alertname!="VeractDiskLow"}');
    return alerts.length === 0;
  });
});
