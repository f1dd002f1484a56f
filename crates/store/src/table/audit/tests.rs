//! Forges each stored hint in turn, with every checksum made again.

use std::sync::Arc;

use daybook_disk::{Disk, SimDisk};
use daybook_format::{
    BatchBuilder, Body, Header, KeyRange, Kind, Label, Op, Position, Term, Timestamp, Tip, Write,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::folder::{Extent, FileId, FileRef};
use crate::gaps::{Gap, Gaps};
use crate::layout::{Layout, MANIFEST};
use crate::run::Run;
use crate::table::filter::{self, Filter, LINES_PER_PAGE, STEM_BYTES};
use crate::table::index::{DeadFrom, Listed};
use crate::table::timeline::Marks;
use crate::table::{Index, Root, Table, TableMeta};
use crate::{Options, Progress, Result, Store, StoreError};

const ROWS: u64 = 100;
const DEAD: fn() -> DeadFrom = DeadFrom::default;

fn key(row: u64) -> Vec<u8> {
    [&[0, 0, 1, 0][..], &row.to_be_bytes()].concat()
}

/// Two runs: one inserts every row, and the next deletes the first half and updates the rest.
fn sound() -> (Store, Arc<SimDisk>) {
    let disk = Arc::new(SimDisk::new(1));
    let (store, mut tip) = (Store::open(disk.clone(), Options::tiny()).unwrap(), Tip::ORIGIN);
    for ops in [[Op::Insert; 2], [Op::Delete, Op::Update]] {
        let mut batch = BatchBuilder::default();
        for row in 0..ROWS {
            let (position, mut bytes) = (tip.position.next(), Vec::new());
            Header { position, term: Term(1), time: Timestamp(1), kind: Kind::Mark }
                .encode(&mut bytes);
            let value = xxh3_128(&bytes).to_le_bytes();
            let write =
                Write { op: ops[usize::from(row >= ROWS / 2)], key: &key(row), value: &value };
            Body::encode(Label::default(), [write], &mut bytes);
            batch.push(&bytes);
            tip = tip.extend(&bytes);
        }
        store.apply(&batch.finish(), tip).unwrap();
        store.flush().unwrap();
    }
    (store, disk)
}

/// A table, taken apart.
struct Parts {
    meta: TableMeta,
    blocks: Vec<(Listed, Vec<u8>)>,
    filter: Filter,
    marks: Option<Marks>,
    edit_page: fn(&mut Vec<u8>),
    edit_root: fn(&mut Listed),
}

impl Parts {
    fn of(table: &Table) -> Self {
        let block = |number| {
            let place = table.block(number).unwrap();
            let (fence, extent) = (place.page.fence(place.entry), place.extent());
            let listed = Listed { fence, extent, dead_from: place.page.dead_from(place.entry) };
            (listed, table.stored.read(extent).unwrap())
        };
        Self {
            meta: postcard::from_bytes(&postcard::to_stdvec(&*table.meta).unwrap()).unwrap(),
            blocks: (0..table.meta.blocks).map(block).collect(),
            filter: table.read_filter().unwrap(),
            marks: None,
            edit_page: |_| {},
            edit_root: |_| {},
        }
    }

    fn write(mut self, disk: &SimDisk) -> TableMeta {
        let mut file = b"daytabl\x02".to_vec();
        let mut append = |bytes: &[u8]| {
            let start = file.len() as u32;
            file.extend_from_slice(bytes);
            Extent { start, end: file.len() as u32, checksum: xxh3_64(bytes) }
        };
        let blocks = self.blocks.into_iter();
        let blocks =
            Vec::from_iter(blocks.map(|(it, bytes)| Listed { extent: append(&bytes), ..it }));
        let pages =
            Vec::from_iter(blocks.chunks(self.meta.blocks_per_page as usize).map(|listed| {
                let mut page = Index::new(listed).0.to_vec();
                (self.edit_page)(&mut page);
                let dead_from = listed.iter().map(|it| it.dead_from).max().unwrap();
                let mut page =
                    Listed { fence: listed[0].fence.clone(), extent: append(&page), dead_from };
                (self.edit_root)(&mut page);
                page
            }));
        let filter_checksums =
            Vec::from_iter(self.filter.lines.chunks(LINES_PER_PAGE).map(|lines| {
                let mut page = Vec::new();
                filter::encode(lines, &mut page);
                append(&page).checksum
            }));
        let sizes = (self.meta.blocks, self.meta.blocks_per_page as usize);
        let timeline = self.marks.map(|it| it.write(sizes, |bytes| Ok(append(bytes))).unwrap());
        let root = Root { pages: Index::new(&pages), filter_checksums, has_stems: true, timeline };
        self.meta.root = append(&postcard::to_stdvec(&root).unwrap());
        self.meta.filter_lines = self.filter.lines.len() as u32;
        self.meta.file = FileRef { id: FileId::new(xxh3_128(&file)), bytes: file.len() as u64 };
        disk.replace(&self.meta.file.id.to_string(), &file).unwrap();
        self.meta
    }
}

fn scrub_forged(forge: impl FnOnce(&mut Layout, &SimDisk)) -> Result<()> {
    let (store, disk) = sound();
    let mut layout = Layout::clone(&store.0.layout());
    forge(&mut layout, &disk);
    disk.replace(MANIFEST, &layout.encode()).unwrap();
    let store = Store::open(disk, Options::tiny())?;
    while store.scrub_step().inspect_err(|_| assert!(store.damage().is_some()))? == Progress::Worked
    {
    }
    Ok(())
}

fn scrub_with_table(edit: fn(&mut Parts)) -> Result<()> {
    scrub_forged(|layout, disk| {
        let Run { meta, mut tables, .. } = Run::clone(&layout.runs[0]);
        let mut parts = Parts::of(&tables[0]);
        edit(&mut parts);
        tables[0].meta = Arc::new(parts.write(disk));
        layout.runs[0] = Arc::new(Run::new(meta, tables));
    })
}

fn assert_caught(outcome: Result<()>, hint: &str) {
    let is_named =
        matches!(&outcome, Err(StoreError::Damaged { problem, .. }) if problem.contains(hint));
    assert!(is_named, "{hint}: {outcome:?}");
}

#[test]
fn every_false_hint_of_a_table_is_damage() {
    scrub_with_table(|_| {}).unwrap();
    let forgeries: [(_, fn(&mut Parts)); 15] = [
        ("timeline", |it| it.marks.insert(Marks::default()).add(it.meta.oldest, 0)),
        ("range of positions", |it| it.meta.oldest = it.meta.oldest.next()),
        ("range of positions", |it| it.meta.newest = it.meta.newest.previous()),
        ("range of keys", |it| it.meta.first_key = key(1)),
        ("range of keys", |it| it.meta.first_fence = Position::new(9)),
        ("range of keys", |it| it.meta.last_key = key(1)),
        ("index", |it| it.meta.blocks -= 1),
        ("index", |it| it.blocks[1].0.fence.key.push(1)),
        ("index", |it| it.blocks[1].0.fence.key = key(1)),
        ("index", |it| it.edit_root = |page| page.fence.key.push(0)),
        // The last byte of the first lead, which follows the header and the shared prefix.
        ("index", |it| {
            it.edit_page = |page| {
                let lead = 12 + usize::from(page[8]);
                page[lead + 7] ^= 1;
            }
        }),
        // The block's flag that its last key goes on.
        ("index", |it| {
            *it.blocks[0].1.last_mut().unwrap() ^= 2;
        }),
        ("deleted keys", |it| it.blocks[1].0.dead_from = DEAD()),
        ("deleted keys", |it| it.edit_root = |page| page.dead_from = DEAD()),
        ("filter", |it| {
            let stem = daybook_format::KeyHash::of(&key(0)[..STEM_BYTES]);
            it.filter = Filter::build(&[stem], 16);
        }),
    ];
    for (hint, forgery) in forgeries {
        assert_caught(scrub_with_table(forgery), hint);
    }
    let without_stems = |it: &mut Parts| {
        let hashes = (0..ROWS).map(|row| daybook_format::KeyHash::of(&key(row)));
        it.filter = Filter::build(&hashes.collect::<Vec<_>>(), 64);
    };
    assert_caught(scrub_with_table(without_stems), "filter");
}

#[test]
fn a_false_note_of_a_gap_is_damage() {
    let noted = |end, position| {
        scrub_forged(|layout, _| {
            let keys = KeyRange { start: key(0), end: key(end) };
            let gap = Gap { keys, position: Position::new(position), versions: 1000 };
            layout.gaps = Arc::new(Gaps::new(vec![gap]));
        })
    };
    noted(ROWS / 2, 2 * ROWS).unwrap();
    assert_caught(noted(ROWS / 2 + 1, 2 * ROWS), "hides a live row");
    assert_caught(noted(ROWS / 2, ROWS + ROWS / 2 - 1), "hides a live row");
}

#[test]
fn a_false_span_or_order_of_runs_is_damage() {
    assert_caught(scrub_forged(|layout, _| layout.runs.reverse()), "out of order");
    let shortened = |layout: &mut Layout, _: &SimDisk| {
        Arc::make_mut(&mut layout.runs[0]).meta.span.last = Position::new(ROWS - 1);
    };
    assert_caught(scrub_forged(shortened), "out of order");
}
