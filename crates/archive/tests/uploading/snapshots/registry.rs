//! The register in a made log, with commits that are lost, late or unacknowledged.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use daybook_archive::ArchiveError;
use daybook_archive::snapshot::{Register, Registry, Seen};
use daybook_format::Position;

use crate::bucket::give_way;
use crate::log::MadeLog;
use crate::world::World;

pub const PLACE: &str = "the bucket";

pub struct InLog<'a> {
    world: &'a World,
    pub log: &'a MadeLog,
    /// Every value that the key has had, with its position.
    pub history: RefCell<Vec<(Position, Vec<u8>)>>,
    /// Proposals that are still on their way, with the version that each read.
    late: RefCell<Vec<(Position, Register)>>,
    pub stale_reads: Cell<usize>,
}

impl<'a> InLog<'a> {
    pub fn new(world: &'a World, log: &'a MadeLog) -> Self {
        Self {
            world,
            log,
            history: RefCell::default(),
            late: RefCell::default(),
            stale_reads: Cell::default(),
        }
    }

    fn version(&self, number: usize) -> Seen {
        let (history, cluster) = (self.history.borrow(), self.log.cluster);
        let found = history[..number].last();
        let found = found.and_then(|(at, value)| Some((Register::decode(value, cluster)?, *at)));
        let (register, written) =
            found.unwrap_or((Register::new(cluster, PLACE), Position::ORIGIN));
        Seen { register, written, applied: Position::new(self.log.commit.get()) }
    }

    pub fn as_of(&self, position: Position) -> Seen {
        self.version(self.history.borrow().partition_point(|it| it.0 <= position))
    }

    pub fn latest(&self) -> Seen {
        self.version(self.history.borrow().len())
    }

    /// Unless the register has been written since `read`.
    fn commit(&self, read: Position, register: &Register) -> bool {
        let is_current = self.latest().written == read;
        if is_current {
            let value = register.encode();
            let position = self.log.append(Some((&Register::key(PLACE), &value)));
            self.history.borrow_mut().push((position, value));
        }
        is_current
    }

    pub fn deliver_one_late(&self) {
        let late = self.late.borrow_mut().pop();
        late.inspect(|(read, register)| _ = self.commit(*read, register));
    }

    /// As `archive snapshot` does.
    pub fn request(&self) -> Position {
        let Seen { mut register, written, applied } = self.latest();
        register.request(applied);
        self.commit(written, &register);
        applied
    }

    fn is_faulty(&self) -> bool {
        let faults = self.world.bucket.contents.lock().faults;
        self.world.chance(faults)
    }
}

impl Registry for InLog<'_> {
    fn now(&self) -> Duration {
        self.world.now.get()
    }

    fn seen(&self) -> Result<Seen, ArchiveError> {
        let is_stale = self.is_faulty() && self.world.chance(0.3);
        self.stale_reads.set(self.stale_reads.get() + usize::from(is_stale));
        let versions = self.history.borrow().len();
        Ok(self.version(if is_stale { self.world.below(versions + 1) } else { versions }))
    }

    fn since(&self, position: Position) -> Result<Option<Vec<Register>>, ArchiveError> {
        let history = self.history.borrow();
        let numbers = history.partition_point(|it| it.0 <= position)..=history.len();
        Ok(Some(numbers.map(|it| self.version(it).register).collect()))
    }

    async fn change<T>(
        &self,
        change: impl Fn(&mut Register, Position) -> Option<T>,
    ) -> Result<Option<T>, ArchiveError> {
        loop {
            give_way().await;
            let Seen { mut register, written, applied } = self.latest();
            let Some(outcome) = change(&mut register, applied) else { return Ok(None) };
            give_way().await;
            if self.is_faulty() {
                match self.world.below(3) {
                    0 => _ = self.commit(written, &register),
                    1 => self.late.borrow_mut().push((written, register)),
                    _ => {}
                }
                return Err(ArchiveError::failed("commit", "it")("no reply"));
            }
            if self.commit(written, &register) {
                give_way().await;
                return Ok(Some(outcome));
            }
        }
    }
}
