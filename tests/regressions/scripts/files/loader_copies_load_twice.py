"""For a role that may only insert, `import` loads again, with exit 0, a file all of whose rows that role has just loaded.

  excerpt: 100 lines from the middle of a loaded file of 1,000
  table:   the table is renamed, and the file loses its first and last rows
  field:   a column is renamed, and the file is edited so too
CONTROL=1 takes 600 lines, and renames nothing. CASE picks some.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE loader LOGIN PASSWORD 'pw'")
        url = f"postgresql://loader:pw@127.0.0.1:{c.ports['proj1']}/daybook"

        def load(table: str, column: str, rows: range) -> int:
            file = c.scratch / "rx.csv"
            file.write_text(f"n,{column}\n" + "".join(f"{n},drug {n}\n" for n in rows))
            return daybook("import", "--url", url, "--table", table, file).returncode

        for case in os.environ.get("CASE", "excerpt table field").split():
            table, column, rows = f"rx_{case}", "drug", range(1, 999)
            db.execute(
                f"CREATE TABLE {table} (n int, drug text); GRANT INSERT ON {table} TO loader"
            )
            assert load(table, column, range(1000)) == 0
            if case == "excerpt":
                rows = range(200, 800 if CONTROL else 300)
            elif case == "table" and not CONTROL:
                db.execute(f"ALTER TABLE {table} RENAME TO renamed")
                table = "renamed"
            elif not CONTROL:
                db.execute(f"ALTER TABLE {table} RENAME drug TO medicine")
                column = "medicine"
            code = load(table, column, rows)
            [(count, distinct)] = db.execute(f"SELECT count(*), count(DISTINCT n) FROM {table}")
            if count > distinct:
                wrong.append(f"{case}: exit {code}, and {count - distinct} rows are there twice")
    return wrong


run(check)
