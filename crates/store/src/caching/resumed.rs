//! Reads that go on from the store's present base, once their own cannot be fetched, and likewise from
//! the replacement of a decayed file.
//!
//! Other files hold the same versions. So a lookup is made again there, and a cursor is opened again
//! at the last version that it gave.

use std::sync::Arc;

use daybook_format::{KeyRange, Position, reads};
use daybook_lock::Mutex;

use crate::reader::SameRow;
use crate::{Cursor, Result, Snapshot, Store, StoreError, VersionRef, View};

type Open = dyn Fn(&View, &KeyRange) -> Result<Box<dyn Cursor>> + Send + Sync;

/// What a read depends on, of all that other files may have dropped.
#[derive(Clone, Copy)]
pub(crate) struct Needs {
    /// The earliest state that it looks at, or compares with.
    state: Position,
    /// Whether it may meet records of reads.
    has_batches: bool,
}

impl Needs {
    /// For stamps, which are never dropped, and for estimates.
    pub const NO_VERSION: Self = Self { state: Position::UNCOMMITTED, has_batches: false };

    #[inline]
    pub fn key(key: &[u8], state: Position) -> Self {
        Self { state, has_batches: reads::may_leave(key) }
    }

    pub fn range(range: &KeyRange, state: Position) -> Self {
        Self { state, has_batches: reads::meets_batches(&range.start, &range.end) }
    }
}

impl View {
    /// A view on other files that has all that a read `needs`, if that could mend `error`.
    #[cold]
    fn successor(&self, error: StoreError, needs: Needs) -> Result<Self> {
        let is_unfetched = matches!(error, StoreError::Unfetched { .. });
        let newest = if is_unfetched { self.on_next_base() } else { self.after_repair(&error)? };
        let find = || {
            let state = needs.state.clamp(self.horizon(), self.tip().position);
            let view = Snapshot::new(self.clone(), state).renewed(&newest?)?.view().clone();
            (!needs.has_batches || view.reads_floor() == self.reads_floor()).then_some(view)
        };
        find().ok_or(error)
    }

    /// The store's newest view, if that has left this one's base.
    fn on_next_base(&self) -> Option<Self> {
        let base = self.parts.layout.base.as_ref()?;
        let newest = Store(base.left_by.get()?.upgrade()?).view();
        (!Arc::ptr_eq(base, newest.parts.layout.base.as_ref()?)).then_some(newest)
    }

    /// Runs a read that has no effect if it fails.
    #[inline]
    pub(crate) fn on_any_base<T>(
        &self,
        needs: Needs,
        mut read: impl FnMut(&Self) -> Result<T>,
    ) -> Result<T> {
        let mut later = None;
        loop {
            let view = later.as_ref().unwrap_or(self);
            match read(view) {
                Err(error) => later = Some(view.successor(error, needs)?),
                found => return found,
            }
        }
    }

    /// For any later start of `range`, `open` must give the same versions from that key on.
    /// `state` is the earliest that it depends on.
    pub(crate) fn cursor_on_any_base(
        &self,
        range: &KeyRange,
        state: Position,
        open: impl Fn(&Self, &KeyRange) -> Result<Box<dyn Cursor>> + Send + Sync + 'static,
    ) -> Result<Box<dyn Cursor>> {
        // Keeping its place costs a copy of each key, so a cursor does that only if it may need to.
        if self.parts.layout.base.is_none() && !self.may_meet_damage() {
            match open(self, range) {
                Err(error) if error.is_decay() => {}
                opened => return opened,
            }
        }
        let (open, rest, needs) = (Arc::new(open), range.clone(), Needs::range(range, state));
        let mark =
            Bookmark { open, rest, needs, given: None, is_same: None, passes_idle_writes: false };
        Ok(Box::new(Resumable::open(self, mark)?))
    }
}

/// All that it takes to open a cursor again where it was.
#[derive(Clone)]
struct Bookmark {
    open: Arc<Open>,
    rest: KeyRange,
    needs: Needs,
    /// The last version given of the key at which `rest` starts.
    given: Option<Position>,
    is_same: Option<Arc<Mutex<Box<SameRow>>>>,
    passes_idle_writes: bool,
}

impl Bookmark {
    fn open(&self, view: &View) -> Result<Box<dyn Cursor>> {
        let open = || {
            let mut cursor = (self.open)(view, &self.rest)?;
            self.instruct(&mut *cursor);
            Ok(cursor)
        };
        let mut cursor = open()?;
        if let Some(given) = self.given.map(|position| (&*self.rest.start, position)) {
            // This base may have dropped that version, if it is a record of reads below their floor.
            let mut ahead = open()?;
            while ahead.next()?.is_some_and(|it| (it.key, it.position) <= given) {
                cursor.next()?;
            }
        }
        Ok(cursor)
    }

    fn instruct(&self, cursor: &mut dyn Cursor) {
        if let Some(is_same) = self.is_same.clone() {
            cursor.compare_rows_by(Box::new(move |key, old, new| is_same.lock()(key, old, new)));
        }
        if self.passes_idle_writes {
            cursor.pass_over_idle_writes();
        }
    }
}

struct Resumable {
    view: View,
    cursor: Box<dyn Cursor>,
    mark: Bookmark,
    /// What takes over once `cursor` has failed.
    heir: Option<Box<Self>>,
}

impl Resumable {
    fn open(view: &View, mark: Bookmark) -> Result<Self> {
        let (cursor, view) =
            view.on_any_base(mark.needs, |view| Ok((mark.open(view)?, view.clone())))?;
        Ok(Self { view, cursor, mark, heir: None })
    }

    fn after(error: StoreError, view: &View, mark: &Bookmark) -> Result<Box<Self>> {
        Self::open(&view.successor(error, mark.needs)?, mark.clone()).map(Box::new)
    }

    fn current(&mut self) -> &mut Self {
        match self.heir {
            Some(ref mut heir) => heir.current(),
            None => self,
        }
    }
}

impl Cursor for Resumable {
    fn next(&mut self) -> Result<Option<VersionRef<'_>>> {
        let Self { view, cursor, mark, heir } = self.current();
        match cursor.next() {
            Ok(Some(version)) => {
                if *version.key >= *mark.rest.start {
                    version.key.clone_into(&mut mark.rest.start);
                    mark.given = Some(version.position);
                }
                Ok(Some(version))
            }
            Ok(None) => Ok(None),
            Err(error) => heir.insert(Self::after(error, view, mark)?).next(),
        }
    }

    fn skip_to(&mut self, key: &[u8]) -> Result<()> {
        let Self { view, cursor, mark, heir } = self.current();
        if *key > *mark.rest.start {
            key.min(&mark.rest.end).clone_into(&mut mark.rest.start);
            mark.given = None;
        }
        if let Err(error) = cursor.skip_to(key) {
            *heir = Some(Self::after(error, view, mark)?);
        }
        Ok(())
    }

    fn compare_rows_by(&mut self, is_same: Box<SameRow>) {
        let Self { cursor, mark, .. } = self.current();
        mark.is_same = Some(Arc::new(Mutex::new(is_same)));
        mark.instruct(&mut **cursor);
    }

    fn pass_over_idle_writes(&mut self) {
        let Self { cursor, mark, .. } = self.current();
        mark.passes_idle_writes = true;
        mark.instruct(&mut **cursor);
    }
}
