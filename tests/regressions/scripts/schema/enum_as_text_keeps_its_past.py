"""An enum column that has become TEXT keeps its labels, its default and its past, once the enum is dropped too.

CONTROL=1 makes the columns text from the start.
"""

import os

import psycopg
from rig import Cluster, run
from tries import differs

TYPE = "text" if os.environ.get("CONTROL") == "1" else "state"
ROWS = [(1, "done", "{open,done}", "open"), (2, "open", "{done}", "open"), (3, "new", None, "open")]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"""CREATE TYPE state AS ENUM ('open', 'done');
            CREATE TABLE rx (id int PRIMARY KEY, s {TYPE} DEFAULT 'open' CHECK (s::text <> ''), all_s {TYPE}[] DEFAULT '{{ done }}');
            INSERT INTO rx VALUES (1, 'open', '{{open,done}}'); ALTER TABLE rx ADD late {TYPE} DEFAULT 'open'""")
        [(before,)] = db.execute("UPDATE rx SET s = 'done' RETURNING _position")
        try:
            db.execute("""ALTER TABLE rx ALTER s TYPE text USING s::text, ALTER all_s TYPE text, ALTER late TYPE varchar;
                INSERT INTO rx (id) VALUES (2); ALTER TABLE rx ALTER all_s DROP DEFAULT;
                DROP TYPE state; INSERT INTO rx VALUES (3, 'new')""")
        except psycopg.NotSupportedError as error:
            return [f"expected the change, got {error}"]
        c.stop("proj1")
        c.start("proj1")
        c.settle()
        again = c.connect()
        return [
            line
            for sql, expected in [
                ("SELECT * FROM rx ORDER BY id", ROWS),
                ("SELECT id FROM rx WHERE s < 'open' ORDER BY s", [(1,), (3,)]),
                (f"SELECT s::text FROM rx AS OF POSITION {before}", [("done",)]),
                (
                    "SELECT s FROM history('rx') WHERE id = 1 ORDER BY _position",
                    [("open",), ("done",)],
                ),
                (
                    f"SELECT new->>'s' FROM daybook.changes({before}) WHERE op = 'update'",
                    [("done",)],
                ),
            ]
            for line in differs(sql, again.execute(sql).fetchall(), expected)
        ]


run(check)
