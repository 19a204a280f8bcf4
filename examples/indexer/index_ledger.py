#!/usr/bin/env python3
"""Keeps the balances of example:ledger processes in a SQLite database.

Usage: index_ledger.py DATABASE PROCESS [OPTIONS OF `veract results`, such as --follow]
       index_ledger.py DATABASE --owner KEY [--module MODULE] [OPTIONS]

The second form follows every ledger of an owner with one feed, those that are spawned later included.

`veract results` verifies each slot. A slot's events are stored in one transaction with its
cursor, so the index can be stopped at any time, and resumes without a gap or a repetition. If the
network has lost indexed slots in a restore, it fails: delete the database, and run it again.

SQLite's integers end at 2^63, and the ledger's do not. A larger amount or balance is stored as decimal text.
"""

import argparse
import base64
import json
import sqlite3
import subprocess
import sys
from typing import Any

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS movements (
    process TEXT, slot INTEGER, event_index INTEGER, account TEXT, amount,
    PRIMARY KEY (process, slot, event_index)
);
-- The key of a feed of many processes is "OWNER MODULE".
CREATE TABLE IF NOT EXISTS cursors (process TEXT PRIMARY KEY, cursor TEXT);
CREATE TABLE IF NOT EXISTS balances (process TEXT, account TEXT, balance, PRIMARY KEY (process, account));
PRAGMA user_version = 1;
"""
# Version 0 summed 64-bit amounts in a view. The feed has all that is needed to rebuild it.
REMOVAL_OF_VERSION_0 = "DROP VIEW balances; DROP TABLE movements; DROP TABLE IF EXISTS cursors;"
SIGNS = {"credit": 1, "debit": -1}


def encode_integer(value: int) -> int | str:
    return value if -(2**63) <= value < 2**63 else str(value)


def store_result(database: sqlite3.Connection, feed_name: str, result: dict[str, Any]) -> None:
    process = result.get("process", feed_name)
    with database:
        database.execute("REPLACE INTO cursors VALUES (?, ?)", (feed_name, result["cursor"]))
        for event_index, event in enumerate(result["events"]):
            if event["tag"] in SIGNS:
                account, digits = base64.b64decode(event["data_base64"]).decode().split(" ")
                amount, key = SIGNS[event["tag"]] * int(digits), (process, account)
                row = (process, result["slot"], event_index, account, encode_integer(amount))
                database.execute("INSERT INTO movements VALUES (?, ?, ?, ?, ?)", row)
                rows = database.execute("SELECT balance FROM balances WHERE process = ? AND account = ?", key)
                balance = amount + sum(int(balance) for (balance,) in rows)
                database.execute("REPLACE INTO balances VALUES (?, ?, ?)", (*key, encode_integer(balance)))


def main() -> int:
    if len(sys.argv) < 3:
        print(__doc__, file=sys.stderr)
        return 2
    _, database_path, *options = sys.argv
    process = None if options[0].startswith("-") else options[0]
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    parser.add_argument("--owner", default="")
    parser.add_argument("--module", default="")
    selection = parser.parse_known_args(options)[0]
    feed_name = process or f"{selection.owner} {selection.module}"
    database = sqlite3.connect(database_path)
    if database.execute("SELECT 1 FROM sqlite_master WHERE type = 'view' AND name = 'balances'").fetchone():
        database.executescript(f"BEGIN; {REMOVAL_OF_VERSION_0} COMMIT;")
    database.executescript(SCHEMA)
    command = ["veract", "results", "--json", *options]
    if row := database.execute("SELECT cursor FROM cursors WHERE process = ?", (feed_name,)).fetchone():
        command.append(f"--after={row[0]}")
    command += [f"--tag={tag}" for tag in SIGNS]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as feed:
        for line in feed.stdout or []:
            if not line.endswith(b"\n"):
                break  # The command was killed within a line.
            result = json.loads(line)
            if "slot" in result:
                store_result(database, feed_name, result)
    if feed.returncode != 0:
        return feed.returncode
    for ledger, account, balance in database.execute("SELECT * FROM balances ORDER BY process, account"):
        if process is None:
            print(ledger, account, balance)
        elif ledger == process:
            print(account, balance)
    return 0


if __name__ == "__main__":
    sys.exit(main())
