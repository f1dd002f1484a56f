//! Reads that go on from the store's present base, once their own cannot be fetched.
//!
//! Other files hold the same versions. So a lookup is made again there, and a cursor is opened again
//! at the last version that it gave.

use std::sync::Arc;

use daybook_format::{KeyRange, Position};
use daybook_lock::Mutex;

use crate::reader::SameRow;
use crate::{Cursor, Result, Store, StoreError, VersionRef, View};

type Open = dyn Fn(&View, &KeyRange) -> Result<Box<dyn Cursor>> + Send + Sync;

impl View {
    /// The same view on another base, if that could mend `error`.
    #[cold]
    fn successor(&self, error: StoreError) -> Result<Self> {
        let find = || {
            let base = self.parts.layout.base.as_ref()?;
            let newest = Store(base.left_by.get()?.upgrade()?).view();
            let has_moved = !Arc::ptr_eq(base, newest.parts.layout.base.as_ref()?);
            let view = self.latest().renewed(&newest)?.view().clone();
            // Under a later horizon or floor of reads, the files may lack versions that this view shows.
            (has_moved && view.head == self.head).then_some(view)
        };
        matches!(error, StoreError::Unfetched { .. }).then(find).flatten().ok_or(error)
    }

    /// Runs a read that has no effect if it fails.
    #[inline]
    pub(crate) fn on_any_base<T>(&self, mut read: impl FnMut(&Self) -> Result<T>) -> Result<T> {
        let mut later = None;
        loop {
            let view = later.as_ref().unwrap_or(self);
            match read(view) {
                Err(error) => later = Some(view.successor(error)?),
                found => return found,
            }
        }
    }

    /// For any later start of `range`, `open` must give the same versions from that key on.
    pub(crate) fn cursor_on_any_base(
        &self,
        range: &KeyRange,
        open: impl Fn(&Self, &KeyRange) -> Result<Box<dyn Cursor>> + Send + Sync + 'static,
    ) -> Result<Box<dyn Cursor>> {
        if self.parts.layout.base.is_none() {
            return open(self, range);
        }
        let (open, rest) = (Arc::new(open), range.clone());
        let mark = Bookmark { open, rest, given: None, is_same: None, passes_idle_writes: false };
        Ok(Box::new(Resumable::open(self, mark)?))
    }
}

/// All that it takes to open a cursor again where it was.
#[derive(Clone)]
struct Bookmark {
    open: Arc<Open>,
    rest: KeyRange,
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
        let (cursor, view) = view.on_any_base(|view| Ok((mark.open(view)?, view.clone())))?;
        Ok(Self { view, cursor, mark, heir: None })
    }

    fn after(error: StoreError, view: &View, mark: &Bookmark) -> Result<Box<Self>> {
        Self::open(&view.successor(error)?, mark.clone()).map(Box::new)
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
