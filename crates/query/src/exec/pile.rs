//! Sorting in memory.
//!
//! Each thread packs the rows that it makes. A sample of their keys cuts them into buckets of
//! rising keys, and each bucket is then one part: sorted, and passed on, by whoever runs it.

use daybook_value::Result;
use parking_lot::Mutex;

use super::records::{Entry, Head, Record, Records, compare, head_of};
use super::{Flow, Out, Row, Stream, parallel};
use crate::Env;

/// Small enough that a bucket's entries stay in a core's own cache.
const BUCKET_ROWS: usize = 8_192;
const MOST_BUCKETS: usize = 2_048;
const SAMPLES_PER_BUCKET: usize = 8;

/// Every thread's records.
pub(super) struct Pile(pub Vec<Records>);

impl Pile {
    #[inline]
    pub fn record(&self, entry: &Entry) -> Record<'_> {
        self.0[entry.owner as usize].record(entry)
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|records| records.entries.len()).sum()
    }

    pub fn sort(&self, entries: &mut [Entry]) {
        entries.sort_unstable_by(|a, b| compare(a, b, |entry| self.record(entry).key));
    }

    /// Takes all the entries, and gives each bucket its share from every thread.
    pub fn deal(
        &mut self,
        buckets: usize,
        env: &Env,
        bucket_of: impl Fn(&Self, &Entry) -> usize + Sync,
    ) -> Result<Vec<Vec<Vec<Entry>>>> {
        let hands: Vec<_> = (0..)
            .zip(&mut self.0)
            .map(|(owner, records)| (owner, std::mem::take(&mut records.entries)))
            .collect();
        let dealt = parallel::map(hands, buckets > 1, env, |(owner, entries)| {
            let likely = entries.len() / buckets;
            let mut shares: Vec<_> =
                (0..buckets).map(|_| Vec::with_capacity(likely + likely / 4)).collect();
            for entry in entries.into_iter().map(|entry| Entry { owner, ..entry }) {
                shares[bucket_of(self, &entry)].push(entry);
            }
            shares.iter_mut().for_each(Vec::shrink_to_fit);
            Ok(shares)
        })?;
        let mut all = vec![Vec::new(); buckets];
        for shares in dealt {
            all.iter_mut().zip(shares).for_each(|(bucket, share)| bucket.push(share));
        }
        Ok(all)
    }

    /// Calls `give` with the sorted entries of each bucket. A group never spans two buckets.
    pub fn into_stream<'a>(
        mut self,
        env: &'a Env,
        give: impl Fn(&Self, &[Entry], &mut Row, &mut Out) -> Flow + Send + Sync + 'a,
    ) -> Result<Stream<'a>> {
        let cuts = self.cuts();
        let buckets = self.deal(cuts.len() + 1, env, |pile, entry| {
            let group = pile.record(entry).group;
            let head = head_of(group);
            cuts.partition_point(|(cut_head, cut)| {
                cut_head.cmp(&head).then_with(|| cut.as_slice().cmp(group)).is_le()
            })
        })?;
        let buckets: Vec<_> = buckets.into_iter().map(Mutex::new).collect();
        Ok(Stream::new(buckets.len(), move |part, row, out| {
            let mut entries = std::mem::take(&mut *buckets[part].lock()).concat();
            // Touching each record first lets the cache misses overlap.
            std::hint::black_box(
                entries.iter().fold(0, |sum, entry| sum ^ self.record(entry).key.len()),
            );
            self.sort(&mut entries);
            give(&self, &entries, row, out)
        }))
    }

    /// The groups at which buckets start, with their heads.
    fn cuts(&self) -> Vec<(Head, Vec<u8>)> {
        let buckets = (self.len() / BUCKET_ROWS).min(MOST_BUCKETS);
        if buckets < 2 {
            return Vec::new();
        }
        let stride = self.len() / (buckets * SAMPLES_PER_BUCKET);
        let sampled = self.0.iter().flat_map(|records| {
            records.entries.iter().step_by(stride).map(|entry| records.record(entry).group)
        });
        let mut sample: Vec<_> = sampled.collect();
        sample.sort_unstable();
        let mut cuts: Vec<_> = sample
            .into_iter()
            .step_by(SAMPLES_PER_BUCKET)
            .skip(1)
            .map(|cut| (head_of(cut), cut.to_vec()))
            .collect();
        cuts.dedup();
        cuts
    }

    /// The runs of sorted entries that share a group.
    pub fn groups<'e>(&'e self, entries: &'e [Entry]) -> impl Iterator<Item = &'e [Entry]> {
        let mut rest = entries;
        std::iter::from_fn(move || {
            let group = self.record(rest.first()?).group;
            let others = rest[1..].iter().take_while(|entry| self.record(entry).group == group);
            rest.split_off(..1 + others.count())
        })
    }
}
