//! Testing a table's rows against a new constraint, beside writes to them.
//!
//! The rows are tested at the transaction's snapshot. The scan is then watched: a later write
//! conflicts with it only if it breaks the constraint. So the constraint still comes in one entry,
//! and holds from that position on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::thread;

use daybook_catalog::{ForeignKey, Table, encode_key};
use daybook_format::{KeyHash, KeyRange, Position, Space};
use daybook_query::{Context, Env, Expr};
use daybook_runtime::is_parallel;
use daybook_store::{Reader, Snapshot, Version, Watch};
use daybook_value::{Result, SqlError, Value};
use foldhash::HashSet;

use crate::Execution;
use crate::dml::holders::is_stray;
use crate::run::ROWS_PER_CHECK;

/// A thread takes about this many versions at a time.
const PART_VERSIONS: u64 = 100_000;
/// A thread looks up its parents' keys, in order, once it has this many.
const PARENT_BATCH: usize = 1 << 17;
/// 128 MiB.
const MAX_FILTER_WORDS: u64 = 1 << 24;

pub(super) enum Rule {
    NotNull(usize),
    /// With the places that it reads.
    Check(Expr, Vec<usize>),
    /// The same, and it also holds for the versions that are written and replaced before the commit.
    Lasting(Expr, Vec<usize>),
    /// With its parent.
    Foreign(ForeignKey, Box<Table>),
}

struct Test {
    table: Table,
    rule: Rule,
    /// The snapshot whose rows are tested.
    since: Position,
    wanted: Vec<bool>,
    settings: daybook_value::Context,
    /// Whether each of the parent's keys that the transaction has written is live.
    own_parents: BTreeMap<Vec<u8>, bool>,
    /// The parent's keys that any row was seen to point at.
    referred: KeyFilter,
    /// Where the committed children of a parent can be looked up by its key, if anywhere.
    by_parent: Option<Space>,
}

/// Tests every row. `refuse` words the error for the first, in key order, that breaks the rule.
pub(super) fn all_rows(
    run: &Execution<'_>,
    table: &Table,
    rule: Rule,
    refuse: impl FnOnce(&[Value]) -> SqlError,
) -> Result<()> {
    let (txn, range) = (&*run.txn, table.space().range());
    let versions = txn.estimate(&range)?;
    let (places, parents) = match &rule {
        Rule::NotNull(place) => (std::slice::from_ref(place), None),
        Rule::Check(_, places) | Rule::Lasting(_, places) => (&places[..], None),
        Rule::Foreign(foreign, _) => (&foreign.columns[..], Some(foreign.parent_key.range())),
    };
    let parent_versions = parents.as_ref().map_or(Ok(0), |parents| txn.estimate(parents))?;
    let index = table.valid_indexes().find(|index| index.columns.starts_with(places));
    let by_key = table.key.starts_with(places).then(|| table.space());
    let is_unwritten = |space: &Space| txn.own_keys(&space.range()).is_empty();
    let test = Arc::new(Test {
        by_parent: by_key.or(index.map(|index| index.space)).filter(is_unwritten),
        wanted: (0..table.columns.len()).map(|place| places.contains(&place)).collect(),
        table: table.clone(),
        settings: run.context.settings.clone(),
        own_parents: parents.iter().flat_map(|parents| txn.own_keys(parents)).collect(),
        referred: KeyFilter::for_keys(versions.min(parent_versions)),
        rule,
        since: txn.position(),
    });
    if let Some(parents) = &parents {
        txn.scan_watched(parents, &|| Arc::new(Parents(Arc::clone(&test))))?;
    }
    let parts = txn.split(&range, (versions / PART_VERSIONS).clamp(1, 256) as usize)?;
    let Some(part) = first_failing(run, &test, &parts)? else { return Ok(()) };
    // Plain reads, since the error depends on the row that it is about.
    let (env, mut rows, mut row) = (run.env(), txn.scan(part)?, Vec::new());
    while let Some(stored) = rows.next()? {
        test.decode(stored.key, stored.value, &mut row)?;
        let has_parent = |key: &[u8]| test.is_parent(key, txn.get(key)?, txn.snapshot());
        if !test.passes(&row, &env, has_parent)? {
            return Err(refuse(&row));
        }
        env.check()?;
    }
    Err(SqlError::internal("a row broke a constraint only once"))
}

/// It leaves half of the cores to the table's writers.
fn first_failing<'p>(
    run: &Execution<'_>,
    test: &Arc<Test>,
    parts: &'p [KeyRange],
) -> Result<Option<&'p KeyRange>> {
    let (next, failing) = (AtomicUsize::new(0), AtomicUsize::new(parts.len()));
    let (txn, context) = (&*run.txn, run.context);
    let work = || loop {
        let number = next.fetch_add(1, Relaxed);
        if number >= failing.load(Relaxed) {
            return Ok(());
        }
        let env = Env::new(txn, &[], context);
        if !test.passes_all(&parts[number], txn.snapshot(), &env)? {
            failing.fetch_min(number, Relaxed);
        }
    };
    let cores = if is_parallel() { context.limits.cores / 2 } else { 1 };
    let threads = cores.clamp(1, parts.len().max(1));
    let work = &daybook_value::interrupt::inherited(work);
    #[expect(clippy::disallowed_methods, reason = "it starts none unless the runtime is parallel")]
    thread::scope(|scope| -> Result<()> {
        let others: Vec<_> = (1..threads).map(|_| scope.spawn(work)).collect();
        let failed = |_| SqlError::internal("a thread that tested rows failed");
        others.into_iter().fold(work(), |all, other| all.and(other.join().map_err(failed)?))
    })?;
    Ok(parts.get(failing.load(Relaxed)))
}

impl Test {
    fn decode(&self, key: &[u8], value: &[u8], row: &mut Vec<Value>) -> Result<()> {
        row.clear();
        self.table.decode(key, value, Some(&self.wanted), row)
    }

    fn passes(
        &self,
        row: &[Value],
        env: &Env<'_>,
        has_parent: impl FnOnce(&[u8]) -> Result<bool>,
    ) -> Result<bool> {
        match &self.rule {
            Rule::NotNull(place) => Ok(!row[*place].is_null()),
            Rule::Check(test, _) | Rule::Lasting(test, _) => {
                Ok(test.eval(row, env)? != Value::Bool(false))
            }
            Rule::Foreign(foreign, _) => {
                let parts = foreign.columns.iter().map(|&place| &row[place]);
                if parts.clone().any(Value::is_null) {
                    return Ok(true);
                }
                let mut key = Vec::with_capacity(32);
                encode_key(foreign.parent_key, parts, &mut key);
                has_parent(&key)
            }
        }
    }

    /// A check that cannot be evaluated does not pass.
    fn passes_all(self: &Arc<Self>, part: &KeyRange, at: &Snapshot, env: &Env<'_>) -> Result<bool> {
        let mut rows = env.reader.scan_watched(part, &|| Arc::clone(self) as _)?;
        let (mut row, mut parents, mut count) = (Vec::new(), HashSet::<Vec<u8>>::default(), 0);
        while let Some(stored) = rows.next()? {
            count += 1;
            if count % ROWS_PER_CHECK == 0 {
                env.check()?;
            }
            self.decode(stored.key, stored.value, &mut row)?;
            let look_later =
                |parent: &[u8]| Ok(parents.contains(parent) || parents.insert(parent.into()));
            if self.passes(&row, env, look_later) != Ok(true)
                || (parents.len() == PARENT_BATCH
                    && !self.has_all(parents.drain().collect(), at)?)
            {
                return Ok(false);
            }
        }
        self.has_all(parents.into_iter().collect(), at)
    }

    /// Whether what was found at `key` stands for a row of the parent.
    fn is_parent(&self, key: &[u8], found: Option<Version>, at: &Snapshot) -> Result<bool> {
        let (Rule::Foreign(_, parent), Some(found)) = (&self.rule, found) else { return Ok(false) };
        Ok(!is_stray(at, parent, key, &found)?)
    }

    fn has_all(&self, mut parents: Vec<Vec<u8>>, at: &Snapshot) -> Result<bool> {
        parents.sort_unstable();
        let mut get = at.getter();
        for parent in &parents {
            self.referred.add(parent);
            let is_live = match self.own_parents.get(parent) {
                Some(&is_live) => is_live,
                None => self.is_parent(parent, get(parent)?, at)?,
            };
            if !is_live {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Watch for Test {
    fn notices(&self, key: &[u8], [_, new]: [Option<&Version>; 2], later: &Snapshot) -> bool {
        let (context, mut row) = (Context::new(&self.settings), Vec::new());
        let env = Env::new(later, &[], &context);
        let has_parent = |parent: &[u8]| self.has_all(vec![parent.into()], later);
        let mut passes = |value: &[u8]| {
            self.decode(key, value, &mut row).and_then(|()| self.passes(&row, &env, has_parent))
        };
        let Rule::Lasting(..) = self.rule else {
            return new.is_some_and(|new| passes(&new.value) != Ok(true));
        };
        let mut all_pass = || -> Result<bool> {
            let range = KeyRange::single(key);
            let mut versions = later.history_within(&range, self.since, later.position())?;
            while let Some(version) = versions.next()? {
                if !passes(version.value)? {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        all_pass() != Ok(true)
    }
}

/// Watches a foreign key's parents.
struct Parents(Arc<Test>);

impl Watch for Parents {
    /// A parent that was not there before had no children then, and newer ones are tested anyway.
    fn notices(&self, key: &[u8], [old, new]: [Option<&Version>; 2], later: &Snapshot) -> bool {
        let has_children = |space: Space| {
            let prefix = [&space.prefix(), &key[Space::PREFIX_BYTES..]].concat();
            let children = later.scan(&KeyRange::prefixed(&prefix));
            !matches!(children.and_then(|mut it| Ok(it.next()?.is_some())), Ok(false))
        };
        old.is_some()
            && new.is_none()
            && self.0.referred.may_have(key)
            && self.0.by_parent.is_none_or(has_children)
    }
}

/// A Bloom filter with a word for each key, where a key sets five bits in each of three words.
struct KeyFilter(Vec<AtomicU64>);

impl KeyFilter {
    fn for_keys(count: u64) -> Self {
        Self((0..(count + 1024).min(MAX_FILTER_WORDS)).map(|_| AtomicU64::new(0)).collect())
    }

    fn words_and_bits(&self, key: &[u8]) -> impl Iterator<Item = (&AtomicU64, u64)> {
        let again = |hash: &KeyHash| Some(KeyHash::of(&hash.get().to_le_bytes()));
        std::iter::successors(Some(KeyHash::of(key)), again).take(3).map(|hash| {
            let hash = hash.get();
            let bits = (0..5).fold(0, |bits, number| bits | 1 << (hash >> (6 * number) & 63));
            (&self.0[(hash >> 32) as usize % self.0.len()], bits)
        })
    }

    fn add(&self, key: &[u8]) {
        self.words_and_bits(key).for_each(|(word, bits)| _ = word.fetch_or(bits, Relaxed));
    }

    fn may_have(&self, key: &[u8]) -> bool {
        self.words_and_bits(key).all(|(word, bits)| word.load(Relaxed) & bits == bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_million_other_keys_all_miss_the_filter() {
        let (filter, own) = (KeyFilter::for_keys(100_000), 0..100_000_u64);
        own.clone().for_each(|n| filter.add(&n.to_be_bytes()));
        let found = (0..1_100_000_u64).filter(|n| filter.may_have(&n.to_be_bytes()));
        assert!(found.eq(own));
    }
}
