//! The same history in PostgreSQL: one row for each version, in the order written, with the
//! position that ended it. Only positions and times come from Daybook.

use std::collections::HashMap;
use std::fmt::Write;

use anyhow::{Context, Result};
use daybook_client::{Client, Target, run};
use futures_util::future::try_join_all;
use itertools::Itertools;

use crate::load::{Rounds, TRANSACTION_ROWS};
use crate::questions::CONTROLLED;
use crate::wire::copy_in;
use crate::year::{Op, Table, Year};

/// Given with every correction.
pub const REASON: &str = "entered wrongly";

const INDEXES: [&str; 4] = [
    "rx_history (patient)",
    "fill_history (pharmacy, filled)",
    "fill_history (filled)",
    "fill_history (_position)",
];

pub async fn load(postgres: &Target, daybook: &Client, year: Year, rounds: &Rounds) -> Result<()> {
    let log =
        run(daybook, "SELECT position, time || chr(9) || actor FROM daybook.log WHERE actor <> ''")
            .await?
            .remove(0);
    let stamps = log.rows.into_iter().map(|row| {
        let [position, stamp] =
            row.into_iter().flatten().collect_array().context("an entry has no time")?;
        anyhow::Ok((position.parse()?, stamp))
    });
    let stamps = stamps.collect::<Result<_>>()?;
    try_join_all(Table::ALL.map(|table| load_table(postgres, year, table, rounds, &stamps)))
        .await?;
    try_join_all(INDEXES.map(async |index| {
        anyhow::Ok(run(&postgres.connect().await?, &format!("CREATE INDEX ON {index}")).await?)
    }))
    .await?;
    let client = postgres.connect().await?;
    for statement in [
        "CREATE INDEX ON fill_history (_until) WHERE _until IS NOT NULL",
        "VACUUM (FREEZE, ANALYZE)",
        "CHECKPOINT",
    ] {
        run(&client, statement).await?;
    }
    Ok(())
}

/// `stamps` has each position's time and actor.
async fn load_table(
    postgres: &Target,
    year: Year,
    table: Table,
    rounds: &Rounds,
    stamps: &HashMap<u64, String>,
) -> Result<()> {
    let (client, name) = (postgres.connect().await?, format!("{}_history", table.name()));
    let hidden = "_position BIGINT NOT NULL, _until BIGINT, _time TIMESTAMPTZ, _actor TEXT, _reason TEXT, _op TEXT";
    run(&client, &format!("CREATE TABLE {name} ({}, {hidden})", table.columns())).await?;
    let round_of = |day: usize, op: usize| &rounds[day][table as usize][op];
    let text = (0..rounds.len()).cartesian_product(Op::ALL).map(|(day, op)| {
        let (round, mut text) = (round_of(day, op as usize), String::new());
        for (index, &number) in round.numbers.iter().enumerate() {
            let (position, days) =
                (round.positions[index / TRANSACTION_ROWS], year.days(table, number));
            let next = (op as usize + 1..days.len())
                .find_map(|later| Some(round_of(days[later]?, later).position_of(number)));
            let until = next.map_or("\\N".to_owned(), |until| until.to_string());
            let row =
                year.row(table, number, op != Op::Insert && days[Op::Update as usize].is_some());
            let reason = if op == Op::Update { REASON } else { "\\N" };
            writeln!(
                text,
                "{row}\t{position}\t{until}\t{}\t{reason}\t{}",
                stamps[&position],
                op.name()
            )
            .expect("a string takes any text");
        }
        text
    });
    copy_in(&client, &name, text).await?;
    run(&client, &format!("ALTER TABLE {name} ADD PRIMARY KEY ({}, _position)", table.key()))
        .await?;
    Ok(())
}

/// Views under Daybook's names that show the tables, and their histories, at one position.
pub fn views_at(position: u64, workers: usize) -> String {
    let views = Table::ALL.map(|table| {
        let (name, columns) = (table.name(), table.column_names().join(", "));
        format!(
            "CREATE VIEW {name} AS SELECT {columns} FROM {name}_history
               WHERE _position <= {position} AND (_until IS NULL OR _until > {position}) AND _op <> 'delete';
             CREATE VIEW {name}_versions AS SELECT {columns}, _position,
               CASE WHEN _until <= {position} THEN _until END AS _until, _time, _actor, _reason, _op
               FROM {name}_history WHERE _position <= {position};"
        )
    });
    // By itself PostgreSQL would give tables of this size only about six workers.
    let parallel = ["rx", "fill"]
        .map(|name| format!("ALTER TABLE {name}_history SET (parallel_workers = {workers});"));
    format!(
        "DROP SCHEMA IF EXISTS past CASCADE; CREATE SCHEMA past; SET search_path = past, public; {} {} {CONTROLLED}",
        views.concat(),
        parallel.concat()
    )
}

/// A question in the terms of [`views_at`].
pub fn translate(sql: &str) -> String {
    let sql = sql
        .replace("AS OF POSITION $2", "")
        .replace("AS OF TIME $2", "")
        .replace("diff('fill', $1, $2) WHERE", "diff('fill', $1, $2) d WHERE");
    let sql = sql.replace("diff('fill', $1, $2)", &fill_diff());
    Table::ALL.iter().fold(sql, |sql, table| {
        sql.replace(&format!("history('{}')", table.name()), &format!("{}_versions", table.name()))
    })
}

/// Pairs each key's last version in the span with the version that the span's first change ended.
/// Both come from an index, so this too costs what changed.
fn fill_diff() -> String {
    let of =
        |side: &str| Table::Fill.column_names().map(|column| format!("{side}.{column}")).join(", ");
    let shown = Table::Fill
        .column_names()
        .skip(2)
        .map(|c| format!("CASE WHEN n._op = 'delete' THEN o.{c} ELSE n.{c} END AS {c}"))
        .join(", ");
    format!(
        "(SELECT n.rx_id, n.fill_no, {shown},
            CASE WHEN o.rx_id IS NULL THEN 'insert' WHEN n._op = 'delete' THEN 'delete' ELSE 'update' END AS _op
          FROM fill_history n LEFT JOIN fill_history o ON (o.rx_id, o.fill_no) = (n.rx_id, n.fill_no)
            AND o._position <= $1 AND o._until > $1 AND o._until <= $2 AND o._op <> 'delete'
          WHERE n._position > $1 AND n._position <= $2 AND (n._until IS NULL OR n._until > $2)
            AND CASE WHEN n._op = 'delete' THEN o.rx_id IS NOT NULL ELSE ({}) IS DISTINCT FROM ({}) END)",
        of("n"),
        of("o")
    )
}
