//! Messages that describe or hold values, with the types that their client may be told.

use std::ops::{Deref, DerefMut};

use daybook_session::{Column, Engine, Layout};
use daybook_value::{Type, Value};

use crate::backend::Messages;
use crate::frontend::{Format, Formats};

pub struct Output {
    messages: Messages,
    /// It knows which enums have been dropped.
    engine: Engine,
}

impl Deref for Output {
    type Target = Messages;

    fn deref(&self) -> &Messages {
        &self.messages
    }
}

impl DerefMut for Output {
    fn deref_mut(&mut self) -> &mut Messages {
        &mut self.messages
    }
}

impl Output {
    pub fn describing_by(engine: Engine) -> Self {
        Self { messages: Messages::default(), engine }
    }

    /// `None` if each is told with its own type.
    fn columns_to_tell(&self, columns: &[Column]) -> Option<Vec<Column>> {
        let told =
            |it: &Column| Column { name: it.name.clone(), ty: self.engine.type_to_tell(it.ty) };
        let differs = columns.iter().any(|it| self.engine.type_to_tell(it.ty) != it.ty);
        differs.then(|| columns.iter().map(told).collect())
    }

    pub fn parameter_description(&mut self, types: &[Type]) {
        // A binary array has its element's OID, which must be the plan's.
        let told = |&ty: &Type| if ty.is_array() { ty } else { self.engine.type_to_tell(ty) };
        let types = Vec::from_iter(types.iter().map(told));
        self.messages.parameter_description(&types);
    }

    pub fn description(&mut self, columns: Option<&[Column]>, formats: &Formats) {
        let told = columns.and_then(|columns| self.columns_to_tell(columns));
        self.messages.description(told.as_deref().or(columns), formats);
    }

    pub fn data_row(&mut self, layout: &Layout, formats: &Formats, row: &[Value]) {
        let has_oid = |(place, Column { ty, .. }): (usize, &Column)| {
            ty.enum_id().is_some() && ty.is_array() && matches!(formats.of(place), Format::Binary)
        };
        if layout.columns.iter().enumerate().any(has_oid)
            && let Some(told) = self.columns_to_tell(&layout.columns)
        {
            let layout = Layout { columns: told.into(), context: layout.context.clone() };
            return self.messages.data_row(&layout, formats, row);
        }
        self.messages.data_row(layout, formats, row);
    }
}
