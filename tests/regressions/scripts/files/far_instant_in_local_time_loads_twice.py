"""A file is loaded, then a dump of its rows from a server in New York. Expected: refused (P23).
Each row has the usual "valid for ever" instant, the year 1, or an array. CONTROL=1 dumps in UTC.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def dump(body: str) -> str:
    return f"--\n-- PostgreSQL database dump\n{body}-- PostgreSQL database dump complete\n"


def copy(target: str, rows: list[str]) -> str:
    return f"COPY public.{target} FROM stdin;\n" + "".join(f"{it}\n" for it in rows) + "\\.\n"


def load(c: Cluster, text: str, *flags: object) -> int:
    file = c.scratch / "rows"
    file.write_text(text)
    done = daybook("import", "--url", c.url, *flags, file)
    print(done.stderr.strip())
    return done.returncode


def check() -> list[str]:
    wrong = []
    cases = [
        ("last", "", "9999-12-31 23:59:59+00", "9999-12-31 18:59:59-05"),
        ("first", "", "0001-01-01 00:00:00+00", "0001-12-31 19:03:58-04:56:02 BC"),
        ("list", "[]", '{"2024-01-02 09:00:00+00"}', '{"2024-01-02 04:00:00-05"}'),
    ]
    with Cluster() as c, c.connect() as db:
        for name, array, utc, local in cases:
            t, quoted = f"t_{name}", utc.replace('"', '""')
            db.execute(f"CREATE TABLE {t} (n int, at timestamptz{array})")
            file = "n,at\n" + "".join(f'{n},"{quoted}"\n' for n in range(60))
            assert load(c, file, "--table", t) == 0
            rows = [f"{n}\t{utc if CONTROL else local}" for n in range(60)]
            code = load(c, dump(copy(f"{t} (n, at)", rows)))
            [(count,)] = db.execute(f"SELECT count(*) FROM {t}")
            if count != 60:
                wrong.append(f"{name}: exit {code}, and {count} rows for 60")
    return wrong


run(check)
