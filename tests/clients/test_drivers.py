"""Each example in docs/clients.md, and more of what each driver does."""

import datetime
import os
import re
import subprocess
import sys
import uuid
from contextlib import closing
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlencode

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict
from psycopg.rows import TupleRow
from psycopg.types import TypeInfo
from psycopg.types.json import Jsonb

Db = psycopg.Connection[TupleRow]
HERE = Path(__file__).parent
ROOT = HERE.parents[1]
JAVA = ["java", "-cp", "/usr/share/java/postgresql.jar"]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target"))
EXAMPLES: dict[str, list[str | Path]] = {
    "psql": [HERE / "examples/dispense.sh"],
    "psycopg": [sys.executable, HERE / "examples/dispense_psycopg.py"],
    "sqlalchemy": [sys.executable, HERE / "examples/dispense_sqlalchemy.py"],
    "jdbc": [*JAVA, HERE / "examples/Dispense.java"],
    "node-postgres": ["node", HERE / "examples/dispense.mjs"],
    "tokio-postgres": [TARGET / "debug/examples/dispense"],
}


def each_projection(url: str, is_jdbc: bool) -> list[str]:
    parts = {name: str(value) for name, value in conninfo_to_dict(url).items()}
    places = zip(parts["host"].split(","), parts["port"].split(","), strict=True)
    options = {name: parts[name] for name in ("user", "password", "sslmode", "sslrootcert")}
    if is_jdbc:
        return [
            f"jdbc:postgresql://{host}:{port}/daybook?{urlencode(options)}" for host, port in places
        ]
    login = f"{options.pop('user')}:{options.pop('password')}"
    return [
        f"postgresql://{login}@{host}:{port}/daybook?{urlencode(options)}" for host, port in places
    ]


def output(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=90).stdout


@pytest.mark.parametrize("client", EXAMPLES)
def test_a_wrong_password_is_not_retried_for_ever(url: str, client: str) -> None:
    password = str(conninfo_to_dict(url)["password"])
    urls = each_projection(url.replace(password, "wrong"), client == "jdbc")
    command = [*EXAMPLES[client], *urls, "refused", client]
    ended = subprocess.run(command, check=False, capture_output=True, text=True, timeout=90)
    assert ended.returncode != 0 and "password authentication failed" in ended.stderr


@pytest.mark.parametrize("client", EXAMPLES)
def test_a_repeat_through_another_projection_writes_nothing(url: str, db: Db, client: str) -> None:
    db.execute("INSERT INTO rx (rx_id, drug) VALUES (%s, 'warfarin')", [client])
    one, other = each_projection(url, client == "jdbc")
    first = output(*EXAMPLES[client], one, other, f"{client}-1", client)
    assert output(*EXAMPLES[client], other, one, f"{client}-1", client) == first
    query = "SELECT _position, fills FROM history('rx') WHERE rx_id = %s AND _op = 'update'"
    [(position, fills)] = db.execute(query, [client])
    assert (first, fills) == (f"{position}|1\n", 1)


@pytest.mark.parametrize("client", EXAMPLES)
def test_a_closed_id_leads_to_the_next(url: str, db: Db, client: str) -> None:
    rx = f"closed {client}"
    db.execute("INSERT INTO rx (rx_id, drug) VALUES (%s, 'warfarin')", [rx])

    def lose_try(request_id: str) -> None:
        with closing(psycopg.connect(url)) as lost:
            lost.execute("SELECT set_config('daybook.request_id', %s, true)", [request_id])
            lost.execute("UPDATE rx SET fills = fills + 1 WHERE rx_id = %s", [rx])
            with pytest.raises(psycopg.errors.CheckViolation), lost.transaction():
                lost.execute("UPDATE rx SET fills = -1 WHERE rx_id = %s", [rx])

    # The example finds the first id closed, and closes the second itself.
    lose_try(rx)
    with pytest.raises(psycopg.DatabaseError, match="#try-2"):
        lose_try(rx)
    lose_try(f"{rx}#try-2")
    one, other = each_projection(url, client == "jdbc")
    first = output(*EXAMPLES[client], one, other, rx, rx)
    assert output(*EXAMPLES[client], other, one, rx, rx) == first
    [(position, fills)] = db.execute("SELECT _position, fills FROM rx WHERE rx_id = %s", [rx])
    assert (first, fills) == (f"{position}|1\n", 1)
    entry = db.execute("SELECT request_id FROM daybook.log WHERE position = %s", [position])
    assert entry.fetchall() == [(f"{rx}#try-3",)]


def test_the_manual_shows_the_code_that_is_tested() -> None:
    sources = [*HERE.glob("examples/[dD]ispense*"), ROOT / "crates/client/examples/dispense.rs"]
    tested = " ".join(word for source in sources for word in source.read_text().split())
    manual = (ROOT / "docs/clients.md").read_text()
    blocks = re.findall(r"```(?:bash|python|java|js|rust)\n(.*?)```", manual, re.DOTALL)
    assert len(blocks) == len(EXAMPLES)
    for paragraph in "\n\n".join(blocks).split("\n\n"):
        assert " ".join(paragraph.split()) in tested


def test_jdbc_describes_tables_and_runs_batches(url: str) -> None:
    assert output(*JAVA, HERE / "JdbcTour.java", each_projection(url, True)[0]).split() == [
        *["rx", "refilled"],
        *["rx_id|text|2147483647", "drug|varchar|40", "quantity|numeric|8", "fills|int4|10"],
        *["rx_id|rx", "id|1|fill_pkey"],
        *["fill_pkey|id|A", "fill_rx_id_handed_out_key|rx_id|A"],
        *["fill_rx_id_handed_out_key|handed_out|A", "fill_time|handed_out|D", "fill_time|id|A"],
        *["public", "jsonb|1111", "1", "2", "3"],
        "0.50|2026-03-03T19:05Z|00000000-0000-0000-0000-000000000000",
        "2.50|2026-03-03T19:05Z|00000000-0000-0000-0000-000000000002",
    ]


@pytest.mark.parametrize("binary", [False, True])
def test_psycopg_round_trips_every_column_type(db: Db, binary: bool) -> None:
    moment = datetime.datetime(2026, 3, 3, 14, 5, 0, 1)
    values = {
        "smallint": -7,
        "bigint": 2**62,
        "boolean": True,
        "numeric": Decimal("30.50"),
        "text": "é'\n",
        "char(3)": "ab ",
        "date": moment.date(),
        "timestamp": moment,
        "timestamptz": moment.replace(tzinfo=datetime.UTC),
        "uuid": uuid.UUID(int=5),
        "bytea": b"\0\xff",
    }
    columns = ", ".join(f"c{place} {ty}" for place, ty in enumerate([*values, "jsonb"]))
    marks = ", ".join(["%b" if binary else "%t"] * (len(values) + 1))
    with db.transaction(force_rollback=True), db.cursor(binary=binary) as cursor:
        cursor.execute(f"CREATE TABLE every ({columns})".encode())
        row = [*values.values(), Jsonb({"a": [1]})]
        cursor.executemany(f"INSERT INTO every VALUES ({marks})".encode(), [row, row])
        expected = (*values.values(), {"a": [1]})
        assert cursor.execute("SELECT * FROM every").fetchall() == [expected, expected]


def test_psycopg_looks_up_types_and_streams_from_a_cursor(db: Db) -> None:
    found = TypeInfo.fetch(db, "jsonb")
    assert found and (found.oid, found.array_oid) == (3802, 3807)
    with db.transaction(), db.cursor("numbers") as cursor:
        cursor.execute("SELECT generate_series(1, 250)")
        assert [n for (n,) in cursor] == list(range(1, 251))
