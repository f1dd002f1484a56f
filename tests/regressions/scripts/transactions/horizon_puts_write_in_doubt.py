"""A committed `UPDATE ... RETURNING` gets 40003 at once, with no fault, if the horizon passes its entry quickly.

Steps: for 20 s, eight clients send `UPDATE ... SET n = n + 1 WHERE id = ... RETURNING n`, while two others move the horizon
to the newest position. CONTROL=1 returns `n + 0`, which is not read back from the committed row.
Expected: success. docs/guarantees.md: "40003 comes only when the wait limit passes or the projection rebuilds".
Got: "the transaction committed at position P, but its result cannot be read", after a few milliseconds.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

SHOWN = "n + 0" if os.environ.get("CONTROL") == "1" else "n"


def check() -> list[str]:
    wrong: list[str] = []
    with Cluster(logs=3, projections=2) as c, c.connect() as db:
        db.execute(
            "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(0, 7), 0"
        )
        end = time.monotonic() + 20

        def write(key: int) -> None:
            with c.connect("proj1") as db:
                while time.monotonic() < end and not wrong:
                    began = time.monotonic()
                    try:
                        db.execute(f"UPDATE t SET n = n + 1 WHERE id = {key} RETURNING {SHOWN}")
                    except psycopg.Error as error:
                        wrong.append(
                            f"{error.sqlstate} after {time.monotonic() - began:.3f} s: {error}"
                        )

        def expire() -> None:
            with c.connect("proj2") as db:
                while time.monotonic() < end and not wrong:
                    db.execute("SELECT 1")
                    db.execute(
                        f"CALL daybook.advance_horizon({db.info.parameter_status('daybook.position')})"
                    )

        with ThreadPoolExecutor(10) as pool:
            for job in [pool.submit(write, key) for key in range(8)] + [
                pool.submit(expire) for _ in range(2)
            ]:
                job.result()
    return wrong


run(check)
