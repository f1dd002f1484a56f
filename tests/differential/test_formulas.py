"""What is computed from a row and stored: the stories of formulas.sql, and random ones."""

import os
import re
from pathlib import Path
from random import Random

import pytest
from pair import Pair, Refusal, ask
from roles import Pairs, tell

FIRST, END = map(int, os.environ.get("DAYBOOK_SEEDS", "0:4").split(":"))
STORIES = Path(__file__).with_name("formulas.sql").read_text().split("\n\n")[1:]
COLUMNS = "(id int PRIMARY KEY, k int, a int, name text, live bool, doc jsonb)"
ROWS = """SELECT g, g % 97, nullif(g % 13 - 3, 9), nullif(chr(65 + g % 2 * 32) || g % 89, 'a1'),
    nullif(g % 7, 1) = 0, ('{"x": ' || g % 83 || '}')::jsonb FROM generate_series(1, 1500) g"""
PARTS = ["k", "k, a", "lower(name)", "(k + a)", "a, (doc ->> 'x')", "coalesce(a, k)"]


@pytest.mark.parametrize("story", STORIES, ids=lambda story: story.splitlines()[0][3:])
def test_a_story(pairs: Pairs, story: str) -> None:
    tell(pairs, story)


def predicate(random: Random) -> str:
    pick, (m, n) = random.choice, random.sample(range(-2, 4), 2)
    if random.random() < 0.2:
        return f"({predicate(random)} {pick(['AND', 'OR'])} {predicate(random)})"
    op, negation = pick(["=", "<>", "<", "<=", ">", ">="]), pick(["", "NOT"])
    return pick(
        [
            f"a {op} {n}",
            f"{n} {op} a",
            f"a {negation} IN ({m}, {n}{pick(['', '', ', NULL'])})",
            f"{pick(['a', 'name', 'live'])} IS {negation} NULL",
            pick([f"{negation} live", f"live {op} {pick(['true', 'false'])}"]),
        ]
    )


def lookup(random: Random) -> str:
    n = random.randrange(80)
    return random.choice(
        [
            f"k = {n}",
            f"k BETWEEN {n} AND {n + 1}",
            f"lower(name) = 'a{n}'",
            f"lower(name) LIKE 'a{n}%'",
            f"k + a = {n}",
            f"k + a IN ({n}, {n + 1})",
            f"a = {n % 3} AND doc ->> 'x' = '{n}'",
            f"coalesce(a, k) > {n + 9}",
            "lower(name) IS NULL",
        ]
    )


def indexes_used(pair: Pair, query: str) -> int:
    return len(re.findall(r"t_\w+_idx", str(ask(pair.daybook, f"EXPLAIN {query}"))))


@pytest.mark.parametrize("seed", range(FIRST, END))
def test_random_statements_over_random_indexes(pair: Pair, seed: int) -> None:
    random, used = Random(seed), 0
    predicates = ["true", *(predicate(random) for _ in range(12))]
    pair.compare(f"CREATE TABLE t {COLUMNS}; INSERT INTO t {ROWS}")
    for where in predicates:
        for parts in random.sample(PARTS, 1 if where == "true" else 3):
            pair.compare(f"CREATE INDEX ON t ({parts}) WHERE {where}")
    for _ in range(400):
        rule = random.choice([predicate(random), random.choice(predicates)])
        where = " AND ".join(random.sample([rule, lookup(random)], 2))
        join = f"SELECT g, id FROM generate_series(1, 3) g {random.choice(['', 'LEFT'])} JOIN t"
        for query in [
            f"SELECT * FROM t WHERE {where}",
            f"SELECT id FROM t WHERE {where} OR k = 1 AND {predicate(random)}",
            f"SELECT min(k), max(k) FROM t WHERE {rule}",
            f"SELECT id FROM t WHERE {rule} ORDER BY k DESC, id LIMIT 3 -- ordered",
            f"{join} ON {random.choice(['k', 'k + a', 'a'])} = g AND {rule}",
        ]:
            assert pair.compare(query) == "answered"
            used += indexes_used(pair, query)
        change = random.choice(["a = a + 1", "a = -a", "live = NOT live", "name = 'A' || k"])
        rows = random.choice([where, f"id = {random.randrange(1500)}"])
        pair.compare(f"UPDATE t SET {change} WHERE {rows}")
    assert used > 400


@pytest.mark.parametrize("seed", range(FIRST, END))
def test_an_index_neither_hides_an_error_nor_adds_one(pair: Pair, seed: int) -> None:
    random, used, failed = Random(seed), 0, 0
    for table in ["t", "bare"]:
        pair.compare(f"CREATE TABLE {table} {COLUMNS}; INSERT INTO {table} {ROWS}")
    for index in ["((k / a)) WHERE a <> 0", "((k + a))", "(k) WHERE a + 1 <> 1 AND 9 / a > 1"]:
        pair.compare(f"CREATE INDEX ON t {index}")
    tests = ["k / a = 40", "a <> 0", "a + 1 <> 1", "9 / a > 1", "k + a = 5", "k = 5", "9 / k > 0"]
    for _ in range(300):
        where = " AND ".join(random.sample(tests, random.randint(1, 4)))
        other = random.choice(["", "", " JOIN generate_series(40, 41) g ON k / a = g"])
        query = f"SELECT id FROM @{other} WHERE {where}"
        indexed, bare = (ask(pair.daybook, query.replace("@", it)) for it in ["t", "bare"])
        assert indexed == bare, query
        used += indexes_used(pair, query.replace("@", "t"))
        failed += isinstance(bare, Refusal)
    assert used > 20 and failed > 20
