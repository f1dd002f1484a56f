//! Parameters as text, results as raw bytes, and COPY.

use std::error::Error;
use std::pin::pin;

use anyhow::Result;
use bytes::{Bytes, BytesMut};
use daybook_client::Client;
use daybook_client::postgres::types::{Format, FromSql, IsNull, ToSql, Type, to_sql_checked};
use futures_util::SinkExt;

type Failure = Box<dyn Error + Sync + Send>;

/// A parameter of any type.
#[derive(Debug)]
pub struct AsText<'a>(pub &'a str);

impl ToSql for AsText<'_> {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Failure> {
        out.extend_from_slice(self.0.as_bytes());
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

/// A value of any type, in the binary format.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Raw<'a>(&'a [u8]);

impl<'a> FromSql<'a> for Raw<'a> {
    fn from_sql(_: &Type, raw: &'a [u8]) -> Result<Self, Failure> {
        Ok(Self(raw))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

pub async fn copy_in(
    client: &Client,
    table: &str,
    chunks: impl IntoIterator<Item = String>,
) -> Result<()> {
    let mut sink = pin!(client.copy_in(&format!("COPY {table} FROM STDIN")).await?);
    for chunk in chunks {
        sink.feed(Bytes::from(chunk)).await?;
    }
    sink.finish().await?;
    Ok(())
}
