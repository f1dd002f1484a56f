//! Making a store from a base: one run, with a dictionary of its own.

use std::sync::Arc;

use daybook_format::protocol::cut::BaseIndex;
use daybook_format::{KeyHash, Position, Space, key};

use super::piece;
use crate::flush::Output;
use crate::layout::{Head, Layout, allows_timelines};
use crate::run::{Run, RunMeta, Span};
use crate::store::Shared;
use crate::table::{Encoder, FULL_SAMPLE_ROWS, RunWriter, Trained, Trainer};
use crate::{Result, Store, StoreError, VersionRef, stamps};

/// So many pieces, evenly spaced, are read first to choose the dictionary.
const SAMPLED_PIECES: u64 = 16;

/// Takes the pieces that it [wants](Self::wanted), one by one. The store is unchanged until
/// [`Self::install`]. Dropping it, or a crash, leaves only files that the store will remove.
pub struct BaseLoader {
    store: Arc<Shared>,
    index: BaseIndex,
    head: Head,
    /// How many pieces it has taken, the samples included.
    taken: u64,
    trainer: Trainer,
    /// `None` until the samples have been taken.
    output: Option<Output>,
    /// Of the last version written.
    place: (Vec<u8>, Position),
}

fn refusal(problem: impl ToString) -> StoreError {
    StoreError::BadTransfer { file: "the base".into(), problem: problem.to_string() }
}

impl Store {
    /// Begins to load the base of a cut that the log has committed.
    pub fn load_base(&self, index: BaseIndex) -> Result<BaseLoader> {
        if self.is_caching() {
            return Err(StoreError::Caching);
        }
        self.0.ensure_manifest()?;
        let head = Head { tip: index.tip, time: index.time, ..Head::default() };
        Ok(BaseLoader {
            store: self.0.clone(),
            head: head.with_cut(index.tip.position),
            index,
            taken: 0,
            trainer: Trainer::default(),
            output: None,
            place: Default::default(),
        })
    }
}

impl BaseLoader {
    fn pieces(&self) -> u64 {
        self.index.pieces.len() as u64
    }

    fn samples(&self) -> u64 {
        self.pieces().min(SAMPLED_PIECES)
    }

    /// The numbers of the pieces that it has yet to take, in order. Some come twice.
    pub fn wanted(&self) -> impl Iterator<Item = u64> + use<> {
        let (pieces, samples) = (self.pieces(), self.samples());
        (self.taken..samples + pieces).map(move |turn| match turn.checked_sub(samples) {
            None => 1 + turn * pieces / samples,
            Some(place) => 1 + place,
        })
    }

    /// Takes the first piece that it wants. Other bytes are refused with [`StoreError::BadTransfer`],
    /// which changes nothing. After any other error, drop it.
    pub fn take(&mut self, piece: &[u8]) -> Result<()> {
        let number = self.wanted().next().expect("a piece is wanted");
        let versions = piece::open(&self.index, number, piece).map_err(refusal)?;
        if self.taken < self.samples() {
            let share = (FULL_SAMPLE_ROWS / self.samples()) as usize;
            let sample = versions.iter().step_by(versions.len().div_ceil(share));
            // One pack of stamps among the test rows would outweigh hundreds of others.
            let rows = sample.filter(|it| Space::of(it.key) != Some(stamps::SPACE));
            rows.for_each(|row| self.trainer.add(row.value));
            // Those of the cluster's space come first, and the writer must know the cluster version.
            versions.iter().for_each(|&version| self.note(version));
        } else {
            self.write(&versions)?;
        }
        self.taken += 1;
        Ok(())
    }

    fn note(&mut self, version: VersionRef<'_>) {
        match version.key {
            key::SCHEMA => self.head.schema_changed = version.position,
            key::VERSION => self.head.allows_timelines = allows_timelines(version.value),
            _ => {}
        }
    }

    fn write(&mut self, versions: &[VersionRef<'_>]) -> Result<()> {
        let mut place = (&self.place.0[..], self.place.1);
        for version in versions {
            let may_repeat = Space::of(version.key) == Some(stamps::SPACE);
            let follows = place.0 < version.key
                || (may_repeat && place.0 == version.key && place.1 < version.position);
            if !follows || !(Position::ORIGIN.next()..=self.head.cut).contains(&version.position) {
                return Err(refusal("its versions are out of order"));
            }
            place = (version.key, version.position);
        }
        self.place = (place.0.to_vec(), place.1);
        versions.iter().for_each(|&version| self.note(version));
        let output = match self.output.take() {
            Some(output) => output,
            None => self.begin_run()?,
        };
        let output = self.output.insert(output);
        versions.chunks(Encoder::GROUP).try_for_each(|group| {
            output.add(&Vec::from_iter(group.iter().map(|&it| (KeyHash::of(it.key), it))))
        })
    }

    fn begin_run(&mut self) -> Result<Output> {
        let Shared { folder, options, .. } = &*self.store;
        let Trained { lexicon, file } =
            std::mem::take(&mut self.trainer).finish(Trained::load(None)?, 100, folder)?;
        let (first, size) = (Position::ORIGIN.next(), (self.index.versions, &self.head));
        let writer = RunWriter::new(folder.clone(), options, file, first, size);
        Ok(Output { encoder: Encoder::new(lexicon), writer: writer.cleaned_to(self.head.cut) })
    }

    /// Durably replaces the store's whole state by the base, once no piece is wanted. Nothing may be
    /// applied meanwhile. Open views stay valid.
    pub fn install(self) -> Result<()> {
        let is_whole = self.wanted().next().is_none();
        let mut output = self.output.filter(|_| is_whole).ok_or(refusal("pieces are missing"))?;
        let span = Span { first: Position::ORIGIN.next(), last: self.head.cut };
        let runs = vec![Arc::new(Run::new(RunMeta::whole(span), output.writer.cut()?))];
        let (head, cleaned) = (self.head, self.head.cut);
        self.store.replace(Layout { head, cleaned, runs, ..Layout::default() }, None)
    }
}
