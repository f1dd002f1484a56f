//! Asking both databases, turn by turn.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use daybook_client::postgres::{Row, Statement};
use daybook_client::{Client, Target, run};
use itertools::Itertools;

use crate::load::Loaded;
use crate::peer;
use crate::questions::{DAY, QUESTIONS, parameters, repeats};
use crate::wire::{AsText, Raw};

/// Sorts and hashes stay in memory, and workers are used wherever they might help.
const POSTGRES_SETTINGS: &str =
    "SET timezone = 'UTC'; SET work_mem = '512MB'; SET parallel_tuple_cost = 0.01";

/// Medians, from sending a prepared statement to having its last row.
#[derive(Debug)]
pub struct Timing {
    pub title: &'static str,
    /// Over all turns.
    pub rows: usize,
    pub turns: usize,
    pub daybook: Duration,
    /// With the number of parallel workers that suited the question best.
    pub postgres: Duration,
    pub postgres_workers: usize,
}

struct Asker<'a> {
    client: &'a Client,
    statement: Statement,
    times: Vec<Duration>,
}

impl<'a> Asker<'a> {
    async fn new(client: &'a Client, sql: &str) -> Result<Self> {
        Ok(Self { client, statement: client.prepare(sql).await?, times: Vec::new() })
    }

    async fn ask(&mut self, parameters: &[String]) -> Result<Vec<Row>> {
        let parameters = parameters
            .iter()
            .take(self.statement.params().len())
            .map(|text| AsText(text))
            .collect_vec();
        let parameters = parameters.iter().map(|parameter| parameter as _).collect_vec();
        let started = Instant::now();
        let rows = self.client.query(&self.statement, &parameters).await?;
        self.times.push(started.elapsed());
        Ok(rows)
    }

    /// The first turn only warms the caches.
    fn median(&self) -> Duration {
        let times = self.times[1..].iter().sorted().collect_vec();
        *times[times.len() / 2]
    }

    fn columns(&self) -> Vec<(&str, u32)> {
        self.statement
            .columns()
            .iter()
            .map(|column| (column.name(), column.type_().oid()))
            .collect()
    }
}

/// Asks question `number`: `turns` times if it reads whole tables, and more often if it is short.
/// PostgreSQL is timed with each number of `workers`. Every answer is compared.
pub async fn ask(
    daybook: &Target,
    postgres: &Target,
    loaded: &Loaded,
    number: usize,
    turns: usize,
    workers: &[usize],
) -> Result<Timing> {
    let (position, daybook) = (loaded.days[DAY], daybook.connect().await?);
    let time =
        run(&daybook, &format!("SELECT time FROM daybook.log WHERE position = {position}")).await?;
    let time = time[0].rows.concat().pop().flatten().context("the position is not in the log")?;
    run(
        &postgres.connect().await?,
        &peer::views_at(position, workers.iter().copied().max().unwrap_or(0)),
    )
    .await?;
    let mut peers = Vec::new();
    for count in workers {
        let client = postgres.connect().await?;
        run(&client, &format!("{POSTGRES_SETTINGS}; SET search_path = past, public; SET max_parallel_workers_per_gather = {count}")).await?;
        peers.push(client);
    }

    let (title, sql) =
        *QUESTIONS.get(number.wrapping_sub(1)).context("questions go from 1 to 13")?;
    let setting = if sql.contains("AS OF") { "DEFAULT".to_owned() } else { position.to_string() };
    run(&daybook, &format!("SET daybook.as_of_position = {setting}")).await?;
    let (mut ours, mut theirs) = (Asker::new(&daybook, sql).await?, Vec::new());
    for peer in &peers {
        // Planning once suits a lookup, and planning for the parameters suits the rest.
        run(
            peer,
            &format!(
                "SET plan_cache_mode = force_{}_plan",
                if number <= 3 { "generic" } else { "custom" }
            ),
        )
        .await?;
        theirs.push(Asker::new(peer, &peer::translate(sql)).await?);
    }
    let (turns, mut rows) = (turns.max(1) * repeats(number), 0);
    for turn in 0..=turns {
        let parameters = parameters(number, turn, loaded, &time);
        rows += compare(&mut ours, &mut theirs, &parameters)
            .await
            .with_context(|| format!("question {number} with {parameters:?}"))?;
    }
    let (postgres, postgres_workers) = theirs
        .iter()
        .map(Asker::median)
        .zip(workers.iter().copied())
        .min()
        .context("no number of workers was given")?;
    Ok(Timing { title, rows, turns: turns + 1, daybook: ours.median(), postgres, postgres_workers })
}

/// Returns the number of rows. Their order is not compared, since PostgreSQL's is not fixed.
async fn compare(
    ours: &mut Asker<'_>,
    theirs: &mut [Asker<'_>],
    parameters: &[String],
) -> Result<usize> {
    let our_rows = ours.ask(parameters).await?;
    let found = sorted(&our_rows);
    for peer in theirs {
        ensure!(
            ours.columns() == peer.columns(),
            "the columns are {:?}, and PostgreSQL's {:?}",
            ours.columns(),
            peer.columns()
        );
        let their_rows = peer.ask(parameters).await?;
        let expected = sorted(&their_rows);
        let difference = found
            .iter()
            .zip_longest(&expected)
            .find(|pair| pair.clone().both().is_none_or(|(a, b)| a != b));
        ensure!(
            difference.is_none(),
            "{} rows against PostgreSQL's {}, first differing in {difference:?}",
            found.len(),
            expected.len()
        );
    }
    Ok(found.len())
}

fn sorted(rows: &[Row]) -> Vec<Vec<Option<Raw<'_>>>> {
    rows.iter().map(|row| (0..row.len()).map(|column| row.get(column)).collect()).sorted().collect()
}
