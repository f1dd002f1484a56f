"""`import` saves a time with a fraction and no seconds, such as `14:05.5`, as a value that nobody means.

Steps: import `14:05.5` into a TIME column, and `2024-01-31 14:05.5` into a TIMESTAMP.
Expected: a refusal, or what the server's own SQL and PostgreSQL read, 00:14:05.5, or ISO 8601's 14:05:30.
Got: exit 0 and 14:05:00.5. 0.3.0 saved 00:14:05.5 in the TIME column.

CONTROL=1 writes the seconds too.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
TIME = "00:14:05.5" if CONTROL else "14:05.5"


def check() -> list[str]:
    wrong: list[str] = []
    with Cluster() as c, c.connect() as db:
        for kind, text in [("time", TIME), ("timestamp", f"2024-01-31 {TIME}")]:
            db.execute(f"CREATE TABLE t_{kind} (id INT, v {kind})")
            file = c.scratch / "laps.csv"
            file.write_text(f"id,v\n1,{text}\n")
            daybook("import", "--config", c.config, "--table", f"t_{kind}", file)
            for (saved,) in db.execute(f"SELECT v::text FROM t_{kind}").fetchall():
                if not saved.endswith(("00:14:05.5", "14:05:30")):
                    [(sql,)] = db.execute(f"SELECT '{text}'::{kind}::text")
                    wrong.append(f"{text} was saved as {saved}; SQL reads it as {sql}")
    return wrong


run(check)
