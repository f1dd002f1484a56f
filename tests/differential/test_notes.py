"""What a schema keeps only to show it, through the changes that must keep it or end it."""

from pair import Pair, Refusal, ask

SCHEMA = """
CREATE TABLE p (a INT, b INT, c INT, d INT, n SERIAL, PRIMARY KEY (a, b, c) INCLUDE (n), UNIQUE (a) INCLUDE (d));
CREATE TABLE t (gone INT, x INT CHECK (x > 0), y INT, z INT, FOREIGN KEY (y, z, x) REFERENCES p (b, c, a) DEFERRABLE);
CREATE INDEX ON t (x) INCLUDE (z, y); CREATE VIEW v AS SELECT x FROM t
"""
CHANGES = r"""
COMMENT ON VIEW v IS 'it''s'''' a \'
COMMENT ON COLUMN v.x IS E'a\n\'b'
COMMENT ON INDEX p_pkey IS $$the ''index''$$
COMMENT ON CONSTRAINT p_pkey ON p IS U&'the \00e9'
COMMENT ON CONSTRAINT t_x_check ON t IS 'check'
COMMENT ON CONSTRAINT p_a_d_key ON p IS 'unique'
COMMENT ON SEQUENCE p_n_seq IS 'counter'
COMMENT ON VIEW t IS 'no'
COMMENT ON TABLE p_pkey IS 'no'
COMMENT ON INDEX p_n_seq IS 'no'
COMMENT ON CONSTRAINT t_x_z_y_idx ON t IS 'no'
COMMENT ON COLUMN v.y IS 'no'
COMMENT ON COLUMN x IS 'no'
CREATE OR REPLACE VIEW v AS SELECT x, y FROM t
ALTER TABLE t RENAME CONSTRAINT t_x_check TO positive
ALTER TABLE t DROP gone
ALTER TABLE p DROP d
ALTER SEQUENCE p_n_seq RESTART
SELECT last_value, is_called FROM p_n_seq
SELECT setval('p_n_seq', 2147483647)
ALTER TABLE p ALTER n DROP DEFAULT
SELECT last_value, is_called FROM p_n_seq
ALTER TABLE p ALTER n SET DEFAULT nextval('p_n_seq')
DROP SEQUENCE p_n_seq CASCADE
ALTER TABLE p ALTER n ADD GENERATED ALWAYS AS IDENTITY
"""
LISTINGS = [
    "SELECT relname, obj_description(oid, 'pg_class'), col_description(oid, 1) FROM pg_class WHERE relnamespace = 2200",
    "SELECT conname, conkey, confkey, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE connamespace = 2200",
    "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 2200 AND contype <> 'c'",
    """SELECT pg_get_indexdef(indexrelid), indkey, indnatts, indnkeyatts
       FROM pg_index JOIN pg_class ON oid = indrelid WHERE relnamespace = 2200""",
]


def test_comments_included_columns_and_declared_orders(pair: Pair) -> None:
    assert pair.compare(SCHEMA) == "answered"
    for change in CHANGES.strip().splitlines():
        assert pair.compare(change) == ("failed" if change.endswith("'no'") else "answered")
        for listing in LISTINGS:
            assert pair.compare(listing) == "answered"


def test_set_constraints_while_read_only(pair: Pair) -> None:
    pair.compare(SCHEMA)
    defer, orphan = "SET CONSTRAINTS t_y_z_x_fkey DEFERRED", "INSERT INTO t VALUES (1, 1, 1, 1)"
    for outcome, script in [
        ("answered", f"BEGIN READ ONLY; SELECT 1; {defer}; COMMIT"),
        ("failed", "BEGIN READ ONLY; SET CONSTRAINTS missing IMMEDIATE"),
        ("failed", f"BEGIN READ ONLY; {defer}; {orphan}"),
        (
            "answered",
            f"BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY; {defer}; RELEASE a; {orphan}",
        ),
    ]:
        outcomes = [pair.compare(sql) for sql in script.split("; ")]
        assert outcomes == ["answered"] * (len(outcomes) - 1) + [outcome], script
        pair.compare("ROLLBACK")
    # PostgreSQL fails too, but because its test would take a lock.
    late = f"BEGIN; {defer}; {orphan}; SET TRANSACTION READ ONLY; SET CONSTRAINTS ALL IMMEDIATE"
    refusal = ask(pair.daybook, late)
    assert isinstance(refusal, Refusal) and refusal.state == "23503"
