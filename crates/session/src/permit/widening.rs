//! Whether a view was replaced by one that shows all that it did, and more columns.

use daybook_query::ast::{Distinct, Query, SelectItem, SetExpr};
use daybook_query::parse_query;
use daybook_value::SetFunction;

use crate::plans::LONG_SQL_BYTES;

/// Whether `new` is `old` with more items in its select list, none of which can take a row away.
/// The caller compares what their names mean.
pub fn only_adds_columns(old: &str, new: &str) -> bool {
    let parse = |sql: &str| (sql.len() <= LONG_SQL_BYTES).then(|| parse_query(sql).ok()).flatten();
    parse(old).zip(parse(new)).is_some_and(|(old, mut new)| is_wider(&old, &mut new))
}

fn is_wider(old: &Query, new: &mut Query) -> bool {
    let (SetExpr::Select(narrow), SetExpr::Select(wide)) = (&*old.body, &mut *new.body) else {
        return false;
    };
    let added = wide.projection.split_off(narrow.projection.len().min(wide.projection.len()));
    // A new item's name can change the order, and so which rows these keep.
    let picks_rows = old.limit_clause.is_some()
        || old.fetch.is_some()
        || matches!(narrow.distinct, Some(Distinct::On(_)));
    !picks_rows && !added.iter().any(may_give_no_row) && old == new
}

fn may_give_no_row(item: &SelectItem) -> bool {
    let text = item.to_string().to_ascii_lowercase();
    text.split(|it: char| it != '_' && !it.is_alphanumeric()).any(SetFunction::exists)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_more_items_that_keep_every_row_count() {
        for (old, new, expected) in [
            ("SELECT a FROM t WHERE b", "select a,  length(c) AS n from t where b", true),
            ("SELECT a FROM t WHERE b", "SELECT a, c FROM t WHERE b AND c", false),
            ("SELECT a, b FROM t", "SELECT a, NULL AS b, c FROM t", false),
            ("SELECT a FROM t", "SELECT a, UNNEST(c) FROM t", false),
            (
                "SELECT a FROM t ORDER BY b LIMIT 1",
                "SELECT a, c b FROM t ORDER BY b LIMIT 1",
                false,
            ),
        ] {
            assert_eq!(only_adds_columns(old, new), expected, "{new}");
        }
    }
}
