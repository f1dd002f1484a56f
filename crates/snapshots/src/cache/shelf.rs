//! One snapshot in its archive, and whether it can be read there.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use daybook_archive::snapshot::{Excerpts, Loan};
use daybook_archive::{ArchiveError, Keyring, blocking};
use daybook_lock::Mutex;
use daybook_store::{Care, Chunk};

use super::{Limits, Reach};

pub struct Shelf<R: Reach> {
    reach: Arc<R>,
    pub loan: Loan,
    keys: Option<Keyring>,
    excerpts: OnceLock<Excerpts<R::Objects>>,
    /// So that a crowd of readers fetches the manifest once.
    opening: Mutex<()>,
    /// A read that has yet to work, and why it last did not.
    doubt: Mutex<Option<(Chunk, Option<Failure>)>>,
    /// Whether the lender failed to renew the loan's advance, when it was last asked.
    pub has_lost_lender: AtomicBool,
    /// Whether the store rests on another, from which its readers can go on.
    pub is_left: AtomicBool,
}

#[derive(Clone)]
pub struct Failure {
    pub why: String,
    /// The archive answered, and lacked the file or spoiled it.
    pub is_damage: bool,
}

impl<R: Reach> Shelf<R> {
    pub fn new(reach: Arc<R>, loan: Loan) -> Self {
        let (excerpts, opening, doubt, has_lost_lender, is_left) = Default::default();
        let keys = reach.keys(&loan.settings);
        Self { reach, loan, keys, excerpts, opening, doubt, has_lost_lender, is_left }
    }

    pub fn has_keys(&self) -> bool {
        self.keys.is_some()
    }

    fn open(&self) -> Result<&Excerpts<R::Objects>, ArchiveError> {
        let _opening = self.excerpts.get().is_none().then(|| self.opening.lock());
        if let Some(known) = self.excerpts.get() {
            return Ok(known);
        }
        let keyless = ArchiveError::failed("read", "it");
        let keys = self.keys.clone().ok_or("its key is not yet wrapped for this member");
        let (keys, objects) = (keys.map_err(keyless)?, self.reach.open(&self.loan.place)?);
        let opened = blocking(Excerpts::open(objects, keys, &self.loan.named))?;
        Ok(self.excerpts.get_or_init(|| opened))
    }

    /// `None` if the patience ends first.
    fn visit<T: Send + 'static>(
        self: &Arc<Self>,
        limits: Limits<'_, R>,
        work: impl FnOnce(&Excerpts<R::Objects>) -> Result<T, ArchiveError> + Send + 'static,
    ) -> Option<Result<T, Failure>> {
        let (shelf, place) = (self.clone(), &self.loan.place);
        let outcome = self.reach.visit(place, limits, move || work(shelf.open()?))?;
        Some(outcome.map_err(|error| Failure {
            why: format!("{place}: {error}"),
            is_damage: matches!(error, ArchiveError::Damaged { .. }),
        }))
    }

    pub fn silence<T>(&self) -> Result<T, Failure> {
        Err(Failure {
            why: format!("{} has not answered in time", self.loan.place),
            is_damage: false,
        })
    }

    /// The store's manifest.
    pub fn layout(self: &Arc<Self>) -> Result<Vec<u8>, Failure> {
        let layout = |it: &Excerpts<_>| Ok(it.manifest().layout.clone());
        let outcome = self.reach.patiently(|patience| self.visit((patience, None), layout));
        outcome.unwrap_or_else(|| self.silence())
    }

    fn try_read(
        self: &Arc<Self>,
        Chunk { file, offset, length }: Chunk,
        care: Care,
        limits: Limits<'_, R>,
    ) -> Option<Result<Option<Bytes>, Failure>> {
        self.visit(limits, move |excerpts| {
            let name = file.to_string();
            let read = || blocking(excerpts.read(&name, (offset, length), care == Care::Sure));
            excerpts.has(&name).then(read).transpose()
        })
    }

    /// `None` if it has not answered. It has no bytes of a file that only an advance has.
    pub fn read(
        self: &Arc<Self>,
        chunk: Chunk,
        care: Care,
        limits: Limits<'_, R>,
    ) -> Option<Result<Option<Bytes>, Failure>> {
        // A client may have any patience. So it is for `probe` to call the archive silent.
        self.doubt.lock().get_or_insert((chunk, None));
        let (outcome, mut doubt) = (self.try_read(chunk, care, limits), self.doubt.lock());
        match &outcome {
            Some(Ok(_)) => _ = doubt.take_if(|it| it.0 == chunk),
            Some(Err(failure)) => *doubt = Some((chunk, Some(failure.clone()))),
            None => _ = doubt.get_or_insert((chunk, None)),
        }
        outcome
    }

    pub fn failure(&self) -> Option<Failure> {
        self.doubt.lock().as_ref()?.1.clone()
    }

    /// Repeats the read that is in doubt, so that a problem ends even if no client asks again.
    pub fn probe(self: &Arc<Self>) {
        let Some(chunk) = self.doubt.lock().as_ref().map(|it| it.0) else { return };
        let outcome =
            self.reach.patiently(|patience| self.try_read(chunk, Care::Quick, (patience, None)));
        match outcome.unwrap_or_else(|| self.silence()) {
            Ok(_) => _ = self.doubt.lock().take_if(|it| it.0 == chunk),
            Err(failure) => *self.doubt.lock() = Some((chunk, Some(failure))),
        }
    }
}
