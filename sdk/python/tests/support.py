"""One local cluster for all tests."""

import atexit
import functools
import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from veract import Client, SecretKey

SUM_SOURCE = """
import { schema } from "veract";
const Command = schema.enum({ Add: schema.u64, Fail: schema.unit });
const Query = schema.enum({ Total: schema.unit, Fail: schema.unit });
const Total = schema.struct({ total: schema.u128, history: schema.list(schema.option(schema.i64)) });
export default class Sum {
  static interface = {
    init: schema.u64, message: Command, output: schema.u128, query: Query,
    answers: { Total }, events: { added: schema.u64 },
  };
  total = 0n;
  init(context, payload) { this.total = schema.u64.decode(payload); }
  handleMessage(context, payload) {
    const { kind, value } = Command.decode(payload);
    if (kind === "Fail") throw new Error("refused");
    this.total += value;
    context.emitEvent("added", schema.u64.encode(value));
    context.writeOutput(schema.u128.encode(this.total));
  }
  handleQuery(context, payload) {
    if (Query.decode(payload).kind === "Fail") throw new Error("no answer");
    context.writeOutput(Total.encode({ total: this.total, history: [-5n, null] }));
  }
}
"""


class Cluster:
    def __init__(self):
        self.temporary_directory = tempfile.TemporaryDirectory()
        self.directory = Path(self.temporary_directory.name)
        self.network_file = self.directory / ".veract/cluster/network.toml"
        atexit.register(self.run_command, "cluster", "down")
        self.run_command("cluster", "up", "--schedulers", "1", "--compute", "3", "--storage", "3", "--no-auditor")

    def run_command(self, *arguments):
        command = [os.environ["VERACT_BINARY"], "--json", *map(str, arguments)]
        environment = {name: value for name, value in os.environ.items() if name != "VERACT_NETWORK"}
        output = subprocess.check_output(command, cwd=self.directory, env=environment, text=True)
        return json.loads(output)

    def write_file(self, name, text):
        path = self.directory / name
        path.write_text(text)
        return path


get_cluster = functools.cache(Cluster)


class ClusterTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.cluster = get_cluster()
        self.client, self.key = Client.connect(self.cluster.network_file), SecretKey.generate()

    def spawn_counter(self, **options):
        return self.client.spawn(self.key, "example:counter", **options)

    def spawn_sum(self, **options):
        return self.client.spawn(self.key, self.cluster.write_file("sum.js", SUM_SOURCE), json=1, **options)
