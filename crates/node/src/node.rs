//! A running node, as its port sees it.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::SystemTime;

use daybook_cluster::{Address, Membership, Network};
use daybook_disk::{Disk, RealDisk};
use daybook_format::ClusterVersion;
use daybook_format::protocol::{Answer, Query};

use crate::NodeError;
use crate::driver::Condition;
use crate::gauge::Gauge;
use crate::log_driver::LogHandle;
use crate::projection_driver::ProjectionHandle;
use crate::report::{NodeState, Process, Report};

/// What the node's port serves from.
pub(crate) struct Node {
    pub membership: Arc<Membership>,
    pub network: Network,
    pub role: Role,
    pub address: Address,
    /// The bytes that are free on its disk, and its size.
    room: Gauge<(u64, u64)>,
    disk: Arc<RealDisk>,
    stopping: AtomicBool,
}

pub(crate) enum Role {
    Log(LogHandle),
    Projection(ProjectionHandle),
}

impl Role {
    pub async fn query(&self, query: Query) -> Option<Answer> {
        match self {
            Self::Log(log) => log.query(query).await,
            Self::Projection(_) => None,
        }
    }
}

impl Node {
    pub fn new(
        membership: Arc<Membership>,
        network: Network,
        role: Role,
        address: Address,
        (data, disk): (PathBuf, Arc<RealDisk>),
    ) -> Self {
        let room = Gauge::start("room", move || {
            rustix::fs::statvfs(&data).map_or((0, 0), |disk| {
                (disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize)
            })
        });
        Self { membership, network, role, address, room, disk, stopping: AtomicBool::new(false) }
    }

    /// Takes up changes to `cluster.toml` and the certificates. One bad file holds up no other.
    pub fn reload(&self) -> Result<(), NodeError> {
        let shown = match &self.role {
            Role::Log(_) => Ok(()),
            Role::Projection(handle) => handle.certificate.reload(),
        };
        self.membership.reload()?;
        shown
    }

    /// Gives up whatever others depend on, so that this node's going costs nobody an error.
    pub async fn wind_down(&self) {
        self.stopping.store(true, Relaxed);
        match &self.role {
            Role::Log(log) => log.hand_over().await,
            Role::Projection(projection) => projection.drain().await,
        }
    }

    /// Before a projection's key is revoked: an error if records of reads stay in its folder.
    pub async fn leave(&self) -> Result<(), String> {
        let Role::Projection(projection) = &self.role else { return Ok(()) };
        self.stopping.store(true, Relaxed);
        projection.leave().await.then_some(()).ok_or_else(|| "it could not write to the log".into())
    }

    pub fn report(&self) -> Report {
        let Condition { mut state, problem, role } = match &self.role {
            Role::Log(log) => log.condition(),
            Role::Projection(projection) => projection.condition(&self.address),
        };
        if state == NodeState::Serving && self.stopping.load(Relaxed) {
            state = NodeState::Recovering;
        }
        let process = self.process();
        if state == NodeState::Serving && process.has_expired_certificate() {
            state = NodeState::Unavailable;
        }
        Report { name: self.membership.me(), state, problem, role, process: Some(process) }
    }

    pub fn process(&self) -> Process {
        let seconds = |time: SystemTime| {
            time.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |since| since.as_secs())
        };
        let (disk_free_bytes, disk_total_bytes) = self.room.latest();
        let (roster, connected) = (self.membership.roster(), self.network.connected());
        let mut unreachable: Vec<_> = roster.node.iter().map(|member| member.name).collect();
        unreachable.retain(|name| *name != self.membership.me() && !connected.contains(name));
        let shown = match &self.role {
            Role::Log(_) => None,
            Role::Projection(handle) => Some(&handle.certificate),
        };
        Process {
            pid: std::process::id(),
            http: format!("http://{}", self.address),
            cluster: self.membership.cluster().to_string(),
            version: env!("CARGO_PKG_VERSION").into(),
            build_version: ClusterVersion::NEWEST.0,
            generation: roster.generation,
            is_stopping: self.stopping.load(Relaxed),
            roster: roster.signature.iter().take(8).map(|byte| format!("{byte:02x}")).collect(),
            has_rival_roster: !self.membership.rivals().is_empty(),
            certificate_expires: seconds(self.membership.credentials().expires),
            clients_certificate_expires: shown.and_then(|it| it.expires()).map(seconds),
            has_unused_clients_certificate: shown.is_some_and(|it| it.has_problem()),
            clock: seconds(SystemTime::now()),
            disk_free_bytes,
            disk_total_bytes,
            stuck_files: self.disk.abandoned(),
            unreachable,
            refusals: self.network.refusals(),
        }
    }
}
