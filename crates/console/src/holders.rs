//! Which stored rows had a record's key before the table enforced it, and when.
//!
//! Several could have it at once. At any position, the record is the one that kept it longest.

use daybook_format::Position;
use daybook_value::Result;

use crate::answers::Row;
use crate::moments::parse_position;

/// A time in which one stored row had the key without a break.
struct Span {
    row: String,
    from: Position,
    /// The entry that ended it. For the row that lasted, the one after the key became valid.
    until: Position,
    /// The row has other versions from before the key, which may show another key.
    has_changed: bool,
}

#[derive(Default)]
pub struct Holders(Vec<Span>);

impl Holders {
    /// `versions` is a history with a `WHERE` for the key, which became valid at `since`.
    pub fn query(versions: &str, since: Position) -> String {
        format!(
            "SELECT stored, min(at), max(ended), bool_or(has_changed) FROM (
               SELECT *, count(*) FILTER (WHERE is_start) OVER (PARTITION BY stored ORDER BY at) AS span
               FROM (
                 SELECT _stored_row AS stored, _position AS at, least(_until, {}) AS ended,
                   _op = 'update' OR coalesce(_until <= {since}, false) AS has_changed,
                   _position IS DISTINCT FROM
                     lag(_until) OVER (PARTITION BY _stored_row ORDER BY _position) AS is_start
                 FROM {versions} AND _op <> 'delete' AND _position <= {since}
               ) versions
             ) numbered GROUP BY stored, span ORDER BY 3 DESC, 1",
            since.next()
        )
    }

    /// From the answer to [`Holders::query`].
    pub fn read(rows: &[Row]) -> Result<Self> {
        let span = |row: &Row| {
            let [row, from, until, has_changed] =
                [0, 1, 2, 3].map(|place| row[place].as_deref().unwrap_or_default());
            let (from, until) = (parse_position(from)?, parse_position(until)?);
            Ok(Span { row: row.into(), from, until, has_changed: has_changed == "t" })
        };
        rows.iter().map(span).collect::<Result<_>>().map(Self)
    }

    /// The rows whose versions up to the key are the record's, whatever key they show.
    pub fn changed(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter(|span| span.has_changed).map(|span| &*span.row)
    }

    /// Whether `row` had the key, but no longer when that became valid, at `since`.
    pub fn has_given_up(&self, row: &str, since: Position) -> bool {
        let ends = self.0.iter().filter(|span| span.row == row).map(|span| span.until);
        ends.max().is_some_and(|end| end <= since)
    }

    /// Whether the record was another stored row when `row` was written at `at`.
    pub fn is_another(&self, row: &str, at: Position) -> bool {
        let own = self.0.iter().find(|it| it.row == row && (it.from..=it.until).contains(&at));
        let until = own.map_or(at, |own| own.until);
        // One entry may take the key from one row and give it to the next.
        let takes_over = |other: &Span| own.is_some() && until == at && other.from == at;
        self.0
            .iter()
            .any(|it| it.row != row && it.from <= at && it.until > until && !takes_over(it))
    }
}
