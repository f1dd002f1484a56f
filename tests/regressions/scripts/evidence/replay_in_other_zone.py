"""A read that is asked again from its record gives other rows, if the reader had another time zone.

Steps: a reader in Asia/Kolkata finds a row by its day. An auditor runs the recorded statement at its
position, as the console's "Ask the same again" does, in the recorded zone.
Expected: the row. Got: none, since the record has no zone. CONTROL=1 has the reader in UTC.
"""

import os

from psycopg.rows import dict_row
from rig import Cluster, run

ZONE, DAY = ("UTC", 2) if os.environ.get("CONTROL") == "1" else ("Asia/Kolkata", 3)


def check() -> list[str]:
    with Cluster() as c, c.connect() as reader, c.connect() as auditor:
        reader.execute("CREATE TABLE late (at timestamptz)")
        reader.execute("INSERT INTO late VALUES ('2026-03-02 20:00Z')")
        reader.execute(f"SET TimeZone = '{ZONE}'".encode())
        seen = reader.execute(f"SELECT * FROM late WHERE extract(day FROM at) = {DAY}".encode())
        found = "SELECT *, _time_zone FROM daybook.reads WHERE statement LIKE 'SELECT * FROM late%'"
        [read] = auditor.cursor(row_factory=dict_row).execute(found)
        auditor.execute(f"SET TimeZone = '{read['_time_zone']}'".encode())
        auditor.execute(f"SET daybook.as_of_position = {read['position']}".encode())
        parameters = [value.encode() for value in read["parameters"] or []]
        again = auditor.pgconn.exec_params(read["statement"].encode(), parameters)
        assert again.nfields == 1, again.error_message
        if again.ntuples == seen.rowcount:
            return []
        return [f"the reader got {seen.rowcount} rows, and asking again gives {again.ntuples}"]


run(check)
