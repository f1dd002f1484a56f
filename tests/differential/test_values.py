"""Never a different value: templates, spellings, character classes and set-returning functions."""

import random
from collections import Counter

import pytest
from pair import Pair, Refusal, ask
from test_random import SEEDS

READ = {
    "YYYY": ["2026", "1999", "987", "20261", "0"],
    "YYY": ["026", "519", "520", "2026"],
    "YY": ["26", "69", "70", "202", "0", "2026"],
    "Y": ["6", "26"],
    "MM": ["03", "3", "12", "00", "13"],
    "Mon": ["Mar", "DEC", "March"],
    "MONTH": ["march", "December", "May"],
    "DD": ["03", "3", "18", "31", "00"],
    "Dy": ["Tue", "sun"],
    "Day": ["Tuesday", "Sunday"],
    "HH24": ["14", "4", "00", "24"],
    "HH12": ["12", "02", "13"],
    "MI": ["05", "5", "59"],
    "SS": ["07", "7", "60"],
    "MS": ["5", "05", "123", "0123"],
    "US": ["5", "000123", "123456"],
    "AM": ["am", "PM"],
    "P.M.": ["a.m.", "P.M."],
}
WRITE = [
    "YYYY",
    "Y,YYY",
    "YYY",
    "YY",
    "Y",
    "IYYY",
    "IYY",
    "I",
    "BC",
    "a.d.",
    "MONTH",
    "Month",
    "mon",
    "MM",
    "DAY",
    "Day",
    "dy",
    "DDD",
    "IDDD",
    "DD",
    "D",
    "ID",
    "W",
    "WW",
    "IW",
    "CC",
    "J",
    "Q",
    "RM",
    "HH",
    "HH12",
    "HH24",
    "MI",
    "SS",
    "MS",
    "US",
    "FF1",
    "FF4",
    "SSSS",
    "SSSSS",
    "AM",
    "p.m.",
    "TZ",
    "tz",
    "TZH",
    "TZM",
    "OF",
    "of",
    "yyyy",
    "hh24",
    "Yyyy",
    "DAy",
    "FX",
]
BETWEEN_PARTS = [
    "",
    " ",
    "  ",
    "-",
    "/",
    ":",
    ", ",
    "x",
    "xx",
    '"T"',
    '"- "',
    '"1"',
    "é",
    " x",
    '\\"',
]
BETWEEN_VALUES = ["", " ", "  ", "-", "/", ":", ", ", "x", "T", " T", "é", "\u00a0", " - "]
INSTANTS = ["2026-03-08 07:05:09.0123", "0044-03-15 12:00 BC", "1999-12-31 23:59:59", "12021-01-03"]


def has_no_other_value(pair: Pair, sql: str) -> str:
    """Any refusal will do, but not an answer where PostgreSQL has none."""
    return "refused" if isinstance(ask(pair.daybook, sql), Refusal) else pair.compare(sql)


@pytest.mark.parametrize("seed", SEEDS)
def test_templates_read_alike(pair: Pair, seed: int) -> None:
    draw, outcomes = random.Random(seed), Counter[str]()
    for _ in range(400):
        text, template = draw.choice(["", "", " "]), draw.choice(["", "", "", " ", "x"])
        for pattern in draw.sample(sorted(READ), draw.randint(1, 4)):
            between = draw.choice(BETWEEN_PARTS)
            template += draw.choice(["", "", "", "FM"]) + pattern + between
            text += draw.choice(READ[pattern])
            text += draw.choice([between.replace('"', ""), draw.choice(BETWEEN_VALUES)])
        function = draw.choice(["to_date", "to_timestamp"])
        outcomes[has_no_other_value(pair, f"SELECT {function}('{text}', '{template}')")] += 1
    assert outcomes["answered"] > outcomes.total() / 4


@pytest.mark.parametrize("seed", SEEDS)
def test_templates_write_alike(pair: Pair, seed: int) -> None:
    draw = random.Random(seed)
    pair.compare(f"SET TIME ZONE '{draw.choice(['America/St_Johns', 'Asia/Kolkata', 'UTC'])}'")
    for _ in range(300):
        template = "".join(
            draw.choice(["", "", "FM", "fm"])
            + draw.choice(WRITE)
            + draw.choice(["", "", "", "TH", "th", "SP", "sp", "THSP"])
            + draw.choice(BETWEEN_PARTS)
            for _ in range(draw.randint(1, 3))
        )
        value = f"{draw.choice(['timestamp', 'timestamptz', 'date'])} '{draw.choice(INSTANTS)}'"
        pair.compare(f"SELECT to_char({value}, '{template}')", may_refuse=True)


@pytest.mark.parametrize("seed", SEEDS)
def test_set_returning_functions_give_the_same_rows(pair: Pair, seed: int) -> None:
    draw = random.Random(seed)
    rows = "(VALUES (1, 2, '[3,4]'::jsonb), (1, 3, '[]'), (2, 0, '[5]'), (3, 1, NULL)) v(a, n, j)"
    sets = ["generate_series(1, n)", "jsonb_array_elements(j)::int", "unnest(ARRAY[n, a, n])"]
    for _ in range(100):
        first, second = draw.choice(sets), draw.choice([*sets, "n + 1", "count(*) OVER ()"])
        # Each order decides which row DISTINCT ON keeps, and which values LIMIT does.
        distinct, order = draw.choice(
            [
                ("", ""),
                ("", "ORDER BY a, n LIMIT 3"),
                ("", "ORDER BY x DESC, y, a LIMIT 4 OFFSET 1"),
                ("", "ORDER BY a FETCH FIRST 1 ROW WITH TIES"),
                ("DISTINCT", "ORDER BY a"),
                ("DISTINCT ON (a)", "ORDER BY a, n"),
                ("DISTINCT ON (a)", "ORDER BY a DESC, n LIMIT 3"),
                ("DISTINCT ON (a)", "ORDER BY a, x, y"),
                ("DISTINCT ON (a, n)", ""),
                ("DISTINCT ON (x)", "ORDER BY x, a, y"),
            ]
        )
        group = draw.choice(["", "", "GROUP BY a, n, j", "GROUP BY a, n, j, x"])
        sql = f"SELECT {distinct} a, {first} AS x, {second} AS y FROM {rows} {group} {order}"
        pair.compare(sql, may_refuse=group.endswith("x"))


@pytest.mark.parametrize(
    "name",
    [
        r"\s",
        r"\S",
        r"\w",
        r"\W",
        r"\d",
        r"space",
        r"alpha",
        r"alnum",
        r"upper",
        r"lower",
        r"punct",
        r"cntrl",
        r"print",
        r"blank",
        r"word",
    ],
)
def test_character_classes_agree(pair: Pair, name: str) -> None:
    """Over the blocks that no recent release of Unicode has added to or regraded."""
    pattern = name if name.startswith("\\") else f"[[:{name}:]]"
    for first, last in [
        (1, 0x362),
        (0x370, 0x5F4),
        (0x621, 0x6FF),
        (0x2000, 0x20BF),
        (0x3000, 0x30FF),
    ]:
        matches = f"generate_series({first}, {last}) n WHERE chr(n) ~ '{pattern}'"
        ours, theirs = (
            {row[0] for row in db.execute(f"SELECT to_hex(n) FROM {matches}".encode())}
            for db in (pair.daybook, pair.postgres)
        )
        assert ours ^ theirs == set()


def test_operators_need_no_spaces(pair: Pair) -> None:
    for operator in ["<", ">", "=", "<=", ">=", "<>", "+", "-", "*", "/", "<<", ">>"]:
        for sign in ["-", "+", "-+", "+-"]:
            if operator + sign[0] != "--":
                pair.compare(f"SELECT x{operator}{sign}2 FROM (VALUES (-2), (7)) v(x)")


@pytest.mark.parametrize(
    "expression",
    [
        "interval(0) '1.678 sec'",
        "interval '1.678 sec' second(1)",
        "interval '1.678' second",
        "interval day '1'",
        "interval hour to minute '1:30'",
        "'1.678 sec'::interval(1)",
        "timestamp(0) '2026-03-03 14:05:00.678'",
        "time(1) '14:05:00.678'",
        "numeric(3,1) '1.678'",
        "varchar(2) 'abc'",
        "char 'abc'",
        r"""'\101'::"char" """,
        r"""'\101'::text::"char" """,
        r"""'\1'::"char" """,
        r"""'\000'::"char" """,
        """'é'::"char" """,
        "1 'one'",
    ],
)
def test_a_spelling_is_refused_or_means_the_same(pair: Pair, expression: str) -> None:
    has_no_other_value(pair, f"SELECT {expression}")
