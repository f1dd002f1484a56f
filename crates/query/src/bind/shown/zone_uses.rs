//! The parts of a definition whose values depend on the time zone, as the binder finds them.

use std::collections::BTreeMap;

use daybook_value::{Cast, Context, Dependence, Function, Interval, Result, TimeZone, Type, Value};
use sqlparser::ast::{self, Spanned};
use sqlparser::tokenizer::Span;

use crate::bind::{Binder, Typed};
use crate::{Expr, Slot, identifier};

/// Identifies an expression in a text. A span is not enough, since a cast has that of its operand.
pub(super) type Place = (Span, String);

pub(super) fn place_of(expr: &ast::Expr) -> Place {
    (expr.span(), expr.to_string())
}

#[derive(Default)]
pub(in crate::bind) struct ZoneUses {
    /// How many quoted constants are instants without an offset.
    pub(super) constants: usize,
    /// How many other casts and calls read the zone.
    pub(super) others: usize,
    /// The system functions' columns that have instants written into text. They count among
    /// `others` once the query is known to use one.
    pub(super) documents: Vec<Slot>,
    /// How each of those casts and calls can name its zone, if it can. `None` unless it is asked for.
    pub(super) edits: Option<BTreeMap<Place, Edit>>,
    /// The expressions being bound, outermost first. Kept only with `edits`.
    open: Vec<OpenExpr>,
}

/// What one expression becomes, in the order of the fields.
#[derive(Clone, Copy, Default)]
pub(super) struct Edit {
    pub call: Option<Call>,
    /// It is a date or a timestamp, and is used as an instant.
    pub becomes_instant: bool,
    /// It is an instant, and is used as a local time.
    pub becomes_local: bool,
}

/// A function or operator that can be rewritten to name its zone.
#[derive(Clone, Copy)]
pub(super) enum Call {
    /// It takes a zone as a last, optional argument.
    TakesZone,
    /// `current_date`, `localtime` or `localtimestamp`, with its type.
    Clock(Type),
    /// `age(x)`, which counts from today's midnight.
    AgeToday { of_instant: bool },
    /// `age(x, y)` of two instants.
    Age,
    /// An instant plus or minus an interval, which is known if it is a constant.
    Shift { sign: &'static str, is_instant_first: bool, by: Option<Interval> },
}

/// What it takes for a call to name its zone.
enum Need {
    Nothing,
    /// This argument can be given as a local time.
    LocalArgument(usize),
    Rewriting(Call),
    /// SQL has no way to say it, as for an instant that is written as text.
    Impossible,
}

struct OpenExpr {
    place: Place,
    /// The function or operator that it calls.
    name: Option<String>,
    /// How many queries are around it.
    level: usize,
    /// Those that have been bound so far.
    operands: Vec<(Place, Typed)>,
}

impl ZoneUses {
    pub(super) fn with_edits() -> Self {
        Self { edits: Some(BTreeMap::new()), ..Self::default() }
    }

    /// The edit of the one operand of the open expression that has this value.
    fn edit_of_operand(&mut self, level: usize, value: &Typed) -> Option<&mut Edit> {
        // The result of NULLIF has its first operand's type, which an edit would change.
        let open = self.open.last().filter(|it| it.name.as_deref() != Some("nullif"))?;
        let mut all = open.operands.iter().filter(|(_, operand)| operand == value);
        let (place, _) = all.next().filter(|_| open.level == level && all.next().is_none())?;
        Some(self.edits.as_mut()?.entry(place.clone()).or_default())
    }

    /// The edit of the open expression, if that is a call of this function.
    fn edit_of_call(&mut self, level: usize, name: &str) -> Option<&mut Edit> {
        let open = self.open.last().filter(|it| it.level == level)?;
        let place = (open.name.as_deref() == Some(name)).then(|| open.place.clone())?;
        Some(self.edits.as_mut()?.entry(place).or_default())
    }
}

fn is_instant(ty: Type) -> bool {
    matches!(ty.element().unwrap_or(ty), Type::TimestampTz(_))
}

fn called_name(expr: &ast::Expr) -> Option<String> {
    match expr {
        ast::Expr::BinaryOp { op, .. } => Some(op.to_string()),
        ast::Expr::Function(call) => call.name.0.last()?.as_ident().map(identifier),
        ast::Expr::Identifier(word) => Some(identifier(word)),
        _ => None,
    }
}

/// Whether an interval is sure to have no days and no months, whose lengths depend on the zone.
fn is_elapsed_time(interval: &Expr) -> bool {
    match (interval, interval.as_const()) {
        (_, Some(Value::Interval(it))) => (it.months, it.days) == (0, 0),
        (Expr::Call { function, args }, _) if function.name == "*" => {
            args.iter().any(is_elapsed_time)
        }
        _ => false,
    }
}

/// Whether a constant text gives the same instants in every zone.
fn has_offset(cast: &Cast, text: &Value) -> bool {
    let [one, other] = ["0", "1"].map(|hours| {
        let mut cast = cast.clone();
        cast.zone = Some(TimeZone::parse(hours).expect("an offset is a zone"));
        cast.apply(text.clone(), &Context::default()).ok()
    });
    one == other
}

fn need_of(function: &Function, args: &[Expr]) -> Need {
    let word = |at: usize| Some(args.get(at)?.as_const()?.as_str()?.to_ascii_lowercase());
    match (function.name, function.args.len()) {
        _ if function.dependence == Dependence::Immutable => Need::Nothing,
        ("now" | "current_timestamp" | "transaction_timestamp" | "statement_timestamp", _)
        | ("date_trunc", 3)
        | ("make_timestamptz", 7) => Need::Nothing,
        ("array_to_string", _) if !is_instant(function.args[0]) => Need::Nothing,
        ("date_trunc" | "make_timestamptz", _) => Need::Rewriting(Call::TakesZone),
        ("current_date" | "localtime" | "localtimestamp", _) => {
            Need::Rewriting(Call::Clock(function.result))
        }
        ("age", 1) => Need::Rewriting(Call::AgeToday { of_instant: is_instant(function.args[0]) }),
        ("age", _) => Need::Rewriting(Call::Age),
        ("date", _) => Need::LocalArgument(0),
        ("extract" | "date_part", _) => match word(0) {
            Some(field) if field == "epoch" => Need::Nothing,
            Some(field) if !field.starts_with("timezone") => Need::LocalArgument(1),
            _ => Need::Impossible,
        },
        ("to_char", _) if word(1).is_some_and(|it| !it.contains("tz") && !it.contains("of")) => {
            Need::LocalArgument(0)
        }
        (sign @ ("+" | "-"), 2) if !args.iter().any(Expr::is_volatile) => {
            let is_instant_first = is_instant(function.args[0]);
            let interval = &args[usize::from(is_instant_first)];
            let by = match interval.as_const() {
                _ if is_elapsed_time(interval) => return Need::Nothing,
                Some(Value::Interval(by)) => Some(*by),
                _ => None,
            };
            Need::Rewriting(Call::Shift { sign, is_instant_first, by })
        }
        _ => Need::Impossible,
    }
}

impl Binder<'_> {
    /// `None` unless the text being bound is one to be shown. A view beneath it has its own zone.
    fn zone_uses(&mut self) -> Option<&mut ZoneUses> {
        self.meanings.as_mut().filter(|_| self.views.len() == 1).map(|it| &mut it.zones)
    }

    /// Runs `bind`, which binds `expr`, and keeps track of which expression is whose operand.
    pub(in crate::bind) fn placing(
        &mut self,
        expr: &ast::Expr,
        bind: impl FnOnce(&mut Self) -> Result<Typed>,
    ) -> Result<Typed> {
        let level = self.levels.len();
        let Some(uses) = self.zone_uses().filter(|it| it.edits.is_some()) else {
            return bind(self);
        };
        let (place, name) = (place_of(expr), called_name(expr));
        uses.open.push(OpenExpr { place, name, level, operands: Vec::new() });
        let bound = bind(self);
        if let Some(uses) = self.zone_uses()
            && let Some(own) = uses.open.pop()
            && let (Some(outer), Ok(value)) = (uses.open.last_mut(), &bound)
            && outer.level == level
        {
            outer.operands.push((own.place, value.clone()));
        }
        bound
    }

    pub(in crate::bind) fn note_zone_of_cast(&mut self, cast: &Cast, input: &Expr) {
        let level = self.levels.len();
        let Some(uses) = self.zone_uses() else { return };
        let constant = input.as_const();
        let dependence = constant.map_or(cast.dependence(), |it| cast.dependence_for(it));
        let text = constant.filter(|it| it.as_str().is_some());
        match (text, dependence) {
            (_, Dependence::Immutable) => {}
            // It says `today` or the like.
            (Some(_), Dependence::Clock) => uses.others += 1,
            _ if !is_instant(cast.from) && !is_instant(cast.to) => {}
            (Some(text), _) if has_offset(cast, text) => {}
            (Some(_), _) if cast.from == Type::Unknown => uses.constants += 1,
            _ => {
                uses.others += 1;
                let operand = Typed { expr: input.clone(), ty: cast.from };
                if let Some(edit) = uses.edit_of_operand(level, &operand) {
                    edit.becomes_instant |= matches!(cast.from, Type::Date | Type::Timestamp(_));
                    edit.becomes_local |=
                        matches!(cast.to, Type::Date | Type::Time(_) | Type::Timestamp(_));
                }
            }
        }
    }

    /// `operands` are as they were written, and `args` are in the function's types.
    pub(in crate::bind) fn note_zone_of_call(
        &mut self,
        function: &Function,
        operands: &[Typed],
        args: &[Expr],
    ) {
        let level = self.levels.len();
        let Some(uses) = self.zone_uses() else { return };
        match need_of(function, args) {
            Need::Nothing => return,
            Need::Impossible => {}
            Need::LocalArgument(at) => {
                if let Some(edit) = uses.edit_of_operand(level, &operands[at]) {
                    edit.becomes_local = true;
                }
            }
            Need::Rewriting(call) => {
                if let Some(edit) = uses.edit_of_call(level, function.name) {
                    edit.call = Some(call);
                }
            }
        }
        uses.others += 1;
    }

    /// For `generate_series` or a window's frame, which step through `ty` by `step`.
    pub(in crate::bind) fn note_zone_of_steps(&mut self, ty: Type, step: &Expr) {
        if let Some(uses) = self.zone_uses() {
            uses.others += usize::from(is_instant(ty) && !is_elapsed_time(step));
        }
    }

    pub(in crate::bind) fn note_zone_of_documents(&mut self, slots: impl Iterator<Item = Slot>) {
        if let Some(uses) = self.zone_uses() {
            uses.documents.extend(slots);
        }
    }

    pub(in crate::bind) fn note_zone_of_aggregate(&mut self, name: &str, args: &[Type]) {
        if let Some(uses) = self.zone_uses() {
            uses.others +=
                usize::from(name.contains("json") && args.iter().copied().any(is_instant));
        }
    }
}
