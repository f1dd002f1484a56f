//! The time zone of a new definition: that of its note, if it was shown with one, or else the session's.

use daybook_query::{Reach, take_zone_note};
use daybook_value::{Reading, Result, SqlError};
use sqlparser::ast::Expr;

use super::Editor;

impl Editor<'_, '_> {
    /// The expression without its note, and its zone, for `what`, whose zone always has this reach.
    pub(super) fn zoned(&self, written: &Expr, reach: Reach, what: &str) -> Result<(Expr, String)> {
        let (expr, zone, noted) = self.without_note(written)?;
        match noted.filter(|&it| it != reach) {
            None => Ok((expr, zone)),
            Some(other) => {
                let message = format!("{what} cannot have '{}={zone}'", other.key());
                let hint = format!("Write '{}={zone}', or use AT TIME ZONE.", reach.key());
                Err(SqlError::invalid_parameter(message).with_hint(hint))
            }
        }
    }

    /// The same for a check, with the reading that gives its zone the reach which it asks for.
    pub(super) fn zoned_check(&self, written: &Expr) -> Result<(Expr, String, Reading)> {
        let ((expr, zone, noted), latest) = (self.without_note(written)?, self.reading()?);
        match noted {
            Some(Reach::Constants) => Ok((expr, zone, latest.min(Reading::Fifth))),
            Some(Reach::Whole) if latest < Reading::Sixth => Err(SqlError::unsupported(
                "a check with a time zone of its own, before cluster version 8,",
            )
            .with_hint("Finish the upgrade of every member.")),
            _ => Ok((expr, zone, latest)),
        }
    }

    fn without_note(&self, written: &Expr) -> Result<(Expr, String, Option<Reach>)> {
        let mut expr = written.clone();
        let (zone, reach) = take_zone_note(&mut expr)?.unzip();
        Ok((expr, zone.map_or_else(|| self.zone(), |it| it.name().to_owned()), reach))
    }
}
