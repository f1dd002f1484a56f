"""Schemas, paths and their privileges: the stories of schemas.sql, and random ones."""

import os
import re
from pathlib import Path
from random import Random

import pytest
from roles import ROLES, Pairs, compare, tell

FIRST, END = map(int, os.environ.get("DAYBOOK_SEEDS", "0:6").split(":"))
STORIES = Path(__file__).with_name("schemas.sql").read_text().split("\n\n")[1:]


@pytest.mark.parametrize("story", STORIES, ids=lambda story: story.splitlines()[0][3:])
def test_a_story(pairs: Pairs, story: str) -> None:
    tell(pairs, story)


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
