"""Arrow's driver, which picks its decoders from `pg_type` and moves rows by binary COPY."""

import servers
from adbc_driver_postgresql import dbapi  # type: ignore[import-untyped]
from dumps import psql
from random_schema import VALUES

# Arrow has no value for PostgreSQL's infinite dates, so each column has its type's first example.
COLUMNS = [f"c{n} {kind} DEFAULT {values[0]}" for n, (kind, values) in enumerate(VALUES.items())]
SCHEMA = f"""
CREATE TABLE every (id INT PRIMARY KEY, gone INT, {", ".join(COLUMNS)});
ALTER TABLE every DROP gone; INSERT INTO every (id) VALUES (1), (2);
CREATE TABLE child (id INT REFERENCES every); COMMENT ON COLUMN child.id IS 'its parent';
"""


def tour(url: str) -> list[object]:
    psql(url, SCHEMA)
    with dbapi.connect(url) as db, db.cursor() as cursor:
        cursor.execute("SELECT * FROM every ORDER BY id")
        every = cursor.fetch_arrow_table()
        objects = db.adbc_get_objects(db_schema_filter="public").read_all().to_pylist()
        [schemas] = [it["catalog_db_schemas"] for it in objects if it["catalog_db_schemas"]]
        tables = sorted(schemas[0]["db_schema_tables"], key=lambda table: table["table_name"])
        assert len(tables) == 2
        for table in tables:  # The driver's query has no ORDER BY.
            table["table_columns"].sort(key=lambda column: column["ordinal_position"])
        assert cursor.adbc_ingest("copied", every, mode="replace") == 2
        cursor.executemany("INSERT INTO child VALUES ($1)", [(1,), (2,)])
        db.commit()
        cursor.execute("SELECT * FROM copied JOIN child USING (id) WHERE id = $1", (2,))
        return [every, cursor.fetch_arrow_table(), tables, db.adbc_get_table_schema("every")]


def test_it_gets_what_postgresql_gives(url: str) -> None:
    with servers.postgres() as postgres:
        psql(postgres, "CREATE DATABASE daybook")
        assert tour(url) == tour(f"{postgres} dbname=daybook")
