//! Writes the tables that take a patch's place, from the donor's versions and those that it keeps.

use daybook_format::{DecodeError, KeyHash, KeyRange, Position, reads};

use super::parcel::{self, WantedVersions};
use super::patch::Patch;
use super::refusal;
use crate::layout::Layout;
use crate::run_cursor::RunCursor;
use crate::source::{Keyed, Source, Window};
use crate::store::Shared;
use crate::table::{Encoder, RunWriter, Table, Trained};
use crate::tally::Tally;
use crate::{Result, StoreError, VersionRef, keys, stamps};

/// A repair steps once a tick, so each of its steps copies as much as this many of a merge's.
const MERGE_STEPS: usize = 16;

/// How a patch's new versions compare with the tally of its old ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Match {
    Exact,
    /// They differ, as they may: either store can have dropped some, or packed its stamps otherwise.
    Explained,
    /// One of the two stores is wrong.
    Impossible,
}

enum Fault {
    OfDonor(DecodeError),
    Own(StoreError),
}

impl From<DecodeError> for Fault {
    fn from(cause: DecodeError) -> Self {
        Self::OfDonor(cause)
    }
}

struct Output {
    encoder: Encoder,
    writer: RunWriter,
    /// Of the last version written.
    place: (Vec<u8>, Position),
    /// Of the versions so far, as a table of format 1 counts them.
    plain: Tally,
}

impl Output {
    fn write(&mut self, version: VersionRef<'_>) -> Result<()> {
        version.key.clone_into(&mut self.place.0);
        self.place.1 = version.position;
        let hash = KeyHash::of(version.key);
        self.plain += Tally::of(hash, version);
        let coded = VersionRef { value: self.encoder.encode(version.value), ..version };
        self.writer.add(hash, coded, Tally::of(hash, coded))
    }
}

pub struct PatchWriter {
    patch: Patch,
    rest: WantedVersions,
    /// On the next version of a sound patch's old tables.
    own: Option<RunCursor>,
    step_versions: usize,
    output: Output,
    tables: Vec<Table>,
    /// The last entry whose stamp has come.
    stamped: Position,
    /// Whether the old tables hold exactly what was asked for, in the form that is being written.
    must_match: bool,
}

impl PatchWriter {
    pub fn new(store: &Shared, layout: &Layout, patch: Patch) -> Result<Self> {
        let (old, first) = (&patch.old.tables, patch.span().first);
        let dictionary = old.first().and_then(|table| table.dictionary.clone());
        let Trained { lexicon, file } = Trained::load(dictionary)?;
        let (size, wanted) = ((patch.run_versions(), &layout.head), &patch.wanted);
        let writer = RunWriter::new(store.folder.clone(), &store.options, file, first, size)
            .cleaned_to(if wanted.has_start { wanted.after } else { layout.cleaned });
        let must_match = layout.head.horizon < first
            && (layout.head.reads_floor < first
                || !reads::meets_batches(&wanted.start, &wanted.end))
            && old.first().is_some_and(|table| table.meta.first_key == wanted.start)
            && old.iter().all(|table| table.meta.dictionary == old[0].meta.dictionary);
        let end = old.last().map(|it| KeyRange::single(&it.meta.last_key).end).unwrap_or_default();
        let open = || RunCursor::open(&patch.old, &patch.old.meta.from, &end, Window::ALL);
        let (place, plain) = Default::default();
        Ok(Self {
            rest: wanted.clone(),
            own: if patch.is_sound { open()? } else { None },
            step_versions: store.options.written_versions * MERGE_STEPS,
            output: Output { encoder: Encoder::new(lexicon), writer, place, plain },
            tables: Vec::new(),
            stamped: wanted.stamped,
            must_match,
            patch,
        })
    }

    /// `None` while it has its own versions to copy, before the donor's or after them.
    pub fn wanted(&self) -> Option<&WantedVersions> {
        let is_due = self.own.as_ref().is_none_or(|own| *own.key() >= *self.patch.wanted.start);
        Some(&self.rest).filter(|rest| is_due && !rest.is_empty())
    }

    /// Copies some of those. After the last, it ends the new tables and compares them with the old.
    pub fn step(&mut self) -> Result<Option<Match>> {
        for _ in 0..self.step_versions {
            if self.wanted().is_some() {
                break;
            } else if self.own.is_none() {
                return self.finish().map(Some);
            }
            self.pass_own()?;
        }
        Ok(None)
    }

    fn pass_own(&mut self) -> Result<()> {
        let Some(own) = &mut self.own else { return Ok(()) };
        if !self.patch.covers(own.key(), own.position()) {
            self.output.write(own.version()?)?;
        }
        if !own.advance()? {
            self.own = None;
        }
        Ok(())
    }

    pub fn take(&mut self, parcel: &[u8]) -> Result<()> {
        let rest = parcel::read(parcel, &self.rest.clone(), |version| self.add(version));
        self.rest = rest.map_err(|fault| match fault {
            Fault::OfDonor(cause) => refusal("some versions", cause),
            Fault::Own(error) => error,
        })?;
        Ok(())
    }

    fn add(&mut self, version: VersionRef<'_>) -> Result<(), Fault> {
        if !self.patch.covers(version.key, version.position) {
            return self.add_stamps(version);
        }
        let place = (version.key, version.position);
        while self.own.as_ref().is_some_and(|own| (own.key(), own.position()) < place) {
            self.pass_own().map_err(Fault::Own)?;
        }
        let (key, position) = &self.output.place;
        if place <= (key, *position) || version.position < self.patch.span().first {
            return Err(DecodeError::Invalid("order of versions").into());
        }
        self.output.write(version).map_err(Fault::Own)
    }

    /// A run's packs end wherever its flushes did, which only the old tables can tell.
    fn add_stamps(&mut self, pack: VersionRef<'_>) -> Result<(), Fault> {
        let (mut rest, next) = (&stamps::decode(pack.value)?[..], self.stamped.next());
        let most = stamps::pack_end(next).min(self.patch.wanted.last_stamp).since(self.stamped);
        if (pack.key, pack.position) != (&stamps::key(next), next) || rest.len() as u64 > most {
            return Err(DecodeError::Invalid("pack of stamps").into());
        }
        while !rest.is_empty() {
            let position = self.stamped.next();
            let count = self.old_pack_length(position).filter(|it| (1..=rest.len()).contains(it));
            self.must_match &= count.is_some();
            let (own, later) = rest.split_at(count.unwrap_or(rest.len()));
            let value = &stamps::encode(own.iter().copied());
            self.output.write(VersionRef { position, value, ..pack }).map_err(Fault::Own)?;
            (self.stamped, rest) = (self.stamped.plus(own.len() as u64), later);
        }
        Ok(())
    }

    fn old_pack_length(&self, position: Position) -> Option<usize> {
        let key = &stamps::key(position);
        let table = self.patch.old.table_for(key, keys::lead(key), position)?;
        let pack = table.get(key, position).ok()?.filter(|it| it.position == position)?;
        stamps::decode(&pack.value).ok().map(|stamps| stamps.len())
    }

    fn finish(&mut self) -> Result<Match> {
        self.tables = self.output.writer.cut()?;
        let coded = self.tables.iter().map(|table| table.meta.tally).sum();
        Ok(if [coded, self.output.plain].contains(&self.patch.old.tally) {
            Match::Exact
        } else if self.must_match || self.stamped < self.patch.wanted.last_stamp {
            Match::Impossible
        } else {
            Match::Explained
        })
    }

    /// The patch and its new tables, once a step has ended them.
    pub fn into_parts(self) -> (Patch, Vec<Table>) {
        (self.patch, self.tables)
    }
}
