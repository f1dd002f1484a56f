//! An auditor's read: the position that it gets, its refusals, and every byte of its answer.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use daybook_format::{KeyRange, Position, Timestamp};
use daybook_projection::{Projection, ReadAt, ReadError};
use daybook_store::{Cursor, Reader, Snapshot, StoreError, VersionRef};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::program::{ROWS, row_key};
use crate::check::{Checker, Row};
use crate::profile::up_to;
use crate::world::{EPOCH, Pauser, World};

impl World {
    pub(super) fn random_read(&mut self, index: usize) {
        let commit = self.checker.borrow().commit().get();
        let reach = if self.rng.random() { 8 } else { commit };
        let position =
            Position::new(self.rng.random_range(commit.saturating_sub(reach)..commit + 3));
        let at = match self.rng.random_range(0..10) {
            0..3 => ReadAt::Fresh,
            3..5 => ReadAt::AtLeast(position),
            5..9 => ReadAt::AsOf(position),
            _ => {
                let ago = self.rng.random_range(-20_000..500_000);
                ReadAt::AsOfTime(Timestamp(EPOCH.0 + self.now.0 as i64 - ago))
            }
        };
        self.read(index, at);
    }

    pub fn read(&mut self, index: usize, at: ReadAt) {
        let began = self.checker.borrow().commit();
        let horizon_in_force = self.checker.borrow().horizon_everywhere;
        let mut auditor = Auditor {
            at,
            began,
            horizon_in_force,
            checker: self.checker.clone(),
            rng: ChaCha8Rng::seed_from_u64(self.rng.random()),
            keys: self.profile.keys,
        };
        let wait_limit = self.profile.wait_limit;
        self.spawn(index, |projection, pauser| async move {
            let answered = match projection.read(at, wait_limit).await {
                Ok(snapshot) => auditor.examine(&snapshot, &pauser).await.map_err(ReadError::from),
                Err(refusal) => Err(refusal),
            };
            answered.unwrap_or_else(|refusal| auditor.check_refusal(&projection, &refusal));
        });
    }
}

struct Auditor {
    at: ReadAt,
    /// The commit point when the read began.
    began: Position,
    horizon_in_force: Position,
    checker: Rc<RefCell<Checker>>,
    rng: ChaCha8Rng,
    keys: u32,
}

impl Auditor {
    fn check_refusal(&self, projection: &Projection, refusal: &ReadError) {
        let checker = self.checker.borrow();
        match *refusal {
            ReadError::BeyondCommit { requested, .. } => {
                assert!(requested > self.began, "committed position {requested} was refused");
            }
            ReadError::BeforeHorizon { requested, .. } => {
                let horizon = checker.model.horizon(checker.commit());
                assert!(requested < horizon, "retained position {requested} was refused");
            }
            ReadError::FutureTime { requested, .. } => {
                let passed = checker.model.stamps[..self.began.get() as usize].last();
                assert!(passed.is_none_or(|last| last.0 <= requested), "a past time was refused");
            }
            _ => excuse(projection, refusal, &checker),
        }
    }

    fn check_position(&self, snapshot: &Snapshot) {
        let (checker, position, at) = (self.checker.borrow(), snapshot.position(), self.at);
        let tip = snapshot.view().tip();
        checker.log.expect(tip, || "a reader's view".to_owned());
        let right = match at {
            ReadAt::Fresh => position >= self.began,
            ReadAt::AtLeast(token) => position >= token,
            ReadAt::AsOf(asked) => position == asked,
            ReadAt::AsOfTime(time) => {
                let before = checker.model.stamps.partition_point(|stamp| stamp.0 <= time);
                position.get() == before as u64 && before < checker.model.stamps.len()
            }
        };
        assert!(right, "{at:?}, begun at {}, was answered at {position}", self.began);
        assert_eq!(snapshot.horizon(), checker.model.horizon(tip.position), "a wrong horizon");
        let horizon = self.horizon_in_force.max(snapshot.horizon());
        assert!(position >= horizon, "position {position} was answered below horizon {horizon}");
    }

    async fn examine(&mut self, snapshot: &Snapshot, pauser: &Pauser) -> Result<(), StoreError> {
        self.check_position(snapshot);
        let (at, horizon) = (snapshot.position(), snapshot.horizon());
        self.dawdle(pauser, 0.1).await;
        let first = self.rng.random_range(0..self.keys);
        let range = match self.rng.random_range(0..4) {
            0 => KeyRange::single(&row_key(first)),
            1 => KeyRange { start: row_key(first), end: row_key(first + 5) },
            2 => ROWS.range(),
            _ => KeyRange::all(),
        };
        let from = Position::new(self.rng.random_range(horizon.get()..=at.get()));
        let (kind, checker) = (self.rng.random_range(0..8), self.checker.clone());
        if kind >= 4 {
            return self.look_up(snapshot, &row_key(first));
        }
        let (mut cursor, expected) = {
            let model = &checker.borrow().model;
            match kind {
                0..2 => (snapshot.scan(&range)?, model.scan(&range, at)),
                2 => (snapshot.history(&range)?, model.history(&range, horizon, at)),
                _ => (snapshot.diff(&range, from, at)?, model.diff(&range, from, at)),
            }
        };
        let mut rows = Vec::new();
        while let Some(found) = cursor.next()?.map(row) {
            rows.push(found);
            self.dawdle(pauser, 0.01).await;
        }
        assert!(
            rows == expected,
            "read {kind} of {range:?} at {at} gave {rows:?}, not {expected:?}"
        );
        checker.borrow_mut().answers += 1;
        Ok(())
    }

    fn look_up(&self, snapshot: &Snapshot, key: &[u8]) -> Result<(), StoreError> {
        let (mut checker, at) = (self.checker.borrow_mut(), snapshot.position());
        let found = snapshot.get(key)?;
        let found =
            found.map(|v| row(VersionRef { key, position: v.position, op: v.op, value: &v.value }));
        assert_eq!(found.as_ref(), checker.model.get(key, at), "a wrong row at {at}");
        if let Some(Row { position, .. }) = found {
            let stamp = snapshot.stamp(position)?;
            let expected = &checker.model.stamps[position.get() as usize - 1];
            assert_eq!(&(stamp.time, stamp.actor, stamp.reason), expected, "a wrong stamp");
        }
        checker.answers += 1;
        Ok(())
    }

    /// Sometimes holds the snapshot for long enough that merges and cleanup pass it.
    async fn dawdle(&mut self, pauser: &Pauser, chance: f64) {
        if self.rng.random_bool(chance) {
            pauser.pause(up_to(&mut self.rng, Duration::from_millis(600))).await;
        }
    }
}

/// Asserts that a refusal that says nothing about positions had a cause.
pub(super) fn excuse(projection: &Projection, refusal: &ReadError, checker: &Checker) {
    let excused = match refusal {
        ReadError::WaitLimit { .. } | ReadError::Failed(_) => true,
        ReadError::Store(StoreError::Damaged { .. }) => {
            checker.projections.was_damaged(projection.config().id.index())
        }
        _ => false,
    };
    assert!(excused, "a request was refused without cause: {refusal}");
}

fn row(version: VersionRef<'_>) -> Row {
    let VersionRef { key, position, op, value } = version;
    Row { key: key.to_vec(), position, op, value: value.to_vec() }
}

/// Compares everything that a snapshot retains with the model.
pub fn check_whole_state(snapshot: &Snapshot, checker: &Checker) -> Result<(), StoreError> {
    let all = |mut cursor: Box<dyn Cursor>| -> Result<Vec<Row>, StoreError> {
        std::iter::from_fn(|| cursor.next().map(|found| found.map(row)).transpose()).collect()
    };
    let (range, at) = (KeyRange::all(), snapshot.position());
    assert!(all(snapshot.scan(&range)?)? == checker.model.scan(&range, at), "wrong rows at {at}");
    let expected = checker.model.history(&range, checker.model.horizon(at), at);
    assert!(all(snapshot.history(&range)?)? == expected, "a wrong history at {at}");
    Ok(())
}
