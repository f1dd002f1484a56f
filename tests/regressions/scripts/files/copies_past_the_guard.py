"""The copies that files.md admits `import` can take for new. Expected: no row twice (P23).

  edited:  a loaded file, with two thirds of its rows edited
  stopped: the corrected file of a load that stopped under another role
  rows:    a dump of the rows that another role loaded
  excerpt: 20 lines of a loaded file of 20,000, for a role that may only insert
CONTROL=1 edits a third, keeps to one role, and takes 5,000 lines. CASE picks some.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
HEAD, TAIL = "--\n-- PostgreSQL database dump\n", "-- PostgreSQL database dump complete\n"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE loader LOGIN PASSWORD 'pw'")
        loader = f"postgresql://loader:pw@127.0.0.1:{c.ports['proj1']}/daybook"
        other, file = (loader if CONTROL else c.url), c.scratch / "rows"

        def load(url: str, table: str, rows: range, edited: int = 0, *flags: str) -> int:
            lines = (f"{n},{'DRUG' if n % 3 >= 3 - edited else 'drug'} {n}\n" for n in rows)
            file.write_text("n,drug\n" + "".join(lines))
            return daybook("import", "--url", url, "--table", table, *flags, file).returncode

        for t in map("rx_{}".format, os.environ.get("CASE", "edited stopped rows excerpt").split()):
            db.execute(f"CREATE TABLE {t} (n int CHECK (n <> 0), drug text)")
            db.execute(f"GRANT INSERT ON {t} TO loader")
            if t == "rx_edited":
                assert load(c.url, t, range(1, 301)) == 0
                code = load(c.url, t, range(1, 301), 1 if CONTROL else 2)
            elif t == "rx_stopped":
                assert load(other, t, range(300, -1, -1), 0, "--part-rows", "100") == 1
                code = load(loader, t, range(300, 0, -1), 3)
            elif t == "rx_rows":
                assert load(other, t, range(1, 301)) == 0
                rows = "".join(f"{n}\tdrug {n}\n" for n in range(1, 301))
                file.write_text(f"{HEAD}COPY public.{t} (n, drug) FROM stdin;\n{rows}\\.\n{TAIL}")
                code = daybook("import", "--url", loader, file).returncode
            else:
                assert load(loader, t, range(1, 20_001)) == 0
                code = load(loader, t, range(1000, 6000 if CONTROL else 1020))
            [(twice,)] = db.execute(f"SELECT count(*) - count(DISTINCT n) FROM {t}")
            if twice:
                wrong.append(f"{t}: exit {code}, and {twice} rows are there twice")
    return wrong


run(check)
