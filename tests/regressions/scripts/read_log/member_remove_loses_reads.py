"""`member remove` or `member replace` of a healthy projection loses the records of reads that it answered.

Steps: on a sound cluster, a role in the default mode and a `synced` one each read on a projection, inside a
transaction and outside, until they are refused. Remove that projection, or replace it. Wait for it to exit.
Count the answered reads in daybook.reads.
Expected: all are there. The command says "Its data folder can be deleted", and the manual that a projection which
stops loses "nothing of a synced role".
Got: thousands are missing. After waiting five seconds for a busy session, the projection lets its key be revoked
but leaves that session open. It answers for ten seconds more, and can never commit those records.
"""

import contextlib
import threading
import time

import psycopg
from rig import Cluster, daybook, run, wait_for

#: The mode of `usual` is left unset. A strict role is refused once its record cannot commit, so it loses nothing.
ROLES = ("usual", "synced")


def read_until_sent_away(
    c: Cluster, name: str, role: str, first: str, keys: range, answered: set[int]
) -> None:
    with contextlib.suppress(psycopg.Error), c.connect(name, user=role, password="pw") as db:
        db.execute(first)
        for key in keys:
            db.execute("SELECT * FROM rx WHERE id = %s", [key])
            answered.add(key)
            time.sleep(0.002)


def check() -> list[str]:
    wrong = []
    with Cluster(projections=3) as c:
        admin = c.connect()
        admin.execute("CREATE TABLE rx (id int PRIMARY KEY)")
        for role in ROLES:
            admin.execute(f"CREATE ROLE {role} LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO {role}")
        admin.execute("ALTER ROLE synced SET daybook.read_log = 'synced'")
        for change in (
            ["remove", "proj2"],
            ["replace", "proj3", f"127.0.0.1:{c.ports['proj3'] + 20}"],
        ):
            name, answered = change[1], {role: set[int]() for role in ROLES}
            clients = [
                threading.Thread(
                    target=read_until_sent_away,
                    args=[c, name, role, first, range(start, 10**6, 2), keys],
                )
                for role, keys in answered.items()
                for start, first in enumerate(["BEGIN", "RESET ALL"])
            ]
            for client in clients:
                client.start()
            time.sleep(1)
            wait_for(
                "each role's first answer", lambda answered=answered: all(answered.values()), 10
            )
            daybook("member", *change, "--config", c.config).check_returncode()
            for client in clients:
                client.join()
            wait_for(f"{name} to exit", lambda name=name: not c.alive(name))
            records = "SELECT parameters[1]::int FROM daybook.reads WHERE kind = 'read' AND projection = %s AND role = %s"
            for role, keys in answered.items():
                if lost := keys - {key for (key,) in admin.execute(records, [name, role])}:
                    counts = f"{len(lost)} of {len(keys)} reads have no record, {sum(key % 2 for key in lost)} outside BEGIN"
                    wrong.append(f"{change[0]}, as {role}: {counts}")
    return wrong


run(check)
