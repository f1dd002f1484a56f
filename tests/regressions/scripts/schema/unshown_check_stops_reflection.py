"""A check that reads an instant from text is shown as NULL, and SQLAlchemy then cannot reflect the schema.

Expected: the table is reflected, as in 0.6.0 and PostgreSQL. Got: TypeError. CONTROL=1 casts to a timestamp.
"""

import os

import psycopg
import sqlalchemy
from rig import Cluster, run

TYPE = "timestamp" if os.environ.get("CONTROL") == "1" else "timestamptz"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"CREATE TABLE t (j jsonb, seen {TYPE}, CHECK ((j ->> 'at')::{TYPE} <= seen))")
        engine = sqlalchemy.create_engine(
            "postgresql+psycopg://", creator=lambda: psycopg.connect(c.conninfo())
        )
        try:
            sqlalchemy.MetaData().reflect(engine)
        except TypeError as error:
            return [f"reflection failed: {error}"]
        return []


run(check)
