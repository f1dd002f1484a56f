//! The dumps that have begun to fill a table. No `CREATE TABLE` fails if a changed copy of their
//! data alone is loaded, so each table has a note of them.

use std::collections::BTreeSet;

use super::Mark;
use super::contents::Contents;
use super::outline::Outline;
use crate::import::error::{DumpProblem, ImportError};
use crate::import::loads::{Load, Loads};
use crate::import::parts::digest;
use crate::import::sample::Sample;
use crate::import::server::{Receipt, RowsFate, Server};
use crate::import::{Watcher, objections};

const FINISHED: &str = "finished";
const GONE: &str = "gone";

/// One dump, among the others for its tables.
pub struct Rivals<'a> {
    pub outline: &'a Outline,
    pub contents: Contents<'a>,
    pub series: String,
    /// Of `--again`. If there is one, only a dump with the same can hold this one back.
    pub label: &'a str,
    pub reason: &'a str,
    pub is_dry_run: bool,
}

impl Rivals<'_> {
    /// Refuses if one of the tables may have rows of another dump's unfinished load, or of one much
    /// like this that 0.4.0 loaded.
    pub async fn check(&self, server: &mut Server) -> Result<(), ImportError> {
        for table in &self.outline.filled {
            let id = server.identity(table).await?;
            let name = dumps_of(&id.ok_or_else(|| DumpProblem::NoTable(table.into()))?);
            for note in server.notes(&name).await? {
                let (other, label) = note.split_once(' ').unwrap_or_default();
                if other == self.series {
                    continue;
                }
                let is_rival = label == self.label || self.label.is_empty();
                if is_finished(server, other).await? {
                    if is_rival {
                        self.refuse_edited_copy(server, other, table).await?;
                    }
                    continue;
                }
                let Some(last) = parts(server, other).await?.pop() else { continue };
                // Named by the last part, so that it lapses if the load goes on.
                let verdict = digest([&name, &last.id].map(|it| it.as_bytes()));
                if !server.notes(&verdict).await?.is_empty() {
                    continue;
                }
                let has_gone = match server.fate(&last, table).await? {
                    RowsFate::Empty => true,
                    // They may have been put back, unless `--again` says to go on regardless.
                    RowsFate::Refilled => !is_rival && Mark::read(&last.digest).is_chained,
                    RowsFate::Kept | RowsFate::Expired | RowsFate::Replaced | RowsFate::Unknown => {
                        false
                    }
                };
                if has_gone && !self.is_dry_run {
                    server.note((&verdict, GONE), table, self.reason).await?;
                } else if is_rival && !has_gone {
                    return Err(ImportError::Unfinished(table.into()));
                }
            }
        }
        Ok(())
    }

    /// Refuses if a table that the dump does not make may have its rows, from a file or a dump.
    /// A run that goes on gives the tables `reached`. Any other may have been loaded in between.
    pub async fn check_loads(
        &mut self,
        server: &mut Server,
        reached: Option<&BTreeSet<String>>,
        watcher: &Watcher,
    ) -> Result<(), ImportError> {
        let created = self.outline.created().collect();
        let tables = Vec::from_iter(self.outline.filled.difference(reached.unwrap_or(&created)));
        self.contents.read(server, &tables).await?;
        for table in tables {
            match self.objection(server, table, watcher).await? {
                Some(_) if reached.is_some() => return Err(ImportError::LoadedSince(table.into())),
                Some(objection) => return Err(objection),
                None => {}
            }
        }
        Ok(())
    }

    async fn objection(
        &self,
        server: &mut Server,
        table: &str,
        watcher: &Watcher,
    ) -> Result<Option<ImportError>, ImportError> {
        let Some((id, rows)) = server.identity(table).await?.zip(self.contents.of(table)) else {
            return Ok(None);
        };
        let loads = Loads::read(server, (table, &id), self.label).await?.without(&self.series);
        for load in loads.latest_first() {
            if (rows.by_place.shares_much_with(&load.rows) || rows.by_name.is_like(&load.whole))
                && let Some(it) = objections::to_copy_of(server, &loads, load).await?
            {
                return Ok(Some(it));
            }
        }
        let reason = Some(self.reason).filter(|_| !self.is_dry_run);
        objections::to_stopped_load(server, &loads, reason, watcher).await
    }

    async fn refuse_edited_copy(
        &self,
        server: &mut Server,
        other: &str,
        table: &str,
    ) -> Result<(), ImportError> {
        let samples = server.notes(&samples_of(other)).await?;
        if !samples.iter().any(|it| self.outline.former_sample.is_like(&Sample::read(it))) {
            return Ok(());
        }
        for part in parts(server, other).await? {
            match server.fate(&part, table).await? {
                RowsFate::Empty => break,
                fate if fate.may_be_there() => return Err(ImportError::Edited(part.position)),
                _ => {}
            }
        }
        Ok(())
    }

    /// It comes before a run's first part after the schema.
    pub async fn begin(&mut self, server: &mut Server) -> Result<(), ImportError> {
        self.contents.read(server, &Vec::from_iter(&self.outline.filled)).await?;
        for table in &self.outline.filled {
            let Some(rows) = self.contents.of(table) else { continue };
            let Some(id) = server.identity(table).await? else { continue };
            let note = format!("{} {}", self.series, self.label);
            server.note((&dumps_of(&id), &note), table, self.reason).await?;
            let (whole, rows) = (rows.by_name.clone(), rows.by_place.clone());
            let load =
                Load { series: self.series.clone(), whole, rows, is_dump: true, ..Load::default() };
            let loads = Loads::read(server, (table, &id), self.label).await?;
            loads.add(server, load, self.reason).await?;
        }
        Ok(())
    }

    pub async fn finish(&self, server: &mut Server) -> Result<(), ImportError> {
        for table in &self.outline.filled {
            if server.identity(table).await?.is_some() {
                server.note((&self.series, FINISHED), table, self.reason).await?;
                break;
            }
        }
        Ok(())
    }
}

fn dumps_of(table_id: &str) -> String {
    digest([table_id, "dumps"].map(str::as_bytes))
}

pub async fn is_finished(server: &mut Server, series: &str) -> Result<bool, ImportError> {
    Ok(!server.notes(series).await?.is_empty())
}

fn samples_of(series: &str) -> String {
    digest([series, "samples"].map(str::as_bytes))
}

/// Only the first, if they are not chained.
pub async fn parts(server: &mut Server, series: &str) -> Result<Vec<Receipt>, ImportError> {
    let (mut parts, mut next) = (Vec::new(), server.receipt(series, 0).await?);
    while let Some(part) = next {
        next = server.receipt(Mark::read(&part.digest).digest, 1).await?;
        parts.push(part);
    }
    Ok(parts)
}
