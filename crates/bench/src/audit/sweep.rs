//! Reading back after a round. Auditors choose evenly, so they seldom meet the busiest rows or the
//! exact position of a write, and they never read dispensings.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rayon::prelude::*;

use super::{Model, dispensings};
use crate::cluster::{Cluster, LagProbe, Role, is_transient};
use crate::engine::{Ack, Record, Seen, Wrong};
use crate::error::{Error, Result};
use crate::load::sql::Dialect;
use crate::load::{Marks, Position, Question, Rows, Rx};
use crate::pg::{Cell, Connection, Reply};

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

/// The writes to read back.
pub fn sample(acks: &[Ack]) -> Vec<Ack> {
    acks.iter().step_by(acks.len().div_ceil(WRITES_SAMPLED).max(1)).copied().collect()
}

pub struct Sweep<'a> {
    pub cluster: &'a Cluster,
    pub rows: &'a Rows,
    /// Holds every version of the sample's prescriptions.
    pub model: &'a Model,
    pub marks: &'a Marks,
    /// Whether the writes had reasons.
    pub careful: bool,
}

impl Sweep<'_> {
    /// Asks `hosts` about each of `sample`: just before it, at it, and at the end of the round.
    pub fn run(&self, hosts: &[usize], sample: &[Ack]) -> Result<Record> {
        let visit = |(turn, host): (usize, &usize)| {
            let mut reader = self.cluster.client(Role::Auditor, None, &[*host], 0)?;
            let (mut record, mut visited) = (Record::default(), BTreeSet::new());
            for ack in sample.iter().skip(turn).step_by(hosts.len()) {
                self.read_around(&mut reader, ack, &mut record)?;
                if visited.insert(ack.write.rx) {
                    self.compare_dispensings(&mut reader, ack.write.rx, &mut record.wrong)?;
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

    fn read_around(&self, reader: &mut Connection, ack: &Ack, record: &mut Record) -> Result<()> {
        let (rx, before) = (ack.write.rx, Position(ack.position.0.saturating_sub(1)));
        let question = Question::Prescription(rx);
        let retained = self.marks.horizon_asked.max(self.marks.origin)..=self.marks.position;
        for at in [before, ack.position, self.marks.position] {
            if retained.contains(&at) {
                let reply = question
                    .bind(at, self.rows, |statement, cells| reader.call(statement.name(), cells))?;
                record.note_answer(question, at, &seen(&reply));
            }
        }
        if self.careful && self.cluster.dialect == Dialect::Daybook && retained.contains(&before) {
            let sql = "SELECT _position, _reason FROM history('prescriptions') \
                WHERE rx_id = $1 AND _position = $2";
            let got =
                reader.query(sql, &[Cell::Text(&self.rows.rx_id(rx)), ack.position.cell()])?;
            let reason = self.rows.reason(ack.write.serial);
            if seen(&got) != [Seen::of_cells(ack.position, &[Cell::Text(&reason)])] {
                record.wrong.add(format!("{ack:?} was not stored with its reason, {reason}"));
            }
        }
        Ok(())
    }

    fn compare_dispensings(
        &self,
        reader: &mut Connection,
        rx: Rx,
        wrong: &mut Wrong,
    ) -> Result<()> {
        let (id, versions, dialect) =
            (self.rows.rx_id(rx), self.model.versions(rx), self.cluster.dialect);
        let got = seen(&reader.query(&dispensings::query(dialect), &[Cell::Text(&id)])?);
        if got != dispensings::expected(dialect, self.rows, versions) {
            let host = self.cluster.host_name(reader.host);
            wrong.add(format!("{id}'s dispensings on {host} are not those acknowledged"));
        }
        // The busy row also has fills without a dispensing.
        if let Some(last) = versions.last().filter(|_| rx != Rx::BUSY) {
            let sql = "SELECT count(*) FROM dispensings WHERE rx_id = $1";
            let count = reader.query(sql, &[Cell::Text(&id)])?.integer()?;
            if count != u64::from(last.fills) {
                wrong
                    .add(format!("{id} has {count} dispensings; {} were acknowledged", last.fills));
            }
        }
        Ok(())
    }
}

fn seen(reply: &Reply) -> Vec<Seen> {
    reply.rows.iter().map(|row| Seen::from_row(row.buffer())).collect()
}

/// The lag probes have already reported hosts that are down.
fn unless_down<T>(result: &Result<T>) -> bool {
    !result.as_ref().is_err_and(is_transient)
}
