//! Every version must open the clusters in `tests/stored` whole, and give the answers recorded
//! with them. `scripts/record-cluster` made each one. If a test here fails, mend the code.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use daybook_disk::{RealDisk, SimDisk};
use daybook_evidence::LogFolder;
use daybook_evidence::receipt::{Receipt, ReceiptError};
use tokio::process::Command;

use crate::harness::{Cluster, until};

const RECORDS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored");
/// From 0.5.0, a record also has an archive with a snapshot, and a cluster that has been trimmed.
const ARCHIVED: &str = "archive.tar.gz";
/// From 0.7.0, it also has a cluster in three sites, whose `log1` was absent and excused.
const EXCUSED: &str = "excused.tar.gz";

fn records() -> Vec<PathBuf> {
    let records: Vec<_> = fs::read_dir(RECORDS).unwrap().map(|it| it.unwrap().path()).collect();
    assert!(!records.is_empty());
    records
}

pub async fn untar(folder: &Path) -> Cluster {
    extract(&folder.join("cluster.tar.gz")).await
}

async fn extract(file: &Path) -> Cluster {
    let mut cluster = Cluster::empty();
    let mut tar = Command::new("tar");
    tar.arg("--no-same-owner").arg("-xzf").arg(file);
    assert!(tar.current_dir(cluster.scratch()).status().await.unwrap().success());
    cluster.avoid_configured_ports();
    cluster
}

/// A stopped copy, with the record's backup, public keys and receipt beside it.
async fn unpack(record: &Path) -> Cluster {
    let cluster = untar(record).await;
    for name in ["keys.txt", "receipt.json"] {
        fs::copy(record.join(name), cluster.scratch().join(name)).unwrap();
    }
    cluster
}

fn fields(csv: &str) -> Vec<csv::StringRecord> {
    let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(csv.as_bytes());
    reader.records().map(Result::unwrap).collect()
}

/// From cluster version 6, a listing of history calls the versions up to the horizon `initial`.
/// This waits for that version, and gives the recorded rows with only that changed.
async fn with_initial_rows(cluster: &Cluster, recorded: &str) -> Vec<csv::StringRecord> {
    until("cluster version 6", async || {
        let ops = cluster.sql("proj1", "SELECT _op FROM history('prescriptions')").await.rows;
        ops.contains(&vec![Some("initial".into())]).then_some(())
    })
    .await;
    let horizon = cluster.sql("proj1", "SELECT daybook.horizon()").await.rows.remove(0).remove(0);
    let horizon: u64 = horizon.unwrap().parse().unwrap();
    let mut rows = fields(recorded);
    let position = rows[0].iter().position(|name| name == "_position").unwrap();
    for row in rows[1..].iter_mut().filter(|row| row[position].parse::<u64>().unwrap() <= horizon) {
        row.truncate(row.len() - 1);
        row.push_field("initial");
    }
    rows
}

/// `answers.txt` has blocks of `ROLE> SQL` and then the CSV, or the SQLSTATE in brackets.
async fn check_answers(cluster: &Cluster, record: &Path) {
    let admin_url = fs::read_to_string(cluster.home().admin_url_path()).unwrap();
    let (admin_login, place) = admin_url.trim_end().split_once('@').unwrap();
    let answers = fs::read_to_string(record.join("answers.txt")).unwrap();
    assert!(!answers.is_empty());
    for block in answers.split_terminator("\n\n") {
        let (question, expected) = block.split_once('\n').unwrap();
        let (role, sql) = question.split_once("> ").unwrap();
        let url = match role {
            "admin" => format!("{admin_login}@{place}"),
            _ => format!("postgresql://{role}:{role}@{place}"),
        };
        // That release's positions are all before cluster version 7.
        let is_refused = record.ends_with("0.5.0") && sql.contains("daybook.readers(");
        let expected = if is_refused { "(0A000)" } else { expected };
        let is_cut_listing = sql.starts_with("SELECT * FROM history('prescriptions')");
        let corrected = match is_cut_listing {
            true => with_initial_rows(cluster, expected).await,
            false => fields(expected),
        };
        let output = cluster.command("sql --csv --url").args([&url, sql]).output().await.unwrap();
        let (rows, notes) = (String::from_utf8(output.stdout), String::from_utf8(output.stderr));
        let (rows, notes) = (rows.unwrap(), notes.unwrap());
        if expected.starts_with('(') {
            assert!(!output.status.success() && notes.contains(expected), "{question}: {notes}");
        } else {
            assert_eq!(fields(&rows), corrected, "{question}: {notes}");
        }
    }
}

#[tokio::test]
async fn stored_folders_and_receipts_verify() {
    for record in records() {
        let cluster = unpack(&record).await;
        for command in [
            "verify --data daybook-data/log1 --log backup",
            "verify --data daybook-data/proj1 --log daybook-data/log1",
            "verify --data backup --keys keys.txt",
            "receipt verify receipt.json --keys keys.txt --signers 1 --log daybook-data/log1",
        ] {
            cluster.run(command).await;
        }
    }
}

#[tokio::test]
async fn a_false_old_receipt_fails_and_names_the_next_release_that_corrected_answers() {
    for (release, next) in [("0.3.0", "0.4.0"), ("0.4.0", "0.6.0")] {
        let record = Path::new(RECORDS).join(release);
        let cluster = unpack(&record).await;
        let disk = RealDisk::read_only(cluster.dir().join("log1")).unwrap();
        let log = LogFolder::open(Arc::new(disk)).unwrap().unwrap();
        let json = fs::read_to_string(record.join("receipt.json")).unwrap();
        let mut receipt = Receipt::from_json(&json).unwrap();
        receipt.answer.rows.clear();
        let error = receipt.reproduce(&log, Arc::new(SimDisk::new(1))).unwrap_err();
        match error {
            ReceiptError::MaybeCorrected(cause, named)
                if matches!(*cause, ReceiptError::Refuted("answer")) =>
            {
                assert_eq!(named, next)
            }
            other => panic!("{release}: {other}"),
        }
    }
}

#[tokio::test]
async fn a_stored_cluster_gives_its_answers_and_takes_writes() {
    for record in records() {
        let mut cluster = unpack(&record).await;
        cluster.start_up(&format!("--base-port {}", cluster.base_port)).await;
        check_answers(&cluster, &record).await;

        // The stored counter must not hand out an id that is in use.
        let insert = "INSERT INTO patients (name) VALUES ('new') RETURNING id > 2, ward";
        let row = cluster.sql("proj1", insert).await.rows.remove(0);
        assert_eq!(row, [Some("t".into()), Some("east".into())]);

        // A node that could not read its files would have mended itself, and answered the same.
        for (path, text) in cluster.printed() {
            assert!(!text.contains("damaged"), "{}: {text}", path.display());
        }
    }
}

#[tokio::test]
async fn a_stored_log_has_an_event_for_each_of_its_records_and_for_its_upgrade() {
    const UNMATCHED: &str = "WITH
        events AS (SELECT position, time, kind, role, sqlstate, _statement, _parameters
            FROM daybook.events(daybook.horizon()) WHERE detail ? 'projection'),
        records AS (SELECT entry, time, kind, role, sqlstate, statement, parameters
            FROM daybook.reads WHERE entry > daybook.horizon())
        SELECT (SELECT count(*) > 0 FROM events), count(*)
        FROM ((TABLE events EXCEPT ALL TABLE records) UNION ALL (TABLE records EXCEPT ALL TABLE events)) d";
    const RISEN: &str = "SELECT position FROM daybook.events(daybook.horizon())
        WHERE kind = 'upgrade' AND detail -> 'version' ->> 1 = '8'";
    for record in records() {
        let mut cluster = unpack(&record).await;
        cluster.start_up(&format!("--base-port {}", cluster.base_port)).await;
        // That release's cluster began in version 8.
        if !record.ends_with("0.7.0") {
            until("the upgrade's event", async || cluster.sql("proj1", RISEN).await.rows.pop())
                .await;
        }
        let found = cluster.sql("proj1", UNMATCHED).await.rows;
        assert_eq!(found, [[Some("t".into()), Some("0".into())]], "{}", record.display());
    }
}

#[tokio::test]
async fn the_upgrade_keeps_the_claims_that_a_log_has() {
    const GAPS: &str = "SELECT DISTINCT statement FROM daybook.reads WHERE kind = 'gap'";
    for has_emptied_file in [false, true] {
        let mut cluster = unpack(&Path::new(RECORDS).join("0.4.0")).await;
        if has_emptied_file {
            fs::write(cluster.dir().join("proj1/read-log-0000000000000001"), "").unwrap();
        }
        cluster.start_up(&format!("--base-port {}", cluster.base_port)).await;
        assert_eq!(cluster.sql("proj1", GAPS).await.rows.len(), usize::from(has_emptied_file));
    }
}

#[tokio::test]
async fn a_stored_backup_restores_to_the_same_answers() {
    for record in records() {
        let mut cluster = unpack(&record).await;
        fs::rename(cluster.dir(), cluster.scratch().join("old")).unwrap();
        let layout = format!("--logs 1 --projections 1 --base-port {}", cluster.base_port);
        cluster.run(&format!("restore --from backup --keys old --dir daybook-data {layout}")).await;
        cluster.start_up("").await;
        check_answers(&cluster, &record).await;
    }
}

#[tokio::test]
async fn a_stored_backup_goes_on_encrypted_and_its_lost_parts_are_written_again() {
    for (record, loses_a_part) in records().iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = unpack(record).await;
        cluster.start_up(&format!("--base-port {}", cluster.base_port)).await;
        let has_risen = || {
            cluster.printed().into_iter().any(|(path, text)| {
                path.ends_with("log1.log") && text.contains("has risen version=8")
            })
        };
        let is_encrypted = record.join(ARCHIVED).exists();
        until("the version to rise", async || (is_encrypted || has_risen()).then_some(())).await;
        cluster.sql("proj1", "CREATE TABLE since (id INT); INSERT INTO since VALUES (7)").await;
        if loses_a_part {
            fs::remove_file(cluster.scratch().join("backup/part-00000000000000000001")).unwrap();
        }
        let output = cluster.command("backup --to backup").output().await.unwrap();
        let warning = if loses_a_part { "has been mended" } else { "with no encryption" };
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{said}");
        assert_eq!(said.contains(warning), loses_a_part || !is_encrypted, "{said}");
        cluster.run("verify --data backup --keys daybook-data").await;
        let layout = format!("--logs 1 --projections 1 --base-port {}", cluster.base_port + 10);
        cluster.run(&format!("restore --from backup --keys daybook-data --dir new {layout}")).await;
        cluster.start_up("--dir new").await;
        assert!(cluster.run("sql --config new SELECT/**/id/**/FROM/**/since").await.contains('7'));
    }
}

#[tokio::test]
async fn a_stored_archive_restores_from_its_snapshot_and_completes_a_trimmed_log() {
    let archived: Vec<_> = records().into_iter().filter(|it| it.join(ARCHIVED).exists()).collect();
    assert!(!archived.is_empty());
    for record in archived {
        let mut cluster = extract(&record.join(ARCHIVED)).await;
        cluster.run("verify --data archive --keys daybook-data").await;
        cluster.run("verify --data daybook-data/log1 --log archive --keys daybook-data").await;
        cluster.run("verify --data daybook-data/proj1 --log archive --keys daybook-data").await;

        fs::rename(cluster.dir(), cluster.scratch().join("old")).unwrap();
        let layout = format!("--logs 1 --projections 1 --base-port {}", cluster.base_port);
        let restore = format!("restore --from archive --keys old --dir daybook-data {layout}");
        let said = cluster.run(&restore).await;
        assert!(said.contains("started from the snapshot"), "{said}");
        cluster.start_up("").await;
        check_answers(&cluster, &record).await;
    }
}

#[tokio::test]
async fn a_stored_cluster_keeps_its_excuse_and_its_sites_when_the_absent_replica_returns() {
    let excused: Vec<_> = records().into_iter().filter(|it| it.join(EXCUSED).exists()).collect();
    assert!(!excused.is_empty());
    for record in excused {
        let mut cluster = extract(&record.join(EXCUSED)).await;
        cluster.run("verify --data daybook-data/proj1 --log daybook-data/log2").await;
        cluster.start_up(&format!("--base-port {}", cluster.base_port)).await;
        cluster.sql("proj1", "INSERT INTO notes VALUES ('now')").await;
        let notes = cluster.sql("proj1", "SELECT note FROM notes ORDER BY _position").await.rows;
        assert_eq!(notes, ["before", "after", "now"].map(|note| [Some(note.into())]));
        let excuses = "SELECT encode(bytes, 'escape') LIKE '%site east has no power%'
            FROM daybook.events(0) JOIN daybook.log USING (position) WHERE kind = 'excuse'";
        assert_eq!(cluster.sql("proj1", excuses).await.rows, [[Some("t".into())]]);
        assert!(cluster.run("status --wait 60").await.contains("north"));
    }
}

/// See `tests/late-default/record`. The horizon has passed both entries that added a column.
#[tokio::test]
async fn an_initial_row_has_the_defaults_that_an_older_release_added() {
    let mut cluster = untar(&Path::new(RECORDS).with_file_name("late-default")).await;
    cluster.start_up(&format!("--base-port {}", cluster.base_port)).await;
    let row = |id: u32| vec![Some(id.to_string()), Some("east".into()), Some("t".into())];
    let history = "SELECT id, ward, consented FROM history('patients', daybook.horizon())";
    assert_eq!(cluster.sql("proj1", history).await.rows, Vec::from_iter((1..=53).map(row)));
    for id in [1, 50, 51, 52, 53] {
        let one = cluster.sql("proj1", &format!("{history} WHERE id = {id}")).await;
        assert_eq!(one.rows, [row(id)]);
    }
}
