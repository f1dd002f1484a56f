"""The step from the real 0.3.0, which cannot run beside this build or read what it writes."""

import os
import subprocess
from pathlib import Path

import psycopg
import pytest
import releases
from nodes import LOGS, PATIENCE_S, PROJECTIONS, Cluster, until


def daybook(build: Path, *arguments: object) -> subprocess.CompletedProcess[str]:
    command = [str(build), *map(str, arguments)]
    return subprocess.run(command, check=False, capture_output=True, text=True, timeout=PATIENCE_S)


def admits(cluster: Cluster, projection: int) -> bool:
    try:
        cluster.connect(projection).close()
    except psycopg.OperationalError:
        return False
    return True


@pytest.mark.skipif(not releases.are_available(), reason=releases.NO_HISTORY)
def test_a_quorum_commits_the_version_first_and_the_old_release_is_shut_out(tmp_path: Path) -> None:
    old, new = releases.build("0.3.0"), Path(os.environ["DAYBOOK"])
    with Cluster(tmp_path / "db", old) as cluster:
        for name in LOGS + PROJECTIONS:
            cluster.start(name, old)
        cluster.wait_until_whole()
        with cluster.connect(0) as db:
            db.execute("CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1)")
        backup = ["backup", "--config", cluster.folder, "--to", tmp_path / "backup"]
        daybook(old, *backup).check_returncode()
        before = cluster.position()
        for name in PROJECTIONS + LOGS:
            cluster.stop(name)

        # One log replica and one projection are overlooked, and one projection stays down.
        for name, build in [("log1", new), ("log2", new), ("log3", old)]:
            cluster.start(name, build)
        cluster.start("proj1", new)
        cluster.start("proj2", old)
        until(lambda: admits(cluster, 0))
        with cluster.connect(0) as db:
            assert db.execute("SELECT daybook.cluster_version()").fetchall() == [(5,)]
            db.execute("INSERT INTO rx VALUES (2)")
            db.execute(f"SET daybook.as_of_position = {before}".encode())
            then = db.execute("SELECT daybook.cluster_version(), id FROM rx").fetchall()
            assert then == [(3, 1)]
        assert not admits(cluster, 1)

        for name in ["log3", "proj2"]:
            cluster.nodes[name].kill()
            cluster.nodes.pop(name).wait()
        for name in ["log3", "proj2", "proj3"]:
            cluster.start(name, new)
        cluster.build = new
        cluster.wait_until_whole()
        for projection in range(len(PROJECTIONS)):
            with cluster.connect(projection) as db:
                assert db.execute("SELECT id FROM rx").fetchall() == [(1,), (2,)]

        daybook(new, *backup).check_returncode()
        restore = ["restore", "--from", tmp_path / "backup", "--keys", cluster.folder]
        restore += ["--logs", 1, "--projections", 1, "--dir"]
        refusal = daybook(old, *restore, tmp_path / "back")
        assert refusal.returncode != 0
        assert "format version 2" in refusal.stderr
        daybook(new, *restore, tmp_path / "copy").check_returncode()

        for name in ["proj1", "log1"]:
            cluster.stop(name)
            refusal = daybook(old, *cluster.command(name, old)[1:])
            assert refusal.returncode != 0
            assert "cluster version 5" in refusal.stderr
