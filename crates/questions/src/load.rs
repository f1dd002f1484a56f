//! Writing the year into Daybook, and noting where each change landed.

use std::cell::RefCell;

use anyhow::{Context, Result};
use daybook_client::{Client, Target, position, run};
use futures_util::future::try_join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::wire::copy_in;
use crate::year::{DAYS, Op, Table, Year};
use crate::{peer, questions};

pub const TRANSACTION_ROWS: usize = 100;
const CONNECTIONS: usize = 16;

/// What the questions need to know of a load.
#[derive(Debug, Serialize, Deserialize)]
pub struct Loaded {
    pub prescriptions: u64,
    pub versions: usize,
    /// The last position of each day.
    pub days: Vec<u64>,
}

/// The rows of one table that one kind of change touched on one day.
#[derive(Clone, Default)]
pub struct Round {
    /// In rising order.
    pub numbers: Vec<u64>,
    /// One for each [`TRANSACTION_ROWS`] of `numbers`.
    pub positions: Vec<u64>,
}

impl Round {
    pub fn position_of(&self, number: u64) -> u64 {
        self.positions[self.numbers.partition_point(|&other| other < number) / TRANSACTION_ROWS]
    }
}

/// By day, table and kind of change.
pub type Rounds = Vec<[[Round; Op::ALL.len()]; Table::ALL.len()]>;

/// Both databases must be empty, and the Daybook cluster otherwise idle.
pub async fn load(daybook: &Target, postgres: &Target, prescriptions: u64) -> Result<Loaded> {
    let year = Year { prescriptions };
    let clients = try_join_all((0..CONNECTIONS).map(|_| daybook.connect())).await?;
    // The load is not timed, and a stall on a busy machine would mean starting it again.
    try_join_all(clients.iter().map(|client| run(client, "SET daybook.wait_limit = '10min'")))
        .await?;
    for table in Table::ALL {
        run(
            &clients[0],
            &format!(
                "CREATE TABLE {} ({}, PRIMARY KEY ({}))",
                table.name(),
                table.columns(),
                table.key()
            ),
        )
        .await?;
    }
    for index in ["rx (patient)", "fill (pharmacy, filled)", "fill (filled)"] {
        run(&clients[0], &format!("CREATE INDEX ON {index}")).await?;
    }
    run(&clients[0], questions::CONTROLLED).await?;

    let mut rounds: Rounds = vec![Default::default(); DAYS];
    for (table, number) in Table::ALL
        .into_iter()
        .flat_map(|table| (0..year.numbers(table)).map(move |number| (table, number)))
    {
        for (op, day) in year.days(table, number).into_iter().enumerate() {
            day.into_iter().for_each(|day| rounds[day][table as usize][op].numbers.push(number));
        }
    }
    let mut loaded = Loaded { prescriptions, versions: 0, days: Vec::new() };
    for day in &mut rounds {
        for (table, op) in Table::ALL.into_iter().cartesian_product(Op::ALL) {
            let round = &mut day[table as usize][op as usize];
            round.positions = write_round(&clients, year, table, op, &round.numbers).await?;
            loaded.versions += round.numbers.len();
        }
        let last =
            day.iter().flatten().flat_map(|round| &round.positions).chain(loaded.days.last()).max();
        loaded.days.push(*last.context("the first day is empty")?);
    }
    peer::load(postgres, &clients[0], year, &rounds).await?;
    Ok(loaded)
}

async fn write_round(
    clients: &[Client],
    year: Year,
    table: Table,
    op: Op,
    numbers: &[u64],
) -> Result<Vec<u64>> {
    let transactions = &RefCell::new(numbers.chunks(TRANSACTION_ROWS).enumerate());
    let next = || transactions.borrow_mut().next();
    let writers = clients.iter().map(async |client| {
        let mut landed = Vec::new();
        while let Some((index, numbers)) = next() {
            write(client, year, table, op, numbers).await?;
            landed
                .push((index, position(client).await?.context("the server reported no position")?));
        }
        anyhow::Ok(landed)
    });
    Ok(try_join_all(writers)
        .await?
        .into_iter()
        .flatten()
        .sorted()
        .map(|(_, position)| position)
        .collect())
}

async fn write(client: &Client, year: Year, table: Table, op: Op, numbers: &[u64]) -> Result<()> {
    let picked = || {
        let keys =
            numbers.iter().map(|&number| format!("({})", Year::key(table, number))).join(", ");
        format!("({}) IN (VALUES {keys})", table.key())
    };
    let statement = match op {
        Op::Insert => {
            let rows =
                numbers.iter().map(|&number| year.row(table, number, false) + "\n").collect();
            return copy_in(client, table.name(), [rows]).await;
        }
        Op::Update => format!(
            "BEGIN; SET LOCAL daybook.reason = '{}'; UPDATE {} SET {} WHERE {}; COMMIT",
            peer::REASON,
            table.name(),
            table.correction(),
            picked()
        ),
        Op::Delete => format!("DELETE FROM {} WHERE {}", table.name(), picked()),
    };
    run(client, &statement).await?;
    Ok(())
}
