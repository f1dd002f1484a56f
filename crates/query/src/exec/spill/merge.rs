//! Merging runs.

use daybook_value::Result;

use super::run::{Run, RunReader, RunWriter};
use super::share_bytes;
use crate::Env;
use crate::exec::parallel;
use crate::exec::records::{Head, Record, head_of};
use crate::scratch::SpillFile;

/// A part reads a block of each run that the part before it read too. So it takes several.
const BLOCKS_PER_RUN_AND_PART: usize = 4;
const MOST_PARTS: usize = 4_096;

/// All of a step's runs, few enough that a thread can hold a block of each.
pub(in crate::exec) struct Runs {
    file: SpillFile,
    runs: Vec<Run>,
    /// The heads of the groups at which the parts after the first start.
    cuts: Vec<Head>,
}

fn bytes_to_read(runs: &[Run]) -> usize {
    runs.iter().map(|run| run.largest_block_bytes).sum()
}

impl Runs {
    pub(super) fn new(mut file: SpillFile, mut runs: Vec<Run>, env: &Env) -> Result<Self> {
        let share = share_bytes(env);
        // Fewer threads are better than another pass, which takes the disk's room twice over.
        while runs.len() > 2 && bytes_to_read(&runs) > share * env.cores() {
            (file, runs) = fewer(&file, &runs, env)?;
        }
        let is_shared = env.cores() > 1 && bytes_to_read(&runs) <= share;
        let cuts = if is_shared { cuts(&runs) } else { Vec::new() };
        Ok(Self { file, runs, cuts })
    }

    pub fn parts(&self) -> usize {
        self.cuts.len() + 1
    }

    pub(super) fn bytes(&self) -> usize {
        self.runs.iter().flat_map(|run| &run.blocks).map(|(_, block)| block.bytes).sum()
    }

    /// All the records whose groups have this head or a later one.
    pub(super) fn starting_at<'r>(&'r self, head: Head, env: &'r Env) -> Result<Merger<'r>> {
        Merger::new(&self.file, &self.runs, head, None, env)
    }

    pub fn part<'r>(&'r self, part: usize, env: &'r Env) -> Result<Merger<'r>> {
        let from = part.checked_sub(1).map(|cut| self.cuts[cut]).unwrap_or_default();
        Merger::new(&self.file, &self.runs, from, self.cuts.get(part).copied(), env)
    }
}

fn cuts(runs: &[Run]) -> Vec<Head> {
    let mut heads: Vec<_> = runs.iter().flat_map(|run| &run.blocks).map(|it| it.0).collect();
    heads.sort_unstable();
    let step = (runs.len() * BLOCKS_PER_RUN_AND_PART).max(heads.len() / MOST_PARTS + 1);
    let mut cuts: Vec<_> = heads.iter().copied().step_by(step).skip(1).collect();
    cuts.dedup();
    cuts
}

/// Merges neighbours into a new file. That keeps ties in their order.
fn fewer(old: &SpillFile, runs: &[Run], env: &Env) -> Result<(SpillFile, Vec<Run>)> {
    let file = env.context.scratch.expect("there are runs").create()?;
    let largest = runs.iter().map(|run| run.largest_block_bytes).max().unwrap_or(1);
    let at_once = share_bytes(env) / largest;
    let merged = parallel::map(runs.chunks(at_once.max(2)).collect(), at_once >= 2, env, |runs| {
        let mut merger = Merger::new(old, runs, Head::default(), None, env)?;
        let mut run = RunWriter::new(&file, env);
        while let Some(least) = merger.least()? {
            merger.has_given = true;
            let reader = &merger.readers[least];
            let Record { key, group, values } = reader.record();
            run.push(reader.part, key, group.len(), |out| out.extend_from_slice(values.bytes))?;
        }
        run.finish()
    })?;
    Ok((file, merged))
}

/// The records of several runs whose groups' heads are in one range, in order.
pub(in crate::exec) struct Merger<'r> {
    readers: Vec<RunReader<'r>>,
    /// A binary heap of the readers that have a record, each with its key's head.
    heap: Vec<(u128, usize)>,
    /// Whether the least record has been given.
    has_given: bool,
    until: Option<Head>,
    env: &'r Env<'r>,
}

#[inline]
fn wide_head(key: &[u8]) -> u128 {
    let [high, low] = head_of(key);
    u128::from(high) << 64 | u128::from(low)
}

impl<'r> Merger<'r> {
    fn new(
        file: &'r SpillFile,
        runs: &'r [Run],
        from: Head,
        until: Option<Head>,
        env: &'r Env,
    ) -> Result<Self> {
        let mut merger =
            Self { readers: Vec::new(), heap: Vec::new(), has_given: false, until, env };
        for Run { blocks, .. } in runs {
            let start = blocks.partition_point(|(head, _)| *head < from).saturating_sub(1);
            let end = blocks.partition_point(|(head, _)| until.is_none_or(|until| *head < until));
            let mut reader = RunReader::new(file, &blocks[start..end]);
            while reader.advance(env)? {
                if head_of(reader.record().group) >= from {
                    merger.heap.push((wide_head(reader.key()), merger.readers.len()));
                    merger.readers.push(reader);
                    break;
                }
            }
        }
        (0..merger.heap.len() / 2).rev().for_each(|place| merger.sink(place));
        Ok(merger)
    }

    #[inline]
    fn is_before(&self, a: (u128, usize), b: (u128, usize)) -> bool {
        if a.0 != b.0 {
            return a.0 < b.0;
        }
        let rank = |run: usize| (self.readers[run].key(), self.readers[run].part, run);
        rank(a.1) < rank(b.1)
    }

    #[inline]
    fn sink(&mut self, mut place: usize) {
        let Some(&sinking) = self.heap.get(place) else { return };
        loop {
            let mut child = 2 * place + 1;
            if child + 1 < self.heap.len() {
                child += usize::from(self.is_before(self.heap[child + 1], self.heap[child]));
            }
            match self.heap.get(child) {
                Some(&least) if self.is_before(least, sinking) => self.heap[place] = least,
                _ => break,
            }
            place = child;
        }
        self.heap[place] = sinking;
    }

    /// The reader that has the next record.
    #[inline]
    fn least(&mut self) -> Result<Option<usize>> {
        if std::mem::take(&mut self.has_given) {
            let (head, run) = &mut self.heap[0];
            let reader = &mut self.readers[*run];
            if reader.advance(self.env)? {
                *head = wide_head(reader.key());
            } else {
                self.heap.swap_remove(0);
            }
            self.sink(0);
        }
        let head = |run: usize| head_of(self.readers[run].record().group);
        let least = self.heap.first().map(|(_, run)| *run);
        Ok(least.filter(|run| self.until.is_none_or(|until| head(*run) < until)))
    }

    #[inline]
    pub fn peek(&mut self) -> Result<Option<Record<'_>>> {
        Ok(self.least()?.map(|run| self.readers[run].record()))
    }

    #[inline]
    pub fn next_if(&mut self, wanted: impl FnOnce(&Record) -> bool) -> Result<Option<Record<'_>>> {
        let next = self.least()?.map(|run| self.readers[run].record()).filter(wanted);
        self.has_given = next.is_some();
        Ok(next)
    }
}
