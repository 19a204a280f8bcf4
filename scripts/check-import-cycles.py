#!/usr/bin/env python3
"""Fails if more than three source files of a crate import each other in a cycle.

A file imports another if a path that starts with `crate`, `super`, `self` or a child module names an item of that file.
Re-exports are followed to the defining file and are no imports themselves. Test code does not count. Neither does
an import of an ancestor module, since that is how the methods of one type are divided among files.
"""

import argparse
import re
import sys
from collections.abc import Iterator
from pathlib import Path

MAX_CYCLE_FILE_COUNT = 3
USE_DECLARATION = re.compile(r"^\s*(pub(?:\([^)]*\))? )?use ([^;]+);", re.MULTILINE)
INLINE_PATH = re.compile(r"(?<![\w:])\w+(?:::\w+)+")
TEST_MODULE = re.compile(r"^#\[cfg\(test\)\]\n(?:pub\S* )?mod \w+ \{.*?^\}", re.MULTILINE | re.DOTALL)

ItemPath = tuple[str, ...]


def expand_use_tree(tree: str) -> Iterator[ItemPath]:
    """Yields each path of a tree such as `a::{b, c::{self, d as e}}`."""
    prefixes: list[ItemPath] = [()]
    for text, delimiter in re.findall(r"([^{},]*)([{},]|$)", tree):
        segments = tuple(re.findall(r"\w+", text.split(" as ")[0]))
        if delimiter == "{":
            prefixes.append(prefixes[-1] + segments)
            continue
        if segments:
            yield prefixes[-1] + segments
        if delimiter == "}":
            prefixes.pop()


class Crate:
    """The modules of one crate, with the paths that each imports and re-exports."""

    def __init__(self, source_directory: Path) -> None:
        self.files: dict[ItemPath, Path] = {}
        self.imports: dict[ItemPath, list[ItemPath]] = {}
        self.reexports: dict[ItemPath, dict[str, ItemPath]] = {}
        for file in sorted(source_directory.rglob("*.rs")):
            parts = file.relative_to(source_directory).with_suffix("").parts
            if {"tests", "testing"}.isdisjoint(parts):
                self.add_module(parts[:-1] if parts[-1] in ("mod", "lib", "main") else parts, file)

    def add_module(self, module: ItemPath, file: Path) -> None:
        source = re.sub(r"//.*", "", TEST_MODULE.sub("", file.read_text()))
        inline_paths = INLINE_PATH.findall(USE_DECLARATION.sub("", source))
        self.files[module] = file
        self.imports[module] = [tuple(path.split("::")) for path in inline_paths]
        self.reexports[module] = {}
        for visibility, tree in USE_DECLARATION.findall(source):
            if visibility:
                self.reexports[module].update({path[-1]: path for path in expand_use_tree(tree)})
            else:
                self.imports[module].extend(expand_use_tree(tree))

    def resolve_path(self, module: ItemPath, path: ItemPath) -> ItemPath:
        """Returns the module that defines `path` as written in `module`, or `module` for an external path."""
        for segment in path:
            if segment == "crate":
                module = ()
            elif segment == "super":
                module = module[:-1]
            elif (*module, segment) in self.files:
                module = (*module, segment)
            elif segment != "self":
                target = self.reexports.get(module, {}).get(segment)
                return self.resolve_path(module, target) if target and target[0] != segment else module
        return module

    def find_imported_modules(self, module: ItemPath) -> set[ItemPath]:
        targets = {self.resolve_path(module, path) for path in self.imports[module]}
        return {target for target in targets if target != module[: len(target)]}

    def find_cycles(self) -> set[frozenset[ItemPath]]:
        """Returns the strongly connected components of the import graph."""
        reachable = {module: self.find_imported_modules(module) for module in self.files}
        for intermediate, targets in reachable.items():
            for modules in reachable.values():
                if intermediate in modules:
                    modules |= targets
        return {
            frozenset(other for other in targets if module in reachable.get(other, ()))
            for module, targets in reachable.items()
        }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root", nargs="?", type=Path, default=Path(__file__).parent.parent, help="the repository")
    root: Path = parser.parse_args().root
    cycle_count = 0
    for directory in [*sorted(root.glob("crates/*/src")), root / "sdk/python/src", root / "sdk/rust-guest/src"]:
        crate = Crate(directory)
        for cycle in crate.find_cycles():
            if len(cycle) > MAX_CYCLE_FILE_COUNT:
                cycle_count += 1
                print(f"{directory.relative_to(root)}: {len(cycle)} files import each other")
                for module in sorted(cycle):
                    targets = sorted(crate.find_imported_modules(module) & cycle)
                    print(f"  {'::'.join(module)} imports {', '.join(map('::'.join, targets))}")
    return int(cycle_count > 0)


if __name__ == "__main__":
    sys.exit(main())
