"""A dump of data alone loads with exit 0 though all of its rows are there from an earlier dump. files.md says it needs --again.

  one_table: `pg_dump -a -t small` after a dump of that table and a larger one
  batched:   `--rows-per-insert`, and the source has lost its first row, so each statement has shifted
  respelled: the same rows, once as COPY and once with `--inserts`
  migrated:  the table was replaced by a copy, and the dump has lost its first row
CONTROL=1 uses plain COPY, of the same tables, and no migration. CASE picks some.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def copy(table: str, rows: range) -> str:
    lines = "".join(f"{n}\tdrug {n}\n" for n in rows)
    return f"COPY public.{table} (n, drug) FROM stdin;\n{lines}\\.\n"


def inserts(table: str, rows: range, each: int) -> str:
    if CONTROL:
        return copy(table, rows)
    values = [f"({n}, 'drug {n}')" for n in rows]
    groups = [",\n\t".join(values[at : at + each]) for at in range(0, len(values), each)]
    return "".join(f"INSERT INTO public.{table} VALUES {it};\n" for it in groups)


def check() -> list[str]:
    wrong, whole, rest = [], range(100), range(1, 100)
    large = "" if CONTROL else copy("large", range(1000))
    dumps = {
        "one_table": (large + copy("one_table", whole), copy("one_table", whole)),
        "batched": (inserts("batched", whole, 10), inserts("batched", rest, 10)),
        "respelled": (copy("respelled", whole), inserts("respelled", whole, 1)),
        "migrated": (copy("migrated", whole), copy("migrated", rest)),
    }
    with Cluster() as c, c.connect() as db:

        def load(body: str) -> int:
            file = c.scratch / "dump.sql"
            file.write_text(
                f"--\n-- PostgreSQL database dump\n--\n{body}-- PostgreSQL database dump complete\n"
            )
            return daybook("import", "--url", c.url, file).returncode

        db.execute("CREATE TABLE large (n int, drug text)")
        for case in os.environ.get("CASE", " ".join(dumps)).split():
            db.execute(f"CREATE TABLE {case} (n int, drug text)")
            assert load(dumps[case][0]) == 0
            if case == "migrated" and not CONTROL:
                db.execute(
                    """BEGIN; CREATE TABLE next (n bigint, drug text); INSERT INTO next SELECT * FROM migrated;
                    DROP TABLE migrated; ALTER TABLE next RENAME TO migrated; COMMIT"""
                )
            code = load(dumps[case][1])
            [(count, distinct)] = db.execute(f"SELECT count(*), count(DISTINCT n) FROM {case}")
            if count > distinct:
                wrong.append(f"{case}: exit {code}, and {count - distinct} rows are there twice")
    return wrong


run(check)
