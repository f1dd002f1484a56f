"""`daybook import` of a dump loads rows twice, or leaves them out, and exits with 0.

A load stops at a value that Daybook lacks, and says "Run the same command again to go on: no row is loaded twice."
1. The value is corrected in PostgreSQL, and the help's `pg_dump old | daybook import -` is run again. Meanwhile the first
   row of a table that was loaded has been updated, so that it now comes last.
   Expected: five rows in that table, or a refusal, as for a change to any other loaded line. Got: ten rows.
2. The half-loaded tables are emptied to start afresh, and the corrected dump is loaded.
   Expected: all rows, or a refusal. Got: exit 0 with "after 5 from an earlier run", and that table is empty.
3. A whole load is a trial. Its tables are dropped, and the dump is loaded again.
   Expected: the tables, or a refusal. Got: exit 0 with "all 7 rows were already loaded", and there is no table.
"""

import subprocess

from rig import Cluster, daybook, run

VISITS = [f"patient {n}\t{n}\n" for n in range(1, 6)]


def load(c: Cluster, visits: list[str], dose: str) -> subprocess.CompletedProcess[str]:
    file = c.scratch / "old.sql"
    file.write_text(
        "--\n-- PostgreSQL database dump\n--\n\n"
        "CREATE TABLE public.calls (\n    who text,\n    minutes integer\n);\n\n"
        "CREATE TABLE public.doses (\n    id integer NOT NULL,\n    mg numeric\n);\n\n"
        f"COPY public.calls (who, minutes) FROM stdin;\n{''.join(visits)}\\.\n\n"
        f"COPY public.doses (id, mg) FROM stdin;\n1\t5\n2\t{dose}\n\\.\n\n"
        "ALTER TABLE ONLY public.doses\n    ADD CONSTRAINT doses_pkey PRIMARY KEY (id);\n\n"
        "--\n-- PostgreSQL database dump complete\n--\n\n"
    )
    return daybook("import", "--url", c.url, file)


def calls(c: Cluster) -> int | None:
    with c.connect() as db:
        if not db.execute("SELECT 1 FROM pg_tables WHERE tablename = 'calls'").fetchall():
            return None
        return int(db.execute("SELECT count(*) FROM calls").fetchall()[0][0])


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        load(c, VISITS, "no number")
        done = load(c, [*VISITS[1:], "patient 1\t100\n"], "7")
        if (calls(c) or 0) > 5:
            wrong.append(
                f"a later dump: the table of 5 rows has {calls(c)}; exit {done.returncode}, {done.stdout!r}"
            )
    for name, first, sql in [
        ("emptied", "no number", "TRUNCATE calls, doses"),
        ("dropped", "7", "DROP TABLE calls, doses"),
    ]:
        with Cluster() as c, c.connect() as db:
            load(c, VISITS, first)
            if calls(c) is not None:
                db.execute(sql.encode())
            done = load(c, VISITS, "7")
            if done.returncode == 0 and calls(c) != 5:
                wrong.append(f"{name}: expected 5 rows, got {calls(c)}; exit 0, {done.stdout!r}")
    return wrong


run(check)
