//! A store on a simulated disk, and the checks of its answers.

use std::sync::Arc;
use std::time::Duration;

use daybook_disk::{Disk, SimDisk};
use daybook_format::{Hash, KeyRange, Position, Time, Timestamp};
use daybook_store::{Cursor, Options, Progress, Reader, Result, Store, StoreError, View};
use rand::Rng;

use crate::model::{Model, Row};

pub struct Node {
    pub disk: SimDisk,
    pub store: Store,
    pub options: Options,
    pub now: Time,
}

impl Node {
    pub fn new(seed: u64) -> Self {
        Self::with(seed, Options::tiny())
    }

    pub fn with(seed: u64, options: Options) -> Self {
        let disk = SimDisk::new(seed);
        let store = Store::open(Arc::new(disk.clone()), options.clone()).unwrap();
        Self { disk, store, options, now: Time(0) }
    }

    /// Call it after the disk's `restart` or `lose_power`.
    pub fn reopen(&mut self) {
        self.store = Store::open(Arc::new(self.disk.clone()), self.options.clone()).unwrap();
    }

    pub fn applied(&self) -> Position {
        self.store.view().tip().position
    }

    pub fn apply(&self, model: &Model, entries: usize) {
        let (batch, tip) = model.batch(self.applied(), entries);
        self.store.apply(&batch, tip).unwrap();
    }

    /// One random action: applying, flushing or merging.
    pub fn step(&mut self, model: &mut Model) -> Result<()> {
        self.now = self.now + Duration::from_millis(model.random.random_range(0..12));
        let entries = model.random.random_range(0..10);
        match model.random.random_range(0..8) {
            0 if !self.store.is_full() => self.apply(model, entries),
            0..3 => drop(self.store.flush_step(self.now)?),
            _ => drop(self.store.merge_step(self.now)?),
        }
        Ok(())
    }

    /// Steps until the whole log is durable.
    pub fn catch_up(&mut self, model: &mut Model) -> Result<()> {
        for _ in 0..1_000_000 {
            if self.store.durable() == model.last().tip {
                return Ok(());
            }
            self.step(model)?;
        }
        panic!("stuck at {:?}", self.store.stats());
    }

    /// Catches up, then lets all merging, cleanup and sweeping end.
    pub fn settle(&mut self, model: &mut Model) {
        self.catch_up(model).unwrap();
        for _ in 0..4 {
            self.now = self.now + Duration::from_secs(3600);
            while self.store.merge_step(self.now).unwrap() == Progress::Worked {}
        }
    }

    pub fn run_files(&self) -> Vec<String> {
        let names = self.disk.list().unwrap();
        names.into_iter().filter(|name| name.ends_with(".run")).collect()
    }

    /// Asserts that the folder has the manifest, its files, and nothing else.
    pub fn assert_tidy(&self) {
        assert_eq!(self.disk.list().unwrap().len() as u64, self.store.stats().files + 1);
    }
}

pub fn drain(cursor: Result<Box<dyn Cursor>>) -> Result<Vec<Row>> {
    let (mut cursor, mut rows) = (cursor?, Vec::new());
    while let Some(found) = cursor.next()? {
        rows.push((found.key.to_vec(), found.position, found.op, found.value.to_vec()));
    }
    assert!(cursor.next()?.is_none(), "a cursor went on after its end");
    Ok(rows)
}

pub fn digest(view: &View, position: Position, horizon: Position) -> Hash {
    let mut digest = view.digest(position, horizon).unwrap();
    std::iter::repeat_with(|| digest.step().unwrap()).flatten().next().unwrap()
}

/// Asks one question of every kind. A wrong answer panics; a failed read is returned.
pub fn check_some(view: &View, model: &mut Model) -> Result<()> {
    let (tip, horizon) = (view.tip().position, view.horizon());
    let entry = model.entry(tip);
    assert_eq!((view.tip(), horizon, view.time()), (entry.tip, entry.horizon, entry.stamp.time));
    assert!(matches!(view.at(tip.next()), Err(StoreError::BeyondTip { .. })));
    if horizon > Position::ORIGIN {
        assert!(matches!(view.at(horizon.previous()), Err(StoreError::BeforeHorizon { .. })));
    }

    let (at, range, key) = (model.any_position(horizon, tip), model.any_range(), model.any_key());
    let (from, single) = (model.any_position(horizon, at), KeyRange::single(&key));
    let snapshot = view.at(at)?;
    let found =
        snapshot.get(&key)?.map(|row| (key.clone(), row.position, row.op, row.value.to_vec()));
    assert_eq!(found, model.scan(&single, at).pop(), "get at {at}");
    assert_eq!(drain(snapshot.scan(&range))?, model.scan(&range, at), "scan at {at}");
    assert_eq!(
        drain(snapshot.history(&range))?,
        model.history(&range, horizon, at),
        "history at {at}"
    );
    assert_eq!(drain(view.latest().diff(&range, from, at))?, model.diff(&range, from, at), "diff");

    let after = Position::new(from.get() * (at.get() % 5) / 3).min(at);
    let through = Position::new(after.get().midpoint(at.get()) + from.get() % 2).min(at);
    let between = |mut rows: Vec<Row>, through| {
        rows.retain(|row| after < row.1 && row.1 <= through);
        rows
    };
    assert_eq!(drain(snapshot.scan_after(&range, after))?, between(model.scan(&range, at), at));
    assert_eq!(
        between(drain(snapshot.history_within(&range, after, through))?, through),
        between(model.history(&range, horizon, at), through),
        "history at {at}, after {after} through {through}"
    );

    let mut get = snapshot.getter();
    for key in [&key, &range.start, &range.end, &key] {
        assert_eq!(get(key)?, snapshot.get(key)?, "getter at {at}");
    }
    let cursors = [
        (snapshot.scan(&range)?, model.scan(&range, at)),
        (snapshot.history(&range)?, model.history(&range, horizon, at)),
    ];
    for (mut cursor, rows) in cursors {
        let given = usize::from(cursor.next()?.is_some());
        cursor.skip_to(&key)?;
        let rest: Vec<_> = rows.into_iter().skip(given).filter(|row| row.0 >= key).collect();
        assert_eq!(drain(Ok(cursor))?, rest, "skip at {at}");
    }

    assert_eq!(
        view.written_since(at, &key)?,
        model.writes(&single, at, tip).pop().map(|row| row.1)
    );
    let writes = model.writes(&range, at, tip);
    match view.range_written_since(at, &range)? {
        Some(position) => assert!(writes.iter().any(|row| row.1 == position)),
        None => assert_eq!(writes, []),
    }

    let parts = snapshot.split(&range, 4)?;
    assert!(parts.len() <= 4 && parts.windows(2).all(|pair| pair[0].end == pair[1].start));
    assert_eq!((&parts[0].start, &parts[parts.len() - 1].end), (&range.start, &range.end));

    let stamped = model.any_position(Position::ORIGIN, at);
    assert_eq!(snapshot.stamp(stamped)?, model.entry(stamped).stamp);
    let mut times = Vec::new();
    snapshot.stamps(stamped.next(), at, &mut |time, _, _| times.push(time))?;
    let later = &model.entries[stamped.get() as usize..=at.get() as usize][1..];
    assert!(times.iter().eq(later.iter().map(|entry| &entry.stamp.time)), "stamps to {at}");
    let time = Timestamp(model.entry(stamped).stamp.time.0 - 1);
    let earlier =
        model.entries[1..=tip.get() as usize].iter().filter(|entry| entry.stamp.time <= time);
    assert_eq!(view.position_at(time)?.get(), earlier.count() as u64);
    Ok(())
}

/// Compares every retained version and stamp.
pub fn check_all(view: &View, model: &Model) -> Result<()> {
    let (all, tip) = (KeyRange::all(), view.tip().position);
    assert_eq!((view.tip(), view.horizon()), (model.entry(tip).tip, model.entry(tip).horizon));
    assert_eq!(drain(view.latest().history(&all))?, model.history(&all, view.horizon(), tip));
    for position in (0..=tip.get()).map(Position::new) {
        assert_eq!(view.latest().stamp(position)?, model.entry(position).stamp);
    }
    Ok(())
}
