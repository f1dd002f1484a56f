"""Whoever got a row, or was told of it by an error, is listed by `readers()` (P88).

Steps: random lookups, each under a person of its own, by keys and other columns of many types, with casts, typed
parameters and every way to quote a name. Each row has a mark that shows in any answer or error about it.
Expected: readers() of each row lists all who saw its mark, and clears a fair share of the rest.
CONTROL=1 writes no name as a string. SEED chooses other lookups.
"""

import os
import random
import re

import psycopg
from rig import Cluster, run

rng = random.Random(int(os.environ.get("SEED", "49")))
QUOTES = ["", "", "", '"'] + ["'"] * (os.environ.get("CONTROL") != "1")
NUMBERS = ["int", "bigint", "numeric", "numeric(3,0)", "numeric(3,1)", "real", "float8", "text"]
TEXTS = ["text", "varchar", "varchar(1)", "char(3)", "name", "bool", "int"]
TIMES = ["date", "timestamp", "timestamp(0)", "timestamptz", "text"]
DAYS = ["2024-01-02", "2024-01-03"]
MOMENTS = ["2024-1-2", "20240103", "2024-01-02 00:00:00.4", "2024-01-02 23:00-01"]
# For each type: its rows' values, other texts to ask for, and the types to send them as.
KINDS = {
    "int": (["1", "2", "16777216"], ["01", " 2", "1.0", "1.4", "2e0", "16777217"], NUMBERS),
    "numeric": (["0.3", "1", "2.50"], ["0.30000000000000004", "1.04", "2.5", "3e-1"], NUMBERS),
    "float8": (["0.5", "1", "0"], ["-0", "0.50000001", "1.0", "0.54"], NUMBERS),
    "text": (["a", "a ", "true", "1"], ["ab", "A", "t", "yes", "01"], TEXTS),
    "char(2)": (["a", "1"], ["a ", "a  ", "ab", "01"], TEXTS),
    "date": (DAYS, MOMENTS, TIMES),
    "timestamp": (DAYS, MOMENTS, TIMES),
    "bool": (["true", "false"], ["t", "no", "1", "2"], ["bool", "int", "text"]),
}
# A word in angle brackets is quoted at random.
SHAPES = [
    *["SELECT <mark> FROM <T> WHERE {test}"] * 4,
    "SELECT <r>.<mark> FROM <public>.<T> <r> WHERE <r>.{test}",
    "SELECT <mark> FROM <T> WHERE {test} OR {other}",
    "SELECT <mark> FROM <T> WHERE {test} AND NOT {other}",
    "SELECT <mark>::int FROM <T> WHERE {test}",
    "SELECT <mark> FROM <T_view> WHERE {test}",
    "SELECT <mark> FROM <history>('T') WHERE {test}",
    "SELECT h.mark FROM <T> r, LATERAL <history>('T') h WHERE r.{test}",
    "SELECT (SELECT max(mark) FROM <T>) FROM <T> WHERE {test}",
    "SELECT o.mark FROM <T> r, (TABLE <T>) o WHERE r.{test}",
    "SELECT new FROM <T> r, LATERAL <daybook>.<changes>(0, 'T') WHERE r.{test}",
    "SELECT r.mark FROM <T> <r> (v, k) WHERE {test}",
    "UPDATE <T> SET n = n WHERE {test} RETURNING <mark>",
    "UPDATE <T> SET n = <mark>::int WHERE {test}",
    "DELETE FROM <T> WHERE {test} AND <mark>::int = 0",
]


def lookup(table: str, kind: str) -> list[str]:
    held, others, types = KINDS[kind]
    declared, arguments = [], []

    def operand() -> str:
        text = rng.choice(held + held + others)
        value = text if re.fullmatch(r"[\d.e]+", text) and rng.random() < 0.3 else f"'{text}'"
        if rng.random() < 0.4:
            declared.append(rng.choice([kind, *types]))
            arguments.append(f"'{text}'")
            value = f"${len(arguments)}"
        return value + "".join(f"::{rng.choice(types)}" for _ in range(rng.choice([0, 0, 1, 2])))

    def test() -> str:
        form = rng.choice(["= {}", "= {}", "= ({})", "IN ({}, {})", "= ANY (ARRAY[{}])"])
        return f"<{rng.choice('kv')}> " + re.sub("{}", lambda _: operand(), form)

    def quoted(name: re.Match[str]) -> str:
        quote = rng.choice(QUOTES) or '"' * (name[1] != name[1].lower())
        return quote + name[1] + quote

    shape = re.sub(r"(?<=<)T", table, rng.choice(SHAPES)).replace("'T'", f"'{table}'")
    sql = re.sub(r"<(\w+)>", quoted, re.sub(r"{\w+}", lambda _: test(), shape))
    if not arguments:
        return [sql]
    prepare = f"PREPARE p ({', '.join(declared)}) AS {sql}"
    return ["DEALLOCATE ALL", prepare, f"EXECUTE p ({', '.join(arguments)})"]


def check() -> list[str]:
    tables = {f"{'rR'[n % 2]}x{n}": kind for n, kind in enumerate(KINDS)}
    with Cluster() as c, c.connect() as db:
        rows, said = [], {}
        for table, kind in tables.items():
            keyed = kind.replace("float8", "numeric")
            db.execute(f"""CREATE TABLE "{table}" (k {keyed} PRIMARY KEY, v {kind}, mark text, n int);
                CREATE VIEW "{table}_view" AS SELECT * FROM "{table}" """)
            for key, value in zip(KINDS[kind][0], reversed(KINDS[kind][0]), strict=True):
                rows.append((table, key, f"mark-{len(rows)}-"))
                db.execute(
                    f"""INSERT INTO "{table}" VALUES ('{key}', '{value}', '{rows[-1][2]}')"""
                )
        for person in map(str, range(3000)):
            table = rng.choice(list(tables))
            steps = [f"SET daybook.person = '{person}'", *lookup(table, tables[table])]
            try:
                answer = str([db.execute(sql, prepare=False) for sql in steps][-1].fetchall())
            except psycopg.DatabaseError as error:
                answer = str(error)
            said[person] = table, steps[1:], answer
        db.execute("RESET daybook.person")
        wrong, shown, cleared = [], 0, 0
        for table, key, mark in rows:
            query = "SELECT person FROM daybook.readers(%s, %s)"
            listed = {it for (it,) in db.execute(query, [table, key], prepare=False)}
            for person, (asked, steps, answer) in said.items():
                shown += mark in answer
                cleared += asked == table and "mark-" in answer and person not in listed
                if mark in answer and person not in listed:
                    wrong.append(f"{steps} showed {key!r}, and is not listed")
        print(shown, "shown,", cleared, "cleared")
        assert shown > 500 and cleared > 50
        return wrong


run(check)
