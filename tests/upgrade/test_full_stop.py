"""The step from the real 0.3.0, which cannot run beside this build or read what it writes."""

from pathlib import Path

import releases
from nodes import LOGS, NEWEST, NODES, PROJECTIONS, Cluster, refusal, succeed, until


def test_a_quorum_commits_the_version_first_and_the_old_release_is_shut_out(
    tmp_path: Path, new: Path
) -> None:
    old = releases.build("0.3.0")
    with Cluster.created(tmp_path / "db", old) as cluster:
        cluster.start(old, *NODES)
        cluster.wait_until_whole()
        cluster.sql("CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1)")
        backup = ["backup", "--config", cluster.folder, "--to", tmp_path / "backup"]
        succeed(old, *backup)
        before = cluster.position()
        cluster.stop(*PROJECTIONS, *LOGS)

        # One log replica and one projection are overlooked, and one projection stays down.
        cluster.start(new, "log1", "log2", "proj1")
        cluster.start(old, "log3", "proj2")
        until(lambda: cluster.admits("proj1"))
        with cluster.connect() as db:
            assert db.execute("SELECT daybook.cluster_version()").fetchall() == [(5,)]
            db.execute("INSERT INTO rx VALUES (2)")
            db.execute(f"SET daybook.as_of_position = {before}".encode())
            then = db.execute("SELECT daybook.cluster_version(), id FROM rx").fetchall()
            assert then == [(3, 1)]
        assert not cluster.admits("proj2")

        cluster.kill("log3", "proj2")
        cluster.start(new, "log3", "proj2", "proj3")
        cluster.tool = new
        cluster.wait_until_whole()
        until(lambda: cluster.version() == NEWEST and cluster.is_labelled(NEWEST, *NODES))
        for name in PROJECTIONS:
            assert cluster.sql("SELECT id FROM rx", name) == [(1,), (2,)]

        succeed(new, *backup)
        restore = ["restore", "--from", tmp_path / "backup", "--keys", cluster.folder]
        restore += ["--logs", 1, "--projections", 1, "--dir"]
        assert "upgrade Daybook" in refusal(old, *restore, tmp_path / "back")
        succeed(new, *restore, tmp_path / "copy")

        for name in ["proj1", "log1"]:
            cluster.stop(name)
            assert f"cluster version {NEWEST}" in refusal(old, *cluster.node_arguments(name))
