//! The COPY statements. `daybook_copy` has their formats.
//!
//! The data of `COPY ... FROM` is kept whole until it has all come. One transaction is one entry,
//! so it is bounded anyway, and it is needed again if the transaction must run again.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use daybook_catalog::{Catalog, SearchPath};
use daybook_copy::{CopyEncoder, CopyOptions, Decoder, Format, unpack};
use daybook_format::probe::planted;
use daybook_memory::Held;
use daybook_query::ast::{Ident, ObjectName};
use daybook_runtime::timeout;
use daybook_value::interrupt::Interrupt;
use daybook_value::{Result, SqlError, SqlState, Value};
use daybook_write::{Execution, Loader};

use crate::caller::Caller;
use crate::description::stale;
use crate::errors::is_transient;
use crate::host::HostNames;
use crate::job::Job;
use crate::plans::to_columns;
use crate::pool::Share;
use crate::statement::Action;
use crate::transaction::Binding;
use crate::{Call, Column, RowStream, Statement};

/// The most data that one `COPY ... FROM` takes.
pub const MAX_COPY_BYTES: usize = 128 << 20;

/// From this much data, sorting its keys first pays.
const BULK_BYTES: usize = 64 << 10;

/// Each thread reads about this much at a time.
const PIECE_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub(crate) struct CopyFrom {
    pub table: Vec<String>,
    /// None stand for all.
    pub columns: Vec<String>,
    pub options: CopyOptions,
}

/// A `COPY ... FROM` that has invited its data.
#[derive(Debug)]
pub(crate) struct Invited {
    statement: Arc<CopyFrom>,
    /// The columns that the data is for.
    binding: Binding,
    width: usize,
    /// The one in effect when it was invited.
    path: SearchPath,
    /// Its client may encode it by types that the table no longer has.
    has_stale_types: bool,
}

impl Deref for Invited {
    type Target = CopyFrom;

    fn deref(&self) -> &CopyFrom {
        &self.statement
    }
}

impl Invited {
    pub fn with_stale_types(self, has_stale_types: bool) -> Self {
        Self { has_stale_types, ..self }
    }

    /// Refuses if the data would now go to other columns, or be read as other types.
    pub fn loader(&self, catalog: &Arc<Catalog>, committed: &Catalog) -> Result<Loader> {
        if self.has_stale_types {
            return Err(stale("A prepared query was told of other columns of this table.")
                .with_hint(
                    "Close that statement, or reconnect. In asyncpg, call reload_schema_state().",
                ));
        }
        let is_kept =
            |it: &Loader| self.binding.is_kept_by(&Binding::of_rows(it.target(), committed));
        let loader = match self.statement.loader(catalog, &self.path) {
            Err(error) if crate::errors::is_transient(&error) => return Err(error),
            loader => loader.ok(),
        };
        loader.filter(|it| is_kept(it) || planted("sql-copy-across-schema-change")).ok_or_else(
            || {
                let table = self.statement.table.join(".");
                let message =
                    format!("could not serialize access: \"{table}\" was altered during COPY");
                SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
                    .with_hint("Nothing was written. Run the transaction again.")
            },
        )
    }
}

impl CopyFrom {
    /// `committed` is `catalog` without the transaction's own changes.
    pub fn invite(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        committed: &Catalog,
        job: &Job,
    ) -> Result<Invited> {
        let path = job.path(catalog, catalog);
        let loader = self.loader(catalog, &path)?;
        let binding = Binding::of_rows(loader.target(), committed);
        Ok(Invited {
            statement: Arc::clone(self),
            binding,
            width: loader.columns().len(),
            path,
            has_stale_types: false,
        })
    }

    /// For data that will only be compared with the first try's.
    pub fn invite_repeat(self: &Arc<Self>) -> Invited {
        Invited {
            statement: Arc::clone(self),
            binding: Binding::default(),
            width: self.columns.len(),
            path: SearchPath::from_iter([]),
            has_stale_types: false,
        }
    }

    fn loader(&self, catalog: &Arc<Catalog>, path: &SearchPath) -> Result<Loader> {
        let quoted = |names: &[String]| -> Vec<_> {
            names.iter().map(|name| Ident::with_quote('"', name)).collect()
        };
        let table = ObjectName::from(quoted(&self.table));
        Loader::new(&table, &quoted(&self.columns), catalog, &HostNames(path.clone()))
    }

    /// Inserts every row of `data`, and counts them. An error names the line that caused it.
    pub fn load(&self, data: &[u8], loader: &Loader, run: &mut Execution<'_>) -> Result<u64> {
        let columns = to_columns(loader.columns());
        // The way back costs a copy of the earlier writes' keys.
        if data.len() >= BULK_BYTES.max(run.txn.written_bytes()) {
            let before = run.txn.savepoint();
            match self.load_in_bulk(data, &columns, loader, run) {
                // Only row by row is the first error found, and its line.
                Err(error) if !is_transient(&error) => run.txn.roll_back_to(&before),
                outcome => return outcome,
            }
        }
        let mut decoder = Decoder::new(data, &self.options, &columns, run.context.settings)?;
        let (mut refusal, mut is_read) = (decoder.read_header().err(), false);
        let rows = std::iter::from_fn(|| {
            let row = if refusal.is_none() { decoder.next_row() } else { Ok(None) };
            is_read = matches!(row, Ok(None));
            row.map_err(|error| refusal = Some(error)).ok()?
        });
        let loaded = loader.load(run, rows);
        // Foreign keys are checked at the end, when no line is to blame.
        let is_about_line = refusal.is_some() || !is_read;
        refusal.map_or(loaded, Err).map_err(|error| {
            let table = self.table.join(".");
            match is_about_line {
                true => error.with_context(format!("COPY {table}, {}", decoder.place())),
                false => error.with_context(format!("COPY {table}")),
            }
        })
    }

    fn load_in_bulk(
        &self,
        data: &[u8],
        columns: &[Column],
        loader: &Loader,
        run: &mut Execution<'_>,
    ) -> Result<u64> {
        let piece_bytes = if loader.takes_pieces() { PIECE_BYTES } else { data.len() };
        let mut decoders =
            Decoder::in_pieces(data, piece_bytes, &self.options, columns, run.context.settings)?;
        decoders[0].read_header()?;
        let pieces = decoders
            .into_iter()
            .map(|mut decoder| std::iter::from_fn(move || decoder.next_row().transpose()));
        loader.load_in_bulk(run, pieces.collect())
    }
}

/// Names the way round, if a `COPY` has passed a limit.
pub(crate) fn advise_parts(error: SqlError) -> SqlError {
    if error.code != SqlState::PROGRAM_LIMIT_EXCEEDED {
        return error;
    }
    error.with_hint("Nothing was loaded. `daybook import` loads a CSV file or a dump in parts.")
}

/// A `COPY ... FROM` that waits for its data.
pub struct CopyIn {
    copy: Arc<Invited>,
    data: Vec<u8>,
    /// Covers `data`, within the second figure.
    memory: (Held, usize),
    share: Share,
    caller: Arc<Caller>,
    /// The statement's time includes the wait for its data.
    clock: Arc<Interrupt>,
}

impl CopyIn {
    /// `job` is that of the `COPY` statement.
    pub(crate) fn new(copy: Invited, job: Job) -> Self {
        let clock = job.caller.interrupt(None, Duration::ZERO);
        // A client may be as slow as it likes, so the server limits only its silence.
        clock.start_clock(job.settings.statement_timeout, Duration::MAX);
        Self {
            copy: Arc::new(copy),
            data: Vec::new(),
            memory: (Held::default(), job.shared().options.limits.process_memory_bytes),
            share: Share::default(),
            caller: job.caller,
            clock,
        }
    }

    pub fn is_binary(&self) -> bool {
        self.copy.options.format == Format::Binary
    }

    /// The number of columns.
    pub fn width(&self) -> usize {
        self.copy.width
    }

    /// Takes the next bytes, which may end anywhere.
    pub fn push(&mut self, bytes: &[u8]) -> Result<()> {
        if self.data.len() + bytes.len() > MAX_COPY_BYTES {
            let message = format!("one COPY takes at most {} MiB", MAX_COPY_BYTES >> 20);
            return Err(advise_parts(SqlError::limit(message)));
        }
        self.clock.check()?;
        self.caller.cover_copy(&mut self.share, self.data.len() + bytes.len())?;
        self.memory.0.cover(self.data.len() + bytes.len(), self.memory.1)?;
        self.data.extend_from_slice(bytes);
        Ok(())
    }

    /// Waits for more data, unless the statement must end first.
    pub async fn in_time<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        let limit = self.caller.engine.0.options.limits.time;
        let waited = self.caller.in_time(&self.clock, timeout(limit, wait)).await?;
        waited.map_err(|_| SqlError::limit(format!("no COPY data came for {limit:?}")))
    }

    /// The call that loads the data.
    pub fn finish(self) -> Call {
        let action = Action::Load { copy: self.copy, data: self.data };
        Call::new(Statement::new(action, Vec::new(), Ok(None)), Vec::new())
    }
}

/// A `COPY ... TO` whose query has started.
pub struct CopyOut {
    rows: RowStream,
    pub encoder: CopyEncoder,
    packed: Vec<u8>,
}

impl CopyOut {
    pub(crate) fn new(rows: RowStream, encoder: CopyEncoder) -> Self {
        Self { rows, encoder, packed: Vec::new() }
    }

    /// See [`RowStream::notices`].
    pub fn notices(&self) -> &[crate::Notice] {
        &self.rows.notices
    }

    /// The number of columns.
    pub fn width(&self) -> usize {
        self.rows.layout().columns.len()
    }

    /// See [`RowStream::permit`].
    pub fn permit(&self) -> Option<&crate::Permit> {
        self.rows.permit()
    }

    /// See [`RowStream::overdue`].
    pub async fn overdue(&mut self) -> SqlError {
        self.rows.overdue().await
    }

    /// The next few rows, encoded. After an error, call [`crate::Session::abort`].
    pub async fn next(&mut self) -> Result<Option<impl Iterator<Item = &[u8]>>> {
        let is_packed = self.rows.is_packed;
        let Some(row) = self.rows.next().await? else { return Ok(None) };
        if let ([Value::Bytes(packed)], true) = (row, is_packed) {
            return Ok(Some(unpack(packed)));
        }
        self.packed.clear();
        self.encoder.pack(row, &mut self.packed);
        Ok(Some(unpack(&self.packed)))
    }
}
