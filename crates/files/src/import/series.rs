//! Finding the parts of a file that was loaded with no name. They are under one *series* in every run.
//!
//! A file has up to three digests, each made with the table's id and the label of `--again`. One is
//! the series, and the server keeps a note under the others that leads there. They only say where to
//! look: a file continues a load if its parts match the receipts, and for no other reason.

use super::conditions::Condition;
use super::error::ImportError;
use super::parts::{Checked, Stamp, digest};
use super::server::{Receipt, Server};
use super::shape::Shape;

pub struct Unnamed<'a> {
    pub shape: &'a Shape,
    pub label: &'a str,
    pub file: &'a Checked,
}

pub struct Series {
    /// What the file's digests lead to.
    root: String,
    /// The root, unless the table has been emptied since that was loaded.
    pub name: String,
    /// An earlier load began with the same rows.
    pub is_known: bool,
}

/// What a file is to the loads that had no name.
pub enum Standing {
    New,
    /// It has this series' parts, and more. One with no more would add nothing, though its user
    /// has asked to, and releases before 0.4.0 did not say which part was a load's last.
    Continues(String),
    Known,
    /// It starts as a load that has not ended, but its parts are not that load's.
    Departs,
}

impl Unnamed<'_> {
    fn name(&self, text: &str) -> String {
        digest([&self.shape.id, self.label, text].map(str::as_bytes))
    }

    /// The same under any options, and whatever the table's columns have become.
    fn of_bytes(&self) -> String {
        self.name(&format!("bytes {}", self.file.bytes))
    }

    /// A file of one part is never half loaded, so it can be known by all of its values.
    fn of_values(&self) -> Option<String> {
        let [only] = &self.file.stamps[..] else { return None };
        Some(self.name(&only.values))
    }

    fn of_opening(&self) -> String {
        self.name(&self.file.opening)
    }

    fn own(&self) -> String {
        self.of_values().unwrap_or_else(|| self.of_opening())
    }

    /// Those that its bytes lead to come first, and the number says how many they are.
    async fn roots(&self, server: &mut Server) -> Result<(Vec<String>, usize), ImportError> {
        let mut roots = server.notes(&self.of_bytes()).await?;
        let by_bytes = roots.len();
        for name in [self.of_opening()].into_iter().chain(self.of_values()) {
            roots.extend(server.notes(&name).await?);
            roots.push(name);
        }
        Ok((roots, by_bytes))
    }

    /// A load whose rows are there goes on. Otherwise the file is a new load.
    pub async fn find(&self, server: &mut Server) -> Result<Series, ImportError> {
        let ((roots, by_bytes), mut afresh) = (self.roots(server).await?, None);
        for root in &roots {
            let Some(latest) = self.latest(server, root).await? else { continue };
            if server.holds(&Condition::Stands(&latest.1, &self.shape.table)).await? {
                return Ok(Series { root: root.clone(), name: latest.0, is_known: true });
            }
            let first = Stamp::read(&latest.1.digest);
            let is_known = self.file.stamps.first().is_some_and(|it| it.has_rows_of(&first));
            afresh.get_or_insert(Series {
                root: root.clone(),
                name: self.after(&latest),
                is_known,
            });
        }
        let root = if by_bytes > 0 { roots[0].clone() } else { self.own() };
        Ok(afresh.unwrap_or(Series { name: root.clone(), root, is_known: false }))
    }

    /// For a file that comes with a new name.
    pub async fn standing(&self, server: &mut Server) -> Result<Standing, ImportError> {
        let ((roots, by_bytes), mut standing) = (self.roots(server).await?, Standing::New);
        for (number, root) in roots.iter().enumerate() {
            let Some((series, first)) = self.latest(server, root).await? else { continue };
            let mut loaded = Vec::new();
            while let Some(receipt) = server.receipt(&series, loaded.len()).await? {
                loaded.push(Stamp::read(&receipt.digest));
            }
            let pairs = self.file.stamps.iter().zip(&loaded);
            let same = pairs.take_while(|(part, loaded)| part.has_rows_of(loaded)).count();
            let is_all_there = same == self.file.stamps.len();
            let is_open = !loaded.iter().any(|it| it.is_last)
                && server.holds(&Condition::Stands(&first, &self.shape.table)).await?;
            if is_open && same == loaded.len() && !is_all_there {
                return Ok(Standing::Continues(series));
            } else if number < by_bytes || is_all_there {
                standing = Standing::Known;
            } else if is_open && matches!(standing, Standing::New) {
                standing = Standing::Departs;
            }
        }
        Ok(standing)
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

    /// Makes the file's digests lead to the series. It comes before a run's first part.
    pub async fn note(&self, server: &mut Server, series: &Series) -> Result<(), ImportError> {
        for name in [self.of_bytes(), self.own()].iter().filter(|name| **name != series.root) {
            server.note((name, &series.root), &self.shape.table).await?;
        }
        Ok(())
    }
}
