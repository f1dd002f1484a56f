//! A client that has been told two binary forms for one text must connect again.
//!
//! A Bind of an unnamed or a pooled statement does not say which description of its text the client
//! goes by, and the client may keep the older statement through any number of errors. Only the end
//! of its connection takes that away. No value is looked at: most bytes are valid in both forms.

use daybook_value::{Column, Result, SqlError, Type, binary};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::mark::{Age, Mark};
use super::shapes::{TextId, goes_by_marks, id_of, id_of_command};
use crate::description::doubtful;
use crate::statement::Action;
use crate::{Argument, Session, Statement};

/// A hash of how a client encodes one parameter or decodes one column.
type Form = u64;

/// Stands for more than one.
const MIXED: Form = 0;

/// What all descriptions of a text have said of each place.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Forms {
    parameters: Vec<Form>,
    columns: Vec<Form>,
}

impl Forms {
    /// A column's name is part of its form, since another column may have moved to its place.
    fn of(parameters: &[Type], columns: &[Column]) -> Self {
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
        let Some(text) = text_of(statement).filter(|_| told != Forms::default()) else {
            return Ok(());
        };
        let client = self.mark_for(statement)?.identify();
        let mark = *self.mark_for(statement)?;
        let known_here = self.ledger().map_or(0, |ledger| ledger.lock().tellings);
        if !mark.has_tellings(known_here) {
            self.add_forms_since(&mut told, statement, mark).await?;
        }
        let known = self.read_entry(text, |entry| entry.forms.clone()).unwrap_or_default();
        told.add(&known);
        if told != known {
            self.change_entry((client, text), |entry, tellings| {
                (entry.forms, *tellings) = (told, tellings.saturating_add(1));
            });
            self.mark_for(statement)?.count_telling();
        }
        Ok(())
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
        match self.shapes_from(source, age).await? {
            Some(shapes) => {
                shapes.iter().for_each(|it| forms.add(&Forms::of(&it.parameters, &it.columns)));
            }
            None => {
                [&mut forms.parameters, &mut forms.columns].iter_mut().for_each(|it| it.fill(MIXED))
            }
        }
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
