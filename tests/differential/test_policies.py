"""The stories of policies.sql and privileges.sql, and random policies under random statements."""

import os
from pathlib import Path
from random import Random

import pytest
from roles import ROLES, Pairs, compare, tell

FIRST, END = map(int, os.environ.get("DAYBOOK_SEEDS", "0:6").split(":"))
STORIES = [
    story
    for name in ("policies.sql", "privileges.sql")
    for story in Path(__file__).with_name(name).read_text().split("\n\n")[1:]
]
SETUP = """
    CREATE TABLE rx (id int PRIMARY KEY, shop text, n int CHECK (n >= 0), note text);
    CREATE INDEX ON rx (shop, n);
    CREATE TABLE staff (who text PRIMARY KEY, shop text);
    INSERT INTO rx VALUES (1, 'ann', 1, 'a'), (2, 'ann', 2, 'b'), (3, 'bob', 3, 'c'),
        (4, 'bob', 4, 'd');
    INSERT INTO staff VALUES ('ann', 'ann'), ('bob', 'bob');
    GRANT ALL ON rx, staff TO PUBLIC;
    ALTER TABLE rx ENABLE ROW LEVEL SECURITY"""


@pytest.mark.parametrize("story", STORIES, ids=lambda story: story.splitlines()[0][3:])
def test_a_story(pairs: Pairs, story: str) -> None:
    assert compare(pairs["admin"], SETUP)
    tell(pairs, story)


def policy(random: Random) -> str:
    pick, name = random.choice, f"p{random.randrange(4)}"

    def test() -> str:
        return pick(
            [
                *["true", "shop = current_user"] * 2,
                f"n {pick('<>')} {random.randrange(6)}",
                "n % 2 = 0 OR shop IS NULL",
                "shop = (SELECT shop FROM staff WHERE who = current_user)",
                "shop IN (SELECT shop FROM staff WHERE who <= current_user)",
                "EXISTS (SELECT FROM staff WHERE who = rx.shop AND shop = current_user)",
            ]
        )

    command = pick(["ALL", "ALL", "ALL", "SELECT", "INSERT", "UPDATE", "DELETE"])
    using = f"USING ({test()})" * (command != "INSERT" and random.random() < 0.9)
    check = f"WITH CHECK ({test()})" * (command not in "SELECT DELETE" and random.random() < 0.6)
    return (
        f"DROP POLICY IF EXISTS {name} ON rx; CREATE POLICY {name} ON rx "
        f"AS {pick(['PERMISSIVE'] * 3 + ['RESTRICTIVE'])} FOR {command} "
        f"TO {pick([*ROLES, 'PUBLIC', 'PUBLIC', 'ann, bob'])} {using} {check}"
    )


def statement(random: Random) -> str:
    pick = random.choice

    def number() -> int:
        return random.randrange(9)

    shop = pick(["'ann'", "'bob'", "current_user", "NULL"])
    where = pick(["", "WHERE true", f"WHERE n > {number()}", *[f"WHERE id = {number()}"] * 3])
    change = pick(["n = (rx.n + 1) % 7", "n = rx.n + 1", f"n = {number()}", f"shop = {shop}"])
    returning = pick(["", "", "RETURNING *", "RETURNING 1"])
    conflict = pick(["DO NOTHING", "(id) DO NOTHING", f"(id) DO UPDATE SET {change}"])
    insert = f"INSERT INTO rx VALUES ({number()}, {shop}, {number()})"
    return pick(
        [
            f"SELECT * FROM rx {where} {pick(['', 'FOR UPDATE'])}",
            "SELECT who, count(id) FROM staff LEFT JOIN rx USING (shop) GROUP BY who",
            "SELECT id, (SELECT max(n) FROM rx other WHERE other.id < rx.id) FROM rx",
            *[f"{insert} {returning}", f"{insert} ON CONFLICT {conflict} {returning}"] * 2,
            *[f"UPDATE rx SET {change} {where} {returning}"] * 3,
            f"DELETE FROM rx {where} {returning}",
        ]
    )


@pytest.mark.parametrize("seed", range(FIRST, END))
def test_random_policies(pairs: Pairs, seed: int) -> None:
    random, admin, answered = Random(seed), pairs["admin"], 0
    assert compare(admin, SETUP)
    for _ in range(150):
        assert compare(admin, policy(random))
        who, shop = random.choices(ROLES, k=2)
        assert compare(admin, f"UPDATE staff SET shop = '{shop}' WHERE who = '{who}'")
        for _ in range(8):
            answered += compare(pairs[random.choice(ROLES)], statement(random))
        assert compare(admin, "SELECT * FROM rx")
    assert 600 < answered < 1150
