"""files.md: a dump's SET holds from its own line, as it does for psql.

A dump changes its search path, time zone and role between tables of the same name, and between rows.
It is loaded in parts of one row, and then again. Another cluster gets it from psql.
Expected: the same rows, instants, keys and owners in both, and the same after the second run.
Got: every SET ran first. CONTROL=1 loads both with psql.
"""

import os
import subprocess

from loading import dump, load
from rig import Cluster, run

TABLE = """CREATE TABLE stock (
    id integer NOT NULL,
    seen timestamp with time zone,
    who text DEFAULT CURRENT_USER
);"""
ROWS = "COPY stock (id, seen) FROM stdin;\n{}\t2024-01-31 12:00:00\n\\."
DUMP = dump(f"""SET client_encoding = 'UTF8';
SET search_path = north, pg_catalog;
{TABLE}
SET ROLE clerk;
SET search_path = "South", pg_catalog;
{TABLE}
RESET ROLE;
SELECT pg_catalog.set_config('search_path', 'north', false);
{ROWS.format(1)}
SET TIME ZONE 'Asia/Tokyo';
{ROWS.format(2)}
set search_path to 'South';
{ROWS.format(3)}
SET ROLE clerk;
INSERT INTO stock (id, seen) VALUES (4, '2024-01-31 12:00:00');
SET TimeZone = 'America/New_York';
INSERT INTO stock (id, seen) VALUES (5, '2024-01-31 12:00:00');
RESET ROLE;
RESET TimeZone;
{ROWS.format(6)}
SET search_path = north, pg_catalog;
ALTER TABLE ONLY stock
    ADD CONSTRAINT stock_pkey PRIMARY KEY (id);
COMMENT ON TABLE stock IS 'north';
SET search_path = "South", pg_catalog;
CREATE INDEX by_seen ON stock USING btree (seen);
""")
QUERIES = [
    "SELECT id, seen::text, who FROM north.stock ORDER BY id",
    'SELECT id, seen::text, who FROM "South".stock ORDER BY id',
    "SELECT schemaname, tableowner FROM pg_tables WHERE tablename = 'stock' ORDER BY 1",
    "SELECT schemaname, indexname FROM pg_indexes WHERE tablename = 'stock' ORDER BY 1, 2",
    "SELECT obj_description('north.stock'::regclass, 'pg_class')",
]
#: Each follows a row that must then not be loaded.
REFUSED = [
    "SET TimeZone = 'Nowhere';",
    "SET ROLE nobody;",
    "SET LOCAL search_path = north;",
    "RESET ALL;",
    f"SET search_path = north, public;\n{ROWS.format(2)}",
]


def outcome(*flags: object) -> list[object]:
    """With no flags, psql loads it."""
    with Cluster() as c, c.connect() as db:
        db.execute(
            'CREATE ROLE clerk; CREATE SCHEMA north; CREATE SCHEMA "South" AUTHORIZATION clerk'
        )
        if not flags:
            psql = ["psql", "-Xq", "-v", "ON_ERROR_STOP=1", c.url]
            subprocess.run(psql, input=DUMP, text=True, check=True, stdout=subprocess.DEVNULL)
        for _ in range(2 if flags else 0):
            if (done := load(c, DUMP, *flags)).returncode:
                return [done.stderr]
        return [db.execute(it).fetchall() for it in QUERIES]


def check() -> list[str]:
    wanted = outcome()
    if os.environ.get("CONTROL") == "1":
        return [] if outcome() == wanted else ["psql's two loads differ"]
    runs = [outcome("--part-rows", rows) for rows in (1, 100)]
    wrong = [f"expected {wanted}, got {got}" for got in runs if got != wanted]
    with Cluster() as c, c.connect() as db:
        db.execute(TABLE)
        for ending in REFUSED:
            done = load(c, dump(f"{ROWS.format(1)}\n{ending}\n"))
            if not done.returncode or db.execute("SELECT * FROM stock").fetchall():
                wrong.append(f"{ending}: expected a refusal that loads nothing, got {done.stderr}")
    return wrong


run(check)
