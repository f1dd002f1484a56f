"""A file is imported and corrected, and an auditor reads it as it was and as it is."""

import csv
import json
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import psycopg
import pyarrow.parquet  # type: ignore[import-untyped]
import pytest
from cluster import Cluster, output

MEDICATIONS = Path(__file__).resolve().parents[3] / "shared/samples/medications.csv"
TOTAL_COST = Decimal("1721254.65")


def raw_rows(url: str, position: int) -> list[list[bytes | None]]:
    """The table at a position, as the bytes that the projection sent."""
    with psycopg.connect(url, autocommit=True) as db:
        query = "SELECT *, _position, _time, _actor FROM medications AS OF POSITION %s"
        result = db.execute(query, [position]).pgresult
        assert result is not None
        fields = range(result.nfields)
        return [[result.get_value(row, field) for field in fields] for row in range(result.ntuples)]


def total_cost(url: str, position: int) -> object:
    with psycopg.connect(url, autocommit=True) as db:
        query = "SELECT sum(TOTALCOST) FROM medications AS OF POSITION %s"
        return db.execute(query, [position]).fetchall()[0][0]


@pytest.mark.skipif(not MEDICATIONS.exists(), reason=f"there is no {MEDICATIONS}")
def test_every_projection_shows_a_record_before_and_after_its_correction(cluster: Cluster) -> None:
    projections = cluster.projections()
    assert len(projections) == 12
    said = cluster.daybook("import", "--table", "medications", "--create", str(MEDICATIONS))
    assert said.startswith("loaded 663 rows")
    before = int(said.split()[-1])

    correction = """UPDATE medications SET TOTALCOST = 1159.76
        WHERE ENCOUNTER = 'f2de2a64-fdf0-13f1-e7e5-2c466588d688' AND CODE = 665078
        RETURNING _position"""
    after = int(output("psql", projections[6], "-XAtq", "-v", "ON_ERROR_STOP=1", "-c", correction))

    old, new = raw_rows(projections[0], before), raw_rows(projections[0], after)
    for url in projections:
        assert (raw_rows(url, before), raw_rows(url, after)) == (old, new)
        assert total_cost(url, before) == TOTAL_COST
        assert total_cost(url, after) == TOTAL_COST - 100
    changes = [(was[10], now[10]) for was, now in zip(old, new, strict=True) if was != now]
    assert changes == [(b"1259.76", b"1159.76")]

    # What the auditor takes away is the file that came in, but for how times are spelt.
    exported = cluster.daybook("export", "--table", "medications", "--position", str(before))
    original = MEDICATIONS.read_text().splitlines()
    assert with_times(exported.splitlines()) == with_times(original)


def with_times(lines: list[str]) -> list[list[object]]:
    return [
        [*(time and datetime.fromisoformat(time) for time in row[:2]), *row[2:]]
        for row in csv.reader(lines[1:])
    ]


def test_other_programs_read_what_is_exported(cluster: Cluster, tmp_path: Path) -> None:
    query = """SELECT g AS n, true AS b, 0.10 AS e, (-12345678901234567890.05)::numeric(30,2) AS d,
        date '1969-12-31' AS day, timestamptz '2024-01-31 10:00:00.5+01' AS at, '=é' AS t,
        'f2de2a64-fdf0-13f1-e7e5-2c466588d688'::uuid AS u, '\\x00ff'::bytea AS y, nullif(g, 1) AS z
        FROM generate_series(1, 300000) g"""
    path = tmp_path / "out.parquet"
    cluster.daybook("export", "--output", str(path), query)
    parquet = pyarrow.parquet.ParquetFile(path)
    assert parquet.num_row_groups > 1
    table = parquet.read()
    assert table["n"].to_pylist() == list(range(1, 300_001))
    assert table.slice(0, 1).to_pylist()[0] == {
        "n": 1,
        "b": True,
        "d": Decimal("-12345678901234567890.05"),
        "e": "0.10",
        "day": date(1969, 12, 31),
        "at": datetime(2024, 1, 31, 9, 0, 0, 500_000, UTC),
        "t": "=é",
        "u": UUID("f2de2a64-fdf0-13f1-e7e5-2c466588d688"),
        "y": b"\x00\xff",
        "z": None,
    }

    line = cluster.daybook("export", "--format", "jsonl", f"{query} LIMIT 1")
    row = json.loads(line, parse_float=Decimal)
    assert (row["d"], row["t"], row["z"]) == (Decimal("-12345678901234567890.05"), "=é", None)
    assert datetime.fromisoformat(row["at"]) == datetime(2024, 1, 31, 9, 0, 0, 500_000, UTC)
