//! Writes what a store's own runs hold after a position, as one run.
//!
//! Each store cuts its runs where it likes, so a published state nearly always ends inside one.

use daybook_format::{KeyHash, KeyRange, Position};

use crate::cursors::History;
use crate::flush::Output;
use crate::run::{Run, RunMeta, Span};
use crate::source::Window;
use crate::store::Shared;
use crate::table::{Encoder, RunWriter, Trained};
use crate::{Cursor, Result, View, stamps};

pub struct Clip {
    view: View,
    span: Span,
    /// `None` once they have all been written.
    versions: Option<History>,
    unstamped: Position,
    output: Output,
}

impl Clip {
    /// `window` is after the base, and ends where a run does.
    pub fn new(store: &Shared, window: Window) -> Result<Self> {
        let (view, all) = (store.durable_view(), KeyRange::all());
        let span = Span { first: window.after.next(), last: window.through };
        let versions = Some(History::within(&view, &all, window)?);
        let table = view.runs(window).find_map(|run| run.tables.first());
        let Trained { lexicon, file } = Trained::load(table.and_then(|it| it.dictionary.clone()))?;
        let most = view.runs(window).map(|run| run.tally.versions).sum();
        let writer = RunWriter::new(
            store.folder.clone(),
            &store.options,
            file,
            span.first,
            (most, &view.head),
        );
        let output = Output { encoder: Encoder::new(lexicon), writer };
        Ok(Self { view, span, versions, unstamped: span.first, output })
    }

    /// Writes about `budget` versions, and at last gives the run.
    pub fn step(&mut self, budget: usize) -> Result<Option<Run>> {
        for _ in 0..budget {
            if let Some(versions) = &mut self.versions {
                match versions.next()? {
                    Some(version) => self.output.add(&[(KeyHash::of(version.key), version)])?,
                    None => self.versions = None,
                }
            } else if self.unstamped <= self.span.last {
                self.copy_stamps()?;
            } else {
                return Ok(Some(Run::new(RunMeta::whole(self.span), self.output.writer.cut()?)));
            }
        }
        Ok(None)
    }

    /// One pack, or the rest of the one that the window starts in.
    fn copy_stamps(&mut self) -> Result<()> {
        let position = self.unstamped;
        let (count, value) = self
            .view
            .with_stamps(position, |pack| (pack.len(), stamps::encode(pack.iter().copied())))?;
        self.unstamped = position.plus(count as u64);
        self.output.add_stamps(position, &value)
    }
}
