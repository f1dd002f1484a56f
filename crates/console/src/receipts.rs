//! Receipts. This projection answers, then shows the visitor's pass to others, and each of them
//! runs the query for itself before it signs.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use daybook_evidence::receipt::Receipt;
use daybook_session::{Engine, Pass, RowStream};
use daybook_value::{Context, Result, SqlError, SqlState, Type, Value, text};
use serde::{Deserialize, Serialize};

use crate::answers::Question;
use crate::error::Answer;
use crate::logins::Visitor;
use crate::{Console, Surroundings};

/// As `daybook receipt` asks for.
const WANTED_SIGNERS: usize = 3;
/// As `daybook receipt verify` demands. A cluster with one projection gives one.
const LEAST_SIGNERS: usize = 2;

#[derive(Serialize, Deserialize)]
struct Request {
    pass: Pass,
    question: Question,
}

pub async fn receipt<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Visitor(pass): Visitor,
    Json(question): Json<Question>,
) -> Answer<String> {
    if question.zone.is_some() || !question.types.is_empty() {
        Err(SqlError::unsupported("a receipt in a reader's time zone, or with a reader's types"))?;
    }
    let mut request = Request { pass, question };
    let mut receipt = parse(&testify(&console.engine, &request).await?)?;
    request.question.position = Some(receipt.position.to_string());
    let json = serde_json::to_vec(&request).expect("a request always encodes");
    let (peers, mut absences) = (console.surroundings.peers(), Vec::new());
    for peer in &peers {
        if receipt.signatures() == WANTED_SIGNERS {
            break;
        }
        match console.surroundings.ask(peer, json.clone()).await {
            Err(why) => absences.push(format!("{peer}: {why}")),
            Ok(theirs) => match receipt.join(&parse(&theirs)?) {
                Ok(()) => {}
                Err(error) if error.is_of_timing() => {
                    absences.push(format!(
                        "{peer}: the retention horizon, a policy or the version has moved"
                    ));
                }
                Err(dispute) => Err(SqlError::new(SqlState::DATA_CORRUPTED, dispute.to_string())
                    .with_hint("Check those projections with `daybook verify`."))?,
            },
        }
    }
    if receipt.signatures() < LEAST_SIGNERS.min(peers.len() + 1) {
        let message = format!("no other projection would sign ({})", absences.join("; "));
        Err(SqlError::new(SqlState::WAIT_LIMIT, message).with_hint("Try again."))?;
    }
    Ok(serde_json::to_string_pretty(&receipt).expect("a receipt always encodes") + "\n")
}

/// Answers another projection's request to sign. The caller must have proved that it comes from a
/// present member: the pass in it proves nothing against someone who has held a projection's files.
pub async fn cosign(engine: &Engine, json: &[u8]) -> Result<String> {
    let request = serde_json::from_slice(json);
    testify(engine, &request.map_err(|error| SqlError::internal(error.to_string()))?).await
}

fn parse(json: &str) -> Result<Receipt> {
    Receipt::from_json(json).map_err(|error| SqlError::internal(error.to_string()))
}

/// A receipt with this projection's signature.
async fn testify(engine: &Engine, Request { pass, question }: &Request) -> Result<String> {
    let array = Value::Array(question.parameters.iter().cloned().map(Value::from).collect());
    let array = text::to_string(Type::TEXT_ARRAY, &array, &Context::default());
    let call = Question {
        sql: "SELECT daybook.receipt($1, $2, $3)".into(),
        parameters: vec![Some(question.sql.clone()), Some(array), question.position.clone()],
        path: question.path.clone(),
        ..Question::default()
    };
    let only_value = async |mut rows: RowStream| {
        let json = rows.next().await?.and_then(|row| row[0].as_str());
        Ok(json.unwrap_or_default().to_owned())
    };
    call.ask(engine, pass, |rows, _| only_value(rows)).await
}
