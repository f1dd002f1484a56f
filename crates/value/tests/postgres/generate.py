"""Prints random expressions for record.sh. Usage: generate.py SEED COUNT"""

import json
import random
import sys
from collections.abc import Callable

rng = random.Random(int(sys.argv[1]))


def one(words: str) -> str:
    return rng.choice(words.split())


def digits(most: int) -> str:
    alphabet = one("0123456789 0123456789 09 05")
    return "".join(rng.choices(alphabet, k=rng.randint(1, most)))


def decimal(most: int) -> str:
    return rng.choice(["", "", "-"]) + digits(most) + rng.choice(["", "." + digits(most)])


def integer(bits: int) -> str:
    bound = 2 ** rng.choice([3, 3, 7, bits // 2, bits - 1])
    return str(rng.choice([-bound, bound - 1, *(rng.randrange(-bound, bound) for _ in range(6))]))


def day() -> str:
    year = rng.choice([2024, 2026, 2026, rng.randint(1970, 2060), rng.randint(1, 12000)])
    month, number = rng.choice([(3, 8), (11, 1), (1, 31), *[(rng.randint(1, 12), 0)] * 4])
    return f"{year:04}-{month:02}-{number or rng.randint(1, 29):02}"


def clock() -> str:
    hour = rng.choice([1, 2, rng.randint(0, 23)])
    fraction = rng.choice(["", "." + digits(7)])
    return f"{hour:02}:{rng.randint(0, 59):02}:{rng.randint(0, 59):02}{fraction}"


def interval() -> str:
    names = ["years", "months", "weeks", "days", "hours", "minutes", "seconds"]
    units = rng.sample(names, rng.randint(1, 3))
    return " ".join(f"{decimal(2)} {unit}" for unit in units)


def document(depth: int) -> object:
    size = range(rng.randint(0, 3))
    match rng.randint(0, 2 if depth else 0):
        case 1:
            return [document(depth - 1) for _ in size]
        case 2:
            return {one("a b aa"): document(depth - 1) for _ in size}
        case _:
            return rng.choice([None, True, False, 1, 1.0, -2.5, "a", "b", 'é"\n'])


def letters(alphabet: str, most: int) -> str:
    return "".join(rng.choices(alphabet, k=rng.randint(0, most)))


def era() -> str:
    return rng.choice([""] * 15 + [" BC"])


LITERALS: dict[str, Callable[[], str]] = {
    "int2": lambda: integer(16),
    "int4": lambda: integer(32),
    "int8": lambda: integer(64),
    "numeric": lambda: decimal(rng.choice([2, 5, 10, 25])),
    "float4": lambda: f"{decimal(5)}e{rng.randint(-8, 8)}",
    "float8": lambda: f"{decimal(10)}e{rng.randint(-20, 20)}",
    "text": lambda: letters("aabAé ,", 7),
    "varchar": lambda: letters("ab ", 3),
    "char(3)": lambda: letters("ab ", 3),
    "bool": lambda: one("t f"),
    "date": lambda: day() + era(),
    "time": clock,
    "timestamp": lambda: f"{day()} {clock()}{era()}",
    "timestamptz": lambda: f"{day()} {clock()}{rng.choice(['', '', 'Z', '+05:30'])}{era()}",
    "interval": interval,
    "jsonb": lambda: json.dumps(document(2)),
}
NUMBERS = "int2 int4 int8 numeric numeric float4 float8"
TIMES = "date time timestamp timestamptz interval"
ALL = " ".join(LITERALS)
UNITS = "microseconds milliseconds second minute hour day week month quarter year decade century"
FIELDS = UNITS + " millennium epoch dow isodow doy isoyear julian timezone timezone_hour"
PATTERNS = "YYYY YY IYYY IW MM DD DDD D ID HH24 HH MI SS MS US Mon MONTH FMMonth Day dy am BC Q WW"
ZONES = "UTC Europe/Berlin Australia/Lord_Howe Asia/Kolkata PST UTC+3 -04:30"


def of(types: str) -> str:
    name = one(types)
    return f"'{LITERALS[name]()}'::{name}"


def small() -> str:
    return f"'{rng.randint(-4, 8)}'::int4"


def regex() -> str:
    atoms = "a a b é . [ab] [^a] (a|ab) (b) \\w \\s"
    return "".join(one(atoms) + rng.choice(["", "", "*", "+", "?"]) for _ in range(3))


def number_template() -> str:
    whole = one("9 999 0999 9,999 990 999,999,990 000")
    return rng.choice(["", "FM"]) + whole + rng.choice(["", ".9", ".99", ".00", ".0999"])


def aggregate() -> str:
    name = one(NUMBERS + " interval")
    items = ",".join(f'"{LITERALS[name]()}"' for _ in range(rng.randint(0, 5)))
    function = one("sum avg min max count variance var_pop stddev stddev_pop array_agg jsonb_agg")
    return f"{function}(x) FROM unnest('{{{items}}}'::{name}[]) x"


FORMS: list[Callable[[], str]] = [
    lambda: of(ALL),
    lambda: f"{of(ALL)}::{one(ALL + ' numeric(8,2) varchar(2) timestamp(1)')}",
    lambda: f"{of(NUMBERS)}::{one(NUMBERS + ' numeric(8,2) numeric(30,10)')}",
    lambda: f"{of(TIMES)}::{one(TIMES + ' timestamptz(0)')}",
    lambda: f"({of(ALL)} {one('= < || + -')} {of(ALL)})",
    lambda: f"({of(ALL)} {one('= < || + -')} '{LITERALS[one(ALL)]()}')",
    lambda: f"({of(NUMBERS)} {one('+ - * / % < =')} {of(NUMBERS)})",
    lambda: f"({of('numeric')} {one('+ - * / %')} {of('numeric')})",
    lambda: f"{one('abs round trunc ceil floor sign sqrt')}({of(NUMBERS)})",
    lambda: f"{one('round trunc')}({of('numeric int4')}, {small()})",
    lambda: f"{one('ln log')}({of('numeric')})",
    lambda: f"exp('{decimal(2)}'::numeric)",
    lambda: f"{one('power log')}('{decimal(2)}'::numeric, '{decimal(1)}'::numeric)",
    lambda: f"({of(TIMES)} {one('+ - <')} {of(TIMES + ' interval int2')})",
    lambda: f"({of('interval')} {one('* /')} '{decimal(2)}'::float8)",
    lambda: f"justify_{one('days hours interval')}({of('interval')})",
    lambda: f"age({of('date timestamp timestamptz')}, {of('date timestamp timestamptz')})",
    lambda: f"\"extract\"('{one(FIELDS)}', {of(TIMES)})",
    lambda: f"date_trunc('{one(UNITS)}', {of(TIMES)})",
    lambda: f"timezone('{one(ZONES)}', {of('timestamp timestamptz')})",
    lambda: f"to_char({of('date timestamp timestamptz')}, '{one(PATTERNS)} {one(PATTERNS)}')",
    lambda: f"to_char({of('numeric int4')}, '{number_template()}')",
    lambda: f"{one('left right repeat lpad rpad substr')}({of('text char(3)')}, {small()})",
    lambda: f"substr({of('text')}, {small()}, {small()})",
    lambda: f"split_part({of('text')}, '{letters('a,', 2)}', {small()})",
    lambda: f"{one('upper lower initcap length reverse md5 btrim')}({of('text char(3) varchar')})",
    lambda: f"({of('text char(3)')} {one('~~ ~~* !~~')} '{letters('ab%%_', 4)}')",
    lambda: f"({of('text')} {one('~ ~*')} '{regex()}')",
    lambda: f"regexp_replace({of('text')}, '{regex()}', '<\\&>', '{one('g i')}')",
    lambda: f"regexp_split_to_array({of('text')}, '{regex()}')",
    lambda: f"({of('jsonb')} {one('< = @> <@ ||')} {of('jsonb')})",
    lambda: f"({of('jsonb')} {one('-> ->> - ?')} {rng.choice([small(), repr(one('a b'))])})",
    lambda: f"({of('jsonb')} {one('#> #>> #-')} '{{{one('a 0 -1 a,b 0,a a,1')}}}')",
    lambda: f"jsonb_set({of('jsonb')}, '{{{one('a 0 -5 7 a,b 0,a')}}}', {of('jsonb')})",
    lambda: f"{one('to_jsonb to_json quote_literal concat')}({of(ALL)})",
    lambda: f"jsonb_{one('pretty strip_nulls typeof array_length')}({of('jsonb')})",
    aggregate,
]

for _ in range(int(sys.argv[2])):
    print(rng.choice(FORMS)())
