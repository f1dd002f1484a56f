//! Everything that is decided about a file before anything is written.

use std::fs::File;

use daybook_value::{Type, quote_identifier};

use super::error::ImportError;
use super::labels::Labels;
use super::layout::Layout;
use super::mapping::{self, Mapped};
use super::options::{Dates, Decimal, Options};
use super::parts::{Checked, Converter};
use super::rows::Source;
use super::{Watcher, copied, survey};
use crate::{Column, shown};

pub struct Plan {
    pub converter: Converter,
    pub checked: Checked,
}

impl Plan {
    /// Reads the whole file at least twice. `table` is empty for a new table, and `required` names its
    /// columns that refuse NULL.
    pub fn make(
        file: File,
        options: Options,
        (table, required): (&[Column], &[String]),
        labels: &Labels,
        watcher: Watcher,
    ) -> Result<Self, ImportError> {
        let options = options.completed();
        let layout = Layout::find(&file, &options, (table, required))?;
        let mapped = mapping::map(&layout, &options, table)?;
        copied::check(&file, &options, &layout, (table, &mapped))?;
        let index_of = |option, name: &String| {
            mapping::find(mapped.iter().map(|column| column.name.as_str()), name)
                .ok_or_else(|| ImportError::UnknownColumn { option, name: name.clone() })
        };
        let mut types: Vec<Option<Type>> = vec![None; mapped.len()];
        for (name, ty) in &options.types {
            types[index_of("--type", name)?] = Some(*ty);
        }
        for (ty, Mapped { name, .. }) in types.iter_mut().zip(&mapped) {
            *ty = table.iter().find(|column| column.name == *name).map(|column| column.ty).or(*ty);
        }
        let key =
            options.key.iter().map(|name| index_of("--key", name)).collect::<Result<_, _>>()?;
        let takes_null_rows = (!table.is_empty() || options.key.is_empty())
            && !mapped.iter().any(|column| required.contains(&column.name));
        let source = Source { file, options, layout, watcher, takes_null_rows };
        let mut readings = survey::survey(&source, &mapped, &types)?;
        readings.iter_mut().for_each(|it| it.labels = labels.of(&it.column.name));
        let converter = Converter { source, readings, key };
        let plan = Self { checked: converter.check()?, converter };
        plan.explain(table);
        Ok(plan)
    }

    pub fn columns(&self) -> Vec<Column> {
        self.converter.readings.iter().map(|reading| reading.column.clone()).collect()
    }

    pub fn create_statement(&self) -> String {
        let Converter { source, readings, key, .. } = &self.converter;
        let name = |index: usize| quote_identifier(&readings[index].column.name);
        // In a definition, `character` means `character(1)`.
        let spelt = |ty: Type| match ty {
            Type::BPCHAR => "bpchar".into(),
            _ if ty.element() == Some(Type::BPCHAR) => "bpchar[]".into(),
            _ => ty.to_string(),
        };
        let mut lines: Vec<_> = (0..readings.len())
            .map(|index| format!("{} {}", name(index), spelt(readings[index].column.ty)))
            .collect();
        if !key.is_empty() {
            let names: Vec<_> = key.iter().map(|&index| name(index)).collect();
            lines.push(format!("PRIMARY KEY ({})", names.join(", ")));
        }
        format!(
            "CREATE TABLE {} (\n  {}\n)",
            crate::table_in_sql(source.options.table.as_deref().unwrap_or_default()),
            lines.join(",\n  ")
        )
    }

    /// Says whatever was worked out from the file, and is not as in a plain CSV file.
    fn explain(&self, table: &[Column]) {
        let Converter { source, readings, .. } = &self.converter;
        let Source { layout, options, .. } = source;
        let any_date =
            |order| options.dates.is_none() && readings.iter().any(|r| r.order == Some(order));
        let has_comma =
            options.decimal.is_none() && readings.iter().any(|r| r.decimal == Some(Decimal::Comma));
        let is_missing = |column: &&Column| readings.iter().all(|r| r.column.name != column.name);
        let missing: Vec<_> = table.iter().filter(is_missing).map(|c| shown(&c.name)).collect();
        let notes = [
            (
                layout.separator != b',',
                format!("fields are separated by {:?}", char::from(layout.separator)),
            ),
            (
                layout.has_title,
                format!("the header is line {}; passed over what is above it", layout.header_line),
            ),
            (has_comma, "numbers have a decimal comma".into()),
            (any_date(Dates::Dmy), "dates have the day first".into()),
            (any_date(Dates::Mdy), "dates have the month first".into()),
            (
                !missing.is_empty(),
                format!("not in the file, so left to their defaults: {}", missing.join(", ")),
            ),
        ];
        notes.into_iter().filter(|note| note.0).for_each(|note| source.note(note.1));
    }
}
