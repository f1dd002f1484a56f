//! Records that went with a disk leave a gap. A process commits none until it is told to deliver.

use std::sync::Arc;
use std::time::Duration;

use daybook_disk::{Disk, SimDisk};
use daybook_format::{Body, Label, Position};
use daybook_session::{Engine, Options, Session};

use crate::{Cluster, KEY, say};

const LOOKUP: &str = "SELECT * FROM rx WHERE id = 1";
const READ: &str = "| ann | certain";
const GAP: &str = "| NULL | gap";

struct Scene {
    cluster: Cluster,
    admin: Session,
}

impl Scene {
    /// Only `ann` has this mode.
    async fn new(mode: &str) -> Self {
        let cluster = Cluster::start();
        let mut admin = cluster.session(0, "admin").await;
        let schema = format!(
            "CREATE TABLE rx (id INT PRIMARY KEY); CREATE ROLE ann LOGIN; GRANT SELECT ON rx TO ann;
            ALTER ROLE ann SET daybook.read_log = {mode}"
        );
        admin.query(&schema).await.unwrap();
        Self { cluster, admin }
    }

    fn process(&self, disk: &SimDisk, boot: u64) -> Engine {
        let (disk, name) = (Some(Arc::new(disk.clone()) as _), "proj2".into());
        Engine::new(
            self.cluster.running.projection(1),
            KEY,
            Options { disk, name, boot, ..Options::default() },
        )
    }

    /// A process that answers one read, and keeps its record.
    async fn read_on(&self, disk: &SimDisk) -> Engine {
        let engine = self.process(disk, 1);
        engine.read_log().take_custody(&self.cluster.running.projection(1)).await;
        ann(&engine, "1min").await.query(LOOKUP).await.unwrap();
        engine
    }

    /// Runs a process on this disk until it has committed what it found. Returns what a kill then
    /// leaves: its threads may still change `disk`, as no dead process can.
    async fn restart(&self, disk: &SimDisk, boot: u64) -> SimDisk {
        let engine = self.process(disk, boot);
        let housekeeping = tokio::spawn(engine.clone().housekeep());
        engine.read_log().wait_for_custody().await;
        engine.flush_read_log().await;
        housekeeping.abort();
        _ = housekeeping.await;
        disk.copy(0)
    }

    async fn readers(&mut self) -> Vec<String> {
        let sql = "SELECT DISTINCT role, certainty FROM daybook.readers('rx', '1') ORDER BY 2";
        say(&mut self.admin, sql).await
    }
}

async fn ann(engine: &Engine, wait_limit: &str) -> Session {
    let login = engine.begin_login("ann", None).await.unwrap();
    login.accept(&[("daybook.wait_limit".into(), wait_limit.into())]).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kill_makes_no_gap_and_a_lost_or_damaged_folder_does() {
    for mode in ["synced", "batched"] {
        for fault in ["kill", "lost", "flipped bit", "emptied", "zeroed", "gone"] {
            let (mut scene, disk) = (Scene::new(mode).await, SimDisk::new(0));
            scene.read_on(&disk).await;
            let left = if fault == "lost" { SimDisk::new(0) } else { disk.copy(0) };
            for name in left.list().unwrap().into_iter().filter(|it| !it.ends_with("custody")) {
                let (file, bytes) = (left.open(&name).unwrap(), left.read(&name).unwrap().unwrap());
                match fault {
                    "flipped bit" => file.write_at(20, &[bytes[20] ^ 1]).unwrap(),
                    "emptied" => left.replace(&name, &[]).unwrap(),
                    "zeroed" => file.write_at(0, &[0; 4096]).unwrap(),
                    "gone" => left.remove(&name).unwrap(),
                    _ => {}
                }
            }
            // The role's mode at the time counts, not today's.
            scene.admin.query("ALTER ROLE ann SET daybook.read_log = strict").await.unwrap();
            scene.restart(&left, 1).await;
            assert_eq!(
                scene.readers().await,
                [if fault == "kill" { READ } else { GAP }],
                "{mode}, {fault}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_copy_of_the_folder_makes_a_gap() {
    let (mut scene, disk) = (Scene::new("synced").await, SimDisk::new(0));
    scene.read_on(&disk).await.read_log().close().await;
    let old = disk.copy(0);
    scene.read_on(&disk).await.read_log().close().await;
    let disk = scene.restart(&disk, 1).await;
    let engine = scene.read_on(&disk).await;
    let housekeeping = tokio::spawn(engine.clone().housekeep());
    engine.flush_read_log().await;
    housekeeping.abort();
    assert_eq!(scene.readers().await, [READ]);
    scene.restart(&old, 1).await;
    assert_eq!(scene.readers().await, [READ, GAP]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_folder_grows_older_than_its_copy_while_a_role_has_a_weaker_mode() {
    let (mut scene, disk) = (Scene::new("synced").await, SimDisk::new(0));
    let engine = scene.process(&disk, 1);
    let old = disk.copy(0);
    engine.read_log().take_custody(&scene.cluster.running.projection(1)).await;
    let claimed = scene.admin.locate(None).await.unwrap().position;
    let housekeeping = tokio::spawn(engine.clone().housekeep());
    let renewed = async {
        while scene.admin.locate(None).await.unwrap().position < claimed.next().next() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), renewed).await.unwrap();
    housekeeping.abort();
    scene.restart(&old, 1).await;
    assert_eq!(scene.readers().await, [GAP]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_from_before_claims_makes_a_gap_if_it_is_lost_or_removed() {
    for (fate, expected) in [("kept", &[][..]), ("lost", &[GAP]), ("removed", &[GAP])] {
        let (mut scene, disk) = (Scene::new("DEFAULT").await, SimDisk::new(0));
        let projection = scene.cluster.running.projection(0);
        let mut attempts = projection.attempts(Duration::from_secs(60));
        let mut txn = attempts.begin_fresh(Position::ORIGIN).await.unwrap();
        daybook_read_log::claim_earlier_folders(&mut txn, &["proj2".into()]).unwrap();
        attempts.finish(&txn, Label::default()).await.unwrap();
        if fate == "kept" {
            daybook_read_log::adopt_folder(Arc::new(disk.clone()));
        }
        match fate {
            "removed" => {
                scene.cluster.engines[0].read_log().account_for(&projection, "proj2").await
            }
            _ => drop(scene.restart(&disk, 1).await),
        }
        assert_eq!(scene.readers().await, expected, "{fate}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_free_file_of_an_earlier_process_is_removed() {
    let (scene, disk) = (Scene::new("synced").await, SimDisk::new(0));
    drop(scene.read_on(&disk).await);
    let mut files = disk.list().unwrap();
    files.retain(|name| name.strip_prefix("read-log-").is_some_and(|id| id.len() == 16));
    let free = disk.read(&files[0]).unwrap().unwrap().len();
    let mut empty = vec![0; free];
    empty[4..8].copy_from_slice(b"more");
    disk.replace("read-log-0000000000000001", &empty).unwrap();
    let engine = scene.process(&disk, 1);
    tokio::spawn(engine.clone().housekeep());
    let gone = async {
        while disk.list().unwrap().iter().any(|name| name == "read-log-0000000000000001") {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), gone).await.expect("the file stays");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_makes_one_gap_whatever_the_modes() {
    let (mut scene, mut disk) = (Scene::new("DEFAULT").await, SimDisk::new(0));
    let mut attempts = scene.cluster.running.projection(0).attempts(Duration::from_secs(60));
    let mut txn = attempts.begin_fresh(Position::ORIGIN).await.unwrap();
    let restore = daybook_catalog::genesis_after(Position::new(1), "restored", &[]);
    for write in Body::decode(&restore).unwrap().writes() {
        txn.insert(write.key.to_vec(), write.value.to_vec()).unwrap();
    }
    attempts.finish(&txn, Label::default()).await.unwrap();
    for _ in 0..2 {
        disk = scene.restart(&disk, 1).await;
        let gaps = "SELECT role, certainty FROM daybook.readers('rx', '1')";
        assert_eq!(say(&mut scene.admin, gaps).await, [GAP, GAP]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_power_cut_makes_a_gap_for_a_batched_role_and_a_reboot_after_a_stop_does_not() {
    for (is_stopped, expected) in [(true, &[READ][..]), (false, &[READ, GAP])] {
        let (mut scene, disk) = (Scene::new("batched").await, SimDisk::new(0));
        let engine = scene.read_on(&disk).await;
        let boot = || disk.read("read-log-custody").unwrap().unwrap()[16..24].to_vec();
        let stopped = boot();
        let housekeeping = tokio::spawn(engine.clone().housekeep());
        engine.flush_read_log().await;
        while boot() == stopped {
            tokio::task::yield_now().await;
        }
        housekeeping.abort();
        if is_stopped {
            engine.read_log().close().await;
        }
        scene.restart(&disk.copy(0), 2).await;
        assert_eq!(scene.readers().await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_that_no_disk_kept_leaves_a_gap_unless_it_committed() {
    const GAPS: &str = "SELECT DISTINCT statement FROM daybook.reads WHERE kind = 'gap'";
    let is_marked = |disk: &SimDisk| disk.open("read-log-unkept").is_ok();
    let await_mark = async |disk: &SimDisk, wanted| {
        let reached = async {
            while is_marked(disk) != wanted {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), reached).await.unwrap();
    };
    for has_committed in [false, true] {
        let (mut scene, disk) = (Scene::new("synced").await, SimDisk::new(0));
        let engine = scene.process(&disk, 1);
        engine.read_log().take_custody(&scene.cluster.running.projection(1)).await;
        disk.set_capacity(Some(disk.used_bytes()));
        assert_eq!(say(&mut ann(&engine, "50ms").await, LOOKUP).await, ["error YD003"]);
        await_mark(&disk, true).await;
        disk.set_capacity(None);
        if has_committed {
            let housekeeping = tokio::spawn(engine.clone().housekeep());
            engine.flush_read_log().await;
            await_mark(&disk, false).await;
            housekeeping.abort();
        }
        let left = disk.copy(0);
        scene.restart(&left, 1).await;
        await_mark(&left, false).await;
        let gap = "| records of logins and refusals may be missing: its disk failed to keep them";
        let expected = if has_committed { &[][..] } else { &[gap] };
        assert_eq!(say(&mut scene.admin, GAPS).await, expected);
        assert!(!scene.readers().await.contains(&GAP.into()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_failed_to_keep_records_casts_doubt_on_batched_reads() {
    for (mode, expected) in [("synced", &[READ][..]), ("batched", &[READ, GAP])] {
        let (mut scene, disk) = (Scene::new(mode).await, SimDisk::new(0));
        scene.read_on(&disk).await;
        let left = disk.copy(0);
        left.create("read-log-unkept").unwrap();
        scene.restart(&left, 1).await;
        assert_eq!(scene.readers().await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_back_that_failed_unseen_casts_doubt_on_batched_reads() {
    let (mut scene, disk) = (Scene::new("batched").await, SimDisk::new(0));
    scene.read_on(&disk).await;
    let left = disk.copy(0);
    left.fail_next_sync();
    scene.restart(&left, 1).await;
    assert_eq!(scene.readers().await, [READ, GAP]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_takes_no_mark_still_leaves_one_gap_and_a_sound_one_none() {
    for has_failed in [false, true] {
        let (mut scene, disk, memory) =
            (Scene::new("synced").await, SimDisk::new(0), SimDisk::new(0));
        let projection = scene.cluster.running.projection(1);
        let process = |disk: &SimDisk, memory: &SimDisk| {
            let [disk, memory] = [disk, memory].map(|it| Some(Arc::new(it.clone()) as _));
            let options = Options { disk, memory, name: "proj2".into(), ..Options::default() };
            Engine::new(projection.clone(), KEY, options)
        };
        let engine = process(&disk, &memory);
        engine.read_log().take_custody(&projection).await;
        let before = disk.copy(0);
        disk.set_capacity(has_failed.then(|| disk.used_bytes()));
        let limit = if has_failed { "50ms" } else { "1min" };
        let said = say(&mut ann(&engine, limit).await, LOOKUP).await;
        assert_eq!(said == ["error YD003"], has_failed);
        let (left, memory) = (if has_failed { before } else { disk.copy(0) }, memory.copy(0));
        tokio::spawn(process(&left, &memory).housekeep());
        let removed = async {
            while !memory.list().unwrap().is_empty() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        assert!(has_failed || memory.list().unwrap().is_empty());
        tokio::time::timeout(Duration::from_secs(60), removed).await.unwrap();
        let ends = "SELECT count(*) FROM daybook.reads WHERE kind = 'gap'";
        assert_eq!(say(&mut scene.admin, ends).await, [if has_failed { "| 2" } else { "| 0" }]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_power_cut_makes_a_gap_in_refusals_whatever_the_modes() {
    let (mut scene, disk) = (Scene::new("synced").await, SimDisk::new(0));
    let housekeeping = tokio::spawn(scene.read_on(&disk).await.housekeep());
    while disk.read("read-log-custody").unwrap().unwrap()[16..24] == [0; 8] {
        tokio::task::yield_now().await;
    }
    housekeeping.abort();
    scene.restart(&disk.copy(0), 2).await;
    let gaps = "SELECT DISTINCT statement FROM daybook.reads WHERE kind = 'gap'";
    let gap = "| records of logins and refusals may be missing: its machine lost power";
    assert_eq!(say(&mut scene.admin, gaps).await, [gap]);
    assert!(!scene.readers().await.contains(&GAP.into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_projection_leaves_a_gap_unless_it_gave_up_its_folder() {
    for (has_left, expected) in [(true, READ), (false, GAP)] {
        let (mut scene, disk) = (Scene::new("synced").await, SimDisk::new(0));
        let (engine, projection) =
            (scene.read_on(&disk).await, scene.cluster.running.projection(1));
        if has_left {
            let housekeeping = tokio::spawn(engine.clone().housekeep());
            engine.read_log().give_up_custody(&projection).await;
            housekeeping.abort();
            _ = housekeeping.await;
            assert_eq!(say(&mut ann(&engine, "50ms").await, LOOKUP).await, ["error YD003"]);
        }
        scene.cluster.engines[0].read_log().account_for(&projection, "proj2").await;
        assert_eq!(scene.readers().await, [expected]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_lasts_for_as_long_as_a_projection_that_is_cut_off_may_answer() {
    for is_replaced in [false, true] {
        let (mut scene, disk) = (Scene::new("synced").await, SimDisk::new(0));
        scene.read_on(&disk).await;
        let last_answer = daybook_read_log::wall_clock().0 / 1_000_000 + 11;
        if is_replaced {
            scene.restart(&SimDisk::new(0), 1).await;
        } else {
            let projection = scene.cluster.running.projection(0);
            scene.cluster.engines[0].read_log().account_for(&projection, "proj2").await;
        }
        let sql = format!(
            "SELECT role, certainty FROM daybook.readers('rx', '1')
            WHERE extract(epoch FROM time) >= {last_answer}"
        );
        assert_eq!(say(&mut scene.admin, &sql).await, [GAP]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_file_from_before_claims_makes_a_gap_and_a_free_one_does_not() {
    for (length, expected) in [(0, &[][..]), (7, &[GAP])] {
        let (mut scene, disk) = (Scene::new("DEFAULT").await, SimDisk::new(0));
        let file = [&[length, 0, 0, 0, 0, 0, 0, 0][..], b"a batch, and stale bytes"].concat();
        disk.replace("read-log-0000000000000001", &file).unwrap();
        scene.restart(&disk, 1).await;
        assert_eq!(scene.readers().await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_relies_on_a_folder_that_the_log_does_not_know() {
    let scene = Scene::new("synced").await;
    let engine = scene.process(&SimDisk::new(0), 1);
    assert_eq!(say(&mut ann(&engine, "50ms").await, LOOKUP).await, ["error YD003"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn by_default_a_lost_disk_takes_no_read_and_casts_no_doubt() {
    let mut scene = Scene::new("DEFAULT").await;
    let engine = scene.process(&SimDisk::new(0), 1);
    engine.read_log().take_custody(&scene.cluster.running.projection(1)).await;
    assert_eq!(say(&mut ann(&engine, "50ms").await, "SELECT 1").await, ["error YD003"]);
    let housekeeping = tokio::spawn(engine.clone().housekeep());
    ann(&engine, "1min").await.query(LOOKUP).await.unwrap();
    housekeeping.abort();
    scene.restart(&SimDisk::new(0), 1).await;
    assert_eq!(scene.readers().await, [READ]);
    let gaps = "SELECT count(*) FROM daybook.reads WHERE kind = 'gap'";
    assert_eq!(say(&mut scene.admin, gaps).await, ["| 2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_whose_records_have_left_the_stores_is_not_committed_again() {
    let (mut scene, disk) = (Scene::new("synced").await, SimDisk::new(1));
    let engine = scene.read_on(&disk).await;
    let with_one = disk.copy(0);
    ann(&engine, "1min").await.query(LOOKUP).await.unwrap();
    let with_two = disk.copy(0);
    scene.cluster.deliver();
    let entries = "SELECT entry FROM daybook.readers('rx', '1') WHERE role = 'ann'";
    let mut earlier = Vec::new();
    for (found, reads) in [(&with_one, 1), (&with_one, 1), (&with_two, 2), (&with_two, 2)] {
        scene.restart(&found.copy(0), 1).await;
        scene.cluster.let_reads_go().await;
        let listed = say(&mut scene.admin, entries).await;
        assert!(listed.len() == reads && listed.starts_with(&earlier), "{earlier:?} {listed:?}");
        earlier = listed;
    }
    scene.restart(&SimDisk::new(2), 1).await;
    scene.cluster.let_reads_go().await;
    assert_eq!(scene.readers().await, [READ, GAP]);
}
