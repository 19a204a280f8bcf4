#!/usr/bin/env python3
"""Runs the tests of `cargo test --workspace`, with several test binaries at once.

Deterministic suites run in parallel. Suites with wall-clock timeouts follow, one at a time.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CARGO_TEST = ["cargo", "test", "--locked", "--workspace"]
# The crates, or single suites, whose tests use sockets, processes or the wall clock.
TIMED_SUITES = {"blackbox", "cli", "client", "gateway", "node", "transport", "vm/compile_memory"}
# Each binary starts a thread per core, but most end with a few long tests.
CORES_PER_SUITE = 4


@dataclass
class Suite:
    name: str
    command: list[str]
    directory: Path

    def is_timed(self) -> bool:
        return not TIMED_SUITES.isdisjoint([self.name, self.directory.name])


def build_suites() -> list[Suite]:
    command = [*CARGO_TEST, "--no-run", "--message-format=json-render-diagnostics"]
    artifacts = map(json.loads, subprocess.check_output(command, cwd=ROOT).splitlines())
    suites = [Suite("documentation", [*CARGO_TEST, "--doc"], ROOT)]
    for artifact in artifacts:
        if artifact.get("executable") and artifact["profile"]["test"]:
            directory = Path(artifact["manifest_path"]).parent
            suites.append(Suite(f"{directory.name}/{artifact['target']['name']}", [artifact["executable"]], directory))
    # Large binaries tend to run longest, so they start first.
    return suites[:1] + sorted(suites[1:], key=lambda suite: -Path(suite.command[0]).stat().st_size)


def run_suite(suite: Suite) -> bool:
    started_at = time.monotonic()
    run = subprocess.run(
        suite.command, cwd=suite.directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False
    )
    heading = f"== {suite.name}: exit code {run.returncode} after {time.monotonic() - started_at:.0f} s\n"
    sys.stdout.buffer.write(heading.encode() + run.stdout)
    sys.stdout.buffer.flush()
    return run.returncode == 0


def list_failures(suites: list[Suite], concurrency: int) -> list[str]:
    with ThreadPoolExecutor(concurrency) as pool:
        return [suite.name for suite, has_passed in zip(suites, pool.map(run_suite, suites)) if not has_passed]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("group", nargs="?", choices=["deterministic", "timed"], help="both by default")
    group = parser.parse_args().group
    all_suites = build_suites()
    # The tests of a procedural macro link the standard library dynamically.
    library_directory = subprocess.check_output(["rustc", "--print", "target-libdir"], cwd=ROOT, text=True).strip()
    os.environ["LD_LIBRARY_PATH"] = os.pathsep.join(filter(None, [library_directory, os.getenv("LD_LIBRARY_PATH")]))
    failures = []
    if group != "timed":
        concurrency = max(1, (os.cpu_count() or 1) // CORES_PER_SUITE)
        failures += list_failures([suite for suite in all_suites if not suite.is_timed()], concurrency)
    if group != "deterministic":
        failures += list_failures([suite for suite in all_suites if suite.is_timed()], 1)
    if failures:
        sys.exit(f"failed suites: {', '.join(failures)}")
