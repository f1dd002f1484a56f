//! Views that can fail, as a *restricted* reader meets them: one who may not read every row and
//! column of their tables. Two rules keep her errors from telling of what the view hides.
//!
//! - No error from the view's own expressions shows her a value.
//! - If the view leaves rows out and a row can be in doubt, each statement gives it a *trial*: one
//!   whole run, with none of her conditions beneath it. If any row is in doubt there, the view has
//!   just one row for her, in doubt and of unknown values. Otherwise none of her conditions can meet
//!   a doubtful row, so they may go beneath it as in any other view.
//!
//! A view that another view or a policy names needs no trial of its own if that one's owner is not
//! restricted. The conditions on it are then the owner's, and the outer view's trial covers the rest.
//!
//! Privileges are asked for at each execution, so a bound plan suits every role.

mod risk;

use std::collections::BTreeSet;

use daybook_catalog::{Catalog, View};
use daybook_format::Space;
use daybook_format::probe::planted;
use daybook_value::{Result, SqlError, SqlState};

pub(crate) use self::risk::{Origins, Risk, is_total};
use crate::expr::{defer, raised};
use crate::{Binder, Env, Expr, Extensions, Slots, parse_query};

/// Whether each statement of a restricted reader reads all of this view, or of a view beneath it.
pub fn is_read_whole(view: &View, catalog: &Catalog, extensions: &dyn Extensions) -> Result<bool> {
    let mut binder = Binder::new(catalog, extensions, Vec::new());
    let query = parse_query(&format!("SELECT FROM {}", view.qualified_name().quoted()))?;
    binder.query(&query)?;
    Ok(binder.finish()?.reads_view_whole)
}

/// What is known of a view that can fail. It is kept at the top of the view's query.
#[derive(Debug)]
pub(crate) struct FallibleView {
    /// Those that it reads, through subqueries and other views too.
    pub tables: BTreeSet<Space>,
    /// Its columns that may hold a failed value.
    pub failing_columns: Slots,
    /// How one of its rows can come to be in doubt.
    pub doubt: Risk,
    pub trial: Trial,
    /// The view, or the table with a policy, whose text names it.
    pub named_by: Option<Space>,
    /// Whether a policy reads it, directly or not.
    pub is_in_policy: bool,
}

#[derive(Debug)]
pub(crate) enum Trial {
    /// No row can be in doubt, or it leaves out no row.
    Needless,
    /// A subquery that runs the whole view, and fails if a row is in doubt.
    Before(Expr),
    /// It draws values, so a second run might differ. Its rows are held until the last is found.
    Held,
}

impl FallibleView {
    pub fn is_restricted(&self, env: &Env) -> bool {
        !self.tables.iter().all(|&table| env.context.host.shows_whole(table))
    }

    pub fn has_trial(&self) -> bool {
        !matches!(self.trial, Trial::Needless)
    }

    /// Whether a restricted reader's every statement reads it whole, whatever its constants come to.
    pub fn is_read_whole(&self) -> bool {
        self.has_trial() && self.doubt.is_by_row && !self.tables.is_empty()
    }

    pub fn is_trial_due(&self, env: &Env) -> bool {
        let is_open_to = |owned| {
            self.tables.iter().all(|&table| env.context.host.shows_whole_to_owner(owned, table))
        };
        self.has_trial()
            && self.is_restricted(env)
            && !self.named_by.is_some_and(is_open_to)
            && self.doubt.is_live(env)
    }

    /// In a policy, the trial comes before the statement and fails it. A policy that failed on each
    /// row would hide good rows in silence.
    pub fn try_for_policy(&self, env: &Env) -> Result<()> {
        match &self.trial {
            Trial::Before(whole) if self.is_trial_due(env) => {
                whole.eval(&[], env).map(drop).map_err(|error| self.discreet(error, env))
            }
            _ => Ok(()),
        }
    }

    /// An error from beneath it, as its reader may see it.
    #[cold]
    pub fn discreet(&self, error: SqlError, env: &Env) -> SqlError {
        if !self.is_restricted(env) || planted("sql-view-quotes-hidden-row") {
            if let Some(occasion) = env.context.host.occasion() {
                self.tables.iter().for_each(|&table| occasion.note_quoted(table));
            }
            return error;
        }
        match defer(error) {
            Ok(failure) if failure.code == SqlState::CARDINALITY_VIOLATION => raised(&failure),
            Ok(failure) => failed_on_value(failure.code),
            Err(error) => error,
        }
    }
}

/// For any reader: an error from a step that meets rows which a view leaves out.
pub(crate) fn without_values(error: SqlError) -> SqlError {
    /// The classes of error that reading or converting a value gives.
    const QUOTING_CLASSES: [&str; 4] = ["22", "42", "3F", "0A"];
    let may_quote = QUOTING_CLASSES.iter().any(|class| error.code.as_str().starts_with(class));
    if may_quote && error.code != SqlState::INSUFFICIENT_PRIVILEGE {
        return failed_on_value(error.code);
    }
    error
}

fn failed_on_value(code: SqlState) -> SqlError {
    SqlError::new(code, "a view's query failed on a value while finding its rows")
        .with_hint("The view may hide that value. To see it, run the view's query on its tables.")
}
