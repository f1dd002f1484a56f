//! The name of `--append`. It stands for one load in the whole cluster, for ever.
//!
//! A claim gives the name to one role, one target and one series of parts. Those parts' receipts
//! then fix the content, so lines that have not been loaded can still be corrected.

use super::conditions::Condition;
use super::error::ImportError;
use super::parts::digest;
use super::server::Server;

pub struct Name<'a> {
    pub text: &'a str,
    /// A table's id, or a word for a dump.
    pub target: &'a str,
}

/// Where a name's parts are.
#[derive(Clone)]
pub struct Claim {
    pub series: String,
    /// What a dump's chain of digests starts from.
    pub seed: String,
}

impl Name<'_> {
    /// For a load that begins under the name, and does not take over one that had none.
    pub fn own(&self) -> Claim {
        let series = digest(["append", self.text].map(str::as_bytes));
        Claim { seed: series.clone(), series }
    }

    fn series(&self) -> String {
        format!("name/{}:{}", self.text.len(), self.text)
    }

    fn read(&self, receipt: &str) -> Result<Claim, ImportError> {
        match receipt.splitn(3, ' ').collect::<Vec<_>>()[..] {
            [target, series, seed] if target == self.target => {
                Ok(Claim { series: series.into(), seed: seed.into() })
            }
            _ => Err(ImportError::NameTaken(self.text.into())),
        }
    }

    /// `None` if the name is free.
    pub async fn find(&self, server: &mut Server) -> Result<Option<Claim>, ImportError> {
        server.check(&Condition::NameIsFree(self.text)).await?;
        server.receipt(&self.series(), 0).await?.map(|it| self.read(&it.digest)).transpose()
    }

    /// It comes before the first rows, and needs the right to insert into `table`.
    pub async fn claim(
        &self,
        server: &mut Server,
        Claim { series, seed }: &Claim,
        table: &str,
    ) -> Result<(), ImportError> {
        let text = format!("{} {series} {seed}", self.target);
        let is_free = [Condition::NameIsFree(self.text)];
        match server.put((&self.series(), 0), &text, table, &is_free).await?.digest == text {
            true => Ok(()),
            false => Err(ImportError::NameTaken(self.text.into())),
        }
    }
}
