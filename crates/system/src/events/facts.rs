//! Describes a thing by a list of facts, and turns two such descriptions into an event.
//!
//! Nothing of a definition reaches an event unless a fact names it. So a field that the catalog
//! gains later cannot leak.

use std::collections::BTreeMap;
use std::fmt::Debug;

use daybook_format::Entry;
use daybook_value::{Json, Text};

use super::output::{Detail, Flow, Output, ToJson, member};

/// Stands for a value that may be a patient's.
const WITHHELD: &str = "withheld";

/// A role, a relation or a schema, or a part of one.
#[derive(Clone)]
pub(super) struct Thing {
    /// As `CREATE` names its kind.
    noun: &'static str,
    /// For a part, the member of `detail` that names it.
    label: Option<(Text, Json)>,
    facts: BTreeMap<Text, Fact>,
}

#[derive(Clone)]
struct Fact {
    shown: Json,
    /// What is compared, if that is not what is shown.
    essence: Option<String>,
}

impl Thing {
    pub fn new(noun: &'static str) -> Self {
        Self { noun, label: None, facts: BTreeMap::new() }
    }

    pub fn part(noun: &'static str, name: &str) -> Self {
        Self { label: Some(member(noun, name)), ..Self::new(noun) }.with("name", name)
    }

    pub fn with(self, name: &str, shown: impl ToJson) -> Self {
        self.add(name, shown.to_json(), None)
    }

    /// A fact that counts as changed only if `essence` has. Renaming what it shows is then no change.
    pub fn with_essence(self, name: &str, shown: impl ToJson, essence: impl Debug) -> Self {
        self.add(name, shown.to_json(), Some(format!("{essence:?}")))
    }

    /// A fact of which an event tells only that it was set, changed or removed.
    pub fn withholding(self, name: &str, value: Option<impl Debug>) -> Self {
        match value {
            Some(value) => self.with_essence(name, WITHHELD, value),
            None => self,
        }
    }

    fn add(mut self, name: &str, shown: Json, essence: Option<String>) -> Self {
        if !matches!(shown, Json::Null | Json::Bool(false)) {
            self.facts.insert(name.into(), Fact { shown, essence });
        }
        self
    }

    /// Each fact that differs, with its value before and after. One that is missing is null or false.
    pub fn changes_since(&self, old: &Self) -> Detail {
        let gone = old.facts.keys().filter(|name| !self.facts.contains_key(*name));
        let change = |name: &Text| {
            let sides = [old, self].map(|it| it.facts.get(name));
            let is_same = |(was, is): (&Fact, &Fact)| match &was.essence {
                Some(_) => was.essence == is.essence,
                None => was.shown == is.shown,
            };
            let is_flag = sides.iter().flatten().any(|it| matches!(it.shown, Json::Bool(_)));
            let missing = if is_flag { Json::Bool(false) } else { Json::Null };
            let shown = sides.map(|it| it.map_or(&missing, |it| &it.shown).clone());
            (!sides[0].zip(sides[1]).is_some_and(is_same)).then(|| (name.clone(), shown.to_json()))
        };
        self.facts.keys().chain(gone).filter_map(change).collect()
    }
}

/// Gives the `create`, `alter` or `drop` that leads from one description to the other, if any.
pub(super) fn compare(
    entry: &Entry<'_>,
    object: &str,
    sides: [Option<&Thing>; 2],
    out: &mut Output<'_>,
) -> Flow {
    let (verb, thing, mut detail) = match sides {
        [None, None] => return Ok(()),
        [Some(old), None] => ("drop", old, Vec::new()),
        [None, Some(new)] => {
            let mut detail = new.changes_since(&Thing::new(new.noun));
            // The object or the label has these.
            detail.retain(|(name, _)| !matches!(&**name, "name" | "schema"));
            ("create", new, detail)
        }
        [Some(old), Some(new)] => match new.changes_since(old) {
            detail if detail.is_empty() => return Ok(()),
            detail => ("alter", new, detail),
        },
    };
    detail.extend(thing.label.clone());
    out.change(entry, &format!("{verb} {}", thing.noun), object, detail)
}

/// The same for the parts of one object. All that went come first, since another may have the name.
pub(super) fn compare_parts<K: Ord>(
    entry: &Entry<'_>,
    object: &str,
    [old, new]: [BTreeMap<K, Thing>; 2],
    out: &mut Output<'_>,
) -> Flow {
    for (_, gone) in old.iter().filter(|(key, _)| !new.contains_key(key)) {
        compare(entry, object, [Some(gone), None], out)?;
    }
    new.iter().try_for_each(|(key, it)| compare(entry, object, [old.get(key), Some(it)], out))
}
