"""A cluster that crashes just after trimming cannot sign its latest checkpoint without an archive.

Expected (docs/trimming.md): only old entries need one. With CONTROL=1 the archives stay in place.
"""

import os

import psycopg
from rig import Cluster, run
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"


def check_with(logs: int) -> list[str]:
    with Cluster(logs=logs) as c:
        archives = Archives(c)
        archives.trim()
        c.kill(*c.ports)
        for folder in () if CONTROL else (archives.one, archives.two):
            folder.rename(folder.with_suffix(".away"))
        c.start(*c.ports)
        c.settle()
        try:
            with c.connect() as admin:
                admin.execute("SELECT daybook.checkpoint()")
        except psycopg.DatabaseError as error:
            return [f"with {logs} log replicas: {error}"]
        return []


run(lambda: check_with(1) + check_with(3))
