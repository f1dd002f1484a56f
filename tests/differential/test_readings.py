"""Forms that are easily read in another way. Each must be accepted, and give PostgreSQL's answer."""

import pytest
from pair import Pair

TEXTS = [
    *["-5", "+5", ".", ",", "]", "a", "K", "k", "\u212a", "\u017f", "S", "\u00c9", "^", "\\", "\t"],
    *["cafe\u0301 x", "a\u200db", "a\u203fb", "&", "~", "\u0131", "I", "\u4e00"],
    *["ดื่ม น้ำ", "น่ำ", "बच्चों से", "अल्कोहल", "\u2764\ufe0f ok", "a\u02c2 \u2800\u2801b"],
]
PATTERNS = [
    *["^[+--]", "[--/]", "[ --]", "[a-]", "[-a]", "[]-a]", "[^]]", "[^-]", "[a&&b]", "[~~]"],
    *["^[a-z]+$", "^[^a-z]$", "k", "(?i)s", "\u00e9", r"\u0041", r"[\t-\r]", r"[\\^]", "^[A-Z]"],
    *["[[:upper:]]", "[[:lower:]]", "[^[:upper:]1]", "[[:alpha:]]"],
    *[r"\w", r"cafe\M", r"\mb", r"a\y", r"e\Y", r"\yx", r"\B"],
    *[r"\yน้ำ\y", r"\y[ก-๙]+\y", r"\yअल्कोहल\y", "\u2764\ufe0f \\mok", "\\M\u0301", "\\y[^\u0301]"],
    *["\\y\u02c2", "\u2801\\m", r"\y[\u0300-\u2800]+", r"\y\W+", r"[[:punct:]]\y"],
]


@pytest.mark.parametrize("pattern", PATTERNS)
def test_a_regular_expression_finds_the_same(pair: Pair, pattern: str) -> None:
    texts = ", ".join(f"('{text}')" for text in TEXTS)
    tests = f"s ~ '{pattern}', s ~* '{pattern}', regexp_replace(s, '{pattern}', '<\\&>', 'g')"
    pair.compare(f"SELECT s, {tests} FROM (VALUES {texts}) v (s)")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT nullif(r, 0), nullif(r, 1.5::float8), nullif(n, r), nullif(n, 1.5) FROM t",
        "SELECT nullif(d, TIMESTAMP '2026-03-04'), nullif(d::timestamp, now()) FROM t",
        "SELECT r IN (19.99, 20, r + 1), r IN (19.99, r + 1), n NOT IN (2, NULL, n + 1) FROM t",
        "SELECT NOT EXISTS (SELECT 1) IS NULL, NOT EXISTS (SELECT 1) IS DISTINCT FROM NULL",
        "SELECT NOT EXISTS (SELECT NOT EXISTS (SELECT 1) ISNULL) < true AS a",
        "SELECT conname, conkey FROM pg_constraint WHERE conrelid = 't'::regclass",
        """SELECT constraint_name, column_name FROM information_schema.key_column_usage
           WHERE table_name = 't'""",
        """SELECT constraint_name, column_name FROM information_schema.constraint_column_usage
           WHERE table_name = 't'""",
        "SELECT n, count(*) FROM t GROUP BY (n)",
        "(SELECT n FROM t OFFSET 0) LIMIT 1",
    ],
)
def test_a_query_gives_the_same(pair: Pair, sql: str) -> None:
    pair.compare(
        """CREATE TABLE t (r real, n int CONSTRAINT a CHECK (n > 0), d date,
           CONSTRAINT b CHECK (n < r + n), CONSTRAINT c CHECK (true))"""
    )
    pair.compare("INSERT INTO t VALUES (19.99, 1, '2026-03-03')")
    pair.compare(sql)


@pytest.mark.parametrize("owner", ["", "ALTER SEQUENCE s OWNED BY t.id"])
def test_truncate_restarts_only_a_sequence_that_is_owned(pair: Pair, owner: str) -> None:
    pair.compare("CREATE SEQUENCE s; CREATE TABLE t (id int DEFAULT nextval('s'), a int)")
    pair.compare(f"INSERT INTO t (a) VALUES (1), (2); {owner}")
    pair.compare("TRUNCATE t RESTART IDENTITY")
    pair.compare("INSERT INTO t (a) VALUES (3) RETURNING id > 2")
    pair.compare("DROP TABLE t")
    pair.compare("DROP SEQUENCE IF EXISTS s")


@pytest.mark.parametrize(
    ("columns", "operations"),
    [
        ("a int CONSTRAINT k UNIQUE, b int REFERENCES t (a)", "DROP b, DROP CONSTRAINT k"),
        ("a int CONSTRAINT k UNIQUE, b int REFERENCES t (a)", "DROP CONSTRAINT k, DROP b"),
        ("a int", "ADD b int, DROP a, ADD a text DEFAULT 'x'"),
        ("a int CHECK (a > 0) UNIQUE", "ADD b int DEFAULT 2, DROP a"),
        ("a int", "DROP a, ADD a int DEFAULT 5"),
        ("a int, b int", "ADD CHECK (b > 0), DROP b, ADD b int DEFAULT 1"),
        ("a int, b int", "ADD CHECK (b > 0), DROP b, ADD b int DEFAULT 0"),
        ("a int, b int", "ADD IF NOT EXISTS b int, ALTER b SET DEFAULT 4, ALTER b DROP DEFAULT"),
        ("a int, b int", "ADD UNIQUE (a), DROP b, ADD b int REFERENCES t (a)"),
        ("a int, b int", "ALTER a SET NOT NULL, ALTER a DROP NOT NULL"),
    ],
)
def test_alter_table_drops_first(pair: Pair, columns: str, operations: str) -> None:
    pair.compare(f"CREATE TABLE t ({columns}); INSERT INTO t (a) VALUES (1)")
    pair.compare("CREATE VIEW v AS SELECT count(*) FROM t")
    pair.compare(f"ALTER TABLE t {operations}")
    pair.compare("INSERT INTO t DEFAULT VALUES")
    pair.compare("SELECT * FROM v")
    pair.compare("SELECT * FROM t")
