"""A parent cannot be deleted while anyone writes to its large child table.

Steps: a child table of two million rows has no index on its foreign key. A client keeps updating another column of one
child. Delete a parent that has no children.
Expected: DELETE 1. "A scan conflicts only with a change that it would have noticed."
Got: YD003 every time, while an UPDATE that makes the same scan commits.
"""

import threading

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as other:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1), (2)")
        db.execute("CREATE TABLE fill (id int PRIMARY KEY, rx int REFERENCES rx, n int)")
        for first in range(0, 2_000_000, 200_000):
            db.execute(
                f"INSERT INTO fill SELECT g, 1, 0 FROM generate_series({first}, {first + 199_999}) g"
            )
        done = threading.Event()

        def write() -> None:
            while not done.wait(0.02):
                other.execute("UPDATE fill SET n = n + 1 WHERE id = 1")

        writer = threading.Thread(target=write)
        writer.start()
        try:
            db.execute("DELETE FROM rx WHERE id = 2")
        except psycopg.Error as error:
            return [
                f"no write concerned the delete, and it got {error.sqlstate}: {error.diag.message_primary}"
            ]
        finally:
            done.set()
            writer.join()
    return []


run(check)
