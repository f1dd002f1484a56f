"""What pg_catalog shows to which role, and at which position."""

import psycopg
import pytest
from psycopg.rows import TupleRow

Db = psycopg.Connection[TupleRow]
COLUMNS = "SELECT column_name FROM information_schema.columns WHERE table_name = %s"


def column(db: Db, query: str, *arguments: object) -> list[object]:
    return [value for (value,) in db.execute(query.encode(), arguments)]


def test_the_catalog_follows_the_position_read(db: Db) -> None:
    db.execute("CREATE TABLE early (a INT, b INT)")
    [then] = column(db, "SHOW daybook.position")
    [oid] = column(db, "SELECT 'early'::regclass::oid::int8")
    db.execute("ALTER TABLE early DROP COLUMN b; ALTER TABLE early RENAME TO late")
    assert column(db, COLUMNS, "late") == ["a"]
    past = f"SELECT oid::regclass FROM pg_class AS OF POSITION {then} WHERE oid = {oid}"
    assert column(db, past) == ["early"]

    db.execute("SELECT set_config('daybook.as_of_position', %s, false)", [then])
    assert column(db, COLUMNS, "early") == ["a", "b"]
    assert column(db, "SELECT to_regclass('late')") == [None]


def test_a_transaction_sees_its_own_tables(db: Db) -> None:
    with db.transaction(force_rollback=True):
        db.execute("CREATE TABLE draft (a INT)")
        assert column(db, COLUMNS, "draft") == ["a"]
        assert column(db, "SELECT 'draft'::regclass") == ["draft"]
    assert column(db, COLUMNS, "draft") == []


def test_a_role_sees_only_what_it_may_use_today(url: str, db: Db) -> None:
    db.execute("CREATE USER clerk PASSWORD 'pw'; CREATE ROLE other")
    db.execute("GRANT SELECT ON fill TO clerk; GRANT INSERT ON fill TO other")
    [then] = column(db, "SHOW daybook.position")
    [rx] = column(db, "SELECT 'rx'::regclass::oid::int8")
    [key] = column(db, "SELECT oid::int8 FROM pg_constraint WHERE conname = 'fill_rx_id_fkey'")
    with psycopg.connect(url, user="clerk", password="pw", autocommit=True) as clerk:
        assert column(clerk, "SELECT table_name FROM information_schema.tables") == ["fill"]
        assert column(clerk, "SELECT rolname FROM pg_roles") == ["admin", "clerk"]
        acl = "SELECT relacl FROM pg_class WHERE relname = 'fill'"
        assert column(clerk, acl) == [["admin=arwdDx/admin", "clerk=r/admin"]]
        assert column(clerk, COLUMNS, "rx") == []
        assert column(clerk, f"SELECT {rx}::regclass") == [str(rx)]
        assert column(clerk, f"SELECT pg_get_indexdef({rx} + 1)") == [None]
        assert column(clerk, f"SELECT pg_get_constraintdef({key})") == [None]
        with pytest.raises(psycopg.errors.UndefinedTable):
            clerk.execute("SELECT pg_get_viewdef('refilled')")

        db.execute("REVOKE SELECT ON fill FROM clerk")
        assert column(clerk, f"SELECT relname FROM pg_class AS OF POSITION {then}") == []
    db.execute("DROP ROLE clerk, other")
