//! Access paths: which keys of a table, or of an index, can hold the rows that pass conditions.

use daybook_catalog::Index;
use daybook_format::{KeyRange, Space};
use daybook_value::{Result, Value, key, like_prefix};
use smallvec::SmallVec;

use super::Span;
use super::computed::Restated;
use super::loose::LooseBound;
use crate::expr::{slots_of, sorted_set};
use crate::tree::{Scan, Versions};
use crate::{Comparison, Constant, Env, Expr, Rewrite, Slot, Slots, Test};

/// An OR of more arms than this is not looked up arm by arm.
pub(super) const MOST_ARMS: usize = 32;

/// Values for the first columns of a key, then a limit on the next one.
#[derive(Clone, Debug)]
pub(crate) struct Path {
    /// `None` for the table's own key.
    pub index: Option<Index>,
    space: Space,
    pub equal: Vec<Expr>,
    /// A bit for each of those that is NULL, and asks for NULL.
    nulls: u64,
    pub tail: Tail,
    /// Whether `equal` gives every column of a key that no two rows share.
    pub is_unique: bool,
    /// The conditions, by their place in the list given, that the keys read are sure to pass.
    pub ensured: Vec<usize>,
    /// For an index, those same conditions. It may have stray entries, and in the past it leads to
    /// a row's other versions too.
    pub rechecks: Vec<Expr>,
    /// The versions outside it need not be read.
    pub span: Option<Span>,
}

#[derive(Clone, Debug)]
pub(crate) enum Tail {
    Any,
    /// One or more comparisons, exact or loose.
    Within(Vec<(Comparison, Expr)>, Vec<LooseBound>),
    /// The items of an array.
    OneOf(Expr),
    /// What a LIKE pattern starts with.
    Like(Expr),
    /// The versions of the row that has this hidden key.
    StoredRow(Expr),
    /// The rows of any of these paths, which an OR's arms narrow. There are no `equal` values.
    Either(Vec<Path>),
}

/// Whether an expression has one value throughout a scan that fills `own`.
pub(crate) fn is_fixed(expr: &Expr, own: &Slots) -> bool {
    !(expr.reads_any(own) || expr.is_volatile() || expr.has_failing_constant())
}

/// A condition of the form `slot op value`, either way round.
pub(super) fn bound_on<'e>(
    slot: Slot,
    condition: &'e Expr,
    own: &Slots,
) -> Option<(Comparison, &'e Expr)> {
    // A scan whose bound has failed tests the condition itself.
    let condition = match condition {
        Expr::Tentative(tried) if tried.never_fails() => tried,
        other => other,
    };
    let Expr::Compare { op, left, right } = condition else { return None };
    [(left, *op, right), (right, op.flipped(), left)]
        .into_iter()
        .find(|(side, op, value)| {
            side.as_slot() == Some(slot) && *op != Comparison::NotEq && is_fixed(value, own)
        })
        .map(|(_, op, value)| (op, &**value))
}

/// The table's own path, then one for each index that the conditions narrow.
pub(crate) fn paths(scan: &Scan, conditions: &[Expr]) -> impl Iterator<Item = Path> {
    all_paths(scan, conditions)
        .filter(|path| path.index.is_none() || path.narrows() || path.is_partial())
}

/// The table's own path, then one for each index that can lead to all the scan's rows.
pub(super) fn all_paths(scan: &Scan, conditions: &[Expr]) -> impl Iterator<Item = Path> {
    let own = scan.slots.all().collect();
    let computed = scan.computed.iter().filter_map(|bound| {
        let seen = Restated::of(bound, conditions, &own)?;
        let path = Path::over(&seen.parts, Some(&bound.index), scan, &seen.conditions, &seen.own);
        let rechecks = path.ensured.iter().map(|&it| conditions[it].clone()).collect();
        Some(Path { rechecks, ..path })
    });
    let computed = Vec::from_iter(computed);
    let serves = |index: &&Index| scan.versions == Versions::Live || index.covers_past;
    let indexes = [None].into_iter().chain(scan.table.valid_indexes().filter(serves).map(Some));
    indexes.map(move |index| Path::through(index, scan, conditions, &own)).chain(computed)
}

/// A path for each OR whose every arm gives the start of a key or an index.
pub(super) fn lookups_by_arm(scan: &Scan, conditions: &[Expr]) -> impl Iterator<Item = Path> {
    conditions.iter().filter_map(|condition| {
        let Expr::Or(arms) = condition else { return None };
        let best = |arm: &Expr| {
            let conditions = arm.clone().conjuncts();
            let lookups = paths(scan, &conditions).filter(Path::is_lookup);
            let of_outer_row = lookups.filter(|path| !slots_of(path.exprs()).is_empty());
            of_outer_row.max_by_key(|path| (path.is_unique, path.equal.len()))
        };
        let arms = (arms.len() <= MOST_ARMS).then(|| arms.iter().map(best).collect::<Option<_>>());
        Some(Path::either(scan, arms??))
    })
}

impl Path {
    fn through(index: Option<&Index>, scan: &Scan, conditions: &[Expr], own: &Slots) -> Self {
        let places = index.map_or(&scan.table.key, |index| &index.columns);
        let slots = places.iter().map(|&place| scan.slots.column(place));
        Self::over(&SmallVec::<[_; 8]>::from_iter(slots), index, scan, conditions, own)
    }

    /// `parts` are the slots whose values make the keys, in order.
    fn over(
        parts: &[Slot],
        index: Option<&Index>,
        scan: &Scan,
        conditions: &[Expr],
        own: &Slots,
    ) -> Self {
        let is_of_past = index.is_some() && scan.versions != Versions::Live;
        let (mut equal, mut nulls, mut ensured, mut tail) = (Vec::new(), 0, Vec::new(), Tail::Any);
        for &slot in parts.iter().filter(|_| Rewrite::NarrowedPath.is_on()) {
            let bounds = conditions
                .iter()
                .enumerate()
                .filter_map(|(place, c)| Some((place, bound_on(slot, c, own)?)));
            if let Some((place, (_, value))) =
                bounds.clone().find(|(_, (op, _))| *op == Comparison::Eq)
            {
                equal.push(value.clone());
                ensured.push(place);
                continue;
            }
            // An old version shows NULL where its entry has a later default.
            let has_default = |place: usize| scan.table.columns[place].missing.is_some();
            let has_nulls = !(is_of_past && scan.slots.place(slot).is_some_and(has_default));
            let is_null =
                |it: &Expr| matches!(it, Expr::IsNull(input) if input.as_slot() == Some(slot));
            if let Some(place) =
                conditions.iter().position(is_null).filter(|_| index.is_some() && has_nulls)
            {
                nulls |= 1 << equal.len();
                equal.push(Expr::NULL);
                ensured.push(place);
                continue;
            }
            let lists = conditions
                .iter()
                .enumerate()
                .find_map(|(place, c)| Some((place, list_on(slot, c, own)?)));
            let loose: Vec<_> =
                conditions.iter().flat_map(|it| LooseBound::on(slot, it, own)).collect();
            if let Some((place, array)) = lists {
                // The branches of an OR may ask for more than the value.
                ensured.extend((!matches!(conditions[place], Expr::Or(_))).then_some(place));
                tail = Tail::OneOf(array);
            } else if bounds.clone().next().is_some() || !loose.is_empty() {
                ensured.extend(bounds.clone().map(|(place, _)| place));
                tail = Tail::Within(
                    bounds.map(|(_, (op, value))| (op, value.clone())).collect(),
                    loose,
                );
            } else if let Some(pattern) = conditions.iter().find_map(|c| pattern_on(slot, c, own)) {
                tail = Tail::Like(pattern.clone());
            }
            break;
        }
        if parts.is_empty() && scan.versions.is_history() {
            let mut bounds = conditions.iter().filter_map(|it| bound_on(scan.slots.key(), it, own));
            if let Some((_, key)) = bounds.find(|(op, _)| *op == Comparison::Eq) {
                tail = Tail::StoredRow(key.clone());
            }
        }
        let is_unique = !parts.is_empty()
            && equal.len() == parts.len()
            && index.is_none_or(|index| index.unique && nulls == 0 && !is_of_past);
        let rechecks = ensured.iter().filter(|_| index.is_some()).map(|&it| conditions[it].clone());
        Self {
            index: index.cloned(),
            space: index.map_or(scan.table.space(), |index| index.space),
            equal,
            nulls,
            tail,
            is_unique,
            rechecks: rechecks.collect(),
            ensured,
            span: None,
        }
    }

    pub(super) fn either(scan: &Scan, arms: Vec<Self>) -> Self {
        Self { tail: Tail::Either(arms), ..Self::through(None, scan, &[], &Slots::new()) }
    }

    /// Whether it gives the keys of rows, each of which must then be looked up.
    pub fn is_indirect(&self) -> bool {
        self.index.is_some() || matches!(self.tail, Tail::Either(_) | Tail::StoredRow(_))
    }

    /// Whether it reads only keys that start with given values.
    pub fn is_lookup(&self) -> bool {
        match &self.tail {
            Tail::Either(arms) => arms.iter().all(Self::is_lookup),
            tail => !self.equal.is_empty() || matches!(tail, Tail::OneOf(_) | Tail::StoredRow(_)),
        }
    }

    /// The comparisons on the column after those that are `equal`.
    pub fn bounds(&self) -> impl Iterator<Item = (Comparison, &Expr)> {
        let (exact, loose): (&[_], &[_]) = match &self.tail {
            Tail::Within(exact, loose) => (exact, loose),
            _ => (&[], &[]),
        };
        exact
            .iter()
            .map(|(op, value)| (*op, value))
            .chain(loose.iter().map(|it| (it.op, &it.value)))
    }

    pub fn is_between(&self) -> bool {
        self.bounds().nth(1).is_some()
    }

    pub fn asks_for_null(&self, part: usize) -> bool {
        self.nulls >> part & 1 == 1
    }

    fn is_partial(&self) -> bool {
        self.index.iter().flat_map(|index| &index.computed).any(|it| it.predicate.is_some())
    }

    pub fn narrows(&self) -> bool {
        !(self.equal.is_empty() && matches!(self.tail, Tail::Any))
    }

    pub fn exprs(&self) -> Vec<&Expr> {
        let tail = match &self.tail {
            Tail::Any => Vec::new(),
            Tail::Within(..) => self.bounds().map(|(_, value)| value).collect(),
            Tail::OneOf(expr) | Tail::Like(expr) | Tail::StoredRow(expr) => vec![expr],
            Tail::Either(arms) => arms.iter().flat_map(Self::exprs).collect(),
        };
        self.equal.iter().chain(tail).collect()
    }

    /// Appends the space and the `equal` values. False if one is NULL, which nothing equals.
    #[inline]
    pub fn put_prefix(&self, prefix: &mut Vec<u8>, row: &[Value], env: &Env) -> Result<bool> {
        prefix.extend_from_slice(&self.space.prefix());
        for (number, part) in self.equal.iter().enumerate() {
            let value = part.value(row, env)?;
            if value.is_null() && !self.asks_for_null(number) {
                return Ok(false);
            }
            key::put(prefix, &value);
            daybook_memory::check()?;
        }
        Ok(true)
    }

    /// The ranges to read, in order. None is empty, and no two overlap.
    pub fn ranges(&self, row: &[Value], env: &Env) -> Result<Vec<KeyRange>> {
        let mut prefix = Vec::with_capacity(64);
        if !self.put_prefix(&mut prefix, row, env)? {
            return Ok(Vec::new());
        }
        let of_value = |value: &Value| {
            let mut key = prefix.clone();
            key::put(&mut key, value);
            KeyRange::prefixed(&key)
        };
        Ok(match &self.tail {
            Tail::Any if self.is_unique => vec![KeyRange::single(&prefix)],
            Tail::Any | Tail::Either(_) => vec![KeyRange::prefixed(&prefix)],
            Tail::OneOf(array) => {
                let set =
                    sorted_set(array.value(row, env)?.as_array().unwrap_or_default().to_vec());
                let items = set.iter().filter(|item| !item.is_null());
                items
                    .map(|item| daybook_memory::check().map(|()| of_value(item)))
                    .collect::<Result<_, _>>()?
            }
            Tail::StoredRow(key) => match &*key.value(row, env)? {
                Value::Bytes(key) => vec![KeyRange::single(&[&prefix[..], key].concat())],
                _ => Vec::new(),
            },
            Tail::Like(pattern) => {
                let pattern = pattern.value(row, env)?;
                let Some(pattern) = pattern.as_str() else { return Ok(Vec::new()) };
                key::put_text_prefix(&mut prefix, &like_prefix(pattern));
                vec![KeyRange::prefixed(&prefix)]
            }
            Tail::Within(exact, loose) => {
                let mut range =
                    KeyRange { start: prefix.clone(), end: of_value(&Value::Null).start };
                let exact = exact.iter().map(|(op, value)| (*op, value.eval(row, env)));
                let loose = loose.iter().filter_map(|it| Some((it.op, Ok(it.limit(row, env)?))));
                for (op, value) in exact.chain(loose) {
                    let value = value?;
                    if value.is_null() {
                        return Ok(Vec::new());
                    }
                    let KeyRange { start: at, end: after } = of_value(&value);
                    match op {
                        Comparison::Gt => range.start = range.start.max(after),
                        Comparison::GtEq => range.start = range.start.max(at),
                        Comparison::Lt => range.end = range.end.min(at),
                        _ => range.end = range.end.min(after),
                    }
                }
                (!range.is_empty()).then_some(range).into_iter().collect()
            }
        })
    }
}

/// An array that has the value of `slot` in every row that passes the condition.
fn list_on(slot: Slot, condition: &Expr, own: &Slots) -> Option<Expr> {
    match condition {
        Expr::In { input, set, .. } if input.as_slot() == Some(slot) => {
            Some(Expr::Const(Constant(Value::Array(set.clone()))))
        }
        Expr::Quantified { test: Test::Compare(Comparison::Eq), all: false, input, array } => {
            (input.as_slot() == Some(slot) && is_fixed(array, own)).then(|| Expr::clone(array))
        }
        Expr::Or(parts) if !condition.is_volatile() => {
            let equal = |part: &Expr| {
                bound_on(slot, part, own)
                    .filter(|(op, _)| *op == Comparison::Eq)
                    .map(|(_, value)| value.clone())
            };
            let value = |part: &Expr| match part {
                Expr::And(all) => all.iter().find_map(equal),
                _ => equal(part),
            };
            parts.iter().map(value).collect::<Option<_>>().map(Expr::Array)
        }
        _ => None,
    }
}

/// The pattern of a condition `slot LIKE pattern`.
fn pattern_on<'e>(slot: Slot, condition: &'e Expr, own: &Slots) -> Option<&'e Expr> {
    let Expr::Call { function, args } = condition else { return None };
    let [input, pattern] = args.as_slice() else { return None };
    let is_like = function.name == "~~" && function.args[0].is_string()
 // A pattern can match padding, which is not in the key.
 && function.args[0].base() != daybook_value::Type::BPCHAR;
    (is_like && input.as_slot() == Some(slot) && is_fixed(pattern, own)).then_some(pattern)
}
