//! The dumps that have begun to fill a table. No `CREATE TABLE` fails if a changed copy of their
//! data alone is loaded, so each table has a note of them.

use super::Mark;
use crate::import::error::{DumpProblem, ImportError};
use crate::import::parts::digest;
use crate::import::sample::Sample;
use crate::import::server::{Receipt, RowsFate, Server};

const FINISHED: &str = "finished";
const GONE: &str = "gone";

/// One dump, among the others for its tables.
pub struct Rivals<'a> {
    /// Those that it has rows for.
    pub tables: Vec<&'a str>,
    pub series: String,
    pub sample: &'a Sample,
    /// Of `--again`. If there is one, only a dump with the same can hold this one back.
    pub label: &'a str,
    pub reason: &'a str,
    pub is_dry_run: bool,
}

impl Rivals<'_> {
    /// `None` if there is no such table.
    async fn name_of(
        &self,
        server: &mut Server,
        table: &str,
    ) -> Result<Option<String>, ImportError> {
        Ok(server.identity(table).await?.map(|id| digest([&id, "dumps"].map(str::as_bytes))))
    }

    /// Refuses if one of the tables may have rows of another dump's unfinished load, or of one much
    /// like this.
    pub async fn check(&self, server: &mut Server) -> Result<(), ImportError> {
        for &table in &self.tables {
            let name = self.name_of(server, table).await?;
            let name = name.ok_or_else(|| DumpProblem::NoTable(table.into()))?;
            for note in server.notes(&name).await? {
                let (other, label) = note.split_once(' ').unwrap_or_default();
                if other == self.series {
                    continue;
                }
                let is_rival = label == self.label || self.label.is_empty();
                if !server.notes(other).await?.is_empty() {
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

    async fn refuse_edited_copy(
        &self,
        server: &mut Server,
        other: &str,
        table: &str,
    ) -> Result<(), ImportError> {
        let samples = server.notes(&samples_of(other)).await?;
        if !samples.iter().any(|it| self.sample.is_like(&Sample::read(it))) {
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
    pub async fn begin(&self, server: &mut Server) -> Result<(), ImportError> {
        let mut sample = Some(self.sample.text());
        for &table in &self.tables {
            let Some(name) = self.name_of(server, table).await? else { continue };
            let note = format!("{} {}", self.series, self.label);
            server.note((&name, &note), table, self.reason).await?;
            if let Some(sample) = sample.take() {
                server.note((&samples_of(&self.series), &sample), table, self.reason).await?;
            }
        }
        Ok(())
    }

    pub async fn finish(&self, server: &mut Server) -> Result<(), ImportError> {
        for &table in &self.tables {
            if self.name_of(server, table).await?.is_some() {
                server.note((&self.series, FINISHED), table, self.reason).await?;
                break;
            }
        }
        Ok(())
    }
}

fn samples_of(series: &str) -> String {
    digest([series, "samples"].map(str::as_bytes))
}

/// Only the first, if they are not chained.
async fn parts(server: &mut Server, series: &str) -> Result<Vec<Receipt>, ImportError> {
    let (mut parts, mut next) = (Vec::new(), server.receipt(series, 0).await?);
    while let Some(part) = next {
        next = server.receipt(Mark::read(&part.digest).digest, 1).await?;
        parts.push(part);
    }
    Ok(parts)
}
