"""Seeded random statements, each of which has one right answer in PostgreSQL.

So LIMIT and row-counting windows come with a total order. And a statement can fail in only one
class of error, since which of two faults is met first depends on the plan.
"""

import random
from dataclasses import dataclass

# Each kind's column types, narrowest first, and values that fit the narrowest.
TYPES = {
    "int": ["smallint", "integer", "bigint"],
    "num": ["numeric(5,2)", "numeric(9,3)", "numeric(24,4)"],
    "text": ["varchar(4)", "varchar(9)", "text"],
    "char": ["char(3)"],
    "bool": ["boolean"],
    "date": ["date"],
    "time": ["timestamp"],
    "zoned": ["timestamptz"],
}
MOMENTS = ["'2026-03-08 02:30'", "'2026-11-01 01:30'", "'2026-03-03 23:59:59.9999995'"]
VALUES = {
    "int": ["0", "1", "2", "3", "-7", "2.5", "'4'", "32767", "(-32768)"],
    "num": ["0", "1.005", "-1.005", "2.5", "0.004", "999.99", "3", "1e1"],
    "text": ["''", "'a'", "'a '", "'A'", "'ab'", "'é'", "'b%'", "'abcd'"],
    "char": ["''", "'a'", "'a '", "'ab'", "'é'", "'abc   '"],
    "bool": ["true", "false", "'t'"],
    "date": ["'2026-03-08'", "'2024-02-29'", "'2026-11-01'", "'0001-01-01'"],
    "time": [*MOMENTS, "'2026-03-08'"],
    "zoned": [*MOMENTS, "'2026-11-01 05:30Z'", "'2026-11-01 01:30-05'"],
}
TOO_LARGE = {
    "int": ["32768", "2147483648", "9223372036854775808", "32767.5", "'x'"],
    "num": ["999.995", "1e6", "'1,5'"],
    "text": ["'abcde'", "'abcd  '", "'abcdefghijk'"],
    "char": ["'abcd'"],
    "date": ["'2026-02-29'"],
}
# What cannot fail.
FORMS = {
    "int": ["{} % 3", "{} / 2", "{}::numeric * 3", "abs({}::numeric)", "nullif({}, 1)"],
    "num": ["round({}, 1)", "{} * 1.5", "-{}", "trunc({})", "round({} / 3, 5)"],
    "text": ["upper({})", "{} || 'x'", "left({}, 1)", "coalesce({}, 'z')"],
    "char": ["{} || '.'", "length({})", "{}::text"],
    "bool": ["NOT {}", "{} IS TRUE"],
    "date": ["{} + 30", "{}::timestamptz", "extract(dow FROM {})"],
    "time": ["{}::timestamptz", "{} AT TIME ZONE 'America/New_York'", "{}::date"],
    "zoned": ["{} + interval '1 day'", "date_trunc('day', {})", "{}::date", "{}::text"],
}
AGGREGATES = {
    "int": ["sum", "avg", "min", "count", "stddev"],
    "num": ["sum", "avg", "max", "variance"],
    "bool": ["bool_and", "bool_or", "count"],
}
ZONES = ["UTC", "America/New_York", "Asia/Kolkata", "Australia/Lord_Howe"]
TABLES = ["t1", "t2", "t3"]
FRAMES = ["BETWEEN 1 PRECEDING AND 1 FOLLOWING", "UNBOUNDED PRECEDING", "CURRENT ROW"]


@dataclass(frozen=True)
class Column:
    name: str
    kind: str


class Generator:
    """Every table has `id`, `ref` and at most one column of each kind, named for it.

    It does not track which of those exist now, so some statements name one that does not.
    """

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.kinds = self.random.sample(list(TYPES), 4)
        self.last_id = 0

    def pick(self, *choices: str) -> str:
        return self.random.choice(choices)

    def maybe(self, text: str, chance: float = 0.5) -> str:
        return text if self.random.random() < chance else ""

    def column(self, *aliases: str) -> Column:
        kind = self.pick(*self.kinds)
        return Column(f"{self.pick(*aliases)}.c_{kind}" if aliases else f"c_{kind}", kind)

    def value(self, kind: str) -> str:
        return self.maybe("NULL", 0.15) or self.pick(*VALUES[kind])

    def expression(self, *aliases: str) -> str:
        column = self.column(*aliases)
        return self.pick("{}", *FORMS[column.kind]).format(column.name)

    def condition(self, *aliases: str, depth: int = 2) -> str:
        column, alias = self.column(*aliases), self.pick(*aliases)
        name, one, other = column.name, self.value(column.kind), self.value(column.kind)
        sign, negated = self.pick("=", "=", "<>", "<", ">="), self.maybe("NOT ", 0.3)
        inner, table = f"s{depth}", self.pick(*TABLES)
        forms = [
            f"{name} {sign} {one}",
            f"{name} {negated}IN ({one}, {other})",
            f"{name} {negated}BETWEEN {one} AND {other}",
            f"{name} IS {negated}DISTINCT FROM {one}",
            f"{name} IS {negated}NULL",
            f"{name} {sign} {alias}.c_{column.kind}",
            f"{alias}.id % 3 {sign} 1",
            f"{alias}.id {sign} {self.random.randint(0, self.last_id)}",
        ]
        if column.kind in ("text", "char"):
            forms.append(f"{name} {negated}LIKE " + self.pick("'a%'", "'a %'", "'_'"))
        if depth:
            left = self.condition(*aliases, depth=depth - 1)
            source = f"{table} {inner} WHERE {self.condition(inner, alias, depth=depth - 1)}"
            matching = f"{inner}.c_{column.kind}"
            forms += [
                f"({left} {self.pick('AND', 'OR')} {self.pick(*forms)})",
                f"{negated}EXISTS (SELECT 1 FROM {source} AND {matching} = {name})",
                f"{name} {negated}IN (SELECT {matching} FROM {source})",
                f"{name} {sign} {self.pick('ANY', 'ALL')} (SELECT {matching} FROM {source})",
                f"{alias}.id {sign} (SELECT count(*) FROM {source})",
            ]
        return self.pick(*forms)

    def aggregate(self, *aliases: str) -> str:
        column = self.column(*aliases)
        name = self.pick(*AGGREGATES.get(column.kind, ["min", "max", "count"]))
        return f"{name}({column.name})" + self.maybe(
            f" FILTER (WHERE {aliases[0]}.id % 2 = 0)", 0.2
        )

    def window(self) -> str:
        order = self.column("a").name + self.pick("", " DESC", " NULLS FIRST", " DESC NULLS LAST")
        over = self.maybe(f"PARTITION BY {self.column('a').name} ") + f"ORDER BY {order}"
        shown = self.column("a").name
        placed = self.pick("row_number()", "ntile(3)", f"lag({shown})", f"last_value({shown})")
        return self.pick(
            f"{self.pick('rank', 'dense_rank', 'cume_dist')}() OVER ({over})",
            f"{placed} OVER ({over}, a.id)",
            f"{self.aggregate('a')} OVER ({over}, a.id ROWS {self.pick(*FRAMES)})",
            f"{self.aggregate('a')} OVER ({over} GROUPS {self.pick(*FRAMES)})",
        )

    def query(self) -> str:
        one, other, key = self.pick(*TABLES), self.pick(*TABLES), self.column().name
        join = self.pick("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
        on = self.pick(f"a.{key} = b.{key}", "a.id = b.ref", "a.id = b.id")
        joined = f"{one} a {join} {other} b ON {on}" + self.maybe(f" AND {self.condition('b')}")
        where = self.maybe(f" WHERE {self.condition('a', 'b')}", 0.7)
        alone = f"{one} a WHERE {self.condition('a')}"
        shown, total = self.expression("a", "b"), self.aggregate("a", "b")
        page = f"LIMIT {self.pick('1', '4', 'ALL')} OFFSET {self.pick('0', '2')}"
        order = self.pick("", "DESC", "NULLS FIRST")
        combine = self.pick("UNION", "INTERSECT", "EXCEPT") + self.maybe(" ALL")
        # Of equal numbers with different scales, a set operation may keep either.
        member = "round(c_num, 9)" if key == "c_num" else key
        return self.pick(
            f"SELECT a.id, b.id, {shown} FROM {joined}{where}",
            f"SELECT {shown}, {total} FROM {joined}{where} GROUP BY 1"
            + self.maybe(" HAVING count(*) > 1"),
            f"SELECT {total}, count(DISTINCT b.{key}) FROM {joined}{where}",
            f"SELECT a.id, {self.window()}, {self.window()} FROM {alone}",
            f"SELECT * FROM {alone} ORDER BY {key} {order}, id {page} -- ordered",
            f"SELECT DISTINCT ON ({key}) * FROM {alone} ORDER BY {key} {order}, id -- ordered",
            f"SELECT id, {member} FROM {alone} {combine} SELECT ref, {member} FROM {other}",
            f"SELECT a.id, (SELECT {self.aggregate('b')} FROM {other} b WHERE {on}) FROM {alone}",
            f"WITH a AS (SELECT * FROM {alone}) SELECT * FROM a {join} {other} b USING ({key})",
        )

    def row(self, is_new: bool) -> str:
        self.last_id += is_new
        key = self.last_id if is_new else self.random.randint(1, self.last_id + 1)
        values = [self.maybe("DEFAULT", 0.1) or self.value(kind) for kind in self.kinds]
        return f"({key}, NULL, {', '.join(values)})"

    def write(self) -> str:
        table, other, column = self.pick(*TABLES), self.pick(*TABLES), self.column()
        name, kind = column.name, column.kind
        names = "id, ref, " + ", ".join(f"c_{each}" for each in self.kinds)
        insert = f"INSERT INTO {table} AS a ({names})"
        rows = ", ".join(self.row(is_new=True) for _ in range(self.random.randint(1, 3)))
        where, one = self.condition("a"), f"a.id = {self.random.randint(1, self.last_id)}"
        wrong = self.pick(*TOO_LARGE.get(kind, ["'x'"]))
        change = {"int": "{} + 16000", "num": "{} * 7.005", "text": "{} || 'xy'"}.get(kind, "{}")
        update = f"UPDATE {table} a SET"
        # PostgreSQL tests UNIQUE row by row, so no row may take a value that another is giving up.
        unset = "WHERE a.ref IS NULL AND"
        statement = self.pick(
            *[f"{insert} VALUES {rows}"] * 4,
            f"{insert} VALUES {self.row(is_new=False)}" + self.maybe(" ON CONFLICT DO NOTHING"),
            f"{insert} VALUES {self.row(is_new=False)} ON CONFLICT (id) DO UPDATE"
            f" SET {name} = excluded.{name} WHERE {self.condition('a', 'excluded')}",
            f"{insert} SELECT {names} FROM {other} a WHERE {where} AND id NOT IN"
            f" (SELECT id FROM {table}) ORDER BY id LIMIT 1",
            f"{update} {name} = {self.maybe('DEFAULT', 0.2) or self.value(kind)} WHERE {where}",
            f"{update} {name} = {change.format(name)} WHERE {one}",
            f"INSERT INTO {table} AS a (id, {name}) VALUES ({self.last_id}, {wrong})",
            f"{update} ref = (SELECT max(id) FROM t1 b WHERE b.id < a.id) {unset} ({where})",
            f"{update} ref = b.ref FROM {other} b {unset} a.id = b.id + 1",
            f"{update} (id, ref) = (-id, NULL) WHERE {one}",
            f"DELETE FROM {table} a WHERE {where} AND id % 2 = 0",
            f"DELETE FROM {table} a USING {other} b WHERE b.ref = a.id AND {where}",
        )
        return statement + self.maybe(f" RETURNING a.*, {self.expression('a')}")

    def definition(self, kind: str) -> str:
        default = self.maybe(f" DEFAULT {self.value(kind)}")
        return f"c_{kind} {self.pick(*TYPES[kind])}{default}"

    def create(self, table: str) -> str:
        key = self.pick("PRIMARY KEY", "PRIMARY KEY", "NOT NULL UNIQUE")
        action = self.pick("CASCADE", "SET NULL", "NO ACTION")
        link = "" if table == "t1" else f" REFERENCES t1 (id) ON DELETE {action} ON UPDATE {action}"
        columns = ", ".join(self.definition(kind) for kind in self.kinds)
        return f"CREATE TABLE {table} (id integer {key}, ref integer{link}, {columns})"

    def schema_change(self) -> list[str]:
        table, column = self.pick(*TABLES), self.column()
        name, kind, alter = column.name, column.kind, f"ALTER TABLE {table}"
        label = f"{table}_{self.pick('x', 'y')}"
        return self.random.choice(
            [
                [f"{alter} DROP COLUMN {name}", f"{alter} ADD COLUMN {self.definition(kind)}"],
                [f"{alter} ALTER COLUMN {name} TYPE {self.pick(*TYPES[kind])}"],
                [f"{alter} ALTER {name} SET DEFAULT {self.value(kind)}"],
                [f"{alter} ALTER {name} {self.pick('SET', 'DROP', 'DROP')} NOT NULL"],
                [f"{alter} ADD CONSTRAINT {label} CHECK ({self.condition(table, depth=0)})"],
                [f"{alter} ADD CONSTRAINT {label} UNIQUE ({name}, ref)"],
                [f"{alter} DROP CONSTRAINT {self.maybe('IF EXISTS ')}{label}"],
                [f"CREATE INDEX {label}_i ON {table} ({name} {self.maybe('DESC')}, ref)"],
                [f"CREATE INDEX IF NOT EXISTS {label}_i ON {table} ({name})"],
                [f"DROP INDEX {label}_i"],
                [
                    f"{alter} RENAME {name} TO moved",
                    f"SELECT * FROM {table}",
                    f"{alter} RENAME moved TO {name}",
                ],
                [f"CREATE VIEW v AS {self.query()}", "SELECT * FROM v", "DROP VIEW v"],
            ]
        )

    def step(self) -> list[str]:
        """A few statements that belong together."""
        draw = self.random.random()
        if draw < 0.4:
            return [self.query()]
        if draw < 0.8:
            return [self.write()]
        if draw < 0.93:
            return self.schema_change()
        if draw < 0.95:
            return [f"SET TIME ZONE '{self.pick(*ZONES)}'"]
        undo = self.pick("ROLLBACK TO s", "RELEASE s")
        ending = self.pick("COMMIT", "COMMIT", "ROLLBACK")
        return ["BEGIN", self.write(), "SAVEPOINT s", self.write(), undo, self.query(), ending]
