"""Every saved write has its sender's reason and person, however a driver or a pooler cuts its work."""

import asyncio
import itertools
import random
import subprocess
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path

import asyncpg  # type: ignore[import-untyped]
import psycopg
import pyodbc  # type: ignore[import-not-found]
import pytest
from psycopg.conninfo import conninfo_to_dict
from test_drivers import HERE, JAVA, Db, each_projection
from test_pooler import among_others, pooled

__all__ = ["pooled"]

# More than JDBC sends before it ends a transaction.
ROWS = 300
# Takes a URL, the statements that set labels, the sender, and whether autocommit is on. It stops at
# the first error, and gives its code.
Send = Callable[[str, list[str], str, bool], str]


def script(labels: list[str], sender: str, autocommit: bool) -> list[str]:
    statements = labels + [f"INSERT INTO sent VALUES ('{sender}')"] * ROWS
    return statements if autocommit else ["BEGIN", *statements, "COMMIT"]


def piped(lines: list[str], *command: str | Path) -> str:
    text, folder = "\n".join(lines), HERE / "examples"
    done = subprocess.run(
        command, input=text, cwd=folder, text=True, capture_output=True, check=False
    )
    return (done.stdout + done.stderr).strip()


def by_psycopg(url: str, labels: list[str], sender: str, autocommit: bool) -> str:
    try:
        db = psycopg.connect(url, autocommit=autocommit, prepare_threshold=None)
        with db, db.pipeline():
            for label in labels:
                db.execute(label.encode())
            db.cursor().executemany("INSERT INTO sent VALUES (%s)", [[sender]] * ROWS)
    except psycopg.Error as error:
        return str(error.sqlstate)
    return ""


def by_asyncpg(url: str, labels: list[str], sender: str, autocommit: bool) -> str:
    async def send() -> None:
        db = await asyncpg.connect(each_projection(url, False)[0], statement_cache_size=0)
        try:
            for statement in ["BEGIN"] * (not autocommit) + labels:
                await db.execute(statement)
            await db.executemany("INSERT INTO sent VALUES ($1)", [[sender]] * ROWS)
            if not autocommit:
                await db.execute("COMMIT")
        finally:
            await db.close()

    try:
        asyncio.run(send())
    except asyncpg.PostgresError as error:
        return str(error.sqlstate)
    return ""


def by_odbc(url: str, labels: list[str], sender: str, autocommit: bool) -> str:
    it = conninfo_to_dict(each_projection(url, False)[0])
    place = f"Driver={{PostgreSQL Unicode}};Server={it['host']};Port={it['port']};Database=daybook"
    login = f"{place};Uid={it['user']};Pwd={{{it['password']}}};SSLmode=require;CommLog=0"
    with closing(pyodbc.connect(f"{login};UseServerSidePrepare=0", autocommit=autocommit)) as db:
        try:
            for label in labels:
                db.execute(label)
            db.cursor().executemany("INSERT INTO sent VALUES (?)", [[sender]] * ROWS)
            db.commit()
        except pyodbc.Error as error:
            return str(error.args[0])
    return ""


def by_jdbc(url: str, labels: list[str], sender: str, autocommit: bool) -> str:
    place = each_projection(url, True)[0] + "&prepareThreshold=0"
    return piped(script(labels, sender, True), *JAVA, HERE / "Batch.java", place, str(autocommit))


def by_psql(url: str, labels: list[str], sender: str, autocommit: bool) -> str:
    lines = [f"{statement};" for statement in script(labels, sender, autocommit)]
    options = ["-Xq", "-v", "ON_ERROR_STOP=1", "-v", "VERBOSITY=sqlstate"]
    return piped(lines, "psql", url, *options)[-5:]


def by_node(url: str, labels: list[str], sender: str, autocommit: bool) -> str:
    program = """import fs from "node:fs"; import pg from "pg";
        const db = new pg.Client(process.argv[1]);
        await db.connect();
        try { for (const sql of fs.readFileSync(0, "utf8").split("\\n")) await db.query(sql); }
        catch (error) { console.log(error.code); }
        await db.end();"""
    command = ["node", "--input-type=module", "-e", program, each_projection(url, False)[0]]
    return piped(script(labels, sender, autocommit), *command)


@pytest.mark.parametrize("send", [by_psycopg, by_asyncpg, by_odbc, by_jdbc, by_psql, by_node])
@pytest.mark.parametrize("is_pooled", [False, True])
def test_a_batch_is_saved_under_its_labels_or_refused(
    url: str, pooled: str, db: Db, send: Send, is_pooled: bool
) -> None:
    db.execute("DROP TABLE IF EXISTS sent; CREATE TABLE sent (sender TEXT)")
    for name, scope, autocommit in itertools.product(
        ["reason", "person"], ["LOCAL", "SESSION"], [True, False]
    ):
        # Its Parse and Bind could then reach different connections.
        if send is by_asyncpg and is_pooled and autocommit:
            continue
        sender = f"{name} {scope} {autocommit}"
        label = f"SET {scope} daybook.{name} = '{sender}'"
        with among_others(pooled) if is_pooled else ExitStack():
            code = send(pooled if is_pooled else url, [label], sender, autocommit)
        query = f"SELECT _{name} FROM sent WHERE sender = %s".encode()
        saved = [label for (label,) in db.execute(query, [sender])]
        assert set(saved) <= {sender}, sender
        assert code in (["", "25P01", "55000"] if autocommit else [""]), sender
        assert code or len(saved) == ROWS, sender


def test_no_label_passes_between_a_poolers_clients(pooled: str, db: Db) -> None:
    db.execute("CREATE TABLE turns (reason TEXT, person TEXT)")
    rng, labelled = random.Random(48), 0
    clients = [psycopg.connect(pooled, autocommit=True, prepare_threshold=None) for _ in range(4)]
    labels = [{"reason": "", "person": ""} for _ in clients]
    who = 0
    for turn in range(1500):
        who = rng.choice([who, who, rng.randrange(len(clients))])
        client, own = clients[who], labels[who]
        # The first client never has a label, so nothing may refuse it.
        if who and rng.random() < 0.6:
            name = rng.choice(list(own))
            own[name] = rng.choice(["", "same", str(turn)])
            client.execute("SELECT set_config(%s, %s, false)", [f"daybook.{name}", own[name]])
            continue
        try:
            client.execute("SELECT %s::text AS reader FROM turns LIMIT 1", [own["person"]])
            client.execute("INSERT INTO turns VALUES (%s, %s)", list(own.values()))
            labelled += any(own.values())
        except psycopg.errors.ObjectNotInPrerequisiteState:
            assert who
    for client in clients:
        client.close()
    wrong = """SELECT reason, person FROM turns
        WHERE reason <> coalesce(_reason, '') OR person <> coalesce(_person, '')
        UNION ALL SELECT parameters[1], person FROM daybook.reads
        WHERE kind = 'read' AND statement LIKE '% AS reader FROM turns LIMIT 1'
        AND parameters[1] <> coalesce(person, '')"""
    assert db.execute(wrong.encode()).fetchall() == []
    assert labelled > 50
