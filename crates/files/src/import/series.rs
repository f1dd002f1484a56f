//! Recognising a file. Its parts are loaded under one name, the *series*, in every run.
//!
//! A file has several names, each made from the table's id, the label of `--again` and something
//! of its own. One of them is the series, and the server keeps a note under each other one that
//! leads there. So a later run needs to share only one name with an earlier one.

use super::error::ImportError;
use super::parts::{Checked, Stamp, digest};
use super::server::{Receipt, RowsFate, Server};

pub struct Names<'a> {
    table: &'a str,
    table_id: &'a str,
    label: &'a str,
    checked: &'a Checked,
}

pub struct Series {
    /// What the file's names lead to.
    root: String,
    /// The root, unless the table has been emptied since that was loaded.
    pub name: String,
    pub is_known: bool,
}

impl<'a> Names<'a> {
    pub fn new((table, table_id): (&'a str, &'a str), label: &'a str, file: &'a Checked) -> Self {
        Self { table, table_id, label, checked: file }
    }

    fn name(&self, text: &str) -> String {
        digest([self.table_id, self.label, text].map(str::as_bytes))
    }

    /// The same under any options, and whatever the table's columns have become.
    fn of_bytes(&self) -> String {
        self.name(&format!("bytes {}", self.checked.bytes))
    }

    /// A file of one part is never half loaded, so it can be known by all of its values.
    fn of_values(&self) -> Option<String> {
        let [only] = &self.checked.stamps[..] else { return None };
        Some(self.name(&only.values))
    }

    fn of_opening(&self) -> String {
        self.name(&self.checked.opening)
    }

    /// Other files may share these, so they count only while a load is unfinished.
    fn of_ends(&self) -> [String; 2] {
        self.checked.ends.each_ref().map(|row| self.name(&format!("end {row}")))
    }

    /// A copy that is sorted anew, or has a row changed, added or removed, has one of these too.
    fn of_marks(&self) -> impl Iterator<Item = String> {
        self.checked.marks.iter().map(|rows| self.name(&format!("pair {rows}")))
    }

    fn own(&self) -> String {
        self.of_values().unwrap_or_else(|| self.of_opening())
    }

    /// Refuses a file whose loaded rows have gone, unless all of it can be loaded afresh.
    pub async fn find(&self, server: &mut Server) -> Result<Series, ImportError> {
        let noted = server.notes(&self.of_bytes()).await?;
        let mut sure = noted.clone();
        for name in [self.of_opening()].into_iter().chain(self.of_values()) {
            sure.extend(server.notes(&name).await?);
            sure.push(name);
        }
        if let Some(former) = &self.checked.former
            && let root = self.name(former)
            && server.receipt(&root, 0).await?.is_some_and(|it| it.digest == *former)
        {
            sure.push(root);
        }
        for root in sure {
            if let Some(latest) = self.latest(server, &root).await? {
                return self.resume(server, root, latest).await;
            }
        }
        for name in self.of_ends() {
            for root in server.notes(&name).await? {
                if let Some(latest) = self.latest(server, &root).await?
                    && !is_finished(server, &latest.0).await?
                {
                    return self.resume(server, root, latest).await;
                }
            }
        }
        let root = noted.into_iter().next().unwrap_or_else(|| self.own());
        self.refuse_edited_copy(server, &root).await?;
        Ok(Series { name: root.clone(), root, is_known: false })
    }

    async fn refuse_edited_copy(&self, server: &mut Server, root: &str) -> Result<(), ImportError> {
        for name in self.of_marks() {
            for other in server.notes(&name).await?.iter().filter(|other| *other != root) {
                if let Some((_, first)) = self.latest(server, other).await?
                    && server.fate(&first, self.table).await?.may_be_there()
                {
                    return Err(ImportError::Edited(first.position));
                }
            }
        }
        Ok(())
    }

    /// Each load into a table that has been emptied is named after the one before it.
    fn after(&self, (series, first): &(String, Receipt)) -> String {
        self.name(&format!("{series} {}", first.position))
    }

    /// The last load from a root that has loaded anything, and its first part.
    async fn latest(
        &self,
        server: &mut Server,
        root: &str,
    ) -> Result<Option<(String, Receipt)>, ImportError> {
        let (mut series, mut latest) = (root.to_owned(), None);
        while let Some(first) = server.receipt(&series, 0).await? {
            series = self.after(latest.insert((series, first)));
        }
        Ok(latest)
    }

    async fn resume(
        &self,
        server: &mut Server,
        root: String,
        latest: (String, Receipt),
    ) -> Result<Series, ImportError> {
        let first = Stamp::read(&latest.1.digest);
        let is_whole = first.is_last
            || self.of_values() == Some(self.name(&first.values))
            || self.checked.former == Some(first.values);
        // A load still in flight has this name too.
        let next = self.after(&latest);
        let name = match server.fate(&latest.1, self.table).await? {
            RowsFate::Kept => latest.0,
            RowsFate::Empty if is_whole && server.receipt(&latest.0, 1).await?.is_none() => next,
            // Another run has loaded it just now.
            _ if server.receipt(&next, 0).await?.is_some() => next,
            // Whatever rows the table has may be the file's own, put back.
            _ => return Err(ImportError::Gone(self.table.into())),
        };
        Ok(Series { root, name, is_known: true })
    }

    /// Makes each of the file's names lead to the series. It comes before a run's first part.
    pub async fn note(
        &self,
        server: &mut Server,
        series: &Series,
        reason: &str,
    ) -> Result<(), ImportError> {
        let root = series.root.as_str();
        let place = server.note((&self.of_bytes(), root), self.table, reason).await?;
        if place > 0 && !series.is_known {
            return Err(ImportError::Rival);
        }
        let ends = self.of_ends().into_iter().filter(|_| self.checked.stamps.len() > 1);
        for name in ends.chain(self.of_marks()).chain([self.own()]).filter(|name| name != root) {
            server.note((&name, root), self.table, reason).await?;
        }
        Ok(())
    }
}

pub async fn is_finished(server: &mut Server, series: &str) -> Result<bool, ImportError> {
    let mut part = 0;
    while let Some(receipt) = server.receipt(series, part).await? {
        if Stamp::read(&receipt.digest).is_last {
            return Ok(true);
        }
        part += 1;
    }
    Ok(false)
}
