"""A cast from CHAR(n) to BYTEA drops the padding, so a saved digest differs from PostgreSQL's.

Steps: no fault. A `CHAR(5)` column has 'ab'. Save `code::bytea` and `sha256(code::bytea)`.
Expected: the five bytes and their digest, as in PostgreSQL 15 (P207). Got: two bytes, and their digest.
CONTROL=1 has a value that needs no padding.
"""

import hashlib
import os

from rig import Cluster, run

CODE = "abcde" if os.environ.get("CONTROL") == "1" else "ab"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (code char(5), raw bytea, digest bytea)")
        db.execute("INSERT INTO rx VALUES (%s)", [CODE])
        db.execute("UPDATE rx SET raw = code::bytea, digest = sha256(code::bytea)")
        [(raw, digest)] = db.execute("SELECT raw, digest FROM rx")
    padded = CODE.ljust(5).encode()
    if (raw, digest) != (padded, hashlib.sha256(padded).digest()):
        return [f"expected {padded!r} and its digest, got {raw!r}"]
    return []


run(check)
