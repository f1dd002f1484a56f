"""Each role gets just the rows that today's policies give it, by every way to read or repeat (P14, P79, P181).

Steps: random policies meet random changes of types, names, indexes, lookups, memberships and the horizon.
After each, both roles read by every route, and come back to their cursors and requests. A model judges the rows.
Expected: a new read gives exactly the model's rows. A cursor or a repeat gives its first rows only if the model
still admits them all, and is refused only if something has changed that it may have relied on.
CONTROL=1 changes only rows. DAYBOOK_SEEDS=first:end picks other seeds.
"""

import json
import os
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field, replace
from random import Random
from typing import NamedTuple

import psycopg
from rig import Cluster, run

SEEDS = range(*map(int, os.environ.get("DAYBOOK_SEEDS", "0:6").split(":")))
STEPS, ROLES = 30, ["ann", "bob"]


class Row(NamedTuple):
    id: int
    #: No other version has it.
    mark: int
    shop: int
    dose: int


@dataclass(frozen=True)
class World:
    """All that a policy goes by."""

    staff: frozenset[tuple[str, int]] = frozenset()
    auditors: frozenset[str] = frozenset()
    readers: frozenset[str] = frozenset(ROLES)
    is_decimal: bool = False
    policies: tuple["Policy", ...] = ()

    def shown(self, role: str, rows: Iterable[Row]) -> list[int] | str:
        own = {"PUBLIC", role, "auditors" * (role in self.auditors)}

        def tests(kind: str, row: Row) -> Iterator[bool]:
            return (
                it.test(self, role, row) for it in self.policies if it.kind == kind and it.to in own
            )

        passing = (
            it for it in rows if any(tests("PERMISSIVE", it)) and all(tests("RESTRICTIVE", it))
        )
        return sorted(it.mark for it in passing) if role in self.readers else "42501"


Test = Callable[[World, str, Row], bool]


class Policy(NamedTuple):
    kind: str
    to: str
    sql: str
    test: Test


TERMS: list[tuple[str, Test]] = [
    (
        "shop IN (SELECT at FROM {staff} WHERE who = current_user)",
        lambda world, role, row: (role, row.shop) in world.staff,
    ),
    (
        "EXISTS (SELECT FROM {staff} WHERE at = shop AND who <> current_user)",
        lambda world, role, row: any(who != role and at == row.shop for who, at in world.staff),
    ),
    ("{dose} / 2 = 1", lambda world, _, row: row.dose in ([2] if world.is_decimal else [2, 3])),
    ("{dose}::text = '1'", lambda world, _, row: row.dose == 1 and not world.is_decimal),
    ("pg_has_role('auditors', 'MEMBER')", lambda world, role, _: role in world.auditors),
    ("shop = 1", lambda _, __, row: row.shop == 1),
]


def condition(rng: Random, depth: int = 2) -> tuple[str, Test]:
    if depth == 0 or rng.random() < 0.3:
        return rng.choice(TERMS)
    (left, one), (right, other) = condition(rng, depth - 1), condition(rng, depth - 1)
    return rng.choice(
        [
            (f"(NOT {left})", lambda *it: not one(*it)),
            (f"({left} OR {right})", lambda *it: one(*it) or other(*it)),
            (f"({left} AND NOT {right})", lambda *it: one(*it) and not other(*it)),
        ]
    )


def ask(db: psycopg.Connection, sql: str) -> list[int] | str:
    """The marks in every result, or the error's code."""
    try:
        if sql.startswith("COPY"):
            with db.cursor().copy(sql) as copy:
                return sorted(int(mark) for (mark,) in copy.rows())
        cursor, rows = db.execute(sql, prepare=False), []
        while True:
            rows += cursor.fetchall() if cursor.description else []
            if not cursor.nextset():
                break
        rows = json.loads(rows[0][0])["answer"]["rows"] if "receipt" in sql else rows
        return sorted(int(mark) for (mark,) in rows)
    except psycopg.DatabaseError as error:
        db.execute("ROLLBACK")
        return str(error.sqlstate)


@dataclass
class Kept:
    """A request or a cursor that a role will come back to."""

    role: str
    sql: str
    rows: list[Row]
    #: A cursor keeps the lookups that it began with.
    staff: frozenset[tuple[str, int]] | None
    may_be_refused: bool = False


@dataclass
class Story:
    rng: Random
    admin: psycopg.Connection
    world: World = World()
    names: dict[str, str] = field(
        default_factory=lambda: {it: it for it in ["rx", "staff", "dose"]}
    )
    versions: list[Row] = field(default_factory=list)
    rows: dict[int, Row] = field(default_factory=dict)
    #: Retained positions, each with the table's name and rows.
    past: list[tuple[int, str, set[Row]]] = field(default_factory=list)
    told: list[str] = field(default_factory=list)

    def do(self, sql: str) -> None:
        self.told.append(sql.format(**self.names))
        self.admin.execute(self.told[-1], prepare=False)

    def note_position(self) -> None:
        position = int(self.admin.info.parameter_status("daybook.position") or "")
        self.past.append((position, self.names["rx"], set(self.rows.values())))

    def write_rows(self, before: str = "") -> None:
        for key in self.rng.sample(range(10), 5):
            self.rows[key] = Row(
                key, len(self.versions), self.rng.randrange(3), self.rng.randrange(4)
            )
            self.versions.append(self.rows[key])
        self.do(f"""{before}INSERT INTO {{rx}} VALUES {", ".join(str(tuple(it)) for it in self.versions[-5:])}
            ON CONFLICT (id) DO UPDATE SET mark = excluded.mark, shop = excluded.shop, {{dose}} = excluded.{{dose}}""")

    def toggle_other_grant(self) -> None:
        self.do(
            self.rng.choice(
                ["GRANT SELECT ON visit TO PUBLIC", "REVOKE SELECT ON visit FROM PUBLIC"]
            )
        )

    def reload_rows(self) -> None:
        self.rows.clear()
        self.write_rows("TRUNCATE {rx}; ")

    def write_staff(self) -> None:
        staff = sorted({(self.rng.choice(ROLES), self.rng.randrange(3)) for _ in range(3)})
        self.world = replace(self.world, staff=frozenset(staff))
        emptying = self.rng.choice(["TRUNCATE", "DELETE FROM"])
        self.do(f"{emptying} {{staff}}; INSERT INTO {{staff}} VALUES {', '.join(map(str, staff))}")

    def put_policies(self, policies: Iterable[Policy], between: str = "") -> None:
        drops = [f"DROP POLICY p{n} ON {{rx}}" for n in range(len(self.world.policies))]
        self.world = replace(self.world, policies=tuple(policies))
        made = [
            f"CREATE POLICY p{n} ON {{rx}} AS {it.kind} TO {it.to} USING ({it.sql})"
            for n, it in enumerate(self.world.policies)
        ]
        self.do("; ".join([*drops, between, *made]))

    def write_policies(self) -> None:
        kinds = ["PERMISSIVE", "PERMISSIVE", "RESTRICTIVE"][: self.rng.randint(1, 3)]
        roles = ["PUBLIC", *self.rng.choices([*ROLES, "auditors"], k=2)]
        self.put_policies(
            Policy(*it, *condition(self.rng)) for it in zip(kinds, roles, strict=False)
        )

    def change_type(self) -> None:
        self.world = replace(
            self.world, is_decimal=self.world.is_decimal or self.rng.random() < 0.6
        )
        wider = "numeric(30, 2)" if self.world.is_decimal else "bigint"
        self.put_policies(self.world.policies, f"ALTER TABLE {{rx}} ALTER {{dose}} TYPE {wider}")

    def rename(self) -> None:
        old = self.rng.choice(list(self.names))
        new = f"{old}{len(self.told)}"
        self.do(
            f"ALTER TABLE {'{rx} RENAME {dose}' if old == 'dose' else '{' + old + '} RENAME'} TO {new}"
        )
        self.names[old] = new

    def change_index(self) -> None:
        name, on = self.rng.choice(
            [("a", "{staff} (who)"), ("b", "{staff} (at)"), ("c", "{rx} (shop)")]
        )
        self.do(f"DROP INDEX IF EXISTS {name}")
        if self.rng.random() < 0.5:
            self.do(f"CREATE INDEX {name} ON {on}")

    def toggle_membership(self) -> None:
        role = self.rng.choice(ROLES)
        self.do(
            f"{'REVOKE auditors FROM' if role in self.world.auditors else 'GRANT auditors TO'} {role}"
        )
        self.world = replace(self.world, auditors=self.world.auditors ^ {role})

    def toggle_grant(self) -> None:
        self.do(
            "REVOKE ALL ON {rx} FROM bob"
            if "bob" in self.world.readers
            else "GRANT ALL ON {rx} TO bob"
        )
        self.world = replace(self.world, readers=self.world.readers ^ {"bob"})

    def expire(self) -> None:
        del self.past[: self.rng.randrange(len(self.past))]
        self.do(f"CALL daybook.advance_horizon({self.past[0][0]})")

    def change(self) -> bool:
        """Returns whether an answer may have relied on what has changed."""
        harmless = [self.write_rows, self.reload_rows, self.toggle_other_grant]
        others = [self.write_staff, self.write_policies, self.change_type, self.rename]
        others += [self.change_index, self.toggle_membership, self.toggle_grant, self.expire]
        change = self.rng.choice(harmless + others * (os.environ.get("CONTROL") != "1"))
        change()
        self.note_position()
        return change in others

    def queries(self) -> Iterator[tuple[str, set[Row]]]:
        """Each with the versions that it would show under no policy."""
        (at, name, then), (now, rx, rows) = self.rng.choice(self.past), self.past[-1]
        yield f"SELECT mark FROM {rx}", rows
        yield f"SELECT mark FROM {rx} WHERE id = 3", {it for it in rows if it.id == 3}
        yield f"SELECT mark FROM {rx} WHERE shop = 1", {it for it in rows if it.shop == 1}
        yield f"SELECT mark FROM {name} AS OF POSITION {at}", then
        yield (
            f"SELECT mark FROM {name} AS OF POSITION {at} WHERE shop = 1",
            {it for it in then if it.shop == 1},
        )
        since = set().union(*(rows for position, _, rows in self.past if position >= at))
        yield f"SELECT DISTINCT mark FROM history('{rx}', {at}) WHERE _op <> 'delete'", since
        yield (
            f"SELECT mark FROM diff('{rx}', {at}, {now}) WHERE _op <> 'delete'",
            rows - then,
        )

    def routes(self) -> Iterator[tuple[str, set[Row]]]:
        for sql, rows in self.queries():
            yield sql, rows
            wrapper = ["COPY ({}) TO STDOUT", "SELECT daybook.receipt($${}$$, NULL, NULL)"]
            yield self.rng.choice(wrapper).format(sql), rows
        yield f"BEGIN; DELETE FROM {self.names['rx']} RETURNING mark; ROLLBACK", self.past[-1][2]


SCHEMA = """CREATE ROLE auditors; CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE ROLE bob LOGIN PASSWORD 'pw';
    CREATE TABLE rx (id int PRIMARY KEY, mark int, shop int, dose int); CREATE TABLE staff (who text, at int);
    CREATE TABLE visit (n int); CREATE INDEX a ON staff (who); CREATE INDEX b ON staff (at);
    GRANT ALL ON rx, staff TO ann, bob; GRANT INSERT ON visit TO ann, bob; ALTER TABLE rx ENABLE ROW LEVEL SECURITY"""
REQUEST = "BEGIN; SET LOCAL daybook.request_id = '{}'; INSERT INTO visit VALUES (1); {}; COMMIT"


def keep(story: Story, role: str, db: psycopg.Connection, name: str) -> Iterator[Kept]:
    rng, world = story.rng, story.world
    for is_cursor in [False, True] * (role in world.readers):
        choices = story.queries() if is_cursor else story.routes()
        sql, rows = rng.choice([it for it in choices if not it[0].startswith("COPY")])
        marks = world.shown(role, rows)
        if is_cursor:
            db.execute(f"DECLARE {name} CURSOR WITH HOLD FOR {sql}")
            sql = f"FETCH ALL {name}"
        else:
            sql = REQUEST.format(
                name, sql.replace("BEGIN", "SAVEPOINT s").replace("BACK", "BACK TO s")
            )
            assert (first := ask(db, sql)) == marks, (sql, first)
        shown = [it for it in rows if it.mark in marks]
        yield Kept(role, sql, shown, world.staff if is_cursor else None)


def tell(c: Cluster, seed: int, reached: Counter[str]) -> Iterator[str]:
    story, kept = Story(Random(seed), c.connect()), []
    story.do(SCHEMA)
    for start in (story.write_rows, story.write_staff, story.write_policies, story.note_position):
        start()
    sessions = {role: c.connect(user=role, password="pw") for role in ROLES}
    for step in range(STEPS):
        if story.change():
            kept = [replace(it, may_be_refused=True) for it in kept]
        where = f"seed {seed}, after {story.told[-1]:.60}:"
        for it in [it for it in kept if story.rng.random() < 0.5]:
            first = sorted(row.mark for row in it.rows)
            world = story.world if it.staff is None else replace(story.world, staff=it.staff)
            right = [first] * (world.shown(it.role, it.rows) == first)
            right += ["40003" if it.staff is None else "42501"] * it.may_be_refused
            if (got := ask(sessions[it.role], it.sql)) not in right:
                yield f"{where} {it.role}'s {it.sql} gave {got}, not one of {right}"
            reached[got if isinstance(got, str) else it.sql[:5] * bool(got)] += 1
            if it.staff is not None or isinstance(got, str):
                kept.remove(it)
        for role, db in sessions.items():
            for sql, rows in story.routes():
                if (got := ask(db, sql)) != (right := story.world.shown(role, rows)):
                    yield f"{where} {role}'s {sql} gave {got}, not {right}"
                    return
            kept += keep(story, role, db, f"k{step}")


def check() -> list[str]:
    wrong, reached = [], Counter[str]()
    for seed in SEEDS:
        with Cluster() as c:
            wrong += tell(c, seed, reached)
    print(dict(reached))
    wanted = ["BEGIN", "FETCH"] + ["40003", "42501"] * (os.environ.get("CONTROL") != "1")
    return wrong + [f"no late answer was {it}" for it in wanted if not reached[it]]


run(check)
