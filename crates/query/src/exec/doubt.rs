//! How steps pass on rows that are in doubt: see `expr::deferred`.
//!
//! Whatever makes or unpacks a row sets its doubt. A doubtful row comes no later than any row that it
//! might have been, or have changed, so the rows before the first of them are right.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use daybook_value::{Result, SqlError, Value};
use parking_lot::Mutex;

use super::packing::Packed;
use super::records::values_in;
use super::{Row, Stream};
use crate::expr::{Doubt, Failure, defer, may_pass, raised};
use crate::tree::SortKey;
use crate::{Env, Expr, Slot, Slots};

/// A failed key is tried with every row, so a column of them would take the square of a table's size.
/// After this many, the statement is refused once a doubtful row leaves a join or would be stored.
const MOST_WASTED_ROWS: usize = 20_000_000;

/// What a doubtful row that leaves a join counts for, since it may be stored.
const JOINED_ROW_WEIGHT: usize = 20;

impl Env<'_> {
    /// From now on only the finished rows of joins count, and only outside views. Otherwise the
    /// moment at which the tries ran out would tell of hidden rows.
    pub(crate) fn note_hidden_rows(&self) {
        self.has_hidden_rows.store(true, Relaxed);
    }

    #[cold]
    pub(super) fn waste(&self, rows: usize) {
        if !self.has_hidden_rows.load(Relaxed) {
            self.waste_in_sight(rows);
        }
    }

    fn waste_in_sight(&self, rows: usize) {
        if !self.has_wasted_enough() {
            self.wasted.fetch_add(rows.min(MOST_WASTED_ROWS), Relaxed);
        }
    }

    fn has_wasted_enough(&self) -> bool {
        self.wasted.load(Relaxed) >= MOST_WASTED_ROWS
    }

    #[inline]
    pub(super) fn may_keep(&self, doubt: &Doubt) -> Result<()> {
        let is_due = || self.has_wasted_enough() && !self.has_hidden_rows.load(Relaxed);
        doubt.as_ref().filter(|_| is_due()).map_or(Ok(()), |it| Err(out_of_tries(it)))
    }
}

/// Another plan may never need that value, so its error is not the statement's answer. The value itself
/// is left out, since the record of reads takes a `54000` to have shown no row.
#[cold]
fn out_of_tries(failure: &Failure) -> SqlError {
    let what = match failure.message.split_once(':') {
        Some((head, _value)) if head.starts_with("invalid input syntax for type") => head,
        _ => "an expression failed on a value",
    };
    let message =
        format!("the statement has tried {MOST_WASTED_ROWS} rows for join keys that failed");
    SqlError::limit(message)
        .with_detail(format!("{what} (SQLSTATE {})", failure.code.as_str()))
        .with_hint("To see the value, select the key's expression from its table alone.")
}

impl Row {
    #[inline]
    pub(super) fn may_pass(&mut self, conditions: &[Expr], env: &Env) -> Result<bool> {
        may_pass(conditions, (&self.values, &mut self.doubt), env)
    }

    /// Whether the conditions that read none of `others` reject it, whatever those slots come to hold.
    #[cold]
    pub(super) fn is_ruled_out(&self, all: &[Expr], others: &Slots, env: &Env) -> Result<bool> {
        for condition in all.iter().filter(|it| !it.reads_any(others) && !it.is_volatile()) {
            if !may_pass(std::slice::from_ref(condition), (&self.values, &mut None), env)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    #[inline]
    pub fn require_sure(&self) -> Result<()> {
        self.doubt.as_ref().map_or(Ok(()), |failure| Err(raised(failure)))
    }

    /// The form in which it is stored with the row's values.
    #[inline]
    pub(super) fn doubt_as_value(&self) -> Value {
        self.doubt.clone().map_or(Value::Null, Value::Failed)
    }

    /// Takes the values of `slots`, and the doubt that was packed after them.
    #[inline]
    pub(super) fn unpack(&mut self, slots: &[Slot], values: &mut Packed) {
        values.unpack(slots, self);
        self.doubt = values.next_value().as_failure().cloned();
    }

    /// What to store for `expr`. If that has effects, a failure must not go unnoticed.
    #[inline]
    pub(super) fn work_out(&mut self, expr: &Expr, env: &Env) -> Result<Value> {
        if let Some(failure) = self.doubt.as_ref().filter(|_| expr.is_volatile()) {
            return Ok(Value::Failed(failure.clone()));
        }
        let value = expr.eval_or_failed(self, env)?;
        if let Some(failure) = value.as_failure().filter(|_| expr.is_volatile()) {
            self.doubt = Some(failure.clone());
        }
        Ok(value)
    }

    /// Makes it stand for any number of rows, with any values in `slots`.
    #[cold]
    pub(super) fn make_unknown(&mut self, slots: impl IntoIterator<Item = Slot>, failure: Failure) {
        slots.into_iter().for_each(|slot| self[slot.0] = Value::Failed(failure.clone()));
        self.doubt = Some(failure);
    }
}

impl<'a> Stream<'a> {
    /// Raises the first doubt.
    pub(super) fn sure(self) -> Self {
        self.each(|row, out| {
            row.require_sure()?;
            out(row)
        })
    }

    /// For a join's finished rows, if no view can hide them.
    pub(super) fn with_bounded_doubts(self, env: &'a Env) -> Self {
        self.each(|row, out| {
            if let Some(failure) = &row.doubt {
                env.waste_in_sight(JOINED_ROW_WEIGHT);
                if env.has_wasted_enough() {
                    return Err(out_of_tries(failure).into());
                }
            }
            out(row)
        })
    }
}

/// For a step that cannot go on after an error, and below which no condition is moved. The rows that
/// it has yet to give become one, with unknown `slots`.
pub(super) fn contained<'a>(
    stream: Result<Stream<'a>>,
    slots: impl Iterator<Item = Slot> + Clone + Send + Sync + 'a,
) -> Result<Stream<'a>> {
    let stream = stream.or_else(|error| {
        let failure = defer(error)?;
        Ok::<_, SqlError>(Stream::new(1, move |_, _, _| Err(raised(&failure).into())))
    })?;
    Ok(stream.on_own_error(move |error, row, out| {
        row.make_unknown(slots.clone(), defer(error)?);
        out(row)
    }))
}

/// The groups, or a window's partitions, that a doubtful row or one with a failed key might belong to.
#[derive(Default)]
pub(super) struct DoubtfulGroups {
    by_key: BTreeMap<Vec<Value>, Failure>,
    /// Which parts of those keys have failed. Such a part matches any value.
    patterns: BTreeSet<Vec<bool>>,
}

impl DoubtfulGroups {
    /// Notes them as `input` is read. A failure in one of `others` puts a row's group in doubt too.
    pub fn watch<'a>(
        found: &'a Mutex<Self>,
        input: Stream<'a>,
        (keys, others): (&'a [Slot], &'a [SortKey]),
        env: &'a Env,
    ) -> Stream<'a> {
        input.each(move |row, out| {
            let mut doubt = row
                .doubt
                .as_ref()
                .or_else(|| values_in(keys, row).find_map(Value::as_failure))
                .cloned();
            for SortKey { expr, .. } in others {
                if let (None, Err(error)) = (&doubt, expr.value(row, env)) {
                    doubt = Some(expr.defer(error)?);
                }
            }
            env.may_keep(&doubt)?;
            if let Some(failure) = doubt {
                found.lock().note(keys, row, &failure)?;
            }
            out(row)
        })
    }

    #[cold]
    fn note(&mut self, keys: &[Slot], row: &Row, failure: &Failure) -> Result<()> {
        let key: Vec<_> = values_in(keys, row).cloned().collect();
        self.patterns.insert(key.iter().map(|part| part.as_failure().is_some()).collect());
        let known = self.by_key.entry(key).or_insert_with(|| failure.clone());
        if failure.goes_before(known) {
            known.clone_from(failure);
        }
        // Their own error is no answer yet, since a later step may leave them all out.
        daybook_memory::check().map_err(|exceeded| {
            SqlError::from(exceeded)
                .with_detail("An expression has failed for the rows of too many groups.")
        })
    }

    pub fn is_empty(&self) -> bool {
        self.by_key.is_empty()
    }

    fn doubt_of(&self, keys: &[Slot], row: &Row) -> Doubt {
        let any = Value::Failed(self.by_key.values().next()?.clone());
        self.patterns.iter().find_map(|pattern| {
            let part =
                |(slot, &failed): (&Slot, _)| if failed { &any } else { &row[slot.0] }.clone();
            self.by_key.get(&Vec::from_iter(keys.iter().zip(pattern).map(part))).cloned()
        })
    }

    /// Gives each row of `output` its group's doubt, and then unknown `results`.
    pub fn mark<'a, T: Sync>(
        self,
        output: Stream<'a>,
        keys: Vec<Slot>,
        results: &'a [(Slot, T)],
    ) -> Stream<'a> {
        output.each(move |row, out| {
            match self.doubt_of(&keys, row) {
                Some(failure) => row.make_unknown(results.iter().map(|it| it.0), failure),
                None => row.doubt = None,
            }
            out(row)
        })
    }
}
