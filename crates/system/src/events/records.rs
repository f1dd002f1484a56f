//! The events in a batch of the read log: reads, refusals, logins and gaps.

use std::collections::BTreeMap;

use daybook_catalog::Catalog;
use daybook_evidence::read_log::{Kind, Record, Scratch, Stored};
use daybook_format::Write;
use daybook_value::{Json, Result, Value};

use super::names::object_name;
use super::output::{Detail, Event, Flow, Output, ToJson, member};
use crate::log::text_or_null;

/// What a statement read. Most of a batch's records share a few of these.
struct Used {
    names: Value,
    ids: Json,
    is_complete: bool,
}

/// `catalog` is that of the batch's entry, since the one that a read ran under may have expired.
pub(super) fn batch(
    write: &Write<'_>,
    catalog: &Catalog,
    scratch: &mut Scratch,
    out: &mut Output<'_>,
) -> Flow {
    let stored = Stored::new(write.key, write.value)?;
    let (mut records, mut known) = (stored.unpack(scratch)?, BTreeMap::new());
    let (wants_detail, wants_texts) = (out.wants_detail(), out.wants_texts());
    while let Some((time, record)) = records.next()? {
        let Record { kind, actor, address, sqlstate, statement, types, .. } = record;
        let used = is_read(kind).then(|| {
            // A batch has each text once, so its place names it.
            let shape = (kind as u8, [statement, types].map(|it| (it.as_ptr(), it.len())));
            &*known.entry(shape).or_insert_with(|| Used::by(&record, catalog))
        });
        let object = used.map_or(Value::Null, |it| it.names.clone());
        let detail = wants_detail.then(|| detail(&record, stored.projection, used));
        let texts = wants_texts.then(|| record.without_passwords(texts));
        let detail = detail.transpose()?.unwrap_or_default();
        let texts = texts.transpose()?.unwrap_or_default();
        let kind = kind.name();
        out.give(Event { time, kind, actor, address, object, sqlstate, detail, texts })?;
    }
    Ok(())
}

fn is_read(kind: Kind) -> bool {
    matches!(kind, Kind::Read | Kind::CommittedRead | Kind::UnexplainedRead)
}

fn texts(record: &Record<'_>) -> Result<[Value; 2]> {
    Ok([record.shown_statement(), record.shown_parameters()?])
}

fn detail(record: &Record<'_>, projection: &str, used: Option<&Used>) -> Result<Detail> {
    let mut detail = Vec::with_capacity(5);
    detail.push(member("projection", (!projection.is_empty()).then_some(projection)));
    if matches!(record.kind, Kind::Gap | Kind::GapInLogins) {
        // No client wrote a gap's texts.
        let ends = ["from", "until"].into_iter().zip(record.parameters()?);
        detail.extend(ends.map(|(end, time)| member(end, time)));
        detail.push(member("cause", record.statement));
        return Ok(detail);
    }
    detail.push(member("session", record.session));
    if let Some(used) = used {
        detail.extend([member("as_of", record.position), member("relations", used.ids.clone())]);
        detail.extend((!used.is_complete).then(|| member("may_show_more", true)));
    }
    Ok(detail)
}

impl Used {
    fn by(record: &Record<'_>, catalog: &Catalog) -> Self {
        let summary = record.summary();
        let own = summary.relations.iter().filter_map(|&id| object_name(catalog, id));
        let system = summary.system_tables.iter().map(|name| format!("daybook.{name}"));
        Self {
            names: text_or_null(&Vec::from_iter(own.chain(system)).join(", ")),
            ids: Vec::from_iter(summary.relations.iter().map(|id| id.0)).to_json(),
            is_complete: summary.is_complete,
        }
    }
}
