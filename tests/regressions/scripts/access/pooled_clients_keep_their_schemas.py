"""Behind PgBouncer 1.26, clients in different schemas keep their own path, person and connection.

No package of that version is at hand, so `Pool` replays the scripts that 1.26.2 was seen to send.
It keeps the reported settings of each client, and restores them on the connection that the client gets next.
Steps: clients give their schemas at login, by `SET` and by `set_config`, and take turns on two connections.
Expected: each row is in its writer's schema, under its writer's person or none. Got: another's, or a refused script.
CONTROL=1 gives no client a schema.
"""

import itertools
import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
NAMES = {"DateStyle": "datestyle", "search_path": "search_path"}
Settings = dict[str, str | None]


def restoring(name: str, value: str | None) -> str:
    if value is None:
        return f"RESET {name};"
    if name == "search_path" and value != '""':
        return f"SET {name}={value};"
    return f"SET {name}='{value.strip(chr(34))}';"


class Pool:
    def __init__(self, c: Cluster, size: int) -> None:
        servers = [c.connect() for _ in range(size)]
        for server in servers:
            server.prepare_threshold = None
        self.initial = self.reported(servers[0])
        self.servers = itertools.cycle([(it, dict(self.initial)) for it in servers])

    @staticmethod
    def reported(server: psycopg.Connection) -> Settings:
        return {name: server.info.parameter_status(key) for name, key in NAMES.items()}

    def login(self, schema: str | None = None) -> Settings:
        """JDBC gives both settings at login."""
        given = {"search_path": schema} if schema and not CONTROL else {}
        return self.initial | {"DateStyle": "ISO"} | given

    def turn(self, client: Settings, sql: str, is_described: bool = False) -> None:
        server, own = next(self.servers)
        script = "".join(restoring(it, client[it]) for it in NAMES if client[it] != own[it])
        try:
            if script:
                server.execute(script.encode())
            if is_described:
                server.pgconn.prepare(b"", sql.encode())
                server.pgconn.describe_prepared(b"")
            server.execute(sql.encode())
        finally:
            client |= {name: value for name, value in self.reported(server).items() if value}
            own |= client


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        schemas = ["public", "north", "south", '"far-east"']
        for schema in schemas:
            db.execute(f"CREATE SCHEMA IF NOT EXISTS {schema}; CREATE TABLE {schema}.rx (who text)")
        for size in 1, 2:
            pool = Pool(c, size)
            named = pool.login("north")
            pool.turn(named, "SET daybook.person = 'Ann'")
            clients = {"south": pool.login("south"), "public": pool.login()}
            setters = {
                "north": "SET search_path = north",
                '"far-east"': "SELECT set_config('search_path', 'far-east,$user', false)",
            }
            try:
                for schema, client in clients.items():
                    try:
                        pool.turn(client, f"INSERT INTO rx VALUES ('{schema}')")
                    except psycopg.errors.ObjectNotInPrerequisiteState:
                        # A newcomer cannot be told from the client that named the person.
                        pool.turn(client, "RESET daybook.person")
                for schema, sql in setters.items():
                    clients[schema] = dict(pool.initial)
                    pool.turn(clients[schema], "SELECT" if CONTROL else sql)
                pathless = dict(pool.initial)
                pool.turn(
                    pathless, "SELECT" if CONTROL else "SELECT set_config('search_path', '', false)"
                )
                for _, (schema, client) in itertools.product(range(3), clients.items()):
                    pool.turn(client, f"INSERT INTO rx VALUES ('{schema}')", is_described=True)
                    pool.turn(pathless, "SELECT 1")
                    pool.turn(pathless, "SELECT 1")
            except psycopg.Error as error:
                wrong.append(f"a pool of {size}: {error.sqlstate}: {error.diag.message_primary}")
        for schema in schemas:
            rows = db.execute(f"SELECT DISTINCT who, _person FROM {schema}.rx").fetchall()
            wrong += [f"a row of {who} is by {person}" for who, person in rows if person]
            if not CONTROL and [who for who, _ in rows] != [schema]:
                wrong.append(f"{schema} has the rows {rows}")
    return wrong


run(check)
