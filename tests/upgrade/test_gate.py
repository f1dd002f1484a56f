"""What keeps an old release and the new cluster version apart, and what it can still use until then."""

import shutil
import time
from pathlib import Path

import psycopg
import pytest
from nodes import FORMER, LOGS, NEWEST, NODES, PROJECTIONS, Cluster, refusal, succeed, until

ROWS = "SELECT id FROM rx ORDER BY id"


@pytest.fixture(autouse=True)
def table(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1)")


def rise(cluster: Cluster, new: Path) -> None:
    cluster.replace(new, *NODES)
    until(lambda: cluster.version() == NEWEST and cluster.is_labelled(NEWEST, *NODES))


def test_every_node_can_go_back_with_what_this_build_stored(
    cluster: Cluster, old: Path, new: Path, tmp_path: Path
) -> None:
    def request(name: str) -> None:
        with cluster.connect(name) as db, db.transaction():
            db.execute("SET LOCAL daybook.request_id = 'once'; SET LOCAL daybook.reason = 'why'")
            db.execute("INSERT INTO rx VALUES (2)")

    cluster.replace(new, *NODES[:-1])
    request("proj1")
    cluster.sql("CREATE VIEW large AS SELECT * FROM rx WHERE id > 1; CREATE INDEX ON rx (id)")
    cluster.sql("CREATE ROLE auditor; GRANT SELECT ON large TO auditor")
    # Its record is long enough to be compressed.
    assert cluster.sql(f"SELECT * FROM large WHERE id::text <> '{'x' * 5000}'") == [(2,)]
    until(lambda: bool(cluster.sql("SELECT 1 FROM daybook.reads WHERE length(statement) > 5000")))
    backup = tmp_path / "backup"
    succeed(new, "backup", "--config", cluster.folder, "--to", backup)
    cluster.assert_version_stays(FORMER)

    cluster.stop(*PROJECTIONS, *LOGS)
    for build in (old, new):
        succeed(build, "verify", "--data", cluster.folder / "log1", "--log", backup)
        succeed(
            build, "verify", "--data", cluster.folder / "proj1", "--log", cluster.folder / "log1"
        )
    cluster.start(old, *NODES)
    cluster.wait_until_whole()
    for name in PROJECTIONS:
        request(name)
        assert cluster.sql("SELECT * FROM large", name) == [(2,)]
        assert cluster.sql("SELECT count(*) > 0 FROM daybook.reads", name) == [(True,)]
    with Cluster.restored(tmp_path / "copy", old, backup, cluster) as copy:
        copy.start(old, *NODES)
        copy.wait_until_whole()
        assert copy.sql(ROWS) == [(1,), (2,)]


@pytest.mark.parametrize("fate", ["returns", "is removed"])
def test_a_projection_that_is_down_holds_the_version(
    cluster: Cluster, new: Path, fate: str
) -> None:
    cluster.replace(new, *NODES[:-1])
    cluster.kill("proj3")
    cluster.sql("INSERT INTO rx VALUES (2)")
    cluster.assert_version_stays(FORMER)
    assert f"stays in version {FORMER} until the newer build runs on proj3." in cluster.status()

    if fate == "returns":
        cluster.start(new, "proj3")
    else:
        succeed(new, "member", "remove", "--config", cluster.folder, "proj3")
    cluster.wait_until_whole()
    until(lambda: cluster.version() == NEWEST)
    assert "version" not in cluster.status()
    for name in cluster.nodes.keys() & PROJECTIONS:
        assert cluster.sql(ROWS, name) == [(1,), (2,)]


def test_a_transaction_that_is_open_as_the_version_rises_commits(
    cluster: Cluster, new: Path
) -> None:
    cluster.replace(new, *NODES[:-1])
    with cluster.connect() as db, db.transaction():
        assert db.execute(ROWS).fetchall() == [(1,)]
        db.execute("INSERT INTO rx VALUES (2)")
        cluster.replace(new, "proj3")
        until(lambda: cluster.version() == NEWEST)
        db.execute("INSERT INTO rx VALUES (3)")
    assert cluster.sql(ROWS, "proj3") == [(1,), (2,), (3,)]


@pytest.mark.parametrize("name", ["log2", "proj2"])
@pytest.mark.parametrize("disk", ["empty", "from before"])
def test_after_the_rise_only_this_build_can_return_on_another_disk(
    cluster: Cluster, old: Path, new: Path, tmp_path: Path, name: str, disk: str
) -> None:
    folder, kept = cluster.folder / name, tmp_path / "kept"
    cluster.stop(name)
    shutil.copytree(folder, kept)
    cluster.start(old, name)
    cluster.wait_until_whole()
    rise(cluster, new)
    cluster.stop(name)
    shutil.rmtree(folder)
    if disk == "from before":
        kept.rename(folder)

    cluster.start(old, name)
    until(
        lambda: (
            f"is in version {NEWEST}, and refuses the older build on {name}." in cluster.status()
        )
    )
    cluster.sql("INSERT INTO rx VALUES (2)")
    if name in PROJECTIONS:
        # It may let a client in on what it has, but cannot pass that off as the present.
        with pytest.raises(psycopg.Error):
            cluster.sql(ROWS, name)

    cluster.kill(name)
    cluster.start(new, name)
    cluster.wait_until_whole()
    until(lambda: cluster.is_labelled(NEWEST, name))
    for projection in PROJECTIONS:
        assert cluster.sql(ROWS, projection) == [(1,), (2,)]


def test_the_old_release_opens_no_folder_that_this_build_made(
    cluster: Cluster, old: Path, new: Path, tmp_path: Path
) -> None:
    backup = tmp_path / "backup"
    succeed(old, "backup", "--config", cluster.folder, "--to", backup)
    before = cluster.position()
    with (
        Cluster.created(tmp_path / "created", new) as created,
        Cluster.restored(tmp_path / "restored", new, backup, cluster) as restored,
    ):
        for made in (created, restored):
            # The old release would stop at a setting that it lacks, before it came to the folders.
            config = made.folder / "cluster.toml"
            lines = config.read_text().splitlines(keepends=True)
            config.write_text("".join(it for it in lines if not it.startswith("database_name")))
            for name in ["log1", "proj1", "proj3"]:
                assert f"cluster version {NEWEST}" in refusal(old, *made.node_arguments(name))
            config.write_text("".join(lines))
            made.start(new, *NODES[:-1])
            until(lambda: made.admits("proj1"))  # noqa: B023
        assert created.version() == NEWEST
        assert "version" not in created.status()

        assert (
            f"stays in version {FORMER} until the newer build runs on proj3." in restored.status()
        )
        restored.start(new, "proj3")
        until(lambda: restored.version() == NEWEST)
        assert restored.sql(ROWS) == [(1,)]
        assert restored.position() > before


def test_a_backup_goes_on_across_the_rise_and_only_this_build_verifies_it(
    cluster: Cluster, old: Path, new: Path, tmp_path: Path
) -> None:
    backup = tmp_path / "backup"
    backing_up = ["backup", "--config", cluster.folder, "--to", backup]
    succeed(old, *backing_up)
    rise(cluster, new)
    cluster.sql("INSERT INTO rx VALUES (2)")
    assert f"needs cluster version {NEWEST}" in refusal(old, *backing_up)
    succeed(new, *backing_up)
    cluster.stop(*PROJECTIONS, *LOGS)

    log, store = cluster.folder / "log1", cluster.folder / "proj1"
    for folders in [(log,), (store, "--log", log), (backup, "--keys", cluster.folder)]:
        succeed(new, "verify", "--data", *folders)
    assert "install a newer one" in refusal(old, "verify", "--data", log)
    assert "upgrade Daybook" in refusal(old, "verify", "--data", backup, "--keys", cluster.folder)
    with Cluster.restored(tmp_path / "copy", new, backup, cluster) as copy:
        copy.start(new, *NODES)
        copy.wait_until_whole()
        assert (copy.version(), copy.sql(ROWS)) == (NEWEST, [(1,), (2,)])

    # The next release's folders get the same refusal from this build.
    for folder in (log, store):
        label = folder / "label"
        label.write_text(label.read_text().replace(f"layout {NEWEST}", f"layout {NEWEST + 1}"))
        assert f"cluster version {NEWEST + 1}" in refusal(new, "verify", "--data", folder)
        assert f"cluster version {NEWEST + 1}" in refusal(new, *cluster.node_arguments(folder.name))


def test_a_read_of_a_diff_before_the_rise_can_still_be_settled(cluster: Cluster, new: Path) -> None:
    position = cluster.position()
    assert cluster.sql(f"SELECT count(*) FROM diff('rx', {position}, {position})") == [(0,)]
    readers = "SELECT position FROM daybook.readers('rx', '1') WHERE statement LIKE 'SELECT count%'"
    settled_at = cluster.number(readers)
    rise(cluster, new)
    assert cluster.number(readers) == settled_at


def test_the_rise_lists_no_refusal_that_was_ruled_out(cluster: Cluster, new: Path) -> None:
    """Only before version 7 can a refusal with no statement be that of a FETCH which quoted a row."""
    with pytest.raises(psycopg.DataError):
        cluster.sql("SET TimeZone = 'nowhere'")
    refusals = "SELECT count(*) FROM daybook.reads WHERE kind = 'refusal' AND statement IS NULL"
    until(lambda: cluster.number(refusals) == 1)
    readers = "SELECT count(*) FROM daybook.readers('rx', '1') WHERE statement IS NULL"
    assert cluster.number(readers) == 0
    rise(cluster, new)
    assert cluster.number(readers) == 0


def test_an_old_projection_sees_a_new_ones_reads_as_soon_as_before(
    cluster: Cluster, new: Path
) -> None:
    cluster.replace(new, *NODES[:-1])
    seen = "SELECT count(*) FROM daybook.reads AT LEAST POSITION 1 WHERE statement LIKE '%AS slow%'"
    with cluster.connect("proj1") as db:
        for count in range(1, 6):
            db.execute("SELECT id AS slow FROM rx")
            deadline = time.monotonic() + 3
            while cluster.sql(f"{seen} AND projection = 'proj1'", "proj3") != [(count,)]:
                assert time.monotonic() < deadline


def test_a_rate_of_reads_waits_for_the_version(cluster: Cluster, new: Path) -> None:
    cluster.replace(new, *NODES[:-1])
    cap = "CREATE ROLE kiosk; ALTER ROLE kiosk SET daybook.read_rate = 5"
    with cluster.connect("proj1") as db, pytest.raises(psycopg.NotSupportedError):
        db.execute(cap)
    rise(cluster, new)
    cluster.sql(cap)
