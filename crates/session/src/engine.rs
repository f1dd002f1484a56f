//! What all the sessions of one projection share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::time::Duration;

use daybook_catalog::{Catalog, CatalogCache, ClusterKey};
use daybook_disk::Disk;
use daybook_format::Space;
use daybook_projection::Projection;
use daybook_proof::NoteKey;
use daybook_query::{Limits, Scratch, ScratchLimits};
use daybook_queue::{Capacity, Queue};
use daybook_read_log::{Folder, ReadLog, Witnesses};
use daybook_value::{Result, Type};
use daybook_write::Writer;
use ring::hmac;

use crate::advisory::AdvisoryLocks;
use crate::caller::Callers;
use crate::counts::Counts;
use crate::holdings::Holdings;
use crate::plans::Sources;
use crate::settings::Settings;
use crate::threads::Threads;
use crate::turnstile::Turnstiles;
use crate::{CancelKey, Stats};

#[derive(Clone, Debug)]
pub struct Options {
    /// Sessions at once, counting those still logging in.
    pub max_connections: usize,
    /// Queries that run on threads of their own at once, and as many writes. Others wait, up to
    /// their wait limit.
    pub max_long_statements: usize,
    /// Memory, cores and time for one statement.
    pub limits: Limits,
    /// For what statements spill to `disk`.
    pub scratch: ScratchLimits,
    /// What open transactions' statements, kept results and writes may take together.
    pub transaction_memory_bytes: usize,
    /// What all sessions' cursors, portals and unread rows may take together.
    pub cursor_memory_bytes: usize,
    /// The same for the texts of their prepared statements and scripts, and their settings.
    pub statement_memory_bytes: usize,
    /// The same for long messages, from their first byte until they have been answered.
    pub message_memory_bytes: usize,
    /// What is kept of small trees and plans. Large ones have as much again.
    pub plan_memory_bytes: usize,
    /// How much of the store's flushed tails open cursors and transactions may keep alive.
    pub pinned_memory_bytes: u64,
    /// The same for its old files, beyond twice the store's size.
    pub pinned_disk_bytes: u64,
    /// An open transaction holds locks and memory, so it may not idle for ever.
    pub max_idle_in_transaction: Duration,
    /// How long a request id is remembered, by the log's clock.
    pub request_id_lifetime: Duration,
    /// Signs receipts. Without it they are refused.
    pub receipt_key: Option<NoteKey>,
    /// What the read log calls this projection.
    pub name: String,
    /// What it calls all of the cluster's projections.
    pub projections: Vec<String>,
    /// The name that clients must ask for. Without one, any will do.
    pub database_name: Option<String>,
    /// Reads wait once this much of the read log has not committed.
    pub read_log_bytes: usize,
    /// How much of it the stores keep. Older records are read from the log.
    pub read_window_bytes: u64,
    /// Where the read log keeps what has not committed, in case the process ends or the power
    /// fails. Without it nothing is kept, and only a role that is set to `strict` waits.
    /// Statements spill there too.
    pub disk: Option<Arc<dyn Disk>>,
    /// A folder in memory that outlasts the process, for the sign that `disk` has lost records.
    pub memory: Option<Arc<dyn Disk>>,
    /// Called before each of the read log's syncs, which it may hold back.
    pub before_sync: fn(),
    /// Changes when the machine starts, and is never 0.
    pub boot: u64,
    /// Changes when `memory` is made anew, as a container's is.
    pub memory_id: u32,
    /// Without them, a strict read waits for its record's commit.
    pub witnesses: Option<Arc<dyn Witnesses>>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            max_connections: 10_000,
            max_long_statements: 256,
            limits: Limits::default(),
            scratch: ScratchLimits::default(),
            transaction_memory_bytes: 2 << 30,
            cursor_memory_bytes: 1 << 30,
            statement_memory_bytes: 1 << 30,
            message_memory_bytes: 1 << 30,
            plan_memory_bytes: 128 << 20,
            pinned_memory_bytes: 2 << 30,
            pinned_disk_bytes: 4 << 30,
            max_idle_in_transaction: Duration::from_secs(3600),
            request_id_lifetime: Duration::from_secs(30 * 86_400),
            receipt_key: None,
            name: String::new(),
            projections: Vec::new(),
            database_name: None,
            read_log_bytes: 64 << 20,
            read_window_bytes: 1 << 30,
            disk: None,
            memory: None,
            before_sync: || {},
            boot: 1,
            memory_id: 0,
            witnesses: None,
        }
    }
}

impl Options {
    /// What `current_database()` gives.
    pub(crate) fn database(&self) -> &str {
        self.database_name.as_deref().unwrap_or("daybook")
    }
}

/// Cloning shares it. Its async methods, and its sessions', need a tokio runtime.
#[derive(Clone)]
pub struct Engine(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub projection: Projection,
    pub options: Options,
    pub key: ClusterKey,
    /// The same on every projection, and unknown to readers of the log.
    pub secret: hmac::Key,
    pub writer: Writer,
    pub catalogs: CatalogCache,
    pub sources: Sources,
    pub descriptions: crate::session::Descriptions,
    pub default_settings: Settings,
    pub callers: Callers,
    pub advisory: AdvisoryLocks,
    pub turnstiles: Turnstiles,
    pub threads: Threads,
    pub queue: Arc<Queue>,
    pub holdings: Holdings,
    pub counts: Counts,
    pub read_log: ReadLog,
    pub scratch: Option<Scratch>,
    /// Whether the last short read's commit point was the position that it had begun at.
    pub is_log_still: AtomicBool,
    /// The newest cluster version that has been read from the store.
    pub seen_version: AtomicU8,
}

impl Engine {
    pub fn new(projection: Projection, cluster_key: [u8; 32], options: Options) -> Self {
        let key = ClusterKey::new(cluster_key);
        let secret =
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &cluster_key), b"daybook sessions");
        let mut default_settings = Settings::default();
        default_settings.fix("max_connections", &options.max_connections.to_string());
        let Options { before_sync, boot, memory_id, .. } = options;
        let memory = options.memory.clone();
        let folder =
            options.disk.clone().map(|disk| Folder { disk, memory, before_sync, boot, memory_id });
        let (name, witnesses) = (options.name.clone(), options.witnesses.clone());
        let read_log = ReadLog::new(name, folder, witnesses, options.read_log_bytes);
        read_log.note_version(&projection.view().latest());
        Self(Arc::new(Shared {
            is_log_still: AtomicBool::new(false),
            seen_version: AtomicU8::new(0),
            writer: Writer::new(projection.clone(), key.clone())
                .with_database(options.database())
                .with_settings(|name, value| Settings::default().set_for_role(name, value)),
            secret: hmac::Key::new(hmac::HMAC_SHA256, secret.as_ref()),
            catalogs: CatalogCache::beside(options.limits.process_memory_bytes),
            sources: Sources::new(options.limits, options.plan_memory_bytes),
            descriptions: Default::default(),
            callers: Callers::default(),
            advisory: AdvisoryLocks::default(),
            turnstiles: Turnstiles::default(),
            threads: Threads::new(options.max_long_statements),
            queue: Arc::new(Queue::new(Capacity {
                cores: options.limits.cores,
                memory_bytes: options.limits.process_memory_bytes as u64,
                role_memory_bytes: options.limits.memory_bytes as u64,
                disk_bytes: options.scratch.bytes,
            })),
            holdings: Holdings::new(&options),
            counts: Counts::default(),
            read_log,
            scratch: options.disk.clone().map(|disk| Scratch::new(disk, options.scratch)),
            projection,
            options,
            key,
            default_settings,
        }))
    }

    /// Asks a session to stop its statement. A commit that is under way is never interrupted.
    pub fn cancel(&self, key: CancelKey) {
        self.0.callers.cancel(key);
    }

    /// The type to tell a client. Drivers look an enum up in today's catalog, so one that has been
    /// dropped is told as text, which has the same bytes.
    pub fn type_to_tell(&self, ty: Type) -> Type {
        let is_dropped = |id| self.0.local_catalog().is_ok_and(|it| it.has_dropped_type(Space(id)));
        match ty.enum_id() {
            Some(id) if is_dropped(id) => {
                if ty.is_array() {
                    Type::TEXT_ARRAY
                } else {
                    Type::Text
                }
            }
            _ => ty,
        }
    }

    pub fn stats(&self) -> Stats {
        let long_statements = self.0.threads.running();
        self.0.counts.stats(
            self.0.callers.count(),
            long_statements,
            self.0.queue.stats(),
            &self.0.read_log,
            self.0.scratch.as_ref(),
        )
    }

    /// Returns once the read log has committed all that it has been given. It needs
    /// [`Engine::housekeep`] to be running, and waits for as long as the log is away.
    pub async fn flush_read_log(&self) {
        self.0.read_log.flush().await;
    }

    pub fn read_log(&self) -> &ReadLog {
        &self.0.read_log
    }

    /// Ends every session, as `pg_terminate_backend()` does.
    pub fn terminate_all(&self) {
        self.0.callers.all().iter().for_each(|caller| caller.terminate());
    }
}

impl Shared {
    /// The newest catalog that this projection has, without waiting. It may be stale.
    pub fn local_catalog(&self) -> Result<Arc<Catalog>> {
        self.catalogs.of(&self.projection.view().latest())
    }
}
