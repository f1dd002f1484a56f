//! Reading back after a round. Auditors choose evenly, so they seldom meet the busiest rows or the
//! exact position of a write, and they never read dispensings.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rayon::prelude::*;

use super::{Model, dispensings};
use crate::cluster::{Cluster, LagProbe, Role, is_transient};
use crate::engine::{Ack, Record, Seen};
use crate::error::{Error, Result};
use crate::load::{Marks, Position, Question, Rows, Rx};
use crate::pg::{Cell, Reply};

const WRITES_SAMPLED: usize = 300;
const CATCH_UP_LIMIT: Duration = Duration::from_secs(300);

/// Waits until every reading host that is up shows `position`, and returns those hosts.
pub fn await_catch_up(cluster: &Cluster, position: Position) -> Result<Vec<usize>> {
    let started = Instant::now();
    let wait = |&host: &usize| {
        let mut probe = LagProbe::open(cluster, host)?;
        while !probe.catches_up(position)? {
            if started.elapsed() > CATCH_UP_LIMIT {
                let (host, seconds) = (cluster.host_name(host), CATCH_UP_LIMIT.as_secs());
                return Err(Error::NeverCaughtUp { host, seconds });
            }
        }
        Ok(host)
    };
    cluster.hosts(Role::Auditor).par_iter().map(wait).filter(unless_down).collect()
}

/// Asks `hosts` about a sample of `acks`: just before each, at it, and at the end of the round.
pub fn sweep(
    cluster: &Cluster,
    hosts: &[usize],
    rows: &Rows,
    model: &Model,
    marks: &Marks,
    acks: &[Ack],
) -> Result<Record> {
    let sample: Vec<_> = acks.iter().step_by(acks.len().div_ceil(WRITES_SAMPLED).max(1)).collect();
    let oldest = marks.horizon_asked.max(marks.origin);
    let visit = |(turn, host): (usize, &usize)| {
        let mut reader = cluster.client(Role::Auditor, &[*host], 0)?;
        let (mut record, mut visited) = (Record::default(), BTreeSet::new());
        for ack in sample.iter().skip(turn).step_by(hosts.len()) {
            let (rx, before) = (ack.write.rx, Position(ack.position.0.saturating_sub(1)));
            let question = Question::Prescription(rx);
            let retained = |at: &Position| (oldest..=marks.position).contains(at);
            for at in [before, ack.position, marks.position].into_iter().filter(retained) {
                let reply = question
                    .bind(at, rows, |statement, cells| reader.call(statement.name(), cells))?;
                record.note_answer(question, at, &seen(&reply));
            }
            if !visited.insert(rx) {
                continue;
            }
            let id = rows.rx_id(rx);
            let got =
                seen(&reader.query(&dispensings::query(cluster.dialect), &[Cell::Text(&id)])?);
            if got != dispensings::expected(cluster.dialect, rows, model.versions(rx)) {
                let host = cluster.host_name(*host);
                record
                    .wrong
                    .add(format!("{id}'s dispensings on {host} are not those acknowledged"));
            }
            // The busy row also has fills without a dispensing.
            if let Some(last) = model.versions(rx).last().filter(|_| rx != Rx::BUSY) {
                let sql = "SELECT count(*) FROM dispensings WHERE rx_id = $1";
                let count = reader.query(sql, &[Cell::Text(&id)])?.integer()?;
                if count != u64::from(last.fills) {
                    record.wrong.add(format!(
                        "{id} has {count} dispensings; {} were acknowledged",
                        last.fills
                    ));
                }
            }
        }
        Ok(record)
    };
    let records: Vec<_> =
        hosts.par_iter().enumerate().map(visit).filter(unless_down).collect::<Result<_>>()?;
    let mut all = Record::default();
    records.into_iter().for_each(|record| all.merge(record));
    Ok(all)
}

fn seen(reply: &Reply) -> Vec<Seen> {
    reply.rows.iter().map(|row| Seen::from_row(row.buffer())).collect()
}

/// The lag probes have already reported hosts that are down.
fn unless_down<T>(result: &Result<T>) -> bool {
    !result.as_ref().is_err_and(is_transient)
}
