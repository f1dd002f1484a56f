"""What the scripts about the change feed share."""

from collections.abc import Iterable
from typing import Any

import psycopg

Db = psycopg.Connection[Any]
HOLDS = "SELECT 1 FROM pg_class WHERE has_table_privilege(oid, 'SELECT') AND relname = %s"


def take_part(admin: Db, follower: Db, part: str) -> list[tuple[Any, ...]]:
    """After each 42501, grants what the hint names first, and asks again from the same position."""
    granted = set[str]()
    while True:
        try:
            return follower.execute(part.encode()).fetchall()
        except psycopg.errors.InsufficientPrivilege as error:
            message, hint = error.diag.message_primary or "", error.diag.message_hint or ""
        if hint.startswith("Grant SELECT on that table"):
            name = message.removeprefix("permission denied for table ")
        elif "Grant SELECT on daybook.changes" in hint:
            name = "daybook.changes"
        else:
            return [("no way on", message)]
        held = follower.execute(HOLDS, [name]).fetchall()
        if name in granted or held:
            return [("refused despite the grant", message)]
        granted.add(name)
        admin.execute(f"GRANT SELECT ON {name} TO {follower.info.user}".encode())


def copy_from(changes: Iterable[tuple[str, int]]) -> list[int]:
    """The keys of a copy that is kept from each change's `op` and key."""
    keys = list[int]()
    for op, key in changes:
        if op == "insert":
            keys.append(key)
        elif op == "delete" and key in keys:
            keys.remove(key)
    return sorted(keys)
