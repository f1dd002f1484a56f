//! Comparing a prescription's dispensings, of this round and all earlier ones, with the model.

use super::model::Version;
use crate::engine::Seen;
use crate::load::sql::Dialect;
use crate::load::{Position, Rows, Serial};

/// A busy row may have millions. Ids are scrambled, so the lowest are a fair sample of them.
const COMPARED: usize = 1000;

/// Fetches what [`expected`] describes, given a prescription's id.
pub fn query(dialect: Dialect) -> String {
    let position = if dialect == Dialect::Daybook { "_position" } else { "0::bigint" };
    format!(
        "SELECT {position}, rx_id, dispensing_id, pharmacy_id, pharmacist, lot, quantity, \
         dispensed_at FROM dispensings WHERE rx_id = $1 ORDER BY dispensing_id LIMIT {COMPARED}"
    )
}

/// The first dispensings by id, of the prescription that has these `versions`.
pub fn expected(dialect: Dialect, rows: &Rows, versions: &[Version]) -> Vec<Seen> {
    let mut made: Vec<_> = (versions.iter())
        .filter(|version| version.dispensing != Serial::ORIGINAL)
        .map(|version| (rows.dispensing_id(version.dispensing), version))
        .collect();
    made.sort_unstable_by_key(|(id, _)| *id);
    let row = |(_, version): (i64, &Version)| {
        // PostgreSQL keeps no positions for dispensings.
        let position = if dialect == Dialect::Daybook { version.position } else { Position(0) };
        Seen::of_cells(position, &rows.dispensing(version.rx, version.dispensing).cells())
    };
    made.into_iter().take(COMPARED).map(row).collect()
}
