"""Random queries, writes and schema changes, with the tables compared as they go."""

import os
import random
import re
from collections import Counter

import pytest
from generator import TABLES, Generator
from pair import Pair

SEEDS = range(*map(int, os.environ.get("DAYBOOK_SEEDS", "0:12").split(":")))
STEPS = 200
COLUMNS = """
    SELECT table_name::text, column_name::text, data_type::text, is_nullable::text,
           character_maximum_length::int, numeric_precision::int, numeric_scale::int
    FROM information_schema.columns WHERE table_schema = 'public'"""


def would_cut_spaces(pair: Pair, sql: str) -> bool:
    """PostgreSQL then rewrites the rows. Daybook rewrites none, and refuses."""
    change = re.fullmatch(r"ALTER TABLE (\w+) ALTER COLUMN c_text TYPE varchar\((\d+)\)", sql)
    if not change:
        return False
    table, length = change.groups()
    cut = f"SELECT 1 FROM {table} WHERE length(c_text) > {length} AND c_text LIKE '% '"
    return bool(pair.postgres.execute(cut.encode()).fetchall())


@pytest.mark.parametrize("seed", SEEDS)
def test_random_statements_agree(pair: Pair, seed: int) -> None:
    generator = Generator(seed)
    outcomes = Counter(pair.compare(generator.create(table)) for table in TABLES)
    for step in range(1, STEPS + 1):
        for sql in generator.step():
            if would_cut_spaces(pair, sql):
                continue
            # Only widening a column is supported.
            outcomes[pair.compare(sql, may_refuse=" TYPE " in sql)] += 1
        if step % 10 == 0:
            for table in TABLES:
                pair.compare(f"SELECT * FROM {table}")
    pair.compare(COLUMNS)
    print(outcomes)
    assert outcomes["answered"] > outcomes.total() / 2


def test_operators_without_brackets_group_alike(pair: Pair) -> None:
    draw = random.Random(SEEDS.start)

    def chain(prefixes: list[str], infixes: str) -> str:
        """Of operands from 1 to 3, so that little overflows."""
        words = [draw.choice(prefixes), str(draw.randint(1, 3))]
        for _ in range(draw.randint(1, 4)):
            words += [draw.choice(infixes.split()), draw.choice(prefixes), str(draw.randint(1, 3))]
        return " ".join(words)

    for _ in range(500):
        pair.compare(f"SELECT {chain(['', '', '-', '+', '~', '@'], '+ - * / % & | # << >>')}")
        pair.compare(f"SELECT round(({chain(['', '-', '@'], '+ - * ^')})::numeric, 3) % 1000")
