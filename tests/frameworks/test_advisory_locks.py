"""Session advisory locks, between two projections of a real cluster."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import psycopg
import pytest
import servers
from dumps import ask, connected, daybook, psql
from psycopg import errors
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from psycopg.rows import TupleRow

Db = psycopg.Connection[TupleRow]
PATIENT = "-c daybook.wait_limit=1min"


@pytest.fixture
def urls(tmp_path: Path) -> Iterator[list[str]]:
    """One for each projection."""
    with ExitStack() as ports, servers.daybook(tmp_path / "db", 3, 2, until=ports) as url:
        each = str(conninfo_to_dict(url)["port"]).split(",")
        yield [make_conninfo(url, host="127.0.0.1", port=port, options=PATIENT) for port in each]


def row(db: Db, sql: str, *arguments: object) -> TupleRow:
    [only] = db.execute(sql.encode(), arguments or None).fetchall()
    return only


def is_free(db: Db, key: str) -> bool:
    return row(db, f"SELECT pg_try_advisory_lock({key}), pg_advisory_unlock({key})") == (True, True)


def test_a_lock_is_one_sessions_until_it_is_freed(urls: list[str]) -> None:
    with connected(urls[0]) as ann, connected(urls[0]) as near, connected(urls[1]) as far:
        taken = row(ann, "SELECT pg_advisory_lock(%s), pg_try_advisory_lock(-1) AS again", -1)
        assert taken == ("", True)
        shown = "SELECT classid, objid, objsubid, pid, projection FROM pg_locks"
        assert row(far, shown) == (2**32 - 1, 2**32 - 1, 1, ann.info.backend_pid, "proj1")
        for _ in range(2):
            assert not is_free(near, "-1") and not is_free(far, "-1")
            assert is_free(far, "-1, -1") and is_free(far, "1")
            assert row(ann, "SELECT pg_advisory_unlock('-1'::bigint)") == (True,)
        assert is_free(far, "-1")
        assert row(ann, "SELECT pg_advisory_unlock(-1), pg_advisory_lock(NULL)") == (False, None)

        for ending in ("SELECT pg_advisory_unlock_all()", "DISCARD ALL"):
            ann.execute("BEGIN; SELECT pg_advisory_lock(1, 2), pg_advisory_lock(3); ROLLBACK")
            assert not is_free(far, "1, 2")
            ann.execute(ending)
            assert is_free(far, "1, 2") and is_free(far, "3")

        ann.execute("SELECT pg_advisory_lock(4)")
        for setting, error in [
            ("lock", errors.LockNotAvailable),
            ("statement", errors.QueryCanceled),
        ]:
            with pytest.raises(error):
                far.execute(f"SET {setting}_timeout = 50; SELECT pg_advisory_lock(4)".encode())
        with pytest.raises(errors.LockNotAvailable):
            far.execute("""WITH t AS (SELECT set_config('lock_timeout', '50', true) AS v)
                SELECT pg_advisory_lock(4) FROM t""")
        assert row(far, "SHOW lock_timeout") == ("0",)
        ann.close()
        far.execute("SELECT pg_advisory_lock(4)")


def test_a_transaction_sees_what_the_last_holder_wrote(urls: list[str]) -> None:
    with connected(urls[0]) as ann, connected(urls[1]) as bob, ThreadPoolExecutor() as threads:
        ann.execute("CREATE TABLE t (n int); CREATE TABLE u (n int); SELECT pg_advisory_lock(1)")
        bob.execute("BEGIN; SELECT * FROM u")
        waiting = threads.submit(bob.execute, "SELECT pg_advisory_lock(1)")
        ann.execute("INSERT INTO t VALUES (1)")
        ann.execute("SELECT pg_advisory_unlock(1)")
        waiting.result()
        assert row(bob, "SELECT count(*) FROM t") == (1,)
        bob.execute("INSERT INTO t VALUES (2); COMMIT")


@pytest.mark.parametrize(
    "script",
    [
        "SELECT pg_advisory_xact_lock(1)",
        "SELECT pg_advisory_lock_shared(1)",
        "SELECT pg_advisory_lock(n) FROM generate_series(1, 2) n",
        "CREATE VIEW v AS SELECT pg_try_advisory_lock(1)",
        "SELECT daybook.receipt('SELECT pg_try_advisory_lock(1)', NULL, NULL)",
        "SET daybook.as_of_position = 1; SELECT pg_advisory_lock(1)",
        "SET daybook.request_id = 'a'; SELECT pg_advisory_lock(1)",
    ],
)
def test_other_uses_are_refused(url: str, script: str) -> None:
    with pytest.raises(errors.FeatureNotSupported, match="advisory lock"):
        ask(url, script)


def test_a_restore_frees_the_locks(url: str, tmp_path: Path) -> None:
    old, backup, new = tmp_path / "db", tmp_path / "backup", tmp_path / "new"
    layout = ["--logs=1", "--projections=2", f"--base-port={servers.reserve_ports()}"]
    with connected(url) as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        daybook("backup", "--config", old, "--to", backup)
    daybook("restore", "--from", backup, "--keys", old, "--dir", new, *layout)
    with servers.daybook(new) as restored:
        # The first has the name of the holder's projection, and knows that it is no longer that.
        second = str(conninfo_to_dict(restored)["port"]).split(",")[1]
        with connected(make_conninfo(restored, host="127.0.0.1", port=second)) as db:
            assert is_free(db, "1")


def test_of_two_rails_migrations_only_one_commits(urls: list[str], tmp_path: Path) -> None:
    """The first stands before its commit while the leader dies and its own projection is paused."""

    def deploy(url: str, name: str) -> subprocess.Popen[str]:
        command = ["ruby", str(Path(__file__).parent / "rails/race.rb"), url, name]
        pipe = subprocess.PIPE
        return subprocess.Popen(
            command, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, text=True
        )

    def nodes() -> list[dict[str, Any]]:
        command = [os.environ["DAYBOOK"], "status", "--json", "--config", str(tmp_path / "db")]
        return list(
            json.loads(subprocess.run(command, capture_output=True, check=False).stdout)["nodes"]
        )

    psql(urls[0], "CREATE TABLE refunds (paid_by text)")
    with deploy(urls[0], "first") as first:
        assert first.stdout is not None and first.stdout.readline() == "migrating\n"
        with deploy(urls[1], "early") as early:
            assert "ConcurrentMigrationError" in early.communicate("")[0]
        while not (leaders := [node for node in nodes() if node.get("leader")]):
            time.sleep(0.1)
        [holder] = [node["pid"] for node in nodes() if node["name"] == "proj1"]
        os.kill(leaders[0]["pid"], signal.SIGKILL)
        os.kill(holder, signal.SIGSTOP)
        try:
            # It is refused until the lock has lapsed.
            deadline, is_done = time.monotonic() + 70, False
            while not is_done:
                with deploy(urls[1], "second") as second:
                    said, is_done = second.communicate("")[0], second.wait() == 0
                assert is_done or time.monotonic() < deadline, said
                time.sleep(0 if is_done else 2)
        finally:
            os.kill(holder, signal.SIGCONT)
        said = first.communicate("")[0]
    assert first.returncode != 0, said
    assert ask(urls[1], "SELECT * FROM refunds") == [("second",)]
