#!/usr/bin/env python3
"""Times `send --wait` of fan-outs of spawns on a new local cluster, and prints the milliseconds of each run."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

PAYLOADS: dict[str, tuple[int, Callable[[int], str]]] = {
    "one": (1, lambda _: ""),
    "counters": (1_000, lambda index: f"{index:020}"),
    "keys": (1_000, lambda _: os.urandom(32).hex()),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=Path("target/release/veract"))
    parser.add_argument("--repeats", type=int, default=7)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        environment = os.environ | {"VERACT_NETWORK": f"{directory}/network.toml", "VERACT_KEY": f"{directory}/key"}

        def run_json(*arguments: str, text: str = "") -> Any:
            command = [options.executable.resolve(), *arguments, "--json"]
            output = subprocess.check_output(command, input=text, cwd=directory, env=environment, text=True)
            return json.loads(output.splitlines()[0] if arguments[0] == "log" else output)

        run_json("cluster", "up", "--dir", ".", "--no-auditor")
        try:
            run_json("key", "generate", "--out", "key")
            parent = run_json("spawn", "example:stress", "--shard", "0", "--wait")["process"]
            module = run_json("log", parent)["module"]
            durations: dict[str, list[int]] = {name: [] for name in PAYLOADS}
            for _ in range(options.repeats):
                for name, (count, build_payload) in PAYLOADS.items():
                    commands = (f"spawn {module} {1 + index % 2} ignore {build_payload(index)};" for index in range(count))
                    text, start_time = "".join(commands), time.monotonic()
                    assert run_json("send", parent, "--data-file", "-", "--wait", text=text)["failure_count"] == 0
                    durations[name].append(round((time.monotonic() - start_time) * 1e3))
            print(json.dumps({name: sorted(values) for name, values in durations.items()}))
        finally:
            run_json("cluster", "down", "--dir", ".")


if __name__ == "__main__":
    main()
