"""A lone EXECUTE gives rows that are not those of its position, since `now()` is the projection's clock there.

Steps: no fault. PREPARE a query of `now()`, and EXECUTE it on its own.
Expected: `now()` is the time of the position read (P37), so one statement at one position has one answer (P25).
Got: 1. With an argument that reads the database, such as `current_schema`, the prepared query's own `now()` is the wall clock.
2. `now()` as an argument is the wall clock, even under `daybook.as_of_position`. So "which licences are valid" at one
position gives one answer now, and another two seconds later. With `current_schema` in the same argument, it is the position's time.
CONTROL=1 gives a constant, and has `now()` in the prepared text.
"""

import os
import time

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE licence (id int PRIMARY KEY, until timestamptz)")
        db.execute("PREPARE clock (text) AS SELECT now(), $1, count(*) FROM licence")
        argument = "'public'" if CONTROL else "current_schema"
        [(now, _, _)] = db.execute(f"EXECUTE clock ({argument})")
        position = db.info.parameter_status("daybook.position")
        [(then, _)] = db.execute(f"SELECT now(), count(*) FROM licence AS OF POSITION {position}")
        if now != then:
            wrong.append(f"now() at position {position}: expected {then}, got {now}")

        db.execute("PREPARE valid AS SELECT id FROM licence WHERE until > coalesce($1, now())")
        db.execute("INSERT INTO licence VALUES (1, now() + interval '2 s')")
        db.execute(f"SET daybook.as_of_position = {db.info.parameter_status('daybook.position')}")
        sql = f"EXECUTE valid ({'NULL' if CONTROL else 'now()'})"
        first = db.execute(sql).fetchall()
        time.sleep(2.2)
        if (second := db.execute(sql).fetchall()) != first:
            wrong.append(f"{sql} at one position gave {first}, and then {second}")
    return wrong


run(check)
