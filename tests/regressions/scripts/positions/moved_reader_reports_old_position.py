"""A reader with an open cursor is moved by the horizon, reads a newer row, fetches again, and commits.
Expected (docs/transactions.md): all its answers are true at the position that COMMIT reports.
CONTROL=1 leaves out the last FETCH.
"""

import os

from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin, c.connect() as reader:
        admin.execute("CREATE TABLE pad (n int PRIMARY KEY); CREATE TABLE rx (dose int)")
        admin.execute("INSERT INTO pad SELECT generate_series(1, 300); INSERT INTO rx VALUES (1)")
        reader.execute("BEGIN")
        reader.execute("DECLARE c CURSOR FOR SELECT * FROM pad a, pad b")
        reader.execute("FETCH 2 c")
        admin.execute("UPDATE rx SET dose = 2")
        written = int(admin.info.parameter_status("daybook.position"))
        admin.execute(f"CALL daybook.advance_horizon({written})")
        [(dose,)] = reader.execute("SELECT dose FROM rx")
        if os.environ.get("CONTROL") != "1":
            reader.execute("MOVE 4000 c")
            reader.execute("FETCH 2 c")
        reader.execute("COMMIT")
        told = int(reader.info.parameter_status("daybook.position"))
        return [f"it saw dose {dose}, written at {written}, and was told position {told}"] * (
            (dose == 2) != (told >= written)
        )


run(check)
