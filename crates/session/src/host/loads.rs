//! What `daybook import` asks before it writes. `docs/files.md` has the rules.
//!
//! A load's only state is the records of its requests, whose ids never expire. Each function makes
//! its transaction depend on all that could overturn an answer which lets the load begin, so that it
//! still holds at the commit. It depends on no more, or other loads would starve a large part. Those
//! that look at other roles' records give a verdict alone, since a digest could betray its rows.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use daybook_catalog::{Privileges, RoleId, Table};
use daybook_format::{KeyRange, Position};
use daybook_store::Reader;
use daybook_value::{Context, Result, SqlError, SqlState, Type, Value, interrupt};

use super::{SessionFunction, SessionHost};
use crate::request::{self, Record};

const PERMANENT: &str = "import/1/";

const fn function(
    name: &'static str,
    parameters: &'static [Type],
    result: Type,
    call: fn(&SessionHost<'_>, &[Value]) -> Result<Value>,
) -> SessionFunction {
    SessionFunction { schema: "daybook", name, parameters, result, may_block: true, call }
}

pub(super) const IS_EMPTY: SessionFunction =
    function("table_is_empty", &[Type::Text], Type::Bool, |host, args| {
        let Some(name) = args[0].as_str() else { return Ok(Value::Null) };
        Ok(is_empty(host, &*target(host, name)?)?.into())
    });

/// The one spelling of a table's name, which its notes go by.
pub(super) const TABLE_NAME: SessionFunction =
    function("table_name", &[Type::Text], Type::Text, |host, args| {
        let Some(name) = args[0].as_str() else { return Ok(Value::Null) };
        Ok(target(host, name)?.qualified_name().to_string().into())
    });

/// The position and the text of one of the role's own parts, with a space between them.
pub(super) const RECEIPT: SessionFunction = SessionFunction {
    may_block: false,
    ..function("load_receipt", &[Type::Text], Type::Text, |host, args| {
        if !args[0].as_str().is_some_and(|id| id.starts_with(PERMANENT)) {
            return Ok(Value::Null);
        }
        let Some(ended) = super::requests::find(host, &args[0])? else { return Ok(Value::Null) };
        let text = receipt(&ended.record)?.map(|text| format!("{} {text}", ended.position));
        Ok(text.map_or(Value::Null, Value::from))
    })
};

/// Whether another role has claimed a load's name.
pub(super) const NAME_IS_TAKEN: SessionFunction =
    function("load_name_is_taken", &[Type::Text], Type::Bool, |host, args| {
        let Some(name) = args[0].as_str() else { return Ok(Value::Null) };
        let claim = format!("{PERMANENT}name/{}:{name}/0", name.len());
        for role in roles(host)?.filter(|role| *role != host.job.caller.role) {
            watch(host, role, &claim);
            if !receipts(host, role, &claim)?.is_empty() {
                return Ok(true.into());
            }
        }
        Ok(false.into())
    });

/// Whether a load into the table had one of the marks.
pub(super) const IS_KNOWN: SessionFunction =
    function("load_is_known", &[Type::Text, Type::Text], Type::Bool, |host, args| {
        let (Some(name), Some(marks)) = (args[0].as_str(), args[1].as_str()) else {
            return Ok(Value::Null);
        };
        let rivals =
            marks.split(' ').flat_map(|it| [format!("open/{it}/"), format!("whole/{it}/")]);
        let notes = notes(host, &*target(host, name)?, &Vec::from_iter(rivals))?;
        for note in notes.iter().filter(|it| marks.split(' ').any(|mark| it.has_mark(mark))) {
            if note.has_begun(host)? {
                return Ok(true.into());
            }
        }
        Ok(false.into())
    });

/// Whether a load into the table has neither ended nor been followed by another.
pub(super) const IS_UNFINISHED: SessionFunction =
    function("load_is_unfinished", &[Type::Text], Type::Bool, |host, args| {
        let Some(name) = args[0].as_str() else { return Ok(Value::Null) };
        let table = target(host, name)?;
        let notes = notes(host, &table, &["open/".into()])?;
        Ok((has_unfinished(host, &notes)? || has_unnoted(host, &table, &notes)?).into())
    });

/// A table that the role may insert into. One that its own transaction made is not found.
fn target(host: &SessionHost<'_>, name: &str) -> Result<Arc<Table>> {
    let catalog = host.job.shared().catalogs.definitions(host.view.snapshot())?;
    let table = host.table_called(&catalog, name)?.ok_or_else(|| {
        SqlError::new(SqlState::UNDEFINED_TABLE, format!("table \"{name}\" does not exist"))
    })?;
    host.today.check_columns(host.job.role(), table, Privileges::INSERT, &[])?;
    Ok(Arc::clone(table))
}

/// It goes by the stored rows, whichever of them the role may see.
fn is_empty(host: &SessionHost<'_>, table: &Table) -> Result<bool> {
    let range = table.space().range();
    let first = host.view.snapshot().scan(&range)?.next()?.map(|row| KeyRange::single(row.key));
    let is_empty = first.is_none();
    host.view.depend_on(first.unwrap_or(range));
    Ok(is_empty)
}

/// Dropped ones too.
fn roles(host: &SessionHost<'_>) -> Result<impl Iterator<Item = RoleId> + use<>> {
    Ok(host.job.shared().catalogs.of(host.view.snapshot())?.issued_roles())
}

/// The text that a part's first statement gave, if the part committed. The result of a statement
/// that read a table is none, since showing it again would be a read with no record.
fn receipt(record: &Record) -> Result<Option<String>> {
    let Some(step) = record.steps.first().filter(|_| record.has_succeeded()) else {
        return Ok(None);
    };
    let (Ok(effect), true) = (&step.result, step.has_read_nothing()) else {
        return Ok(None);
    };
    if !matches!(effect.columns(), [only] if only.name == "digest") {
        return Ok(None);
    }
    let table = effect.restore(&step.wording, Context::default())?.outcome.table;
    Ok(table.and_then(|it| Some(it.rows.iter().next()?[0].as_str()?.to_owned())))
}

/// Makes the transaction depend on a role's parts whose ids start so.
fn watch(host: &SessionHost<'_>, role: RoleId, start: &str) {
    host.view.depend_on(KeyRange::prefixed(&request::key(role, start)));
}

/// Of a role's parts whose ids start so.
fn receipts(host: &SessionHost<'_>, role: RoleId, start: &str) -> Result<Vec<(Position, String)>> {
    Ok(parts(host, role, start)?.into_values().collect())
}

/// The same, by their keys.
fn parts(
    host: &SessionHost<'_>,
    role: RoleId,
    start: &str,
) -> Result<BTreeMap<Vec<u8>, (Position, String)>> {
    let prefix = request::key(role, start);
    let range = KeyRange::prefixed(&prefix);
    let (mut records, mut found) = (host.view.snapshot().scan(&range)?, BTreeMap::new());
    while let Some(record) = records.next()? {
        interrupt::check()?;
        // A zero byte follows the id in the key of a mark, which is no outcome.
        if !record.key[prefix.len()..].contains(&0) {
            let text = receipt(&Record::decode(record.value)?)?;
            found.extend(text.map(|it| (record.key.to_vec(), (record.position, it))));
        }
    }
    Ok(found)
}

/// What a run says of its load, before it sends rows and once it has sent the last.
struct Note {
    role: RoleId,
    position: Position,
    /// The id of the load's first part in the table, and that part's receipt.
    first: (String, String),
    is_whole: bool,
    /// Digests of the file, with spaces between them.
    marks: String,
}

impl Note {
    fn read(role: RoleId, (position, text): (Position, String)) -> Option<Self> {
        let [state, id, receipt, marks] = text.split(',').collect::<Vec<_>>()[..] else {
            return None;
        };
        let (first, is_whole) = ((id.into(), receipt.into()), state == "whole");
        Some(Self { role, position, first, is_whole, marks: marks.into() })
    }

    fn has_mark(&self, mark: &str) -> bool {
        self.marks.split(' ').any(|it| it == mark)
    }

    fn has_begun(&self, host: &SessionHost<'_>) -> Result<bool> {
        watch(host, self.role, &self.first.0);
        Ok(self.began_at(host)?.is_some())
    }

    /// `None` while its first part has not committed.
    fn began_at(&self, host: &SessionHost<'_>) -> Result<Option<Position>> {
        let tries = receipts(host, self.role, &self.first.0)?;
        Ok(tries.into_iter().find(|(_, receipt)| *receipt == self.first.1).map(|it| it.0))
    }

    /// The last position at which the load is known to have been running.
    fn ran_at(&self, host: &SessionHost<'_>) -> Result<Position> {
        let series = self.first.0.trim_end_matches(|c| c != '/');
        watch(host, self.role, series);
        let parts = receipts(host, self.role, series)?;
        Ok(parts.into_iter().map(|it| it.0).fold(self.position, Position::max))
    }
}

/// Every role's, latest first. Those under the table's id outlast a renaming, and those under its
/// name a migration by copying. A note's id goes on with its state and a mark, and a new one
/// conflicts with the transaction if that starts as one of `rivals`.
fn notes(host: &SessionHost<'_>, table: &Table, rivals: &[String]) -> Result<Vec<Note>> {
    let name = table.qualified_name().to_string();
    let scopes = [table.id.0.to_string(), format!("{}:{name}", name.len())];
    let mut notes = Vec::new();
    for role in roles(host)? {
        for scope in &scopes {
            let start = format!("{PERMANENT}notes/{scope}/");
            rivals.iter().for_each(|rival| watch(host, role, &format!("{start}{rival}")));
            let found = receipts(host, role, &start)?;
            notes.extend(found.into_iter().filter_map(|it| Note::read(role, it)));
        }
    }
    notes.retain(|it| it.first.0.starts_with(PERMANENT));
    notes.sort_by_key(|it| Reverse(it.position));
    Ok(notes)
}

/// A later load began only because the table was empty or its user said so, which settles the matter.
fn has_unfinished(host: &SessionHost<'_>, notes: &[Note]) -> Result<bool> {
    let whole: BTreeSet<_> =
        notes.iter().filter(|it| it.is_whole).map(|it| (it.role, &it.first)).collect();
    'loads: for load in notes.iter().filter(|it| !whole.contains(&(it.role, &it.first))) {
        if !load.has_begun(host)? {
            continue;
        }
        let ran_at = load.ran_at(host)?;
        for other in notes {
            if other.began_at(host)? > Some(ran_at) {
                continue 'loads;
            }
        }
        return Ok(true);
    }
    Ok(false)
}

/// Whether the table has rows of a load that 0.4.0 began and did not end. That left no note, so this
/// reads every part's receipt, but only until a load with a note has begun in the table.
fn has_unnoted(host: &SessionHost<'_>, table: &Table, notes: &[Note]) -> Result<bool> {
    let (snapshot, range) = (host.view.snapshot(), table.space().range());
    for note in notes {
        if note.began_at(host)?.is_some() {
            return Ok(false);
        }
    }
    if snapshot.scan(&range)?.next()?.is_none() {
        return Ok(false);
    }
    for role in roles(host)? {
        let series = Series::of(host, role)?;
        for at in series.unended_files().chain(series.unended_dumps()) {
            let since = snapshot.history_within(&range, at.previous(), snapshot.position())?;
            if super::requests::quiet_survivor(since, at)?.is_some() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// A role's parts by their series, each with the rest of its id.
struct Series(BTreeMap<String, Vec<(String, Position, String)>>);

impl Series {
    fn of(host: &SessionHost<'_>, role: RoleId) -> Result<Self> {
        let (start, mut all) = (request::key(role, PERMANENT).len(), BTreeMap::<_, Vec<_>>::new());
        for (key, (at, text)) in parts(host, role, PERMANENT)? {
            let id = String::from_utf8_lossy(&key[start..]);
            let (series, rest) = id.split_once('/').unwrap_or((&id, ""));
            all.entry(series.to_owned()).or_default().push((rest.to_owned(), at, text));
        }
        Ok(Self(all))
    }

    /// Where each file began that has no last part. A file's receipt is two digests.
    fn unended_files(&self) -> impl Iterator<Item = Position> {
        let is_hex = |word: &str| word.bytes().all(|it| it.is_ascii_hexdigit());
        let goes_on = move |text: &str| {
            text.split_once(' ').is_some_and(|(a, b)| a.len() == 32 && is_hex(a) && is_hex(b))
        };
        let unended = self.0.values().filter(move |it| it.iter().all(|(.., text)| goes_on(text)));
        unended.filter_map(|parts| parts.iter().map(|(_, at, _)| *at).min())
    }

    /// Every part of each dump that neither a note nor a last part has ended. A dump's receipt is a
    /// count, the series of the next part, and `chained`.
    fn unended_dumps(&self) -> Vec<Position> {
        let part = |series: &str, start: &str| {
            self.0.get(series)?.iter().find(|(rest, ..)| rest.starts_with(start))
        };
        let (mut unended, mut seen) = (Vec::new(), BTreeSet::new());
        for first in self.0.keys().filter(|it| part(it, "notes/").is_none()) {
            let (before, mut next) = (unended.len(), part(first, "0"));
            while let Some((_, at, text)) = next.filter(|(_, at, _)| seen.insert(*at)) {
                let [_, series, "chained"] = Vec::from_iter(text.split(' '))[..] else {
                    unended.truncate(before);
                    break;
                };
                unended.push(*at);
                next = part(series, "1");
            }
        }
        unended
    }
}
