"""Random expressions whose values depend on the time zone, and rows near midnights and changes of clocks."""

from random import Random

ZONES = [
    *["UTC", "America/New_York", "Asia/Tokyo", "Europe/Paris", "America/Sao_Paulo", "CET"],
    *["Australia/Lord_Howe", "Pacific/Kiritimati", "Pacific/Pago_Pago", "5.5", "UTC+3"],
]
COLUMNS = "id int PRIMARY KEY, seen timestamptz, done timestamptz, wall timestamp, due date, span interval"
DAYS = ["2024-03-10", "2024-03-31", "2024-11-03", "2024-10-27", "2018-11-04", "2024-02-10"]
SPANS = [
    "1 day",
    "1 month",
    "-1 day",
    "3 hours",
    "1 mon 21 days 02:30",
    "0",
    "-1 mon +1 day -01:00",
]

# A form's operands are named by their kinds. The first list of each kind has no operands.
FORMS = {
    "instant": (
        [
            "seen",
            "done",
            "TIMESTAMPTZ '{time}'",
            "'{time}'::timestamptz",
            "'{time}+02'::timestamptz",
        ],
        [
            *["({instant} + {interval})", "({instant} - {interval})", "({interval} + {instant})"],
            *["{local}::timestamptz", "CAST({date} AS timestamptz)", "coalesce({date}, {instant})"],
            *["date_trunc('day', {instant})", "date_trunc('month', {date})"],
            *["greatest({instant}, {local})", "CASE WHEN {test} THEN {date} ELSE {instant} END"],
            *["make_timestamptz(2024, 3, 10, 2, 30, 0)", "({local} AT TIME ZONE 'Asia/Kolkata')"],
        ],
    ),
    "local": (
        ["wall", "TIMESTAMP '{time}'"],
        [
            "{instant}::timestamp",
            "({date} + {interval})",
            "({instant} AT TIME ZONE 'Asia/Kolkata')",
        ],
    ),
    "date": (["due", "DATE '{day}'"], ["{instant}::date", "date({instant})", "({date} + 1)"]),
    "interval": (
        ["span", "INTERVAL '{span}'", "(2 * INTERVAL '5 hours')"],
        ["({instant} - {instant})", "age({instant}, {instant})"],
    ),
    "test": (
        ["(seen >= '{time}')", "(seen::date <= due)", "(seen < due)", "(done > seen + '1 day')"],
        [
            *["({instant} < {instant})", "({instant} >= {date})", "({local} <= {instant})"],
            *["({date} = {date})", "({instant} BETWEEN {date} AND {local})"],
            *["({local} NOT BETWEEN {local} AND {instant})", "({instant} IN ({date}, {instant}))"],
            *["(extract(hour FROM {instant}) < 12)", "(date_part('dow', {instant}) > 0)"],
            *["(extract(epoch FROM {instant})::bigint % 7200 = 0)", "({instant}::time < '12:00')"],
            *["(to_char({instant}, 'DD HH24') < '10 12')", "({test} OR {test})"],
            # These hold at any moment, but only if both sides are in the same zone.
            "(current_date = localtimestamp::date AND localtime = now()::time AND {test})",
            "(age({local}::date::timestamp) IS NOT NULL AND age(seen) = age(seen::timestamp))",
        ],
    ),
}
# SQL has no way to name the zone in these.
UNNAMEABLE = [
    *["({instant}::text < '2024-03-10 12')", "(to_jsonb({instant}) ->> 0 < '2024-03-10T12')"],
    *["({local}::text::timestamptz < {instant})", "(extract(timezone FROM {instant}) > 0)"],
    *["(to_char({instant}, 'OF') < '+05')", "(concat({instant}) LIKE '%+00')"],
    "(to_timestamp('2024-03-10 12', 'YYYY-MM-DD HH24') < {instant})",
]
# Each has the columns `id` and `x`.
QUERIES = [
    "SELECT id, {instant} AS x FROM visit WHERE {test}",
    "SELECT id, {date} AS x FROM visit",
    "SELECT id, {interval} AS x FROM visit",
    "SELECT id, x FROM (SELECT id, seen::date, {local} AS x FROM visit) v WHERE seen > '{day}'",
    "SELECT count(*) AS id, seen::date AS x FROM visit WHERE {test} GROUP BY seen::date",
    "WITH v AS (SELECT id, {test} AS x FROM visit) SELECT * FROM v UNION ALL SELECT * FROM v",
    "SELECT id, (SELECT count(*) FROM visit WHERE {test} AND due < v.seen) AS x FROM visit v",
]
UNNAMEABLE_QUERIES = [
    "SELECT id, {unnameable} AS x FROM visit",
    "SELECT 1 AS id, jsonb_agg({instant} ORDER BY id) AS x FROM visit",
    "SELECT id, x FROM visit, generate_series(seen, seen + '50 hours', '1 day') x",
    "SELECT id, count(*) OVER (ORDER BY seen RANGE '1 day' PRECEDING) AS x FROM visit",
    "WITH v AS (SELECT id, due AS x FROM visit) SELECT * FROM v UNION SELECT id, seen FROM visit",
]


class Generator:
    def __init__(self, seed: int) -> None:
        self.random = Random(seed)

    def time(self) -> str:
        pick = self.random.choice
        return f"{pick(DAYS)} {self.random.randrange(24):02}:{pick(['00', '30'])}"

    def row(self, number: int) -> str:
        """The values of one row. They mean the same in every zone."""
        pick, day = self.random.choice, self.random.choice(DAYS)
        seen, done = (f"'{day} {self.random.randrange(24):02}:30+00'" for _ in range(2))
        wall = f"'{day} {pick([0, 1, 2, 2, 12, 23]):02}:30'"
        return f"({number}, {seen}, {done}, {wall}, '{day}', '{pick(SPANS)}')"

    def fill(self, form: str, depth: int = 2) -> str:
        """Puts a random expression in place of each `{kind}`."""
        start, found, rest = form.partition("{")
        if not found:
            return form
        kind, _, rest = rest.partition("}")
        return start + self.of_kind(kind, depth) + self.fill(rest, depth)

    def of_kind(self, kind: str, depth: int) -> str:
        pick = self.random.choice
        if kind == "unnameable":
            return self.fill(pick(UNNAMEABLE), 1)
        if kind not in FORMS:
            return {"time": self.time(), "day": pick(DAYS), "span": pick(SPANS)}[kind]
        leaves, branches = FORMS[kind]
        is_leaf = depth <= 0 or self.random.random() < 0.25
        return self.fill(pick(leaves if is_leaf else branches), depth - 1)
