//! One node's life: start, serve, and stop in good order.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use daybook_cluster::{Address, ClusterError, Home, Membership, Network, Peer};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{Instant, sleep, timeout};

use crate::log_driver::LogHandle;
use crate::node::{Node, Role};
use crate::projection_driver::ProjectionHandle;
use crate::slice::Slice;
use crate::{NodeError, client_threads, folder, front, marker, process, upgrade};

/// A killed predecessor may take this long to let go of the data folder.
const PREDECESSOR_WAIT: Duration = Duration::from_secs(2);
/// How often `cluster.toml` and the certificates are read again. SIGHUP does so at once.
const RELOAD_GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct Options {
    pub home: Home,
    pub name: Peer,
    pub data: PathBuf,
    /// Where to listen, if not at the address that the others dial.
    pub listen: Option<Address>,
    pub marker_root: PathBuf,
    /// The most threads for a projection's clients and links. By default, one for each core.
    pub threads: Option<NonZeroUsize>,
    /// Whether `up` started this node, and will pass on a Ctrl-C.
    pub supervised: bool,
}

/// Runs a node until it is told to stop, leaves the cluster, or fails.
pub fn run(options: &Options) -> Result<(), NodeError> {
    process::stop_on_panic();
    process::raise_open_file_limit();
    crate::descriptors::grow_table();
    let membership = Membership::load_with(&options.home, options.name, &options.data)?;
    let runtime = client_threads::runtime("network", Slice::Short)?;
    let outcome = runtime.block_on(live(options, membership));
    // Queries may still be running, and nothing depends on their ending.
    runtime.shutdown_background();
    outcome
}

async fn live(options: &Options, membership: Arc<Membership>) -> Result<(), NodeError> {
    let signalled = process::stop_signal(options.supervised)?;
    let hangups = signal(SignalKind::hangup())?;
    let (name, cluster) = (options.name, membership.cluster());
    let member = membership.first_config().member(name)?;
    let (disk, version) = patiently(|| folder::open(&options.data, cluster, name)).await?;
    membership.learn_version(version);
    tokio::spawn(upgrade::keep_label(membership.clone(), disk.clone(), version));

    let (network, events) = Network::start(membership.clone());
    let (role, driver) = match name {
        Peer::Log(id) => {
            let mut folder = marker::folder(&options.marker_root, cluster, member);
            if membership.roster().logs().count() == 1 {
                folder = marker::for_lone(folder, &options.home);
            }
            let marker = patiently(|| marker::MarkerPlace::open(&folder)).await?;
            let (log, driver) =
                LogHandle::start(id, &membership, disk.clone(), marker, &network, events)?;
            (Role::Log(log), driver)
        }
        Peer::Projection(id) => {
            let threads = options.threads.or(std::thread::available_parallelism().ok());
            let threads = threads.map_or(1, usize::from);
            let memory = marker::for_projection(&options.marker_root);
            let (projection, driver) = ProjectionHandle::start(
                id,
                &membership,
                disk.clone(),
                memory,
                threads,
                &network,
                events,
            )?;
            crate::sites::keep_placed(projection.projection.clone(), membership.watch_roster());
            let engine = projection.engine.clone();
            // A crash may have come between applying a version and labelling the folder.
            if let Ok(version) = engine.cluster_version() {
                folder::check_version(&options.data, version)?;
            }
            tokio::spawn(upgrade::follow_log(engine, membership.clone(), network.clone()));
            (Role::Projection(projection), driver)
        }
        Peer::Operator => unreachable!("the roster does not list the operator"),
    };

    let address = options.listen.as_ref().unwrap_or(&member.address);
    let listener = front::listen(address).await;
    let listener =
        listener.map_err(|cause| NodeError::Listen { address: address.clone(), cause })?;
    tracing::info!(%name, %cluster, %address, version = env!("CARGO_PKG_VERSION"), "started");
    let (address, data) = (member.address.clone(), (options.data.clone(), disk));
    let node = Arc::new(Node::new(membership, network, role, address, data));
    tokio::spawn(front::serve(listener, node.clone()));
    tokio::spawn(reload(node.clone(), hangups));

    tokio::select! {
        ended = driver => return ended.expect("a panic in a driver aborts").map(drop),
        () = signalled => tracing::info!("stopping"),
        reason = dismissed(&node.membership) => tracing::warn!(%reason, "stopping"),
    }
    node.wind_down().await;
    if let Role::Projection(handle) = &node.role {
        // So that a restart has little to replay.
        handle.projection.store().flush().map_err(NodeError::Store)?;
    }
    tracing::info!("stopped");
    Ok(())
}

async fn patiently<T>(open: impl Fn() -> Result<T, NodeError>) -> Result<T, NodeError> {
    let deadline = Instant::now() + PREDECESSOR_WAIT;
    loop {
        match open() {
            Err(NodeError::InUse(_)) if Instant::now() < deadline => {}
            outcome => return outcome,
        }
        sleep(Duration::from_millis(20)).await;
    }
}

/// Completes when the roster no longer lists this node's key.
async fn dismissed(membership: &Membership) -> ClusterError {
    let mut rosters = membership.watch_roster();
    loop {
        if let Err(reason) =
            membership.vouch(membership.me(), &membership.credentials().certificate)
        {
            return reason;
        }
        rosters.changed().await.expect("the membership holds the sender");
    }
}

async fn reload(node: Arc<Node>, mut hangups: Signal) {
    let mut reported = None;
    loop {
        _ = timeout(RELOAD_GAP, hangups.recv()).await;
        let node = node.clone();
        let outcome = tokio::task::spawn_blocking(move || node.reload()).await;
        let problem = outcome.ok().and_then(Result::err).map(|error| error.to_string());
        if let Some(problem) = problem.as_ref().filter(|_| problem != reported) {
            tracing::warn!(problem, "carrying on with the files as they were");
        }
        reported = problem;
    }
}
