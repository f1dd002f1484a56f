"""A schema for each shop, as drivers, a migrator and Daybook's own commands use them."""

import asyncio
import json
import os
import subprocess
from pathlib import Path

import asyncpg  # type: ignore[import-untyped]
import psycopg
import servers
import sqlalchemy as sa
from alembic.autogenerate import compare_metadata, produce_migrations
from alembic.migration import MigrationContext
from alembic.operations import Operations
from alembic.operations.ops import ModifyTableOps

SHOPS = ["north", "south", "public"]


def make_shops(url: str) -> None:
    with psycopg.connect(url) as db:
        for shop in SHOPS:
            db.execute(
                f"""CREATE SCHEMA IF NOT EXISTS {shop};
                    CREATE TABLE {shop}.rx (id int PRIMARY KEY, shop text);
                    INSERT INTO {shop}.rx VALUES (1, '{shop}')""".encode()
            )


def daybook(*arguments: str | Path, succeeds: bool = True) -> str:
    command = [os.environ["DAYBOOK"], *arguments]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (done.returncode == 0) == succeeds, done
    return done.stdout if succeeds else done.stdout + done.stderr


def test_a_path_comes_from_the_role_then_the_options_then_set(url: str) -> None:
    make_shops(url)
    shop = "SELECT shop FROM rx WHERE id = %s"
    with psycopg.connect(url) as db:
        db.execute("ALTER ROLE admin SET search_path = \"$user\", 'north', public")
    with psycopg.connect(url) as db:
        assert db.execute("SHOW search_path").fetchall() == [('"$user", north, public',)]
        assert db.execute(shop, [1]).fetchall() == [("north",)]
    with psycopg.connect(url, options="-c search_path=south,public", autocommit=True) as db:
        for change, expected in [("DEFAULT", "south"), ("public", "public"), ("DEFAULT", "south")]:
            db.execute(f"SET search_path = {change}".encode())
            assert db.execute(shop, [1], prepare=True).fetchall() == [(expected,)]


def test_connections_share_statements_but_not_tables(url: str) -> None:
    async def work(shop: str) -> None:
        db = await asyncpg.connect(url, server_settings={"search_path": shop})
        await db.copy_records_to_table("rx", records=[(2, shop)])
        await db.copy_records_to_table("rx", schema_name=shop, records=[(3, shop)])
        for key in range(4, 40):
            await db.execute("INSERT INTO rx VALUES ($1, $2)", key, shop)
            assert await db.fetchval("SELECT shop FROM rx WHERE id = $1", key - 2) == shop
        await db.close()

    async def all_at_once() -> None:
        await asyncio.gather(*map(work, SHOPS))

    make_shops(url)
    asyncio.run(all_at_once())


def test_alembic_migrates_several_schemas(url: str) -> None:
    def model(is_second: bool) -> sa.MetaData:
        tables = sa.MetaData()
        sa.Table("patient", tables, sa.Column("id", sa.Integer, primary_key=True))
        for shop in SHOPS[:2]:
            note: list[sa.schema.SchemaItem] = [
                sa.Column("note", sa.Text),
                sa.Index("notes", "note"),
            ]
            later = note if is_second else []
            key = sa.Column("id", sa.Integer, primary_key=True)
            patient = sa.Column("patient", sa.Integer, sa.ForeignKey("patient.id"))
            sa.Table("rx", tables, key, patient, *later, schema=shop)
        return tables

    engine = sa.create_engine(url.replace("postgresql:", "postgresql+psycopg:"))
    for tables in map(model, [False, True]):
        with engine.begin() as db:
            for shop in SHOPS:
                db.execute(sa.schema.CreateSchema(shop, if_not_exists=True))
            context = MigrationContext.configure(db, opts={"include_schemas": True})
            upgrade = produce_migrations(context, tables).upgrade_ops
            assert upgrade is not None
            assert upgrade.ops
            for change in upgrade.ops:
                for step in change.ops if isinstance(change, ModifyTableOps) else [change]:
                    Operations(context).invoke(step)
        with engine.begin() as db:
            context = MigrationContext.configure(db, opts={"include_schemas": True})
            assert compare_metadata(context, tables) == []


def test_import_and_export_take_a_schema(url: str, tmp_path: Path) -> None:
    make_shops(url)
    file = tmp_path / "stock.csv"
    file.write_text("id,drug\n1,aspirin\n")
    for table in ["north.stock", 'south."Stock.old"', '"stock.old"', "stock"]:
        for _ in range(2):
            daybook("import", "--url", url, "--table", table, "--create", file)
        exported = daybook("export", "--url", url, "--table", table)
        assert exported.split() == file.read_text().split()


def test_a_receipt_replays_under_the_path_that_it_was_made_with(tmp_path: Path) -> None:
    folder, file = tmp_path / "db", tmp_path / "receipt.json"
    with servers.daybook(folder, projections=3) as url:
        make_shops(url)
        with psycopg.connect(url, autocommit=True) as db:
            db.execute("ALTER ROLE admin SET search_path = nowhere, south, public")
            daybook("receipt", "--config", folder, "--out", file, "SELECT shop FROM rx")
            db.execute("DROP SCHEMA south CASCADE")
    receipt = json.loads(file.read_text())
    assert (receipt["search_path"], receipt["answer"]["rows"]) == (["south", "public"], [["south"]])
    verify: list[str | Path] = [
        "receipt",
        "verify",
        file,
        "--keys",
        folder / "cluster.toml",
        "--log",
        folder / "log1",
    ]
    assert "south, public" in daybook(*verify)
    for path in (["north"], ["public"]):
        file.write_text(json.dumps(receipt | {"search_path": path}))
        assert "search_path" in daybook(*verify, succeeds=False)
