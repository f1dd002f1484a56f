"""psql and pgbench. With PSQL set, another version of psql is used."""

import os
import subprocess
from pathlib import Path

import psycopg
import pytest
from psycopg.rows import TupleRow

Db = psycopg.Connection[TupleRow]


def psql(url: str, *commands: str) -> list[str]:
    command = [os.environ.get("PSQL", "psql"), url, "-XAq", "-v", "ON_ERROR_STOP=1"]
    command += [f"--command={text}" for text in commands]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (done.returncode, done.stderr) == (0, "")
    return [line.strip() for line in done.stdout.splitlines()]


@pytest.mark.parametrize(
    ("command", "start"),
    [
        (r"\dt", "public|rx|table|admin"),
        (r"\dt+ r*", "public|rx|table|admin|permanent|"),
        (r"\d", "public|refilled|view|admin"),
        (r"\d+", "public|fill|table|admin|permanent|"),
        (r"\di", "public|fill_time|index|admin|fill"),
        (r"\dv", "public|refilled|view|admin"),
        (r"\du", "admin|Superuser, Create role"),
        (r"\dn", "public|admin"),
        (r"\dp rx", "public|rx|table|"),
        (r"\df", "(0 rows)"),
        (r"\dx", "(0 rows)"),
        (r"\l", "daybook|admin|UTF8|"),
        (r"\l+", "daybook|admin|UTF8|"),
        (r"\d+ rx", "quantity|numeric(8,2)||||main|"),
        (r"\d+ refilled", "SELECT rx_id, fills FROM rx WHERE fills > 1;"),
        (r"\d fill_time", 'btree, for table "public.fill"'),
        (r"\d+ rx_pkey", "rx_id|text|yes|rx_id|extended|"),
    ],
)
def test_a_listing_has_the_line(url: str, command: str, start: str) -> None:
    lines = psql(url, command)
    assert any(line.startswith(start) for line in lines), lines


def test_tables_are_described_in_full(url: str) -> None:
    foreign_key = "FOREIGN KEY (rx_id) REFERENCES rx(rx_id) ON DELETE CASCADE"
    assert psql(url, r"\d rx", r"\d fill") == [
        'Table "public.rx"',
        "Column|Type|Collation|Nullable|Default",
        "rx_id|text||not null|",
        "drug|character varying(40)||not null|",
        "quantity|numeric(8,2)|||",
        "fills|integer||not null|0",
        "Indexes:",
        '"rx_pkey" PRIMARY KEY, btree (rx_id)',
        "Check constraints:",
        '"rx_fills_check" CHECK (fills >= 0)',
        "Referenced by:",
        f'TABLE "fill" CONSTRAINT "fill_rx_id_fkey" {foreign_key}',
        'Table "public.fill"',
        "Column|Type|Collation|Nullable|Default",
        "id|bigint||not null|generated always as identity",
        "rx_id|text||not null|",
        "handed_out|timestamp with time zone|||now()",
        "Note|jsonb|||",
        "Indexes:",
        '"fill_pkey" PRIMARY KEY, btree (id)',
        '"fill_rx_id_handed_out_key" UNIQUE CONSTRAINT, btree (rx_id, handed_out)',
        '"fill_time" btree (handed_out DESC, id)',
        "Foreign-key constraints:",
        f'"fill_rx_id_fkey" {foreign_key}',
    ]


def test_copy_goes_in_and_out(url: str, tmp_path: Path) -> None:
    source, copy = tmp_path / "in.csv", tmp_path / "out.csv"
    source.write_text('id,note\n1,"a,""b"""\n2,\n3,""\n')
    psql(
        url,
        "CREATE TABLE copied (id INT PRIMARY KEY, note TEXT)",
        rf"\copy copied FROM '{source}' CSV HEADER",
        rf"\copy (SELECT * FROM copied) TO '{copy}' CSV HEADER",
    )
    assert copy.read_text() == source.read_text()


def test_pgbench_loads_its_tables_and_keeps_the_books(url: str, db: Db) -> None:
    subprocess.run(["pgbench", "--initialize", "--quiet", "--foreign-keys", url], check=True)
    for protocol in ("simple", "extended", "prepared"):
        load = ["--client=4", "--transactions=25", "--max-tries=1000", "--no-vacuum"]
        subprocess.run(["pgbench", *load, f"--protocol={protocol}", url], check=True)
    [(count, moved, *balances)] = db.execute(
        """SELECT count(*), sum(delta), (SELECT sum(abalance) FROM pgbench_accounts),
             (SELECT sum(tbalance) FROM pgbench_tellers), (SELECT bbalance FROM pgbench_branches)
           FROM pgbench_history"""
    )
    assert (count, balances) == (300, [moved] * 3)
    subprocess.run(["pgbench", "--transactions=5", url], check=True)
