//! Rewrites a definition so that it names its time zone wherever it reads one. The result means the
//! same in any session, in PostgreSQL too: `seen::date` becomes `(seen AT TIME ZONE 'Asia/Tokyo')::date`.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::ControlFlow;

use daybook_value::{Context, Interval, Result, TimeZone, Type, Value, text};
use sqlparser::ast::{self, Expr, SelectItem, VisitMut, VisitorMut};

use super::Trial;
use super::respell::ident;
use super::zone_uses::{Call, Edit, Place, place_of};
use crate::bind::call::plain_arguments;
use crate::bind::implied_name;
use crate::parse_expr;

/// Some rewritings repeat an operand, so a nest of them grows exponentially.
const MAX_REWRITTEN_BYTES: usize = 1 << 16;

/// A zone as the operand of `AT TIME ZONE`.
pub(super) struct NamedZone {
    sql: String,
    has_one_offset: bool,
}

impl NamedZone {
    /// `None` if `AT TIME ZONE` has no name for it.
    pub fn of(zone: &TimeZone) -> Option<Self> {
        let sql = ast::Value::SingleQuotedString(zone.name_in_expression()?);
        Some(Self { sql: sql.to_string(), has_one_offset: zone.has_one_offset() })
    }

    /// Turns an instant into a local time, or a local time into an instant.
    fn convert(&self, time: &str) -> String {
        format!("({time} AT TIME ZONE {})", self.sql)
    }

    fn edited(&self, expr: &Expr, edit: Edit) -> Option<String> {
        let mut sql = edit.call.map_or(Some(operand(expr)), |call| self.call(expr, call))?;
        if edit.becomes_instant {
            sql = self.convert(&format!("CAST({sql} AS TIMESTAMP)"));
        }
        Some(if edit.becomes_local { self.convert(&sql) } else { sql })
    }

    fn call(&self, expr: &Expr, call: Call) -> Option<String> {
        let (name, operands) = match expr {
            Expr::BinaryOp { left, right, .. } => (None, vec![&**left, right]),
            Expr::Function(function) => (Some(&function.name), plain_arguments(function).ok()?),
            _ => (None, Vec::new()),
        };
        let operands = Vec::from_iter(operands.into_iter().map(operand));
        let clock = |ty| format!("CAST({} AS {ty})", self.convert("now()"));
        Some(match (call, &operands[..]) {
            (Call::TakesZone, all) => format!("{}({}, {})", name?, all.join(", "), self.sql),
            (Call::Clock(ty), []) => clock(ty),
            (Call::AgeToday { of_instant }, [time]) => {
                let local = if of_instant { &self.convert(time) } else { time };
                format!("age(CAST({} AS TIMESTAMP), {local})", clock(Type::Date))
            }
            (Call::Age, [to, from]) => self.age(to, from),
            (Call::Shift { sign, is_instant_first: true, by }, [time, interval])
            | (Call::Shift { sign, is_instant_first: false, by }, [interval, time]) => {
                self.shift(time, sign, interval, by)
            }
            _ => return None,
        })
    }

    /// Where clocks went back, the later instant may have the earlier local time. Its age is then
    /// the time that passed.
    fn age(&self, to: &str, from: &str) -> String {
        let (local_to, local_from) = (self.convert(to), self.convert(from));
        let age = format!("age({local_to}, {local_from})");
        if self.has_one_offset {
            return age;
        }
        let agree = |op| format!("({local_to} {op} {local_from}) = ({to} {op} {from})");
        format!("CASE WHEN {} AND {} THEN {age} ELSE {to} - {from} END", agree("<"), agree(">"))
    }

    /// Months and then days are added to the local time, each only if there are any. The rest of
    /// the interval is elapsed time.
    fn shift(&self, time: &str, sign: &str, interval: &str, by: Option<Interval>) -> String {
        let locally =
            |time: &str, by: &str| self.convert(&format!("({} {sign} {by})", self.convert(time)));
        let Some(Interval { months, days, micros }) = by else {
            if self.has_one_offset {
                return locally(time, interval);
            }
            let step = |time: &str, by: &str| {
                format!("CASE WHEN {by} = INTERVAL '0' THEN {time} ELSE {} END", locally(time, by))
            };
            let [months, dates] =
                ["month", "day"].map(|unit| format!("date_trunc('{unit}', {interval})"));
            let moved = step(&step(time, &months), &format!("({dates} - {months})"));
            return format!(
                "((({moved} AT TIME ZONE 'UTC') {sign} ({interval} - {dates})) AT TIME ZONE 'UTC')"
            );
        };
        let constant = |months, days, micros| {
            let value = Value::Interval(Interval { months, days, micros });
            format!("INTERVAL '{}'", text::to_string(Type::Interval, &value, &Context::default()))
        };
        let mut sql = time.to_owned();
        for (months, days) in [(months, 0), (0, days)].into_iter().filter(|it| *it != (0, 0)) {
            sql = locally(&sql, &constant(months, days, 0));
        }
        if micros == 0 { sql } else { format!("({sql} {sign} {})", constant(0, 0, micros)) }
    }
}

/// As text that any operator takes whole.
fn operand(expr: &Expr) -> String {
    use Expr::{CompoundIdentifier, Function, Identifier, Nested, Value};
    match expr {
        Identifier(_) | CompoundIdentifier(_) | Function(_) | Nested(_) | Value(_) => {
            expr.to_string()
        }
        _ => format!("({expr})"),
    }
}

/// The text with its zone named wherever that can be done, and what it then comes to. `bind` must
/// give the edits. `None` if the result does not fit the tables.
pub(super) fn name_zone<T: VisitMut + Display>(
    text: &str,
    zone: &NamedZone,
    parse: impl Fn(&str) -> Result<T>,
    bind: impl Fn(&str) -> Result<Option<Trial>>,
) -> Result<Option<(String, Trial)>> {
    let mut text = text.to_owned();
    for step in [Step::SplitRanges, Step::Edit] {
        // On a line of their own its words keep their places, whatever `bind` puts before them.
        let placed = format!("\n{text}");
        let (Ok(mut tree), Some(old)) = (parse(&placed), bind(&placed)?) else { return Ok(None) };
        let edits = old.meanings.zones.edits.as_ref().expect("the trial was asked for edits");
        let mut naming = Naming { step, zone, edits, open: Vec::new(), names: Vec::new() };
        if tree.visit(&mut naming).is_break() {
            return Ok(None);
        }
        text = tree.to_string();
        if step == Step::Edit {
            // An edit may change the type that a constant beside it is read in.
            let is_same = |new: &Trial| {
                new.names == old.names && new.meanings.instants == old.meanings.instants
            };
            return Ok(bind(&text)?.filter(is_same).map(|new| (text, new)));
        }
    }
    unreachable!("the last step returns")
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    /// The subject of a `BETWEEN` may be an instant for only one of its two comparisons.
    SplitRanges,
    Edit,
}

struct Naming<'a> {
    step: Step,
    zone: &'a NamedZone,
    edits: &'a BTreeMap<Place, Edit>,
    /// For each expression being visited, its edit. It is looked up before the operands change.
    open: Vec<Option<Edit>>,
    /// For each `SELECT` being visited, the names that its items imply.
    names: Vec<Vec<Option<String>>>,
}

fn name_implied_by(item: &SelectItem) -> Option<String> {
    let SelectItem::UnnamedExpr(expr) = item else { return None };
    Some(implied_name(expr).unwrap_or_else(|| "?column?".to_owned()))
}

impl VisitorMut for Naming<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        self.names.push(select.projection.iter().map(name_implied_by).collect());
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        for (item, old) in select.projection.iter_mut().zip(self.names.pop().unwrap_or_default()) {
            if let Some(old) = old.filter(|old| name_implied_by(item).as_ref() != Some(old))
                && let SelectItem::UnnamedExpr(expr) = item
            {
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: ident(&old) };
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        let edit = |expr: &Expr| self.edits.get(&place_of(expr)).copied();
        self.open.push(match (self.step, &*expr) {
            (Step::Edit, _) => edit(expr),
            (_, Expr::Between { expr, .. }) => edit(expr).filter(|it| it.becomes_instant),
            _ => None,
        });
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        let Some(edit) = self.open.pop().flatten() else { return ControlFlow::Continue(()) };
        let sql = match (self.step, &*expr) {
            (Step::SplitRanges, Expr::Between { expr, negated, low, high }) => {
                let [subject, low, high] = [expr, low, high].map(|it| operand(it));
                let both = format!("({subject} >= {low} AND {subject} <= {high})");
                Some(if *negated { format!("(NOT {both})") } else { both })
            }
            _ => self.zone.edited(expr, edit),
        };
        let sql = sql.filter(|it| it.len() <= MAX_REWRITTEN_BYTES);
        let Some(Ok(new)) = sql.map(|it| parse_expr(&it)) else { return ControlFlow::Break(()) };
        *expr = new;
        ControlFlow::Continue(())
    }
}
