//! Which of a statement's tables an `AS OF` reaches.
//!
//! Unless a statement's text says where each table is read, it is refused.

use std::collections::{BTreeMap, BTreeSet};

use daybook_format::Space;
use daybook_value::{Result, SqlError};
use sqlparser::tokenizer::Location;

use crate::bind::{Mention, Mentions, Part, Read};

/// The way on wherever two positions are wanted.
pub(crate) const TWO_POSITIONS: &str = "To use two positions in a query, give every table an AS OF \
    of one kind. For a write, first copy the past to a table with INSERT ... SELECT ... AS OF.";

pub(crate) struct Reach<'a> {
    pub mentions: &'a Mentions,
    /// Where the names are that the clauses stand after.
    pub dated: BTreeSet<Location>,
}

impl Reach<'_> {
    pub fn check(&self) -> Result<()> {
        self.check_comparison()?;
        let froms = self.mentions.items.iter().filter(|it| self.dated.contains(&it.at));
        let froms = froms.map(|it| it.part).collect();
        if let Some(outside) = self.without_clause(&froms).min_by_key(|it| it.is_indirect) {
            let name = &outside.name;
            let what =
                format!("reading \"{name}\" without AS OF, in a statement that has one elsewhere,");
            return Err(SqlError::unsupported(what)
                .with_detail("A clause reaches the tables of its own FROM, and of the queries inside that query.")
                .with_hint(format!("If \"{name}\" is meant at that position too, repeat the clause after it. {TWO_POSITIONS}")));
        }
        if self.without_clause(&BTreeSet::new()).any(|it| it.read == Read::Feed) {
            return Err(SqlError::unsupported("reading the feed under another table's AS OF")
                .with_hint(format!(
                    "The feed would end at that position. If that is meant, repeat the clause \
                     after it. {TWO_POSITIONS}"
                )));
        }
        Ok(())
    }

    /// Where positions differ, no table takes another's, and each of the `clauses` has its table.
    pub fn check_each_has_own(&self, clauses: usize) -> Result<()> {
        let items = BTreeSet::from_iter(self.mentions.items.iter().map(|it| it.at));
        let is_wrong = |it: &&Mention| self.has_clause(it) == query_of(it).is_some();
        let wrong = self.mentions.all.iter().filter(is_wrong).min_by_key(|it| it.is_indirect);
        let what = match wrong {
            Some(it) if self.has_clause(it) => {
                format!("AS OF after the WITH query \"{}\"", it.name)
            }
            Some(it) => format!("reading \"{}\" without AS OF", it.name),
            None if self.dated.intersection(&items).count() == clauses => return Ok(()),
            None => "AS OF after anything but a table's name".to_owned(),
        };
        Err(SqlError::unsupported(format_args!("{what}, in a query of several positions,"))
            .with_hint("Give each table and view a clause of its own, and nothing else one."))
    }

    /// An insert's target is `id` today, and any table that had its `name` may be taken for it.
    pub fn check_target(&self, id: Space, name: &str) -> Result<()> {
        let is_target = |it: &Mention| match it.read {
            Read::Relation(read) => read == id || it.name == name,
            _ => false,
        };
        if !self.without_clause(&BTreeSet::new()).any(is_target) {
            return Ok(());
        }
        let what =
            format!("an insert from the past that reads its target \"{name}\" without AS OF");
        Err(SqlError::unsupported(what).with_hint(format!(
            "It would not see today's rows. If that is meant, repeat the clause there. To skip \
             the rows that are there, use ON CONFLICT DO NOTHING. {TWO_POSITIONS}"
        )))
    }

    /// Refuses a statement that seems to compare a table with its past. It would find no change.
    fn check_comparison(&self) -> Result<()> {
        let all = || {
            let comparable = self.mentions.all.iter();
            comparable.filter(|it| matches!(it.read, Read::Relation(_) | Read::WithQuery(_)))
        };
        // A clause on a WITH query stands on all that its text names.
        let queries = all().filter(|it| self.has_clause(it)).filter_map(query_of);
        let under = self.parts_from(queries.collect(), |_| true, |_| true);
        let (dated, bare): (Vec<_>, Vec<_>) =
            all().partition(|it| self.has_clause(it) || under.contains(&it.item.part));
        let mut is_named = BTreeMap::new();
        for mention in dated {
            *is_named.entry(mention.read).or_default() |= !mention.is_indirect;
        }
        // Two views that merely share a source are not a comparison.
        let is_both = |it: &&Mention| {
            is_named.get(&it.read).is_some_and(|&is_named: &bool| is_named || !it.is_indirect)
        };
        let Some(both) = bare.into_iter().find(is_both) else { return Ok(()) };
        let what = format!("reading \"{}\" both with and without AS OF", both.name);
        Err(SqlError::unsupported(what).with_hint(format!(
            "If one position is meant, repeat the clause at each use. {TWO_POSITIONS}"
        )))
    }

    fn has_clause(&self, mention: &Mention) -> bool {
        self.dated.contains(&mention.item.at)
    }

    /// The tables that the statement comes to without passing a clause, or any of `covered`.
    fn without_clause(&self, covered: &BTreeSet<Part>) -> impl Iterator<Item = &Mention> + use<'_> {
        let is_open = |part: Part| !covered.contains(&part);
        let open = self.parts_from(vec![Part::Statement], is_open, |it| !self.has_clause(it));
        self.mentions.all.iter().filter(move |it| {
            open.contains(&it.item.part) && !self.has_clause(it) && query_of(it).is_none()
        })
    }

    /// The parts that are inside these, or are used by them, at any depth.
    fn parts_from(
        &self,
        mut waiting: Vec<Part>,
        enters: impl Fn(Part) -> bool,
        follows: impl Fn(&Mention) -> bool,
    ) -> BTreeSet<Part> {
        let uses = self.mentions.all.iter().filter(|it| follows(it));
        let uses = uses.filter_map(|it| Some((it.item.part, query_of(it)?)));
        let mut inside = BTreeMap::<_, Vec<_>>::new();
        for (outer, inner) in self.mentions.nested.iter().copied().chain(uses) {
            inside.entry(outer).or_default().push(inner);
        }
        let mut found = BTreeSet::new();
        while let Some(part) = waiting.pop() {
            if enters(part) && found.insert(part) {
                waiting.extend(inside.get(&part).into_iter().flatten());
            }
        }
        found
    }
}

fn query_of(mention: &Mention) -> Option<Part> {
    if let Read::WithQuery(at) = mention.read { Some(Part::WithQuery(at)) } else { None }
}
