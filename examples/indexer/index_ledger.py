#!/usr/bin/env python3
"""Keeps the balances of an example:ledger process in a SQLite database.

Usage: index_ledger.py DATABASE PROCESS [OPTIONS OF `veract results`, such as --follow]

`veract results` verifies each slot. A slot's events are stored in one transaction with its
cursor, so the index can be stopped at any time, and resumes without a gap or a repetition. If the
network has lost indexed slots in a restore, it fails: delete the database, and run it again.
"""

import json
import sqlite3
import subprocess
import sys
from typing import Any

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS movements (
    process TEXT, slot INTEGER, event_index INTEGER, account TEXT, amount INTEGER,
    PRIMARY KEY (process, slot, event_index)
);
CREATE TABLE IF NOT EXISTS cursors (process TEXT PRIMARY KEY, cursor TEXT);
CREATE VIEW IF NOT EXISTS balances AS
    SELECT process, account, SUM(amount) AS balance FROM movements GROUP BY process, account;
"""
SIGNS = {"credit": 1, "debit": -1}


def store_result(database: sqlite3.Connection, process: str, result: dict[str, Any]) -> None:
    with database:
        database.execute("REPLACE INTO cursors VALUES (?, ?)", (process, result["cursor"]))
        for event_index, event in enumerate(result["events"]):
            if event["tag"] in SIGNS:
                account, amount = event["data"].split(" ")
                row = (process, result["slot"], event_index, account, SIGNS[event["tag"]] * int(amount))
                database.execute("INSERT INTO movements VALUES (?, ?, ?, ?, ?)", row)


def main() -> int:
    if len(sys.argv) < 3:
        print(__doc__, file=sys.stderr)
        return 2
    _, database_path, process, *options = sys.argv
    database = sqlite3.connect(database_path)
    database.executescript(SCHEMA)
    command = ["veract", "results", process, "--json", *options]
    if row := database.execute("SELECT cursor FROM cursors WHERE process = ?", (process,)).fetchone():
        command.append(f"--after={row[0]}")
    else:
        # Rows without a cursor are of an unknown history.
        database.execute("DELETE FROM movements WHERE process = ?", (process,))
    command += [f"--tag={tag}" for tag in SIGNS]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as feed:
        for line in feed.stdout or []:
            result = json.loads(line)
            if "slot" in result:
                store_result(database, process, result)
    if feed.returncode != 0:
        return feed.returncode
    for account, balance in database.execute("SELECT account, balance FROM balances WHERE process = ?", (process,)):
        print(account, balance)
    return 0


if __name__ == "__main__":
    sys.exit(main())
