#!/usr/bin/env python3
"""Shows that each rule of the protocol has a test that fails without it.

Each table of scripts/mutations/*.toml removes one rule. All become run-time switches in one copy of
the tree, so there is one build. docs/simulator.md describes the format.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TEST_TIMEOUT_S = 600
SWITCH_SOURCE = """
fn is_mutated(name: &str) -> bool {
    static NAME: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("MUTATION").unwrap_or_default());
    *NAME == name
}
"""


@dataclass
class Mutation:
    name: str
    test: str
    edits: list[dict[str, str]]
    binary: str = "simulation"
    violation: str = "panicked at .*"


def read_mutations() -> list[Mutation]:
    files = sorted((ROOT / "scripts/mutations").glob("*.toml"))
    return [Mutation(name, **table) for file in files for name, table in tomllib.loads(file.read_text()).items()]


def apply_edits(mutations: list[Mutation]) -> dict[str, str]:
    """Returns the new text of each file that changes."""
    texts: dict[str, str] = {}

    def get_text(file: str) -> str:
        return texts[file] if file in texts else (ROOT / file).read_text()

    def build_replacer(template: str) -> Callable[[re.Match[str]], str]:
        return lambda match: template.replace("FOUND", match[0])

    for mutation in mutations:
        for edit in mutation.edits:
            file, pattern = edit["file"], r"\s*".join(map(re.escape, edit["find"].split()))
            template = edit["replace"].replace("MUTATED", f'crate::is_mutated("{mutation.name}")')
            texts[file], count = re.subn(pattern, build_replacer(template), get_text(file))
            if count != 1:
                sys.exit(f"{mutation.name}: {file} has {count} occurrences of `{edit['find']}`, expected 1")
    for library in {file.split("/src/")[0] + "/src/lib.rs" for file in texts}:
        texts[library] = get_text(library) + SWITCH_SOURCE
    return texts


def build_tests(directory: Path, binaries: set[str]) -> dict[str, str]:
    """Returns the executable of each test binary, with the dependencies of `cargo test --workspace`."""
    # Cargo hashes the wrapper into the file names of workspace crates, so a mutated artifact is never
    # mistaken for one of the real tree.
    environment = os.environ | {
        "CARGO_BUILD_BUILD_DIR": str(ROOT / "target"),
        "CARGO_TARGET_DIR": str(ROOT / "target/mutations"),
        "CARGO_INCREMENTAL": "0",
        "RUSTC_WORKSPACE_WRAPPER": "/usr/bin/env",
    }
    command = ["cargo", "test", "--quiet", "--locked", "--workspace", "--no-run"]
    command += ["--message-format=json-render-diagnostics", *(f"--test={name}" for name in binaries)]
    output = subprocess.check_output(command, cwd=directory, env=environment)
    artifacts = [json.loads(line) for line in output.splitlines()]
    return {artifact["target"]["name"]: artifact["executable"] for artifact in artifacts if artifact.get("executable")}


def check_mutation(mutation: Mutation, executable: str) -> bool:
    environment = os.environ | {"MUTATION": mutation.name, "RUST_BACKTRACE": "0"}
    command = [executable, mutation.test]
    run = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=TEST_TIMEOUT_S, check=False)
    report = re.search(mutation.violation, run.stdout) if run.returncode else None
    if report:
        print(f"{mutation.name}: caught ({report[0]})", flush=True)
    else:
        print(f"{run.stdout}\n{mutation.name}: NOT caught, expected `{mutation.violation}`", flush=True)
    return bool(report)


def check_mutations(mutations: list[Mutation], texts: dict[str, str]) -> bool:
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    files = subprocess.check_output(command, cwd=ROOT, text=True).split("\0")
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        for file in filter(lambda file: (ROOT / file).is_file(), files):
            (directory / file).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(ROOT / file, directory / file)
        for file, text in texts.items():
            (directory / file).write_text(text)
        executables = build_tests(directory, {mutation.binary for mutation in mutations})
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            results = pool.map(lambda mutation: check_mutation(mutation, executables[mutation.binary]), mutations)
            return all(list(results))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="the mutations to check; all by default")
    parser.add_argument("--dry-run", action="store_true", help="only check that the edits apply")
    arguments = parser.parse_args()
    all_mutations = read_mutations()
    if unknown_names := set(arguments.names) - {mutation.name for mutation in all_mutations}:
        parser.error(f"no mutation is named {', '.join(sorted(unknown_names))}")
    selected = [mutation for mutation in all_mutations if mutation.name in arguments.names] or all_mutations
    new_texts = apply_edits(selected)
    sys.exit(not (arguments.dry_run or check_mutations(selected, new_texts)))
