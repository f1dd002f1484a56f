//! What must be so for a part to commit. Each is asked in the part's own transaction, which commits
//! only if the answer is still true then.

use daybook_client::{Client, ClientError, run};
use daybook_value::quote_literal;

use super::error::ImportError;
use super::rules::Rules;
use super::server::{Receipt, value};
use super::shape::Shape;

pub enum Condition<'a> {
    /// The table is as it was found, since binary data does not name its types.
    Shape(&'a Shape),
    /// The load may begin in this table.
    Admitted(&'a Rules, &'a str),
    /// This table has a row of the load's first part there. Otherwise the load may have been
    /// started afresh, and a run that was only paused would add its rows a second time.
    Stands(&'a Receipt, &'a str),
    /// No other role has claimed it.
    NameIsFree(&'a str),
}

impl Condition<'_> {
    pub async fn refusal(&self, client: &Client) -> Result<Option<ImportError>, ClientError> {
        Ok(match *self {
            Self::Shape(shape) => {
                let now = run(client, &Shape::query(&shape.table)).await?;
                (!shape.holds_in(&now)).then_some(ImportError::Altered)
            }
            Self::Admitted(rules, table) => rules.refusal(client, table).await?,
            Self::Stands(first, table) => {
                let (id, name) = (quote_literal(&first.id), quote_literal(table));
                let sql = format!("SELECT daybook.request_rows({id}, {name})");
                let is_kept = value(client, &sql).await?.as_deref() == Some("kept");
                (!is_kept).then(|| ImportError::Gone(table.into()))
            }
            Self::NameIsFree(name) => {
                let sql = format!("SELECT daybook.load_name_is_taken({})", quote_literal(name));
                let is_taken = value(client, &sql).await?.as_deref() != Some("f");
                is_taken.then(|| ImportError::NameTaken(name.into()))
            }
        })
    }
}
