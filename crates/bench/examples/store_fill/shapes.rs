//! Awkward histories: one key with a million versions, and half a million deleted keys.

use daybook_format::{
    BatchBuilder, Body, Header, KeyRange, Kind, Label, Op, Position, Space, Term, Timestamp, Tip,
    Write,
};
use daybook_store::{Reader, Store};

use crate::measure::cost;
use crate::{Result, count};

const MILLION: u64 = 1_000_000;
const BUSY: Space = Space(1);
const DELETED: Space = Space(2);

/// Entry `n` updates the busy key, and inserts or deletes another.
fn write(store: &Store, n: u64) -> Result<()> {
    let (position, value) = (Position::new(n), [&[0; 40][..], &n.to_le_bytes()].concat());
    let other = [&DELETED.prefix()[..], &(n % (MILLION / 2)).to_be_bytes()].concat();
    let op = if n <= MILLION / 2 { Op::Insert } else { Op::Delete };
    let writes = [
        Write { op: Op::Update, key: &BUSY.prefix(), value: &value },
        Write { op, key: &other, value: &value },
    ];
    let (mut entry, mut batch) = (Vec::new(), BatchBuilder::default());
    Header { position, term: Term(1), time: Timestamp(0), kind: Kind::Mark }.encode(&mut entry);
    Body::encode(Label::default(), writes, &mut entry);
    batch.push(&entry);
    Ok(store.apply(&batch.finish(), Tip { position, ..Tip::ORIGIN })?)
}

fn read(title: &str, store: &Store) {
    let view = store.view();
    let snapshots: Vec<_> =
        (1..MILLION).step_by(997).filter_map(|n| view.at(Position::new(n)).ok()).collect();
    let rows = |snapshot: &dyn Reader, range: &KeyRange| {
        count(snapshot.scan(range).expect("a read failed"))
    };
    // Sorts the tail, so that it is not counted below.
    rows(&view.latest(), &BUSY.range());
    rows(&view.latest(), &DELETED.range());
    let get = cost(&snapshots, |snapshot| {
        let found = snapshot.get(&BUSY.prefix()).expect("a read failed");
        assert_eq!(found.map(|version| version.position), Some(snapshot.position()));
    });
    let scan = cost(&snapshots, |snapshot| assert_eq!(rows(snapshot, &BUSY.range()), 1));
    let deleted =
        cost(&[view.latest()], |snapshot| assert_eq!(rows(snapshot, &DELETED.range()), 0));
    println!("{title}, in µs of CPU");
    println!("  the key with a million versions: lookup {:.1}, scan {:.1}", get.cpu, scan.cpu);
    println!("  a scan over half a million deleted keys: {:.0}", deleted.cpu);
}

pub fn measure(store: &Store) -> Result<()> {
    (1..=MILLION).try_for_each(|n| write(store, n))?;
    read("in the tail", store);
    store.flush()?;
    read("in a run", store);
    Ok(())
}
