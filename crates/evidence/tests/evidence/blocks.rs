//! Blocks of records of reads, on made-up histories.

use std::sync::Arc;

use daybook_catalog::{CatalogCache, SearchPath};
use daybook_disk::SimDisk;
use daybook_evidence::read_log::{
    KEY_BYTES, Kind, Name, Packer, ReadLogNames, ReadLogRows, Record, Round, Stored, put_parameter,
    records_bytes_of_left,
};
use daybook_evidence::verify::{Fault, StoredRows};
use daybook_evidence::{Replay, ReplayError};
use daybook_format::protocol::cut::Cut;
use daybook_format::{ClusterId, Op, Position, Timestamp, Tip, key, reads};
use daybook_query::{Bounds, Edition, Extensions};
use daybook_store::{Options, Reader, Snapshot, Store};
use daybook_value::{Result, SqlError, Value};
use zstd::bulk::Compressor;

use crate::forge::{Deed, History, at, settle};

const WINDOW_BYTES: u64 = 6000;

/// Some are an hour late, some share a time, some are pieces, and a gap is written again and again.
fn batch(number: u64, sought: u64) -> (Op, Vec<u8>, Vec<u8>) {
    let seconds = match number % 17 {
        3 => 5000 + number,
        9 => 6000,
        _ => 9000 + number / 2 * 30,
    };
    let (time, is_gap) = (Timestamp(seconds as i64 * 1_000_000), number % 17 == 9);
    let (mut packer, mut parameters) = (Packer::new(time), Vec::new());
    put_parameter(&mut parameters, Some(sought.to_string().as_bytes()));
    let record = Record {
        kind: if is_gap { Kind::Gap } else { Kind::CommittedRead },
        actor: "ann",
        address: "",
        session: 1,
        statement: "SELECT * FROM t WHERE k = $1",
        parameters: &parameters,
        position: (!is_gap).then_some(at(number)),
        sqlstate: "",
        time_zone: "UTC",
        types: "bigint",
    };
    packer.push(time, &record);
    let (process, sequence) = if is_gap { (0, 0) } else { (u64::MAX - number % 3, number) };
    let mut key =
        packer.finish(Name { projection: "p", process, sequence }, &mut Compressor::default());
    let value = key.split_off(KEY_BYTES);
    key.extend((number % 17 == 5).then_some(40_u64.to_be_bytes()).into_iter().flatten());
    (Op::Update, key, value)
}

pub fn with_blocks(batches: u64) -> History {
    let store = Store::open(Arc::new(SimDisk::new(1)), Options::default()).unwrap();
    let (mut history, mut tip) = (History(Vec::new()), Tip::ORIGIN);
    let mut append = |writes| {
        let count = history.0.len();
        history.0.push(Deed { position: count as u64 + 1, time: count as i64, actor: "", writes });
        let entries = history.batch(count..count + 1);
        tip = entries.chain(tip).unwrap();
        store.apply(&entries, tip).unwrap();
    };
    for number in 1..=batches {
        append(vec![batch(number, number)]);
        // It begins with a backlog, as after an upgrade.
        while number > 90
            && let Some(round) = Round::next(&store.view().latest(), WINDOW_BYTES).unwrap()
        {
            append(round.writes.into_iter().map(|(key, value)| (Op::Update, key, value)).collect());
        }
    }
    history
}

fn without_blocks(history: &History) -> History {
    let keep_batches = |deed: &mut Deed| deed.writes.retain(|it| reads::batches().contains(&it.1));
    history.edited(|deeds| deeds.iter_mut().for_each(keep_batches))
}

fn settled(history: &History) -> Store {
    let (store, _) = history.store(history, 37, Options::tiny());
    settle(&store);
    store
}

fn all_reads(snapshot: &Snapshot, log: Option<&History>) -> Result<Vec<Vec<Value>>> {
    let entry = |position: &Position| {
        let (log, number) =
            (log.ok_or(SqlError::limit("the log is away"))?, position.get() as usize);
        Ok(log.batch(number - 1..number).entries().next().unwrap()?.to_vec())
    };
    let (catalogs, mut rows) = (&CatalogCache::default(), Vec::new());
    let entries = &|positions: &[Position]| positions.iter().map(entry).collect();
    let table =
        ReadLogRows { snapshot, catalogs, path: SearchPath::PUBLIC, entries, check: &|| Ok(()) };
    let id = ReadLogNames.table(Some("daybook"), "reads", None).unwrap().id;
    table.rows(Edition::Current, id, &[], &Bounds::default(), &mut |row| {
        rows.push(row.to_vec());
        Ok(true)
    })?;
    Ok(rows)
}

#[test]
fn every_position_has_the_same_records_in_the_same_order_once_they_have_left() {
    let history = with_blocks(400);
    let (lean, whole) = (settled(&history).view(), settled(&without_blocks(&history)).view());
    for position in (0..=history.0.len() as u64).rev().step_by(7).map(at) {
        let expected = all_reads(&whole.at(position).unwrap(), None).unwrap();
        assert_eq!(all_reads(&lean.at(position).unwrap(), Some(&history)).unwrap(), expected);
    }
    let (mut kept, mut bytes) = (lean.latest().scan(&reads::batches()).unwrap(), 0);
    while let Some(batch) = kept.next().unwrap() {
        bytes += (batch.key.len() + batch.value.len()) as u64;
    }
    assert!((WINDOW_BYTES / 2..WINDOW_BYTES * 2).contains(&bytes), "{bytes}");
}

#[test]
fn records_that_cannot_be_had_are_refused_and_never_left_out() {
    let history = with_blocks(400);
    let newest = settled(&history).view();
    let code = |snapshot, log| all_reads(&snapshot, log).unwrap_err().code.to_string();
    assert_eq!(code(newest.latest(), None), "54000");
    let lacking = history.edited(|deeds| deeds[20].writes.clear());
    assert_eq!(code(newest.latest(), Some(&lacking)), "XX001");
}

#[test]
fn a_snapshot_keeps_its_records_on_files_that_lack_them() {
    let history = with_blocks(400);
    let newest = settled(&history).view();
    for tip in [50, 95, 200, history.0.len() - 20] {
        let early = settled(&history.edited(|deeds| deeds.truncate(tip))).view().latest();
        let renewed = early.renewed(&newest).unwrap();
        let (_, first, _) = batch(1, 1);
        assert_eq!(renewed.get(&first).unwrap(), None);
        assert!(records_bytes_of_left(renewed.view(), &first).unwrap().is_some());
        let [found, expected] = [renewed, early].map(|it| all_reads(&it, Some(&history)).unwrap());
        assert_eq!(found, expected);
    }
}

#[test]
fn a_batch_or_a_piece_that_has_left_is_still_found_by_its_key() {
    let view = settled(&with_blocks(400)).view();
    for (_, key, value) in [1, 3, 5, 200].map(|number| batch(number, number)) {
        assert_eq!(view.latest().get(&key).unwrap(), None);
        let length = Stored::new(&key, &value).unwrap().records_bytes().ok();
        assert_eq!(records_bytes_of_left(&view, &key).unwrap(), length);
        assert_eq!(records_bytes_of_left(&view, &[&key[..], &[1; 8]].concat()).unwrap(), None);
    }
}

#[test]
fn a_replay_finds_each_block_that_could_hide_a_record() {
    let truth = with_blocks(200);
    let verify = |history: &History| {
        let (_, disk) = history.store(history, 37, Options::tiny());
        StoredRows::open(disk)?.compare(&history.log(), Arc::new(SimDisk::new(3)))
    };
    verify(&truth).unwrap();

    // The first round is entry 92.
    let floor = (Op::Update, reads::FLOOR.to_vec(), key::horizon_value(at(91)).to_vec());
    for forged in [
        truth.edited(|deeds| deeds[0].writes = vec![batch(1, 2)]),
        truth.edited(|deeds| deeds[0].writes.push(batch(1000, 1))),
        truth.edited(|deeds| deeds[0].writes.clear()),
        truth.edited(|deeds| deeds.swap(0, 1)).renumbered(),
        truth.edited(|deeds| deeds[91].writes.retain(|it| it.1[4] != 0xfd)),
        truth.edited(|deeds| deeds[91].writes.insert(0, floor)),
    ] {
        let found = Replay::run(&forged.log(), at(100), Arc::new(SimDisk::new(3))).unwrap();
        assert!(matches!(found.false_block, Some(ReplayError::FalseBlock(it)) if it == at(92)));
        assert!(matches!(verify(&forged), Err(Fault::Replay(ReplayError::FalseBlock(_)))));
    }
}

#[test]
fn records_from_before_a_cut_are_refused_even_by_a_store_that_still_has_them() {
    let cut = Cut { tip: Tip { position: at(40), ..Tip::ORIGIN }, base: Default::default() };
    let write = (Op::Insert, Cut::KEY.to_vec(), cut.value(ClusterId([1; 16])));
    let history = with_blocks(80).edited(|deeds| deeds[70].writes = vec![write.clone()]);
    let view = settled(&history).view();
    for snapshot in [view.latest(), view.at(at(50)).unwrap()] {
        assert_eq!(all_reads(&snapshot, Some(&history)).unwrap_err().code.to_string(), "YD002");
    }
}
