//! The tour. Everything that it prints is the cluster's real answer, and it fails on a wrong one.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use daybook_client::{Client, Rows, Target};
use tokio::time::sleep;

use super::load::{Load, WRITES_PER_SECOND};
use super::{fresh_number, position};
use crate::common::say;
use crate::local::LocalCluster;

/// Between stops, for the reader's sake.
const PAUSE: Duration = Duration::from_millis(700);
const ELECTION_LIMIT: Duration = Duration::from_secs(30);

pub async fn lead(
    cluster: &mut LocalCluster,
    projections: &[Target],
    load: &Load,
) -> anyhow::Result<()> {
    say!("\nPharmacies are now writing about {WRITES_PER_SECOND} transactions a second.");
    let client = projections[0].connect().await?;
    let rx = format!("88-{}", 4400 + fresh_number(&client).await?);
    let written = correct(&client, &rx).await?;
    let question = |position| {
        format!(
            "SELECT rx_id, drug, quantity FROM prescriptions AS OF POSITION {position} WHERE rx_id = '{rx}'"
        )
    };
    ask_everywhere(projections, &question(written)).await?;
    kill_leader(cluster, load).await?;
    meet_refusal(&client, &question(written + 1_000_000_000)).await
}

async fn stop(title: &str) {
    sleep(PAUSE).await;
    say!("\n{title}");
}

/// Prints a statement, runs it, and prints its rows.
async fn show(client: &Client, sql: &str) -> anyhow::Result<Rows> {
    say!("   > {sql}");
    let result = daybook_client::run(client, sql).await?.pop().unwrap_or_default();
    if !result.columns.is_empty() {
        crate::sql::to_columns(&result).lines().for_each(|line| say!("     {line}"));
    }
    Ok(result)
}

async fn write(client: &Client, sql: &str) -> anyhow::Result<u64> {
    show(client, sql).await?;
    let position = position(client).await?;
    say!("     saved at position {position}");
    Ok(position)
}

/// Returns the position of the mistake.
async fn correct(client: &Client, rx: &str) -> anyhow::Result<u64> {
    stop("1. A prescription is written with the wrong dose, and corrected. Both versions stay.")
        .await;
    let insert = format!(
        "INSERT INTO prescriptions VALUES ('{rx}', 7001, 88, 'clinic 88', 'warfarin 50 mg', 30, 0, \
         'active', 'once a day', now())"
    );
    let written = write(client, &insert).await?;
    sleep(PAUSE).await;
    show(client, "BEGIN; SET LOCAL daybook.reason = 'the dose was mistyped'").await?;
    let update = format!("UPDATE prescriptions SET drug = 'warfarin 5 mg' WHERE rx_id = '{rx}'");
    show(client, &update).await?;
    write(client, "COMMIT").await?;
    let history = format!(
        "SELECT _position, _op, _actor, _reason, drug FROM history('prescriptions') WHERE rx_id = '{rx}'"
    );
    ensure!(show(client, &history).await?.count == 2, "the history should have two versions");
    Ok(written)
}

async fn ask_everywhere(projections: &[Target], question: &str) -> anyhow::Result<()> {
    stop("2. An auditor asks what it said before the correction.").await;
    let first = [show(&projections[0].connect().await?, question).await?];
    for target in &projections[1..] {
        let answer = daybook_client::run(&target.connect().await?, question).await?;
        ensure!(answer == first, "two projections disagree: {answer:?} and {first:?}");
    }
    say!("   The same bytes from {0} of {0} projections.", projections.len());
    Ok(())
}

async fn kill_leader(cluster: &mut LocalCluster, load: &Load) -> anyhow::Result<()> {
    stop("3. The log's leader is killed while the pharmacies write.").await;
    if cluster.config.roster.logs().count() == 1 {
        say!("   Skipped: with one log replica, there is no other to take over.");
        return Ok(());
    }
    let old = cluster.survey().await.leader().context("the log has no leader")?;
    load.take_tally();
    cluster.kill(old).await?;
    let killed = Instant::now();
    say!("   SIGKILL to {old}.");
    let new = loop {
        match cluster.survey().await.leader() {
            Some(new) => break new,
            None if killed.elapsed() > ELECTION_LIMIT => bail!("no other replica took over"),
            None => sleep(Duration::from_millis(10)).await,
        }
    };
    sleep(2 * PAUSE).await;
    let tally = load.take_tally();
    say!(
        "   {new} took over. Since the kill: {} writes, {} errors, longest wait {} ms.",
        tally.writes,
        tally.errors,
        tally.longest_wait.as_millis()
    );
    cluster.start(old)?;
    cluster.await_ready().await?;
    say!("   {old} has been started again, and is back in the cluster.");
    Ok(())
}

async fn meet_refusal(client: &Client, question: &str) -> anyhow::Result<()> {
    stop("4. A question that cannot be answered exactly is refused.").await;
    say!("   > {question}");
    match daybook_client::run(client, question).await {
        Err(refusal) if refusal.code() == Some("YD001") => say!("     ERROR: {refusal}"),
        other => bail!("a position beyond the commit point was not refused: {other:?}"),
    }
    Ok(())
}
