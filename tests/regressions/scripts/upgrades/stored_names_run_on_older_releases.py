"""During an upgrade, a view is stored that the older release cannot run (P141; W191).

Needs DAYBOOK_SIXTH, the binary of 0.6.0.
Steps: one of two projections is upgraded. There, each system table, column and function that the source
names is put in a view, as are some spellings that are new.
Expected: a view is refused for its cluster version if and only if the older release cannot run its query.
CONTROL=1 tries only the names of `pg_class`.
"""

import os
import re
from collections.abc import Iterator
from pathlib import Path

import psycopg
import rig
from rig import Cluster, run

NEW, CRATES = rig.DAYBOOK, Path(__file__).parents[4] / "crates"
SOURCES = ["pgcatalog/src", "system/src", "session/src/host", "evidence/src/read_log"]
SPELLINGS = [
    "SELECT daybook.public.t.id FROM t",
    "SELECT daybook.public.t.* FROM t",
    "SELECT public.t.id FROM public.t",
    "SELECT column_name FROM information_schema.columns",
    "SELECT identity_start FROM information_schema.columns",
    "SELECT daybook.pg_catalog.lower('a')",
    "SELECT 'public.t'::regclass::oid, 'int4'::regtype::text",
    "SELECT id FROM history('public.t')",
    "SELECT _table FROM daybook.changes(0, 't')",
    "SELECT op FROM daybook.changes(0, 'public.t')",
    "SELECT count(*) FROM daybook.readers('public.t', '1')",
    "SELECT '30 days'::interval day, jsonb_extract_path('{}', VARIADIC ARRAY['a'])",
    "SELECT 1 OPERATOR(pg_catalog.=) ANY (ARRAY[1]) FETCH FIRST (3) ROWS ONLY",
]
NOT_KNOWN = {"0A000", "42P01", "42601", "42703", "42704", "42883"}


def refusal(db: psycopg.Connection, sql: str) -> psycopg.Error | None:
    try:
        db.execute(sql, prepare=False)
    except psycopg.DatabaseError as error:
        return error
    return None


def is_known(db: psycopg.Connection, sql: str) -> bool:
    return getattr(refusal(db, sql), "sqlstate", None) not in NOT_KNOWN


def queries(db: psycopg.Connection) -> Iterator[str]:
    text = "".join(path.read_text() for it in SOURCES for path in (CRATES / it).rglob("*.*"))
    names = set(re.findall(r'(?<=")[a-z_]{3,}(?=")|\bpg_\w+|(?<=information_schema\.)\w+', text))
    hidden = set(re.findall(r"\b_[a-z_]{3,}", text))
    for name in ["pg_class"] if os.environ.get("CONTROL") == "1" else sorted(names):
        for schema in ["pg_catalog", "daybook", "information_schema"][: 1 if "pg_" in name else 3]:
            whole = f'{schema}."{name}"'
            if not refusal(db, f"SELECT FROM {whole}"):
                columns = db.execute(f"SELECT * FROM {whole} LIMIT 0").description or []
                yield "SELECT {} FROM {}".format(", ".join(f'"{it.name}"' for it in columns), whole)
                yield from (f"SELECT {it} FROM {whole}" for it in hidden if schema == "daybook")
            for count in range(5 * (schema != "information_schema")):
                yield f"SELECT 1 AS one FROM {whole}({', '.join(['NULL'] * count)})"


def check() -> list[str]:
    wrong = []
    rig.DAYBOOK = os.environ["DAYBOOK_SIXTH"]
    with Cluster(projections=2) as c:
        rig.DAYBOOK = NEW
        c.stop("proj1")
        c.start("proj1")
        c.settle()
        new = c.officer("off")
        old = c.connect("proj2", user="officer", password="pw")
        new.execute("CREATE TABLE t (id int PRIMARY KEY)")
        spellings = SPELLINGS * (os.environ.get("CONTROL") != "1")
        known = [it for it in [*queries(new), *spellings] if is_known(new, it)]
        for sql in known:
            if error := refusal(new, f"CREATE VIEW v AS {sql}"):
                is_needless = "cluster version" in str(error) and is_known(old, sql)
                wrong += [f"{sql} is refused, though 0.6.0 runs it"] * is_needless
                continue
            is_unusable = not is_known(old, "SELECT * FROM v LIMIT 1")
            wrong += [f"{sql} is stored, and 0.6.0 cannot run it"] * is_unusable
            new.execute("DROP VIEW v")
    print(f"{len(known)} queries")
    return wrong


run(check)
