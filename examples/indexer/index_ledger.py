#!/usr/bin/env python3
"""Keeps the balances of example:ledger processes in a SQLite database.

Usage: index_ledger.py DATABASE PROCESS [OPTIONS OF `veract results`, such as --follow]
       index_ledger.py DATABASE --owner KEY [--module MODULE] [OPTIONS]

The second form follows every ledger of an owner with one feed, those that are spawned later included.
A ledger is a process that has ever run MODULE, by default this release's build of example:ledger. All of
its slots count, also those before and after an upgrade. A warning names each other module whose `credit` or
`debit` events are skipped, such as an earlier release's build.

`veract results` verifies each slot. A slot's events are stored in one transaction with its
cursor, so the index can be stopped at any time, and resumes without a gap or a repetition. If the
network has lost indexed slots in a restore, it fails: delete the database, and run it again.

SQLite's integers end at 2^63, and the ledger's do not. A larger amount or balance is stored as decimal text.
"""

import argparse
import base64
import hashlib
import json
import re
import sqlite3
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

Result = dict[str, Any]

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS movements (
    process TEXT, slot INTEGER, event_index INTEGER, account TEXT, amount,
    PRIMARY KEY (process, slot, event_index)
);
-- The key of a feed of many processes is "OWNER MODULE".
CREATE TABLE IF NOT EXISTS cursors (process TEXT PRIMARY KEY, cursor TEXT);
CREATE TABLE IF NOT EXISTS ledgers (feed TEXT, process TEXT, PRIMARY KEY (feed, process));
CREATE TABLE IF NOT EXISTS balances (process TEXT, account TEXT, balance, PRIMARY KEY (process, account));
PRAGMA user_version = 2;
"""
# Version 0 summed 64-bit amounts in a view. The feed has all that is needed to rebuild it.
REMOVAL_OF_VERSION_0 = "DROP VIEW balances; DROP TABLE movements; DROP TABLE IF EXISTS cursors;"
# In version 1, the rows of an owner's feed may be of processes that are no ledgers, so that feed starts over.
MIGRATION_FROM_VERSION_1 = """
DELETE FROM cursors WHERE process GLOB '*[^0-9a-f]*';
DELETE FROM movements WHERE process NOT IN (SELECT process FROM cursors);
DELETE FROM balances WHERE process NOT IN (SELECT process FROM cursors);
PRAGMA user_version = 2;
"""
MOVEMENT_QUERY = "SELECT * FROM movements WHERE process = ? AND slot = ? AND event_index = ?"
SHARING_FEEDS_QUERY = """
WITH processes AS (SELECT process FROM ledgers WHERE feed = :feed UNION SELECT :feed)
SELECT * FROM cursors WHERE process != :feed
    AND (process IN processes OR process IN (SELECT feed FROM ledgers WHERE process IN processes))
"""
RESTORE_HINT = "if the network was restored from a backup, delete the database"
SIGNS = {"credit": 1, "debit": -1}
TAG_OPTIONS = [f"--tag={tag}" for tag in SIGNS]
# A balance is the sum over all slots, and these options omit some.
FORBIDDEN_OPTIONS = {"--from", "--after", "--failed", "--tag"}
EXAMPLE_LEDGER = "example:ledger"
# The domain byte of a module's hash; see docs/spec/protocol.md.
OBJECT_DOMAIN = b"\x02"


def encode_integer(value: int) -> int | str:
    return value if -(2**63) <= value < 2**63 else str(value)


def open_database(path: str) -> sqlite3.Connection:
    database = sqlite3.connect(path)
    if database.execute("SELECT 1 FROM sqlite_master WHERE type = 'view' AND name = 'balances'").fetchone():
        database.executescript(f"BEGIN; {REMOVAL_OF_VERSION_0} COMMIT;")
    if database.execute("PRAGMA user_version").fetchone() == (1,):
        database.executescript(f"BEGIN; {MIGRATION_FROM_VERSION_1} COMMIT;")
    database.executescript(SCHEMA)
    return database


def read_results(options: list[str], store_result: Callable[[Result], None]) -> None:
    """Calls `store_result` for each line of `veract results`, and exits with its code if it fails."""
    with subprocess.Popen(["veract", "results", "--json", *options], stdout=subprocess.PIPE) as feed:
        try:
            for line in feed.stdout or []:
                if not line.endswith(b"\n"):
                    break  # The command was killed within a line.
                if "slot" in (result := json.loads(line)):
                    store_result(result)
        except BaseException:
            feed.kill()
            raise
    if feed.returncode != 0:
        sys.exit(feed.returncode)


def read_cursor_options(database: sqlite3.Connection, feed_name: str) -> list[str]:
    rows = database.execute("SELECT cursor FROM cursors WHERE process = ?", (feed_name,))
    return [f"--after={cursor}" for (cursor,) in rows]


def store_slot(database: sqlite3.Connection, feed_name: str, process: str, result: Result) -> None:
    with database:
        database.execute("REPLACE INTO cursors VALUES (?, ?)", (feed_name, result["cursor"]))
        database.execute("INSERT OR IGNORE INTO ledgers VALUES (?, ?)", (feed_name, process))
        for event_index, event in enumerate(result["events"]):
            if event["tag"] not in SIGNS:
                continue
            match = re.fullmatch(rb"([^ ]+) ([0-9]{1,39})", base64.b64decode(event["data_base64"]))
            if not match:
                position = f"event {event_index} in slot {result['slot']} of process {process}"
                print(f"warning: {position} is not `ACCOUNT AMOUNT`, and is skipped", file=sys.stderr)
                continue
            account, amount = match[1].decode(errors="backslashreplace"), SIGNS[event["tag"]] * int(match[2])
            row = (process, result["slot"], event_index, account, encode_integer(amount))
            # Another feed in this database may have stored the movement.
            if database.execute("INSERT OR IGNORE INTO movements VALUES (?, ?, ?, ?, ?)", row).rowcount:
                key = (process, account)
                rows = database.execute("SELECT balance FROM balances WHERE process = ? AND account = ?", key)
                balance = amount + sum(int(balance) for (balance,) in rows)
                database.execute("REPLACE INTO balances VALUES (?, ?, ?)", (*key, encode_integer(balance)))
            elif database.execute(MOVEMENT_QUERY, row[:3]).fetchone() != row:
                sys.exit(f"error: another feed has stored a different slot {row[1]} of {process}; {RESTORE_HINT}")


def check_sharing_feeds(database: sqlite3.Connection, feed_name: str, network_options: list[str]) -> None:
    """Exits if the network has lost the cursor of another feed that has added to the balances of `feed_name`."""
    for name, cursor in database.execute(SHARING_FEEDS_QUERY, {"feed": feed_name}).fetchall():
        owner, _, module = name.partition(" ")
        selection = [f"--owner={owner}", "--failed"] if module else [name, f"--to={cursor.partition('-')[0]}"]
        read_results([*selection, f"--after={cursor}", *network_options], lambda _result: None)


def index_process(database: sqlite3.Connection, process: str, options: list[str]) -> None:
    options = [process, *options, *TAG_OPTIONS, *read_cursor_options(database, process)]
    read_results(options, lambda result: store_slot(database, process, process, result))


def index_owner(database: sqlite3.Connection, owner: str, module: str, options: list[str]) -> None:
    feed_name = f"{owner} {module}"
    skipped_modules: set[str] = set()

    def report_skipped_slot(result: Result) -> None:
        if result["module"] not in skipped_modules and any(event["tag"] in SIGNS for event in result["events"]):
            skipped_modules.add(result["module"])
            print(
                f"warning: skipping the `credit` and `debit` events of {result['process']} and of other processes "
                f"that do not run {module}. To index them, run again with --module {result['module']}",
                file=sys.stderr,
            )

    def store_result(result: Result) -> None:
        process = result["process"]
        key = (feed_name, process)
        if not database.execute("SELECT 1 FROM ledgers WHERE feed = ? AND process = ?", key).fetchone():
            is_example = module == EXAMPLE_LEDGER and result.get("module_name") == "ledger"
            if not is_example and module != result["module"]:
                report_skipped_slot(result)
                return
            if "previous_module" in result:
                # The upgrade has kept the balances of the slots that this feed has skipped.
                index_process(database, process, [*options, f"--to={result['slot']}"])
        store_slot(database, feed_name, process, result)

    # A filter by module would omit the slots beyond an upgrade, and one by tag the spawns and upgrades.
    read_results([f"--owner={owner}", *options, *read_cursor_options(database, feed_name)], store_result)


def resolve_module(module: str) -> str:
    """Returns `example:ledger` unchanged, and the hash of any other `module`."""
    if module == EXAMPLE_LEDGER or re.fullmatch("[0-9a-fA-F]{64}", module):
        return module.lower()
    try:
        return hashlib.sha256(OBJECT_DOMAIN + Path(module).read_bytes()).hexdigest()
    except OSError as error:
        raise argparse.ArgumentTypeError(error) from error


def select_network_options(options: list[str]) -> list[str]:
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False, argument_default=argparse.SUPPRESS)
    parser.add_argument("--network")
    parser.add_argument("--timeout")
    return [f"--{name}={value}" for name, value in vars(parser.parse_known_args(options)[0]).items()]


def main() -> int:
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    parser.add_argument("--owner", type=str.lower)
    parser.add_argument("--module", type=resolve_module)
    selection, arguments = parser.parse_known_args(sys.argv[2:])
    processes = [argument for argument in arguments if re.fullmatch("[0-9a-fA-F]{48}", argument)]
    options = [argument for argument in arguments if argument not in processes]
    if forbidden_options := FORBIDDEN_OPTIONS.intersection(option.split("=")[0] for option in options):
        print(f"error: {min(forbidden_options)} would omit slots from the balances", file=sys.stderr)
        return 2
    if len(processes) == 1 and not selection.owner and not selection.module:
        database, process = open_database(sys.argv[1]), processes[0].lower()
        index_process(database, process, options)
        feed_name, query = process, "SELECT account, balance FROM balances WHERE process = ?"
    elif selection.owner and not processes:
        database, module = open_database(sys.argv[1]), selection.module or EXAMPLE_LEDGER
        index_owner(database, selection.owner, module, options)
        query = "SELECT process, account, balance FROM balances JOIN ledgers USING (process) WHERE feed = ?"
        feed_name = f"{selection.owner} {module}"
    else:
        print(__doc__, file=sys.stderr)
        return 2
    rows = database.execute(f"{query} ORDER BY 1, 2", (feed_name,)).fetchall()
    check_sharing_feeds(database, feed_name, select_network_options(options))
    for row in rows:
        print(*row)
    return 0


if __name__ == "__main__":
    sys.exit(main())
