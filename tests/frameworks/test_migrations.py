"""Migration tools, unpatched. Each takes Daybook and PostgreSQL up, down and up, to the same schema."""

import json
import os
import re
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
import servers
from dumps import assert_same_facts, facts, new_database, pg_dump, restored
from psycopg.conninfo import conninfo_to_dict

HERE = Path(__file__).parent
PROGRAMS = HERE / "node/node_modules/.bin"

# Takes a URL, an action and a folder of its own. `show` gives the schema as the tool sees it.
Tool = Callable[[str, str, Path], str]


def run(*command: str | Path, folder: Path, **env: str) -> str:
    done = subprocess.run(
        command, cwd=folder, env=os.environ | env, capture_output=True, text=True, check=False
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def active_record(url: str, action: str, folder: Path) -> str:
    return run("ruby", HERE / "rails/migrate.rb", url, action, folder=folder)


def knex(url: str, action: str, folder: Path) -> str:
    return run("node", HERE / "node/knex.mjs", url, action, folder=folder)


def kysely(url: str, action: str, folder: Path) -> str:
    return run("node", HERE / "node/kysely.mjs", url, action, folder=folder)


def node_pg_migrate(url: str, action: str, folder: Path) -> str:
    """It cannot show a schema, so it shows what going down would do."""
    command = {"up": ["up"], "down": ["down", "2"], "show": ["down", "2", "--dry-run"]}[action]
    command += ["--migrations-dir", str(HERE / "node/node-pg-migrate")]
    return run(PROGRAMS / "node-pg-migrate", *command, folder=folder, DATABASE_URL=url)


def drizzle_kit(url: str, action: str, folder: Path) -> str:
    """It has no way down, so it writes a further migration, to a schema with no tables."""

    def kit(command: str, schema: str = "second", out: str = "migrations") -> str:
        config = {"dialect": "postgresql", "schema": str(HERE / f"node/drizzle/{schema}.mjs")}
        settings = json.dumps(config | {"out": out, "dbCredentials": {"url": url}})
        (folder / "drizzle.config.json").write_text(settings)
        return run(PROGRAMS / "drizzle-kit", command, folder=folder)

    if action == "show":
        kit("pull", out="pulled")
        schema = (folder / "pulled/schema.ts").read_text()
        # Daybook shows a check or a view as it was written, and has one operator class.
        schema = re.sub(r'\.op\("\w+"\)|(?<=\.as)\(sql`.*`\)', "", schema).replace(
            '"fills"', "fills"
        )
        # It asks for its tables all at once, and lists them as the answers come.
        return "\n".join(sorted(schema.splitlines()[1:]))
    for schema in {"up": ["first", "second"], "down": ["empty"]}[action]:
        kit("generate", schema)
    return kit("migrate")


@pytest.fixture(scope="module")
def postgres() -> Iterator[str]:
    with servers.postgres() as conninfo:
        yield conninfo


@pytest.mark.parametrize("tool", [active_record, knex, kysely, node_pg_migrate, drizzle_kit])
def test_up_down_and_up(url: str, postgres: str, tmp_path: Path, tool: Tool) -> None:
    peer = conninfo_to_dict(new_database(postgres))
    peer_url = f"postgresql:///{peer['dbname']}?host={peer['host']}&user=admin"
    sides = [(url, tmp_path / "ours"), (peer_url, tmp_path / "theirs")]
    sizes = []
    for action in ["up", "down", "up"]:
        for server, folder in sides:
            folder.mkdir(exist_ok=True)
            tool(server, action, folder)
        ours, theirs = (restored(postgres, pg_dump(it, "--schema-only")) for it, _ in sides)
        assert_same_facts(ours, theirs)
        sizes.append(len(facts(ours)))
    assert sizes[0] == sizes[2] > sizes[1] + 10
    ours, theirs = (tool(server, "show", folder) for server, folder in sides)
    assert "patient" in ours
    assert ours.splitlines() == theirs.splitlines()
