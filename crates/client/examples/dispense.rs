//! A safe retry and a token read with `tokio-postgres`. [`Target`] only adds TLS.
//!
//! Usage: `dispense WRITER READER REQUEST_ID RX_ID`. Prints the write's position and the fills.

use std::time::Duration;

use daybook_client::{Client, ClientError, Target};
use tokio_postgres::SimpleQueryMessage;
use tokio_postgres::types::Type;

/// Class 08 is a lost connection, and so is an error without a code.
fn is_retried(code: &str) -> bool {
    code.starts_with("08") || ["40001", "40003", "57P01", "57P03", "YD003"].contains(&code)
}

fn next_id(error: &tokio_postgres::Error) -> Option<&str> {
    error.as_db_error().filter(|error| error.code().code() == "YD004")?.detail()
}

async fn dispense(target: &Target, request_id: &str, rx_id: &str) -> Result<i64, ClientError> {
    let mut request_id = request_id.to_owned();
    loop {
        let attempt: Result<i64, ClientError> = async {
            let db = target.connect().await?;
            db.batch_execute("BEGIN").await?;
            let name = "SELECT set_config('daybook.request_id', $1, true)";
            db.query_typed(name, &[(&request_id, Type::TEXT)]).await?;
            let update = "UPDATE rx SET fills = fills + 1 WHERE rx_id = $1";
            db.query_typed(update, &[(&rx_id, Type::TEXT)]).await?;
            let shown = db.simple_query("COMMIT; SHOW daybook.position").await?;
            let position = shown.iter().find_map(|message| match message {
                SimpleQueryMessage::Row(row) => row.get(0)?.parse().ok(),
                _ => None,
            });
            Ok(position.expect("a commit has a position"))
        }
        .await;
        match attempt {
            Err(ClientError::Postgres(ref error)) if let Some(next) = next_id(error) => {
                request_id = next.to_owned();
            }
            Err(error) if error.code().is_none_or(is_retried) => {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            outcome => return outcome,
        }
    }
}

async fn fills(db: &Client, token: i64, rx_id: &str) -> Result<i32, ClientError> {
    let query = "SELECT fills FROM rx AT LEAST POSITION $1 WHERE rx_id = $2";
    Ok(db.query_typed(query, &[(&token, Type::INT8), (&rx_id, Type::TEXT)]).await?[0].get(0))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [writer, reader, request_id, rx_id] = arguments.as_slice() else {
        return Err("usage: dispense WRITER READER REQUEST_ID RX_ID".into());
    };
    let position = dispense(&writer.parse()?, request_id, rx_id).await?;
    let reader = reader.parse::<Target>()?.connect().await?;
    println!("{position}|{}", fills(&reader, position, rx_id).await?);
    Ok(())
}
