"""An argument that cannot be read now uses up its request id.

Steps: under an id, insert 'x' into an integer column, as an argument. Send the corrected one under the same id.
Expected, and so in 0.3.0: the error came before the statement ran, so the id is free. Got: 22023.
With CONTROL=1 the first try has bad syntax instead.
"""

import contextlib
import os

import psycopg
from rig import Cluster, run

INSERT = "INSERT INTO t VALUES (%s)"


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE t (n int)")
        db.execute("SET daybook.request_id = 'r'")
        with contextlib.suppress(psycopg.DataError, psycopg.errors.SyntaxError):
            db.execute(INSERT + (")" if os.environ.get("CONTROL") == "1" else ""), ["x"])
        db.execute("SET daybook.request_id = 'r'")
        try:
            db.execute(INSERT, ["1"])
        except psycopg.errors.InvalidParameterValue as error:
            return [f"the corrected request got {error.sqlstate}"]
        return []


run(check)
