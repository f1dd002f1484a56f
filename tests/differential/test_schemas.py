"""Schemas, paths and their privileges: the stories of schemas.sql, and random ones."""

import os
import re
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from random import Random

import psycopg
import pytest
import servers
from pair import Pair, Refusal, ask

FIRST, END = map(int, os.environ.get("DAYBOOK_SEEDS", "0:6").split(":"))
STORIES = Path(__file__).with_name("schemas.sql").read_text().split("\n\n")[1:]
ROLES = ["ann", "bob"]
Pairs = dict[str, Pair]


@pytest.fixture
def pairs(tmp_path: Path) -> Iterator[Pairs]:
    """By role. The servers are new, since a story may even drop `public`."""
    with ExitStack() as stack:
        starts = (servers.daybook(tmp_path / "db"), servers.postgres())
        urls = [stack.enter_context(start) for start in starts]

        def connect(**login: str) -> Pair:
            infos = [psycopg.conninfo.make_conninfo(url, **login) for url in urls]
            return Pair(
                *(stack.enter_context(psycopg.connect(it, autocommit=True)) for it in infos)
            )

        admin = connect()
        for role in ROLES:
            admin.compare(f"CREATE ROLE {role} LOGIN PASSWORD 'a test'")
        yield {"admin": admin} | {role: connect(user=role, password="a test") for role in ROLES}


def compare(pair: Pair, sql: str, same_state: bool = True) -> bool:
    """Whether it was answered. `DB` stands for each server's database."""
    ours = ask(pair.daybook, sql.replace("DB", "daybook"))
    theirs = ask(pair.postgres, sql.replace("DB", "postgres"))
    report = f"{sql}\n  Daybook:    {ours}\n  PostgreSQL: {theirs}"
    if isinstance(ours, Refusal) and isinstance(theirs, Refusal):
        assert ours.state == theirs.state or not same_state, report
        return False
    assert ours == theirs, report
    return True


@pytest.mark.parametrize("story", STORIES, ids=lambda story: story.splitlines()[0][3:])
def test_a_story(pairs: Pairs, story: str) -> None:
    for line in story.splitlines()[1:]:
        role, sql = line.split("> ", 1) if line[:3] in ROLES else ("admin", line)
        assert compare(pairs[role], sql.removeprefix("?")) != sql.startswith("?"), line


def statement(random: Random, number: int) -> str:
    pick = random.choice

    def schema() -> str:
        return pick(["public", "a", "ann", '"B c"'])

    def name(names: str = "tu") -> str:
        return pick(["", f"{schema()}."]) + pick(names)

    path = ", ".join(random.sample([schema(), schema(), '"$user"', "public"], pick([1, 2, 3])))
    verb, word = pick([("GRANT", "TO"), ("GRANT", "TO"), ("REVOKE", "FROM")])
    grantee = f"{word} {pick([*ROLES, 'PUBLIC'])}"
    role = pick(["admin", *ROLES])
    return pick(
        [
            f"admin> CREATE SCHEMA {schema()}",
            f"admin> CREATE TABLE {name()} (n int)",
            f"admin> CREATE TABLE {name()} (n int)",
            f"admin> CREATE OR REPLACE VIEW {name('v')} AS TABLE {name()} UNION TABLE {name()}",
            f"admin> {verb} USAGE ON SCHEMA {schema()} {grantee}",
            f"admin> {verb} ALL ON ALL TABLES IN SCHEMA {schema()} {grantee}",
            f"admin> ALTER TABLE {name('tuv')} SET SCHEMA {schema()}",
            "admin> "
            + pick(
                [
                    f"ALTER SCHEMA {schema()} RENAME TO {schema()}",
                    f"ALTER TABLE {name()} RENAME TO {pick('tu')}",
                    f"DROP SCHEMA {schema()} {pick(['', 'CASCADE'])}",
                    f"DROP TABLE {name()}",
                ]
            ),
            f"{role}> SET search_path = {path}",
            f"{role}> SELECT current_schema, current_schemas(true)::text",
            *[f"{role}> INSERT INTO {name()} VALUES ({number})"] * 3,
            *[f"{role}> SELECT n FROM {name('tuv')}"] * 6,
        ]
    )


@pytest.mark.parametrize("seed", range(FIRST, END))
def test_random_statements(pairs: Pairs, seed: int) -> None:
    random, answered = Random(seed), 0
    for number in range(1000):
        role, sql = statement(random, number).split("> ")
        # A grant can reach a dropped schema, which PostgreSQL has forgotten.
        granted = re.search("(?:GRANT|REVOKE) .* SCHEMA (.*) (?:TO|FROM)", sql)
        if granted and not compare(pairs[role], f"SELECT '{granted[1]}'::regnamespace"):
            continue
        # Where two things are wrong with a statement, each server may tell of another.
        answered += compare(pairs[role], sql, same_state=False)
    assert answered > 250
