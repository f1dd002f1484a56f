"""What Daybook writes as CSV, PostgreSQL's COPY reads as the same rows."""

import os
import subprocess

import pytest
from pair import Pair

TEXTS = [None, "", "\\.", "\\N", "a\n\\.\nb", " x ", 'say "hi"', "NULL", "a,b", "\r"]


@pytest.mark.parametrize("command", [["export"], ["sql", "--csv"]])
@pytest.mark.parametrize("columns", ["a", "a, b"])
def test_csv_loads_with_copy(
    pair: Pair, urls: tuple[str, str], command: list[str], columns: str
) -> None:
    for db in (pair.daybook, pair.postgres):
        db.execute("CREATE TABLE t (a TEXT, b TEXT)")
    for text in TEXTS:
        pair.daybook.execute("INSERT INTO t VALUES (%s, %s)", [text, text])
    query = f"SELECT {columns} FROM t"
    # A text that starts with a line break is one that a spreadsheet could run.
    arguments = [os.environ["DAYBOOK"], *command, "--raw-text", "--url", urls[0], query]
    csv = subprocess.run(arguments, check=True, capture_output=True).stdout
    load = f"COPY t ({columns}) FROM STDIN (FORMAT csv, HEADER)"
    with pair.postgres.cursor().copy(load.encode()) as copy:
        copy.write(csv)
    ours, theirs = (db.execute(query.encode()).fetchall() for db in (pair.daybook, pair.postgres))
    assert theirs == ours
