"""Prints a projection's CPU time for 3,000 logins by password and by token, three times in turn.

    scripts/setup clients
    DAYBOOK=target/release/daybook PYTHONPATH=tests/common:tests/clients \
        python3 experiments/login-cost/measure.py

The connections all stay open. Each figure is the seconds of the `sql-login` threads, and then of the
whole process, which include its idle work while the logins wait their turn.
"""

import json
import os
import resource
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
import servers
from identities import Authority, Provider
from psycopg.conninfo import make_conninfo
from psycopg.pq import PGconn
from test_sign_on import SCHEMA, SETTINGS

LOGINS, AT_ONCE = 3000, 100


def seconds_in(stat: str) -> float:
    fields = stat.rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def cpu_seconds(pid: int) -> tuple[float, float]:
    of_logins = 0.0
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        # Other threads come and go.
        with suppress(OSError):
            stat = path.read_text()
            of_logins += seconds_in(stat) if "(sql-login" in stat else 0
    return of_logins, seconds_in(Path(f"/proc/{pid}/stat").read_text())


def measure(pid: int, login: str) -> list[float]:
    before = cpu_seconds(pid)
    with ThreadPoolExecutor(AT_ONCE) as threads:
        opened = list(threads.map(PGconn.connect, [login.encode()] * LOGINS))
    used = [round(now - then, 2) for now, then in zip(cpu_seconds(pid), before, strict=True)]
    for connection in opened:
        assert connection.status == psycopg.pq.ConnStatus.OK, connection.error_message
        connection.finish()
    time.sleep(2)
    return used


def main(top: Path, provider: Provider) -> None:
    Authority(top / "company")
    with servers.daybook(top / "db") as url:
        with psycopg.connect(url) as db:
            db.execute(SCHEMA.encode())
        with (top / "db/cluster.toml").open("a") as config:
            config.write(SETTINGS.format(issuer=provider.issuer))
        time.sleep(5)
        status = [os.environ["DAYBOOK"], "status", "--json", "--config", f"{top}/db/cluster.toml"]
        nodes = json.loads(subprocess.check_output(status))["nodes"]
        [pid] = [node["pid"] for node in nodes if node["name"] == "proj1"]
        for _ in range(3):
            logins = {
                "password": make_conninfo(url, user="clerk", password="clerk!"),
                "token": make_conninfo(url, user="staff", password=provider.token("ana")),
            }
            print({name: measure(pid, login) for name, login in logins.items()}, flush=True)


if __name__ == "__main__":
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    provider = Provider(servers.reserve_ports())
    provider.start()
    try:
        with tempfile.TemporaryDirectory() as folder:
            main(Path(folder), provider)
    finally:
        provider.stop()
