"""No clause is accepted and ignored: each case of clauses.sql is refused, or does the same."""

from pathlib import Path

import pytest
from pair import Pair, Refusal, ask

TEXT = Path(__file__).with_name("clauses.sql").read_text()
SETUP, *CASES = [line for line in TEXT.splitlines() if line and not line.startswith("--")]
AFTERWARDS = [
    "SELECT * FROM t",
    "SELECT * FROM u",
    """SELECT table_name::text, column_name::text, data_type::text, is_nullable::text,
              is_identity::text, column_default IS NULL
       FROM information_schema.columns WHERE table_schema = 'public'""",
    "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public'",
    """SELECT conname, contype, condeferrable, convalidated, confdeltype, confmatchtype
       FROM pg_constraint WHERE connamespace = 'public'::regnamespace""",
]


@pytest.mark.parametrize("case", CASES)
def test_a_clause_is_refused_or_honoured(pair: Pair, case: str) -> None:
    pair.compare(SETUP)
    for sql in case.split("; "):
        if sql.startswith("?"):
            # Refused, but with another code than 0A000.
            answer = ask(pair.daybook, sql[1:])
            assert isinstance(answer, Refusal), answer
            break
        if pair.compare(sql, may_refuse=True) == "refused":
            break
    for db in (pair.daybook, pair.postgres):
        ask(db, "ROLLBACK")
    for sql in AFTERWARDS:
        pair.compare(sql)
