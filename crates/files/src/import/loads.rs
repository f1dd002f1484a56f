//! A role's latest loads into a table, of files and dumps alike.
//!
//! Each load adds a note to a list under the table's *name*, which a migration by copying keeps.
//! The names that it has had are noted under the table's *id*, which a renaming keeps.

use super::dump;
use super::error::ImportError;
use super::parts::{Stamp, digest};
use super::sample::Sample;
use super::server::{Receipt, RowsFate, Server};

const COMPARED_LOADS: usize = 100;
/// A note travels in a setting, which may have 8192.
const NOTE_BYTES: usize = 8000;

/// What a list says of a load. 0.4.0 wrote the first six words.
#[derive(Clone, Default, PartialEq)]
pub struct Load {
    pub series: String,
    pub table_id: String,
    /// It found the table empty, so no rows had been copied from those that had the name before.
    pub is_fresh: bool,
    /// Of its values under their columns' names.
    pub whole: Sample,
    /// Empty unless it is a file of several parts.
    pub first_part: Sample,
    /// A digest of the file.
    pub bytes: String,
    /// Of its values under their columns' places in the table.
    pub rows: Sample,
    pub is_dump: bool,
    /// It ran with `--again`.
    pub has_label: bool,
}

impl Load {
    fn read(text: &str) -> Self {
        let mut words = text.split(' ');
        let mut word = || words.next().unwrap_or_default();
        Self {
            series: word().into(),
            table_id: word().into(),
            is_fresh: word() == "true",
            whole: Sample::read(word()),
            first_part: Sample::read(word()),
            bytes: word().into(),
            is_dump: word() == "true",
            has_label: word() == "true",
            rows: Sample::read(word()),
        }
    }

    fn text(&self, is_fresh: bool) -> String {
        let Self { series, table_id, bytes, is_dump, has_label, .. } = self;
        let (whole, first_part) = (self.whole.text(), self.first_part.text());
        let start = format!(
            "{series} {table_id} {is_fresh} {whole} {first_part} {bytes} {is_dump} {has_label}"
        );
        format!("{start} {}", self.rows.text_within(NOTE_BYTES - start.len()))
    }

    /// Those that have been loaded.
    pub async fn parts(&self, server: &mut Server) -> Result<Vec<Receipt>, ImportError> {
        if self.is_dump {
            return dump::parts(server, &self.series).await;
        }
        let mut parts = Vec::new();
        while let Some(part) = server.receipt(&self.series, parts.len()).await? {
            parts.push(part);
        }
        Ok(parts)
    }

    /// How many parts it has loaded, and the last, if it has begun and is neither finished nor closed.
    pub async fn progress(
        &self,
        server: &mut Server,
    ) -> Result<Option<(usize, Receipt)>, ImportError> {
        let (count, mut parts) = match self.is_dump {
            true if dump::is_finished(server, &self.series).await? => return Ok(None),
            true => self.parts(server).await.map(|parts| (parts.len(), parts))?,
            false if self.first_part.is_empty() => return Ok(None),
            false => server.last_parts(&self.series, 1).await?,
        };
        let Some(last) = parts.pop() else { return Ok(None) };
        let is_over = Stamp::read(&last.digest).is_last
            || !server.notes(&closing(&last, &self.table_id)).await?.is_empty();
        Ok((!is_over).then_some((count, last)))
    }
}

/// It names a load's last part, so that a note under it lapses if the load goes on.
fn closing(last: &Receipt, table_id: &str) -> String {
    digest([&last.id, table_id, "closed"].map(str::as_bytes))
}

/// The loads under one name and label.
struct List {
    name: String,
    /// How many notes it has.
    end: usize,
    /// Those whose rows the table may have, in order.
    loads: Vec<Load>,
    /// The table has none of the rows of those that had the name before.
    is_fresh: bool,
}

impl List {
    /// `name` is the table's, or one that it had.
    async fn read(
        server: &mut Server,
        (table, id): (&str, &str),
        (name, label): (&str, &str),
    ) -> Result<Self, ImportError> {
        let list = digest([name, label, "loads"].map(str::as_bytes));
        let (end, notes) = server.last_notes(&list, COMPARED_LOADS).await?;
        let mut noted: Vec<_> = notes.iter().map(|note| Load::read(&note.digest)).collect();
        if name != table {
            // Later ones went into whichever table took the name.
            noted.truncate(noted.iter().rposition(|it| it.table_id == id).map_or(0, |it| it + 1));
        }
        let mut loads: Vec<Load> = Vec::new();
        for load in noted {
            if load.is_fresh {
                loads.retain(|it| it.table_id == id);
            }
            loads.push(load);
        }
        let is_fresh = loads.iter().any(|it| it.table_id != id)
            && server.fate(&notes[notes.len() - 1], table).await? == RowsFate::Empty;
        loads.retain(|it| !is_fresh || it.table_id == id);
        Ok(Self { name: list, end, loads, is_fresh })
    }

    async fn add(
        &self,
        server: &mut Server,
        load: &Load,
        (table, reason): (&str, &str),
    ) -> Result<(), ImportError> {
        let text = load.text(self.is_fresh);
        let load = Load::read(&text);
        let since = self.loads.iter().rposition(|it| it.has_label).unwrap_or(0);
        if !self.loads[since..].contains(&load) {
            server.note_from(self.end, (&self.name, &text), table, reason).await?;
        }
        Ok(())
    }
}

pub struct Loads<'a> {
    pub table: &'a str,
    pub table_id: &'a str,
    /// Of `--again`. If there is one, only a load with the same counts.
    pub label: &'a str,
    /// Under the names that the table had before.
    former: Vec<Load>,
    list: List,
}

impl<'a> Loads<'a> {
    pub async fn read(
        server: &mut Server,
        (table, table_id): (&'a str, &'a str),
        label: &'a str,
    ) -> Result<Self, ImportError> {
        let mut former = Vec::new();
        for name in server.notes(&names_of(table_id)).await?.iter().filter(|it| *it != table) {
            former.extend(List::read(server, (table, table_id), (name, label)).await?.loads);
        }
        let list = List::read(server, (table, table_id), (table, label)).await?;
        Ok(Self { table, table_id, label, former, list })
    }

    /// Only to judge the others by: adding to it would repeat that load's note.
    pub fn without(mut self, series: &str) -> Self {
        self.former.retain(|it| it.series != series);
        self.list.loads.retain(|it| it.series != series);
        self
    }

    pub fn latest_first(&self) -> impl Iterator<Item = &Load> {
        self.former.iter().chain(&self.list.loads).rev()
    }

    /// It comes before a run's first rows.
    pub async fn add(
        &self,
        server: &mut Server,
        load: Load,
        reason: &str,
    ) -> Result<(), ImportError> {
        let Self { table, table_id, label, .. } = *self;
        let load = Load { table_id: table_id.into(), has_label: !label.is_empty(), ..load };
        server.note((&names_of(table_id), table), table, reason).await?;
        if load.has_label {
            let unlabelled = List::read(server, (table, table_id), (table, "")).await?;
            unlabelled.add(server, &load, (table, reason)).await?;
        }
        self.list.add(server, &load, (table, reason)).await
    }

    /// Notes that an unfinished load's rows have gone, or that its file has lost the other lines.
    pub async fn close(
        &self,
        server: &mut Server,
        last: &Receipt,
        reason: &str,
    ) -> Result<(), ImportError> {
        server.note((&closing(last, self.table_id), "closed"), self.table, reason).await?;
        Ok(())
    }
}

fn names_of(table_id: &str) -> String {
    digest([table_id, "names"].map(str::as_bytes))
}
