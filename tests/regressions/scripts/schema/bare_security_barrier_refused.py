"""`CREATE VIEW v WITH (security_barrier) AS ...` gets 0A000 (docs/schema.md, "Clauses with nothing to do").

Expected: it is accepted, as in PostgreSQL, whose manual spells it so. CONTROL=1 adds `= true`.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        try:
            db.execute(
                f"CREATE VIEW v WITH (security_barrier{' = true' if os.environ.get('CONTROL') == '1' else ''}) AS SELECT 1"
            )
        except psycopg.NotSupportedError as error:
            return [f"expected a view, got 0A000: {error}"]
    return []


run(check)
