//! Generated columns. Their values are worked out before the proposal, and stored like any other.

use daybook_catalog::{Catalog, Table};
use daybook_query::limits::RowBytes;
use daybook_query::{BoundFormula, Yield};
use daybook_value::{Result, Value};

use super::staging::Staging;

#[derive(Clone)]
pub(crate) struct Generated {
    pub place: usize,
    pub formula: BoundFormula,
}

impl Generated {
    /// In order of place.
    pub fn all(catalog: &Catalog, table: &Table) -> Result<Vec<Self>> {
        let mut all = Vec::new();
        for (place, column) in table.columns.iter().enumerate() {
            if let Some(formula) = &column.generated {
                let formula =
                    BoundFormula::bind(catalog, table, formula, Yield::Column(column.ty))?;
                all.push(Self { place, formula });
            }
        }
        Ok(all)
    }

    pub fn reads_any(&self, places: &[usize]) -> bool {
        self.formula.places.iter().any(|place| places.contains(place))
    }
}

/// Gives these columns their values, in a row that has those which they read.
#[inline]
pub(super) fn generate(
    columns: &[Generated],
    row: &mut [Value],
    staging: &Staging<'_>,
) -> Result<()> {
    let mut bytes = RowBytes::default();
    for Generated { place, formula } in columns {
        let name = &staging.table().columns[*place].name;
        let failure = |error| staging.failure(error, format_args!("generated column \"{name}\""));
        row[*place] = bytes.add(formula.eval(row).map_err(failure)?)?;
    }
    Ok(())
}
