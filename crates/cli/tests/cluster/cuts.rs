//! A cluster whose archive has been cut. No command makes a cut, so the test adds that entry to a
//! stopped cluster's archive, hollows it, and restores it.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use daybook_archive::{Keyring, Log, PART_BYTES, Place, StoredBase, Writer, blocking};
use daybook_backup::{Saved, operators_keys};
use daybook_cluster::{Home, KeyFile, Peer};
use daybook_disk::{RealDisk, SimDisk};
use daybook_evidence::{LogCopy, Replay};
use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::{Cut, LoggedCut};
use daybook_format::{
    BatchBuilder, Body, ClusterId, Hash, Header, KeyRange, Kind, Label, Op, Position, Tip, Write,
};
use daybook_proof::{Checkpoint, Entries, EntriesError, Kept, Name, NoteKey, PublicKeys, Walk};
use daybook_store::{BaseSizes, BaseWriter, Options, Reader, Store};

use crate::archives::{await_archived, files, keep_keys};
use crate::backups::back_up;
use crate::harness::{Cluster, Record, Signal, until};
use crate::snapshots::take_snapshot;
use crate::trimming::{LOGS, await_floors, come_back_empty, fill, move_folder};

/// Each has expired, and is still in a snapshot that was taken after cleanup.
const RESIDUE: [&str; 5] = ["Qzxsurname", "Qzxkey", "Qzxreason", "Qzxperson", "Qzxsearch"];
/// Cleanup removes these, but the log has them.
const CLEANED: [&str; 2] = ["Qzxonce", "Qzxupdated"];
/// A live row with its reason, and a dropped column of a row that has not been written since.
const STAYING: [&str; 3] = ["Qzxlive", "Qzxwhylive", "Qzxcolumn"];

const PLANTING: [&str; 14] = [
    "CREATE TABLE patient (id INT PRIMARY KEY, name TEXT, note TEXT)",
    "CREATE TABLE keyed (id INT PRIMARY KEY, name TEXT); CREATE INDEX ON keyed (name)",
    "CREATE TABLE wide (id INT PRIMARY KEY, n INT, ssn TEXT)",
    "CREATE TABLE filler (id UUID PRIMARY KEY, text TEXT)",
    "INSERT INTO patient SELECT g, CASE WHEN g <= 6000 THEN 'Qzxsurname' ELSE 'Common' END, \
     'takes warfarin daily ' || g % 7 FROM generate_series(1, 36000) g",
    "INSERT INTO patient VALUES (-1, 'Qzxonce', '')",
    "BEGIN; SET LOCAL daybook.reason = 'Qzxwhylive'; INSERT INTO patient VALUES (-2, 'Qzxlive', ''); COMMIT",
    "INSERT INTO keyed SELECT g, 'Qzxkey' || g FROM generate_series(1, 5000) g",
    "INSERT INTO keyed VALUES (-1, 'Aaa'), (-2, 'Zzz')",
    "INSERT INTO wide VALUES (1, 0, 'Qzxcolumn'), (2, 0, 'Qzxupdated')",
    "BEGIN; SET LOCAL daybook.reason = 'Qzxreason'; SET LOCAL daybook.person = 'Qzxperson'; \
     INSERT INTO patient VALUES (-3, 'x', ''); COMMIT",
    "SELECT id FROM patient WHERE name = 'Qzxsearch'",
    "ALTER TABLE wide DROP COLUMN ssn",
    "UPDATE wide SET n = n WHERE id = 2",
];

fn has(bytes: &[u8], mark: &str) -> bool {
    bytes.windows(mark.len()).any(|it| it == mark.as_bytes())
}

fn marks_in(texts: &[Vec<u8>]) -> Vec<&'static str> {
    let all = RESIDUE.iter().chain(&CLEANED).chain(&STAYING).copied();
    all.filter(|mark| texts.iter().any(|text| has(text, mark))).collect()
}

/// A store's files as they are, and all that they decode to, since some blocks are compressed.
fn store_contents(folder: &Path) -> Vec<Vec<u8>> {
    let mut texts = Vec::from_iter(files(folder).into_iter().map(|it| it.1));
    let disk = Arc::new(RealDisk::read_only(folder).unwrap());
    let view = Store::open(disk, Options::default()).unwrap().view();
    let mut history = view.latest().history(&KeyRange::all()).unwrap();
    while let Some(version) = history.next().unwrap() {
        texts.push([version.key, version.value].concat());
    }
    let stamps = view.stamps(Position::ORIGIN).map(|it| it.unwrap().1);
    texts.extend(stamps.map(|it| (it.actor + &it.reason).into_bytes()));
    texts
}

fn open(cluster: &Cluster, place: &str) -> (Saved, Home, Keyring) {
    let home = Home::in_folder(&cluster.scratch().join("old")).unwrap();
    let (place, keys) =
        (Place::open(&cluster.scratch().join(place)).unwrap(), operators_keys(&home).unwrap());
    (Saved::open(place, keys.clone(), None).unwrap(), home, keys)
}

/// Every entry that it has, and every piece of its base.
fn archive_contents(cluster: &Cluster, place: &str) -> Vec<Vec<u8>> {
    let (saved, mut texts) = (open(cluster, place).0, Vec::new());
    let mut walk = Walk::new(&saved, Tip::ORIGIN);
    while let Some(kept) = walk.next_kept(saved.last()).unwrap() {
        if let Kept::Entries(stretch) = kept {
            texts.push(stretch.entries.bytes().to_vec());
        }
    }
    if let Some(LoggedCut { cut, .. }) = saved.cut().unwrap() {
        let pieces = files(&cluster.scratch().join(place).join("base")).len() as u64;
        texts.extend((0..pieces).map(|number| saved.base_piece(&cut, number).unwrap()));
    }
    texts
}

/// An archive's entries, and one more that makes a cut.
struct WithCut {
    saved: Saved,
    key: NoteKey,
    keys: PublicKeys,
    entry: Stretch,
    cut: LoggedCut,
}

impl Log for WithCut {
    fn cluster(&self) -> ClusterId {
        self.cut.cluster
    }

    fn keys(&self) -> &PublicKeys {
        &self.keys
    }

    async fn entries(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        match self.saved.last() {
            end if after == end && last > end => Ok(self.entry.clone()),
            end => self.saved.read(after, last.min(end)),
        }
    }

    fn cut(&self) -> Option<LoggedCut> {
        Some(self.cut)
    }

    async fn checkpoint(&self, size: Position, root: Hash) -> Result<String, EntriesError> {
        Ok(Checkpoint::sign(&self.key, size, root))
    }
}

/// Cuts the archive in `place`, of which `whole` is a copy. Returns the entry that does so.
fn cut_archive(cluster: &Cluster, (place, whole): (&str, &str), position: Position) -> Position {
    let (saved, home, keys) = open(cluster, whole);
    let view = Replay::run(&saved, position, Arc::new(SimDisk::new(0))).unwrap().view;
    let sizes = BaseSizes { piece_bytes: 100 << 10, ..BaseSizes::default() };
    let index = BaseWriter::new(view.clone(), sizes).unwrap().finish().unwrap();

    let (cluster_id, before, cut) = (saved.cluster(), saved.tip(), index.cut());
    let last = saved.read(before.position.previous(), before.position).unwrap().entries;
    let header = Header::decode(last.entries().next().unwrap().unwrap()).unwrap().0;
    let (entry, mut bytes, mut batch) =
        (before.position.next(), Vec::new(), BatchBuilder::default());
    Header { position: entry, kind: Kind::Mark, ..header }.encode(&mut bytes);
    let write = Write { op: Op::Insert, key: Cut::KEY, value: &cut.value(cluster_id) };
    Body::encode(Label::default(), [write], &mut bytes);
    batch.push(&bytes);
    let seed = home.secret(Peer::Operator, KeyFile::Checkpoint).unwrap().expose();
    let (key, mut signers) = (NoteKey::new(Name::of_log(cluster_id), seed), PublicKeys::default());
    signers.add(key.name().clone(), key.public_key());
    let stretch = Stretch { before, entries: batch.finish(), after: before.extend(&bytes) };
    let cut = LoggedCut { cluster: cluster_id, cut, entry };
    let log = &WithCut { saved, key, keys: signers, entry: stretch, cut };

    let objects = &Place::open(&cluster.scratch().join(place)).unwrap();
    let writer = Writer { objects, log, keys: &keys, part_bytes: PART_BYTES };
    let (base, mut pieces) = (
        blocking(StoredBase::create(&writer, index)).unwrap(),
        BaseWriter::new(view, sizes).unwrap(),
    );
    for number in base.index().numbers() {
        blocking(base.put(number, &pieces.next_piece().unwrap().unwrap())).unwrap();
    }
    let mut end = blocking(writer.resume()).unwrap().0;
    while end.tip.position < entry {
        blocking(writer.add(&mut end, entry)).unwrap();
    }
    blocking(writer.publish(&mut end)).unwrap();
    let mut after = Position::ORIGIN;
    while after < position {
        after = blocking(writer.hollow(after)).unwrap();
    }
    entry
}

async fn value(cluster: &Cluster, sql: &str) -> String {
    cluster.sql("proj1", sql).await.rows.remove(0).remove(0).unwrap()
}

async fn answers(
    cluster: &Cluster,
    name: &str,
    [early, cut, last]: [u64; 3],
) -> Vec<Vec<Vec<Option<String>>>> {
    let mut answers = Vec::new();
    for sql in [
        format!("SELECT *, _position, _time, _actor, _reason FROM patient AS OF POSITION {cut}"),
        format!("SELECT *, _position, _time, _actor, _reason FROM patient AS OF POSITION {last}"),
        format!("SELECT * FROM history('patient', {cut}) AS OF POSITION {last}"),
        format!("SELECT * FROM diff('patient', {cut}, {last})"),
        format!("SELECT * FROM keyed AS OF POSITION {last} WHERE name > 'A'"),
        format!("SELECT * FROM daybook.applied AS OF POSITION {cut}"),
        format!("SELECT * FROM daybook.log WHERE position > {cut} AND position <= {last}"),
        format!("SELECT * FROM daybook.inclusion_proof({early}, {last})"),
        format!("SELECT * FROM daybook.consistency_proof({early}, {last})"),
    ] {
        let rows = cluster.sql(name, &sql).await.rows;
        assert!(!rows.is_empty(), "{sql}");
        answers.push(rows);
    }
    answers
}

#[tokio::test]
async fn a_cut_archive_has_nothing_expired_and_gives_a_cluster_every_retained_answer_and_proof() {
    let mut cluster = Cluster::up(1, 2).await;
    cluster.run("archive set one").await;
    for sql in PLANTING {
        cluster.sql("proj1", sql).await;
    }
    let early: u64 = value(&cluster, "SELECT position FROM daybook.applied").await.parse().unwrap();
    fs::write(
        cluster.scratch().join("early.txt"),
        value(&cluster, "SELECT daybook.checkpoint()").await,
    )
    .unwrap();
    cluster.run("receipt --out before.json SELECT/**/count(*)FROM/**/patient").await;
    cluster.sql("proj1", "DELETE FROM patient WHERE id BETWEEN 1 AND 6000 OR id IN (-1, -3)").await;
    cluster.sql("proj1", "DELETE FROM keyed WHERE id > 0").await;
    // It commits the records of the reads so far.
    cluster.run("backup --to uncut").await;
    let cut = cluster.survey().await.commit_position().unwrap();
    cluster.sql("proj1", "UPDATE patient SET note = 'later' WHERE id = 7000").await;
    cluster.run("receipt --out rows.json SELECT/**/count(*)FROM/**/patient").await;
    cluster.run("receipt --out history.json SELECT/**/count(*)FROM/**/history('patient')").await;
    cluster.sql("proj1", &format!("CALL daybook.advance_horizon({cut})")).await;
    let positions = [early, cut, cluster.survey().await.commit_position().unwrap()];
    let expected = answers(&cluster, "proj1", positions).await;
    let is_cleaned = || {
        let names = fs::read_dir(cluster.dir().join("proj1")).unwrap().flatten();
        !names.flat_map(|it| fs::read(it.path())).any(|bytes| has(&bytes, CLEANED[0]))
    };
    until("cleanup", async || is_cleaned().then_some(())).await;
    take_snapshot(&cluster).await;
    await_archived(&cluster).await;
    keep_keys(&cluster, "old");
    cluster.kill_everything().await;
    fs::remove_dir_all(cluster.dir()).unwrap();

    // Every mark is found first.
    assert_eq!(
        marks_in(&archive_contents(&cluster, "one")),
        [&RESIDUE[..], &CLEANED, &STAYING].concat()
    );
    let said =
        cluster.run("restore --from one --keys old --dir leaky --logs 1 --projections 1").await;
    assert!(said.contains("started from the snapshot"), "{said}");
    let leaked = marks_in(&store_contents(&cluster.scratch().join("leaky/proj1")));
    assert!(RESIDUE.iter().all(|mark| leaked.contains(mark)), "{leaked:?}");

    let mut copy = std::process::Command::new("cp");
    assert!(
        copy.current_dir(cluster.scratch())
            .args(["-r", "one", "whole"])
            .status()
            .unwrap()
            .success()
    );
    let entry = cut_archive(&cluster, ("one", "whole"), Position::new(cut));
    assert_eq!(marks_in(&archive_contents(&cluster, "one")), STAYING);
    let said = cluster.run("verify --data one --keys old --checkpoint early.txt --log uncut").await;
    assert!(
        said.contains(&format!("not checked: entries 2 to {cut} were destroyed by entry {entry}")),
        "{said}"
    );
    cluster.run("verify --data one").await;
    cluster.run("verify --data leaky/proj1 --keys old --log one").await;
    let replay = |name| format!("receipt verify {name}.json --keys old --log one");
    assert!(cluster.run(&replay("rows")).await.contains("The answer is the same without it"));
    cluster.expect_refusal(&replay("history"), "has since been destroyed").await;
    cluster.expect_refusal(&replay("before"), "were destroyed by entry").await;
    cluster.run("receipt verify before.json --keys old").await;

    let layout = format!("--logs 3 --projections 2 --base-port {}", cluster.base_port);
    let restore = format!("restore --from one --keys old --dir daybook-data {layout}");
    cluster.expect_refusal(&format!("{restore} --position {early}"), "were destroyed").await;
    cluster.expect_refusal(&format!("{restore} --new-keys"), "leave out --new-keys").await;
    assert!(cluster.run(&restore).await.contains("started from the base"));
    assert_eq!(marks_in(&store_contents(&cluster.dir().join("proj1"))), STAYING);
    cluster.start_up("").await;
    assert!(answers(&cluster, "proj1", positions).await == expected);
    let client = cluster.connect("proj1").await;
    let refusal =
        daybook_client::run(&client, "SELECT count(*) FROM daybook.log").await.unwrap_err();
    assert_eq!(refusal.code(), Some("YD002"), "{refusal}");

    // New archives and backups get the leaves and the base, and then the old archive can go.
    let filled = fill(&cluster, 1).await;
    fill(&cluster, 7).await;
    cluster.run("archive set two three").await;
    await_archived(&cluster).await;
    keep_keys(&cluster, "safe");
    cluster.run("archive trim --keep-mib 0 --keys safe").await;
    await_floors(&cluster, &LOGS, filled).await;
    move_folder(&cluster, "one", "one-away");
    come_back_empty(&mut cluster, &["log2"]).await;
    come_back_empty(&mut cluster, &["proj1", "proj2"]).await;
    assert!(answers(&cluster, "proj2", positions).await == expected);
    take_snapshot(&cluster).await;
    // A batch of records of reads can commit at any moment. So each copy is made after those that
    // are checked against it: the projection, then the backup, then the archives.
    cluster.signal("proj2", Signal::KILL).await;
    let saved = back_up(&cluster, &Record::default()).await;
    await_archived(&cluster).await;
    cluster.kill_the_rest(&["proj2"]).await;
    assert_eq!(marks_in(&store_contents(&cluster.dir().join("proj2"))), STAYING);
    cluster.run("verify --data daybook-data/log2 --keys safe --checkpoint early.txt").await;
    cluster.run("verify --data daybook-data/proj2 --keys safe --log saved").await;
    for place in ["two", "saved"] {
        assert_eq!(marks_in(&archive_contents(&cluster, place)), STAYING);
        cluster.run(&format!("verify --data {place} --keys safe --checkpoint early.txt")).await;
    }
    // One archive may end after the other, so a restore to its end is checked against itself.
    let to_saved = format!("two --position {saved}");
    for (dir, from, start, log) in [
        ("to-saved", &*to_saved, "snapshot", "three"),
        ("to-end", "two", "snapshot", "two"),
        ("from-backup", "saved", "base", "three"),
    ] {
        let restore =
            format!("restore --from {from} --keys safe --dir {dir} --logs 1 --projections 1");
        assert!(cluster.run(&restore).await.contains(&format!("started from the {start}")));
        cluster.run(&format!("verify --data {dir}/proj1 --keys safe --log {log}")).await;
    }
}
