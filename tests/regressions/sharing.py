"""What a projection sees of asyncpg behind PgBouncer 1.21 or later, from an older PgBouncer.

The driver itself gives its statements such a pooler's names, and the pool has one connection.
"""

import itertools
from collections.abc import Awaitable
from contextlib import AbstractContextManager
from importlib import import_module
from typing import Any

from pooler import pgbouncer
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster

# It has no type hints.
asyncpg: Any = import_module("asyncpg")
NAMES = (f"PGBOUNCER_{n}" for n in itertools.count())


def sharing_pgbouncer(c: Cluster) -> AbstractContextManager[int]:
    return pgbouncer(c, size=1)


async def connect_plainly(c: Cluster, port: int, **options: object) -> Any:
    login = conninfo_to_dict(c.url)
    return await asyncpg.connect(
        host="127.0.0.1", port=port, user=login["user"], password=login["password"], **options
    )


async def connect(c: Cluster, port: int) -> Any:
    if port == c.ports["proj1"]:
        return await connect_plainly(c, port)
    renaming = type("Renaming", (asyncpg.Connection,), {"_get_unique_id": lambda *_: next(NAMES)})
    return await connect_plainly(c, port, connection_class=renaming)


async def outcome(work: Awaitable[object]) -> object:
    """Its result, or its SQLSTATE."""
    try:
        return await work
    except asyncpg.PostgresError as error:
        print(f"{error.sqlstate}: {str(error)!r}")
        return error.sqlstate
