//! A client that has been told two binary forms for one text must connect again.
//!
//! A Bind of an unnamed or a pooled statement does not say which description of its text the client
//! goes by, and the client may keep the older statement through any number of errors. Only the end
//! of its connection takes that away. No value is looked at: most bytes are valid in both forms.

use std::sync::Arc;

use daybook_value::{Column, Result, SqlError, Type, binary};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::mark::{Age, Mark};
use super::shapes::{Shape, TextId, goes_by_marks, id_of, id_of_command};
use crate::description::doubtful;
use crate::plans::Source;
use crate::statement::Action;
use crate::{Argument, Session, Statement};

/// A hash of how a client encodes one parameter or decodes one column.
type Form = u64;

/// Stands for more than one.
const MIXED: Form = 0;

const TOO_MANY_TEXTS: &str =
    "This connection has had too many statements described for the server to tell.";

/// What all descriptions of a text have said of each place.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Forms {
    parameters: Vec<Form>,
    columns: Vec<Form>,
}

impl Forms {
    /// A column's name is part of its form, since another column may have moved to its place.
    pub fn of(parameters: &[Type], columns: &[Column]) -> Self {
        let form = |name: &str, ty| {
            xxh3_64_with_seed(name.as_bytes(), binary::form(ty).oid().into()).max(MIXED + 1)
        };
        Self {
            parameters: parameters.iter().map(|&ty| form("", ty)).collect(),
            columns: columns.iter().map(|column| form(&column.name, column.ty)).collect(),
        }
    }

    fn add(&mut self, other: &Self) {
        for (own, other) in
            [(&mut self.parameters, &other.parameters), (&mut self.columns, &other.columns)]
        {
            for (place, &form) in other.iter().enumerate() {
                match own.get_mut(place) {
                    Some(known) if *known != form => *known = MIXED,
                    Some(_) => {}
                    None => own.push(form),
                }
            }
        }
    }

    /// `None` stands for shapes that cannot be found, so that every place is in doubt.
    fn add_shapes(&mut self, shapes: Option<&[Shape]>) {
        let Some(shapes) = shapes else {
            self.parameters.fill(MIXED);
            return self.columns.fill(MIXED);
        };
        shapes.iter().for_each(|it| self.add(&Self::of(&it.parameters, &it.columns)));
    }

    pub fn is_empty(&self) -> bool {
        self.parameters.is_empty() && self.columns.is_empty()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.parameters) + size_of_val(&*self.columns)
    }
}

impl Session {
    /// Call when an unnamed or a pooled statement is described as having these. A portal's
    /// description holds only for that portal, and does not count.
    pub async fn note_forms(
        &mut self,
        statement: &Statement,
        parameters: &[Type],
        columns: &[Column],
    ) -> Result<()> {
        // A statement that is described under a past position can still be run at the present, so its
        // parameters count. Its columns are the past's own, and end no connection.
        let columns = if self.settings().as_of.is_none() { columns } else { &[] };
        let mut told = Forms::of(parameters, columns);
        let Some(text) = text_of(statement).filter(|_| !told.is_empty()) else {
            return Ok(());
        };
        let client = self.mark_for(statement)?.identify();
        let mark = *self.mark_for(statement)?;
        let known_here = self.ledger().map_or(0, |ledger| ledger.lock().tellings);
        if !mark.has_tellings(known_here) {
            self.add_forms_since(&mut told, statement, mark).await?;
        }
        let known = self.read_entry(text, |entry| entry.forms.clone()).unwrap_or_default();
        let source = match &statement.0.action {
            Action::Planned(source) if known.is_empty() => Some(source),
            _ => None,
        };
        if let Some(source) = source {
            let dropped = self.ledger().map(|ledger| ledger.lock().dropped_origins.clone());
            for origin in dropped.unwrap_or_default() {
                told.add_shapes(self.shapes_at(source, origin).await?.as_deref());
            }
        }
        told.add(&known);
        if told != known {
            let origin = match source {
                Some(source) => self.origin_of(source, &told).await?,
                None => None,
            };
            self.change_entry((client, text), |entry, tellings| {
                (entry.forms, entry.origin) = (told, origin);
                *tellings = tellings.saturating_add(1);
            });
            self.mark_for(statement)?.count_telling();
        }
        Ok(())
    }

    /// The present path and catalog, if planning the text under them gives just these forms.
    async fn origin_of(&self, source: &Arc<Source>, forms: &Forms) -> Result<Option<Age>> {
        let now = self.present_age()?;
        let shapes = self.shapes_at(source, now).await?;
        let gives_them = |it: &Shape| Forms::of(&it.parameters, &it.columns) == *forms;
        Ok(matches!(shapes.as_deref(), Some([only]) if gives_them(only)).then_some(now))
    }

    /// For a client that has been told things which this projection does not know: by another
    /// projection, or before a restart. It may hold any form that the text has had in its lifetime.
    async fn add_forms_since(
        &self,
        forms: &mut Forms,
        statement: &Statement,
        mark: Mark,
    ) -> Result<()> {
        let Action::Planned(source) = &statement.0.action else { return Ok(()) };
        let age = Age { path: self.age_of(statement)?.path, ..mark.age };
        // Its next connection would be as old, so ending this one would not help.
        if mark.is_backdated {
            return Ok(());
        }
        forms.add_shapes(self.shapes_from(source, age).await?.as_deref());
        Ok(())
    }

    /// Call when an unnamed or a pooled statement is bound. An error is about an argument, and ends
    /// the connection now. The one that is returned does so if the result is run undescribed.
    pub fn check_forms(
        &self,
        statement: &Statement,
        arguments: &[Argument<'_>],
        is_binary_column: impl Fn(usize) -> bool,
    ) -> Result<Option<SqlError>> {
        let Some(text) =
            self.guest.mark.filter(|it| it.client != 0).and_then(|_| text_of(statement))
        else {
            return Ok(None);
        };
        let is_undeclared_binary = |place| {
            matches!(arguments.get(place), Some(Argument::Binary(_)))
                && statement.declared_type(place) == Type::Unknown
        };
        if self.ledger().is_some_and(|ledger| ledger.lock().has_overflowed) {
            let doubt = doubtful("").with_detail(TOO_MANY_TEXTS);
            return match (0..arguments.len()).any(is_undeclared_binary) {
                true => Err(doubt),
                false => Ok((0..u16::MAX.into()).any(is_binary_column).then_some(doubt)),
            };
        }
        let first_mixed = |forms: &[Form], is_used: &dyn Fn(usize) -> bool| {
            (0..forms.len()).find(|&place| forms[place] == MIXED && is_used(place))
        };
        let mixed = self.read_entry(text, |entry| {
            let Forms { parameters, columns } = &entry.forms;
            (
                first_mixed(parameters, &is_undeclared_binary),
                first_mixed(columns, &is_binary_column),
            )
        });
        match mixed.unwrap_or_default() {
            (Some(place), _) => Err(doubtful(format_args!("parameter ${}", place + 1))),
            (None, column) => {
                Ok(column.map(|place| doubtful(format_args!("column {}", place + 1))))
            }
        }
    }
}

/// `None` for a statement that has only one description.
fn text_of(statement: &Statement) -> Option<TextId> {
    match &statement.0.action {
        Action::Planned(source) => goes_by_marks(source).then(|| id_of(source)),
        Action::Command(command) => id_of_command(command),
        Action::Load { .. } => None,
    }
}
