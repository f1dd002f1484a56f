//! A backup or an archive as a copy of the log, for `verify` and for replaying a receipt.

use daybook_archive::snapshot::{Named, Namings};
use daybook_archive::{Archive, ArchiveError, Damage, Header, Keyring, Place};
use daybook_evidence::LogCopy;
use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::{Cut, LoggedCut};
use daybook_format::{ClusterId, Position, Tip};
use daybook_proof::{Entries, EntriesError, PublicKeys};

pub struct Saved {
    archive: Archive,
    last: Header,
    namings: Namings,
}

impl Saved {
    /// With `signers`, the last checkpoint must be theirs. It covers every earlier entry.
    pub fn open(
        place: Place,
        keys: Keyring,
        signers: Option<&PublicKeys>,
    ) -> Result<Self, ArchiveError> {
        let archive = Archive::open(place, keys)?;
        if let Some(damage) = archive.lost_head() {
            return Err(damage.of("head"));
        }
        let last = archive.last()?;
        signers.map_or(Ok(()), |keys| last.check_signature(keys))?;
        Ok(Self { namings: Namings::of(&archive), archive, last })
    }

    pub fn cluster(&self) -> ClusterId {
        self.archive.cluster()
    }

    /// What the last part says of its end.
    pub fn tip(&self) -> Tip {
        self.last.after
    }

    /// Whether its last entries can be read with the keys that it was opened with.
    pub fn is_open(&self) -> Result<bool, ArchiveError> {
        self.archive.opens(&self.last)
    }

    /// Reads and checks whatever has not been yet.
    pub fn check(&self) -> Result<(), ArchiveError> {
        self.archive.check_to(self.last())?;
        if let Some(LoggedCut { cut, .. }) = self.archive.cut()? {
            self.archive.check_base(&cut, || true)?;
        }
        self.check_rest()
    }

    /// Reads the snapshot that a restore would start from, if there is one. Do that before reading
    /// the log, which may take longer than a running cluster keeps it.
    pub fn read_snapshot(&self) -> Result<Option<Named>, ArchiveError> {
        crate::snapshot::check_newest(&self.archive, self.last())
    }

    /// Once every entry has been read: checks that they name no newer snapshot.
    pub fn check_is_newest(&self, read: Option<Named>) -> Result<(), ArchiveError> {
        self.namings.check(read)
    }

    /// See [`Archive::check_unopened`].
    pub fn check_unopened(&self, signers: Option<&PublicKeys>) -> Result<(), ArchiveError> {
        self.archive.check_unopened(self.last(), signers).and_then(|()| self.check_rest())
    }

    fn check_rest(&self) -> Result<(), ArchiveError> {
        self.archive.check_strays()?;
        self.archive.decayed().first().map_or(Ok(()), |file| Err(Damage::Decayed.of(file)))
    }
}

fn unreadable(error: ArchiveError) -> EntriesError {
    EntriesError::Unreadable(error.to_string())
}

impl Entries for Saved {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let requested = after.max(last);
        if requested > self.last() {
            return Err(unreadable(ArchiveError::Outside { requested, last: self.last() }));
        }
        self.archive.read(after, last).inspect(|it| self.namings.note(it))
    }

    fn cut(&self) -> Result<Option<LoggedCut>, EntriesError> {
        Entries::cut(&self.archive)
    }

    fn base_piece(&self, cut: &Cut, number: u64) -> Result<Vec<u8>, EntriesError> {
        Entries::base_piece(&self.archive, cut, number)
    }
}

impl LogCopy for Saved {
    fn last(&self) -> Position {
        self.last.after.position
    }

    fn check_files(&self) -> Result<(), EntriesError> {
        self.check().map_err(unreadable)
    }
}
