//! A download. It is made whole before it is sent, so that a failure never looks like a short file.

use axum::http::header;
use axum::response::{IntoResponse, Response};
use daybook_files::Column;
use daybook_files::export::{Csv, Sink, csv_line};
use daybook_value::{Result, SqlError, Value};

const MAX_BYTES: usize = 64 << 20;

pub struct CsvFile<'a>(Csv<'a, Vec<u8>>);

impl<'a> CsvFile<'a> {
    pub fn new(columns: &'a [Column]) -> Self {
        // Spreadsheets take a file without a byte order mark to be in a local encoding.
        Self(Csv::new(Vec::from("\u{feff}"), columns, true).expect("memory takes any write"))
    }

    pub fn push(&mut self, row: &[Value]) -> Result<()> {
        self.0.row(row).expect("memory takes any write");
        self.check_size()
    }

    /// For columns whose values are of any type.
    pub fn push_texts(&mut self, row: &[Option<&str>]) -> Result<()> {
        csv_line(&mut self.0.out, row.iter().copied(), true).expect("memory takes any write");
        self.check_size()
    }

    fn check_size(&self) -> Result<()> {
        if self.0.out.len() > MAX_BYTES {
            let message = format!("a download may take at most {} MiB", MAX_BYTES >> 20);
            return Err(SqlError::limit(message).with_hint("`daybook export` has no limit."));
        }
        Ok(())
    }

    pub fn finish(self) -> Response {
        ([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], self.0.out).into_response()
    }
}
