"""Random rows leave PostgreSQL in each of its formats, and reach Daybook exactly or not at all."""

import os
import random
import subprocess
import uuid
from dataclasses import dataclass
from pathlib import Path

import pytest
from pair import Pair, Result, ask

SEEDS = range(*map(int, os.environ.get("DAYBOOK_SEEDS", "0:12").split(":")))

PIECES = [
    *("aspirin", "é", "7", " ", "\t", "\n", "\r", "\b", "\v", "\f", "\x01", ",", ";", "|", "$"),
    *('"', "'", '"a"', "\\", "\\N", "\\n", "\\.", "C:\\temp", "C:\\Users", "Total"),
]
OTHERS: dict[str, list[str]] = {
    "bytea": ["\\x", "\\x00ff", "\\x5c6e"],
    "jsonb": ['"a"', '" 1"', '{"a": "x\\ny"}', '["\\\\", "\\""]', "null", "7"],
    "text[]": ["{}", '{"a b",NULL}', '{"\\\\","\\""}', '{""}'],
    "numeric": ["1.234", "-0.50", "1e30"],
    "timestamptz": ["2024-01-31 14:05:00.5+02", "infinity"],
    "bool": ["t", "f"],
}


@dataclass(frozen=True)
class Export:
    options: str
    """Of COPY."""
    flags: tuple[str, ...] | None
    """Those that tell `import` the same, if any do. The format comes first."""
    is_marked: bool = True
    """Whether `import` can tell it from an ordinary file, with no `--format`."""


TEXT, CSV = "--format=copy-text", "--format=copy-csv"
EXPORTS = [
    Export("FORMAT text", (TEXT,)),
    Export("FORMAT text, NULL 'NA'", (TEXT, "--null=NA")),
    Export("FORMAT text, DELIMITER '|'", (TEXT, "--separator=|"), is_marked=False),
    Export("FORMAT text, DELIMITER ','", (TEXT, "--separator=,"), is_marked=False),
    Export("FORMAT csv", (CSV,)),
    Export("FORMAT csv, NULL 'NA'", (CSV, "--null=NA")),
    Export("FORMAT csv, DELIMITER ';'", (CSV, "--separator=;")),
    Export("FORMAT csv, DELIMITER E'\\t'", (CSV, "--separator=tab")),
    Export("FORMAT csv, FORCE_QUOTE *", (CSV,)),
    Export("FORMAT csv, QUOTE '''', ESCAPE '\\'", None, is_marked=False),
    Export("FORMAT binary", None),
]


def fill(pair: Pair, draw: random.Random) -> list[str]:
    """Makes `t` on both servers, with rows in PostgreSQL alone, and gives its columns' names."""
    types = draw.choices(["text", "int", *OTHERS], [8, 2, *[1] * len(OTHERS)], k=draw.randint(1, 4))
    names = [f"c{place}" for place in range(len(types))]
    columns = ", ".join(f"{name} {kind}" for name, kind in zip(names, types, strict=True))
    pair.compare(f"CREATE TABLE t ({columns})")
    # With few kinds of piece, a file often lacks whatever would give its format away.
    pieces = draw.sample(PIECES, draw.choice([1, 2, 4, len(PIECES)]))
    nulls = draw.choice([0, 0.2])

    def value(kind: str) -> str | None:
        if draw.random() < nulls:
            return None
        if kind == "text":
            return "".join(draw.choices(pieces, k=draw.randint(0, 3)))
        return str(draw.randint(-9, 999)) if kind == "int" else draw.choice(OTHERS[kind])

    insert = f"INSERT INTO t VALUES ({', '.join(['%s'] * len(types))})"
    for _ in range(draw.randint(1, 6)):
        pair.postgres.execute(insert.encode(), [value(kind) for kind in types], prepare=False)
    return names


def rows(pair: Pair) -> tuple[object, object]:
    """Daybook's, and PostgreSQL's."""
    answers = []
    for db in (pair.daybook, pair.postgres):
        db.execute("SET TIME ZONE 'UTC'")
        answer = ask(db, "SELECT * FROM t")
        assert isinstance(answer, Result), answer
        answers.append(answer.rows)
    return answers[0], answers[1]


def run_import(url: str, file: Path, *flags: str) -> subprocess.CompletedProcess[str]:
    # An earlier case may have loaded the same rows into a table of the same name.
    label = f"--again={uuid.uuid4()}"
    command = [os.environ["DAYBOOK"], "import", "--url", url, label, *flags, str(file)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("seed", SEEDS)
def test_copy_formats(pair: Pair, urls: tuple[str, str], tmp_path: Path, seed: int) -> None:
    draw, file, told, loaded = random.Random(seed), tmp_path / "rows", 0, 0
    for export in EXPORTS:
        names = fill(pair, draw)
        has_header = "binary" not in export.options and draw.random() < 0.5
        options = export.options + ", HEADER" * has_header
        with pair.postgres.cursor().copy(f"COPY t TO STDOUT ({options})".encode()) as out:
            file.write_bytes(data := b"".join(map(bytes, out)))
        reading = options.replace(", FORCE_QUOTE *", "")
        with pair.daybook.cursor().copy(f"COPY t FROM STDIN ({reading})".encode()) as copy:
            copy.write(data)
        ours, theirs = rows(pair)
        assert ours == theirs, (options, data)

        common = ["--table=t", *([] if has_header else [f"--columns={','.join(names)}"])]
        tries = [export.flags] if export.flags else []
        if export.is_marked:
            tries.append((export.flags or ())[1:])
        for flags in tries:
            pair.daybook.execute("TRUNCATE t")
            done = run_import(urls[0], file, *common, *flags)
            assert done.returncode in (0, 1), done.stderr
            ours, theirs = rows(pair)
            assert ours == ([] if done.returncode else theirs), (options, flags, data, done.stderr)
            if flags == export.flags:
                told, loaded = told + 1, loaded + (not done.returncode)
        pair.compare("DROP TABLE t")
    assert loaded >= told - 2, (
        f"only {loaded} of {told} files were read when their format was given"
    )


@pytest.mark.parametrize("seed", SEEDS)
def test_one_column(pair: Pair, urls: tuple[str, str], tmp_path: Path, seed: int) -> None:
    """Its values look like fields of CSV, and only an escape or a NULL gives the format away."""
    draw, file = random.Random(seed), tmp_path / "rows"
    pair.compare("CREATE TABLE t (note text)")

    def field(*more: str) -> str:
        words = draw.choices(["aspirin", "7", ",", ", ", ";", "|", '""'], k=draw.randint(1, 3))
        return draw.choice(['"{}"', '"{}"', "{}"]).format("".join([*words, *more]))

    for _ in range(4):
        sign = draw.choice([None, *map(field, ["\n", "\t", "\\"])])
        values = [sign, *(field() for _ in range(draw.randint(1, 3)))]
        pair.compare("TRUNCATE t")
        for value in draw.sample(values, len(values)):
            pair.postgres.execute("INSERT INTO t VALUES (%s)", [value], prepare=False)
        has_header = draw.random() < 0.5
        with pair.postgres.cursor().copy(f"COPY t TO STDOUT (HEADER {has_header})".encode()) as out:
            file.write_bytes(data := b"".join(map(bytes, out)))
        for flags in [], [TEXT]:
            pair.daybook.execute("TRUNCATE t")
            columns = [] if has_header else ["--columns=note"]
            done = run_import(urls[0], file, "--table=t", *columns, *flags)
            assert done.returncode in ((0,) if flags else (0, 1)), (data, done.stderr)
            ours, theirs = rows(pair)
            assert ours == ([] if done.returncode else theirs), (flags, data, done.stderr)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    "form", ["--no-comments", "--inserts", "--column-inserts", "--rows-per-insert=3"]
)
def test_plain_dumps(
    pair: Pair, urls: tuple[str, str], tmp_path: Path, form: str, seed: int
) -> None:
    fill(pair, random.Random(f"{form} {seed}"))
    pair.daybook.execute("DROP TABLE t")
    file = tmp_path / "dump.sql"
    subprocess.run(["pg_dump", "-Ox", "-t", "t", form, "-f", file, urls[1]], check=True)
    done = run_import(urls[0], file)
    assert done.returncode == 0, (done.stderr, file.read_bytes())
    ours, theirs = rows(pair)
    assert ours == theirs, file.read_bytes()
