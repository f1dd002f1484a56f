//! Replaying, verifying and comparing where a cut's base stands for the first entries.

use std::sync::Arc;

use daybook_disk::SimDisk;
use daybook_evidence::compare::Finding;
use daybook_evidence::verify::{Against, Fault, StoredRows, check_log};
use daybook_evidence::{LogCopy, LogFolder, Replay, ReplayError};
use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::{BaseIndex, Cut, Leaves, LoggedCut};
use daybook_format::{ClusterId, Hash, KeyRange, Op, Position, reads};
use daybook_proof::{Entries, EntriesError};
use daybook_store::{BaseSizes, BaseWriter, Options, Reader, Store};

use crate::blocks::with_blocks;
use crate::comparison::Peers;
use crate::forge::{Deed, History, at, row_forgeries};

const CLUSTER: ClusterId = ClusterId([1; 16]);

#[derive(Clone)]
struct Base {
    index: BaseIndex,
    pieces: Vec<Vec<u8>>,
}

impl Base {
    /// With the rows of `held`, and the chain hashes of `truth`.
    fn of(held: &History, truth: &History, cut: u64) -> Self {
        let (store, _) =
            History(held.0[..cut as usize].into()).store(truth, 97, Options::default());
        let sizes = BaseSizes { piece_bytes: 400, ..BaseSizes::default() };
        let mut writer = BaseWriter::new(store.view(), sizes).unwrap();
        let pieces = std::iter::from_fn(|| writer.next_piece().unwrap()).collect();
        Self { index: writer.finish().unwrap(), pieces }
    }

    /// A store of this base, and then the later entries of `held`.
    fn store(&self, held: &History, truth: &History) -> (Store, Arc<SimDisk>) {
        let disk = Arc::new(SimDisk::new(2));
        let store = Store::open(disk.clone(), Options::default()).unwrap();
        let mut loader = store.load_base(self.index.clone()).unwrap();
        loader.wanted().for_each(|it| loader.take(&self.pieces[it as usize - 1]).unwrap());
        loader.install().unwrap();
        let later = self.index.tip.position.get() as usize..held.0.len();
        store.apply(&held.batch(later), truth.tips()[held.0.len()]).unwrap();
        store.flush().unwrap();
        (store, disk)
    }
}

/// A history whose last entry makes a cut, and that cut's base.
fn cut_at(history: History, cut: u64) -> (History, Base) {
    let mut history = history.with_horizon(cut);
    let (base, last) = (Base::of(&history, &history, cut), &history.0[history.0.len() - 1]);
    let writes = vec![(Op::Insert, Cut::KEY.into(), base.index.cut().value(CLUSTER))];
    history.0.push(Deed { position: last.position + 1, writes, ..*last });
    (history, base)
}

struct Hollow {
    whole: LogFolder,
    base: Base,
    cut: Option<LoggedCut>,
    /// It gives only leaves up to here.
    hollow_to: Position,
}

impl Hollow {
    fn new(history: &History, base: &Base) -> Self {
        let (cut, entry) = (base.index.cut(), at(history.0.len() as u64));
        let logged = Some(LoggedCut { cluster: CLUSTER, cut, entry });
        Self { whole: history.log(), base: base.clone(), cut: logged, hollow_to: cut.position() }
    }
}

impl Entries for Hollow {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        if after >= self.hollow_to || after == last {
            return self.whole.read(after, last);
        }
        if after == Position::ORIGIN {
            return self.whole.read(after, at(1));
        }
        let Stretch { before, entries, after } =
            self.whole.read(after, last.min(self.hollow_to))?;
        let hashes = entries.entries().flatten().map(Hash::leaf).collect();
        Err(EntriesError::Destroyed(Leaves { before, hashes, after }.into()))
    }

    fn cut(&self) -> Result<Option<LoggedCut>, EntriesError> {
        Ok(self.cut)
    }

    fn base_piece(&self, _: &Cut, number: u64) -> Result<Vec<u8>, EntriesError> {
        Ok(match number.checked_sub(1) {
            None => self.base.index.encode(),
            Some(place) => self.base.pieces[place as usize].clone(),
        })
    }
}

impl LogCopy for Hollow {
    fn last(&self) -> Position {
        self.whole.last()
    }

    fn check_files(&self) -> Result<(), EntriesError> {
        Ok(())
    }
}

fn scratch() -> Arc<SimDisk> {
    Arc::new(SimDisk::new(3))
}

fn truth() -> (History, Base) {
    cut_at(History::new(600, 100, 10), 250)
}

#[test]
fn leaves_pass_only_under_a_cut_that_an_entry_makes() {
    let (truth, base) = truth();
    let checkpoints = &[1, 2, 249, 250, 251, 602].map(|size| truth.checkpoint(size));
    let check = |log: &Hollow| check_log(log, Against { checkpoints, other: None });
    let log = || Hollow::new(&truth, &base);
    assert_eq!(check(&log()).unwrap().cut, log().cut);
    assert!(
        matches!(check(&Hollow { cut: None, ..log() }), Err(Fault::Uncovered(it)) if it == at(2))
    );
    let too_far = check(&Hollow { hollow_to: at(251), ..log() });
    assert!(matches!(too_far, Err(Fault::Uncovered(it)) if it == at(251)));
    let (true_cut, later) = (log().cut.unwrap(), Base::of(&truth, &truth, 251).index.cut());
    for cut in [
        LoggedCut { entry: at(601), ..true_cut },
        LoggedCut { entry: at(9000), ..true_cut },
        LoggedCut { cut: later, ..true_cut },
    ] {
        assert!(matches!(check(&Hollow { cut: Some(cut), ..log() }), Err(Fault::FalseCut(_))));
    }
}

#[test]
fn a_replay_takes_no_base_but_the_one_that_the_cut_names() {
    let (truth, base) = truth();
    let forged = Base::of(&truth.edited(|deeds| deeds[232].writes[0].2[0] = b'!'), &truth, 250);
    for given in [forged.clone(), Base { index: base.index.clone(), ..forged }] {
        let log = Hollow { base: given, ..Hollow::new(&truth, &base) };
        assert!(matches!(Replay::run(&log, at(300), scratch()), Err(ReplayError::Log(_))));
    }
}

#[test]
fn stores_from_both_sides_of_a_cut_are_verified_against_logs_from_both() {
    let (truth, base) = truth();
    let logs: [&dyn LogCopy; 2] = [&truth.log(), &Hollow::new(&truth, &base)];
    let disks = |held: &History| {
        [
            held.store(&truth, 97, Options::default()).1,
            Base::of(held, &truth, 250).store(held, &truth).1,
        ]
    };
    let verify = |disk: &Arc<SimDisk>, log| StoredRows::open(disk.clone())?.compare(log, scratch());
    for log in logs {
        disks(&truth).iter().for_each(|disk| _ = verify(disk, log).unwrap());
        for (forged, first) in row_forgeries(&truth) {
            for disk in disks(&forged) {
                let fault = verify(&disk, log).unwrap_err();
                assert!(
                    matches!(fault, Fault::Rows { position, .. } if position == at(first)),
                    "{fault}"
                );
            }
        }
    }
    // A live row's actor is compared between like stores, and no store escapes that by claiming a cut.
    let forged = truth.edited(|deeds| deeds[232].actor = "doctor");
    assert!(matches!(verify(&disks(&forged)[1], logs[1]), Err(Fault::Rows { .. })));
    let uncut = History::new(600, 100, 10).with_horizon(250);
    let (_, disk) = base.store(&uncut, &uncut);
    assert!(matches!(verify(&disk, &uncut.log()), Err(Fault::Head { what: "cut", .. })));
}

#[test]
fn only_the_wrong_store_stops_whichever_side_of_the_cut_each_is_from() {
    let (truth, base) = truth();
    let old = |held: &History| held.store(&truth, 97, Options::default()).0;
    let remade = |held: &History| Base::of(held, &truth, 250).store(held, &truth).0;
    let agreed = Finding::Agreed { position: at(602) };
    // The log may still have the entries.
    for hollow_to in [at(250), Position::ORIGIN] {
        let run = |stores: Vec<Store>| {
            Peers::of(stores, Hollow { hollow_to, ..Hollow::new(&truth, &base) }).run(60)
        };
        assert_eq!(run(vec![old(&truth), remade(&truth)]), [agreed.clone(), agreed.clone()]);
        for (forged, position) in row_forgeries(&truth) {
            for wrong in [old(&forged), remade(&forged)] {
                let findings = run(vec![old(&truth), wrong, remade(&truth)]);
                let wrong = Finding::Wrong { position: at(position) };
                assert_eq!(findings, [agreed.clone(), wrong, agreed.clone()]);
            }
        }
        let findings =
            run(vec![remade(&truth.edited(|it| it[232].actor = "doctor")), remade(&truth)]);
        assert_eq!(findings[0], Finding::Wrong { position: at(233) });
        assert!(!matches!(findings[1], Finding::Wrong { .. }));
    }
}

#[test]
fn a_base_has_no_record_of_a_read_and_the_later_blocks_are_still_audited() {
    let reads = with_blocks(150);
    let mut straddled = 0;
    for cut in (2..reads.0.len() as u64).step_by(7) {
        let (truth, base) = cut_at(reads.clone(), cut);
        let (log, (store, disk)) = (Hollow::new(&truth, &base), base.store(&truth, &truth));
        let mut rows = store.view().at(at(cut)).unwrap().scan(&KeyRange::all()).unwrap();
        while let Some(row) = rows.next().unwrap() {
            assert!(!reads::may_leave(row.key) && !reads::is_of_block(row.key), "at {cut}");
        }
        let (old, old_disk) = truth.store(&truth, 37, Options::tiny());
        for disk in [disk, old_disk] {
            StoredRows::open(disk).unwrap().compare(&log, scratch()).unwrap();
        }
        let agreed = Finding::Agreed { position: at(truth.0.len() as u64) };
        assert_eq!(Peers::of(vec![store, old], log).run(30), [agreed.clone(), agreed], "at {cut}");

        // A batch just after the cut is in no block, though one that spans the cut claims to list all.
        if reads.0[cut as usize].writes.iter().all(|it| reads::may_leave(&it.1)) && cut < 80 {
            let mut unlisted = reads.0[cut as usize].writes[0].clone();
            unlisted.1.extend([9; 8]);
            let forged = truth.edited(|deeds| deeds[cut as usize].writes.push(unlisted));
            let found = Replay::run(&Hollow::new(&forged, &base), at(140), scratch()).unwrap();
            assert!(found.false_block.is_some(), "at {cut}");
            straddled += 1;
        }
    }
    assert!(straddled > 5);
}
