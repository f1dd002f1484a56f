//! Starts real clusters on free ports, and cleans up after them.
//!
//! ```ignore
//! let cluster = Cluster::up(3, 2).await;
//! cluster.sql("proj1", "CREATE TABLE t (k INTEGER PRIMARY KEY)").await;
//! cluster.signal("log1", Signal::KILL).await;
//! ```

use std::fs::{self, File};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::time::{Duration, Instant};

use daybook_client::{Client, Rows, Target};
use daybook_cluster::{Config, Home};
use daybook_node::Survey;
use daybook_node::report::{NodeState, Report};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
pub use rustix::process::Signal;
use rustix::process::{Pid, PidfdFlags, kill_process, pidfd_open};
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::process::{Child, Command};

mod ledger;

pub use ledger::{Ledger, Record};

/// Only so that a broken test ends. No test is about how long anything takes.
const PATIENCE: Duration = Duration::from_secs(120);

/// Polls until `check` gives a value.
pub async fn until<T>(what: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(value) = check().await {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        tokio::time::sleep(Duration::from_millis(25)).await;
    }
}

/// A folder, 200 ports, and the processes started on them.
pub struct Cluster {
    pub base_port: u16,
    /// Dropped, and so killed, before the folders.
    children: Vec<Child>,
    scratch: TempDir,
    markers: TempDir,
    _ports: UnixListener,
}

impl Cluster {
    /// With nothing created or running yet.
    pub fn empty() -> Self {
        let (base_port, _ports) = reserve_ports();
        let markers = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let scratch = tempfile::tempdir().unwrap();
        Self { base_port, children: Vec::new(), scratch, markers, _ports }
    }

    /// Runs `daybook up`, and waits until it is ready.
    pub async fn up(logs: usize, projections: usize) -> Self {
        let mut cluster = Self::empty();
        let port = cluster.base_port;
        cluster
            .start_up(&format!("--logs {logs} --projections {projections} --base-port {port}"))
            .await;
        cluster
    }

    /// For a stored cluster. Other tests' copies look for their original at the stored ports, and
    /// would take this one for it.
    pub fn avoid_configured_ports(&mut self) {
        let (layout, mut passed_over) = (self.config().layout(), Vec::new());
        while layout.addresses().any(|it| self.ports().contains(&it.port())) {
            let (base_port, claim) = reserve_ports();
            self.base_port = base_port;
            passed_over.push(std::mem::replace(&mut self._ports, claim));
        }
    }

    fn ports(&self) -> Range<u16> {
        self.base_port..self.base_port + 200
    }

    /// Commands run here, so the cluster is in its default place.
    pub fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    pub fn dir(&self) -> PathBuf {
        self.scratch().join("daybook-data")
    }

    pub fn home(&self) -> Home {
        Home::in_folder(&self.dir()).unwrap()
    }

    pub fn config(&self) -> Config {
        self.home().config().unwrap()
    }

    /// The binary, with `words` as its first arguments.
    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_daybook"));
        command.args(words.split_whitespace()).current_dir(self.scratch()).kill_on_drop(true);
        command.env_remove("DAYBOOK_CONFIG").env_remove("DAYBOOK_URL");
        command.env("DAYBOOK_MARKER_DIR", self.markers.path()).env("DAYBOOK_THREADS", "2");
        command.stdin(Stdio::null());
        command
    }

    /// Runs a command that must succeed, and returns its standard output.
    pub async fn run(&self, words: &str) -> String {
        let Output { status, stdout, stderr } = self.output(words).await;
        let stdout = String::from_utf8(stdout).unwrap();
        assert!(status.success(), "`{words}`: {stdout}{}", String::from_utf8_lossy(&stderr));
        stdout
    }

    /// Runs a command that must fail with these words.
    pub async fn expect_refusal(&self, words: &str, reason: &str) {
        let Output { status, stderr, .. } = self.output(words).await;
        let stderr = String::from_utf8_lossy(&stderr);
        assert!(!status.success() && stderr.contains(reason), "`{words}`: {status}: {stderr}");
    }

    async fn output(&self, words: &str) -> Output {
        tokio::time::timeout(PATIENCE, self.command(words).output()).await.expect(words).unwrap()
    }

    /// Starts a command in the background, and returns the file that takes its output.
    pub fn spawn(&mut self, words: &str) -> PathBuf {
        let path = self.scratch().join(format!("spawned-{}.log", self.children.len()));
        let file = File::create(&path).unwrap();
        let child = self.command(words).stdout(file.try_clone().unwrap()).stderr(file).spawn();
        self.children.push(child.unwrap());
        path
    }

    /// The process that [`Cluster::spawn`] started last.
    pub fn last_spawned(&mut self) -> &mut Child {
        self.children.last_mut().unwrap()
    }

    /// Runs `up` until it is ready, and returns the file that takes its output.
    pub async fn start_up(&mut self, flags: &str) -> PathBuf {
        let path = self.spawn(&format!("up {flags}"));
        until("`up` to be ready", async || {
            let output = fs::read_to_string(&path).unwrap();
            assert!(self.last_spawned().try_wait().unwrap().is_none(), "`up` ended: {output}");
            output.lines().any(|line| line.starts_with("ready")).then_some(())
        })
        .await;
        path
    }

    /// Starts one node by hand, without waiting for it.
    pub fn start(&mut self, name: &str) {
        self.spawn(&format!("node --name {name}"));
    }

    pub async fn survey(&self) -> Survey {
        let config = self.config();
        Survey::take(config.cluster, &config.roster).await
    }

    pub async fn await_state(&self, name: &str, state: NodeState) -> Report {
        until(&format!("{name} to be {state:?}"), async || {
            self.survey().await.node(name.parse().unwrap()).filter(|n| n.state == state).cloned()
        })
        .await
    }

    pub async fn await_whole(&self) {
        until("every node to serve", async || self.survey().await.is_whole().then_some(())).await;
    }

    pub async fn counter(&self, node: &str, metric: &str) -> u64 {
        let address = self.config().member(node.parse().unwrap()).unwrap().address.clone();
        let page = daybook_node::survey::get(&address, "/metrics").await.unwrap();
        let mut lines = str::from_utf8(&page).unwrap().lines();
        lines.find_map(|line| line.strip_prefix(metric)?.trim().parse().ok()).unwrap()
    }

    pub async fn leader(&self) -> String {
        until("a leader", async || self.survey().await.leader()).await.to_string()
    }

    pub async fn pid(&self, name: &str) -> Pid {
        let answer = async || self.survey().await.node(name.parse().unwrap())?.process.clone();
        Pid::from_raw(until(&format!("{name} to answer"), answer).await.pid as i32).unwrap()
    }

    /// Sends a signal that ends a node, and waits until it has ended.
    pub async fn signal(&self, name: &str, signal: Signal) {
        end_all(&[self.pid(name).await], signal).await;
    }

    /// SIGKILL to every node and to `up`, all at once.
    pub async fn kill_everything(&mut self) {
        self.kill_the_rest(&[]).await;
    }

    /// The same, where the nodes in `ended` have been killed already.
    pub async fn kill_the_rest(&mut self, ended: &[&str]) {
        let mut pids = Vec::new();
        let config = self.config();
        let names = config.roster.node.iter().map(|member| member.name.to_string());
        for name in names.filter(|name| !ended.contains(&name.as_str())) {
            pids.push(self.pid(&name).await);
        }
        end_all(&pids, Signal::KILL).await;
        for child in &mut self.children {
            _ = child.kill().await;
        }
    }

    /// Forgets what the machine's memory held, as a reboot would.
    pub fn lose_markers(&mut self) {
        self.markers = tempfile::tempdir_in(self.markers.path().parent().unwrap()).unwrap();
    }

    /// The administrator's way to these projections, in this order.
    pub fn target(&self, names: &[&str]) -> Target {
        let config = self.config();
        let address = |name: &&str| config.member(name.parse().unwrap()).unwrap().address.clone();
        let hosts: Vec<_> = names.iter().map(address).collect();
        self.home().admin_url(&hosts).unwrap().parse().unwrap()
    }

    pub async fn connect(&self, name: &str) -> Client {
        self.target(&[name]).connect().await.unwrap()
    }

    /// Runs SQL that must succeed, and returns its last result.
    pub async fn sql(&self, name: &str, sql: &str) -> Rows {
        let results = daybook_client::run(&self.connect(name).await, sql).await;
        results.unwrap_or_else(|error| panic!("{sql}: {error}")).pop().unwrap()
    }

    /// Everything that `up` and the nodes have printed, by file.
    pub fn printed(&self) -> Vec<(PathBuf, String)> {
        let folders = [self.scratch().into(), self.dir().join("output")];
        let files =
            folders.into_iter().flat_map(fs::read_dir).flatten().flatten().map(|e| e.path());
        let files = files.filter(|path| path.extension().is_some_and(|ending| ending == "log"));
        files.filter_map(|path| Some((path.clone(), fs::read_to_string(path).ok()?))).collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for child in &mut self.children {
            _ = child.start_kill();
        }
        if std::thread::panicking() {
            for (path, text) in self.printed() {
                eprintln!("--- {}\n{text}", path.display());
            }
        }
        // Nodes die with their `up`, and must not write into a folder that is being removed.
        let deadline = Instant::now() + Duration::from_secs(5);
        while !self.ports().all(is_free) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

/// Waits for the processes themselves, since a node closes its port before it unlocks its folder.
pub async fn end_all(pids: &[Pid], signal: Signal) {
    let watch = |&pid| pidfd_open(pid, PidfdFlags::empty()).unwrap();
    let processes: Vec<_> = pids.iter().map(watch).collect();
    pids.iter().for_each(|&pid| kill_process(pid, signal).unwrap());
    for process in processes {
        let mut ending = [PollFd::new(&process, PollFlags::IN)];
        let ended = async || (poll(&mut ending, Some(&Timespec::default())) == Ok(1)).then_some(());
        until("a node to end", ended).await;
    }
}

/// Never listens: a child that another test is starting would hold the port until its `exec`.
fn is_free(port: u16) -> bool {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], port).into()).is_ok()
}

/// Finds 200 free ports below those that the system hands out. The socket's name keeps other
/// tests off them until it is dropped: `tests/common/servers.py` claims ports in the same way.
fn reserve_ports() -> (u16, UnixListener) {
    let reserve = |base: u16| {
        let name = SocketAddr::from_abstract_name(format!("daybook-repro-{base}")).unwrap();
        let claim = UnixListener::bind_addr(&name).ok()?;
        (base..base + 200).all(is_free).then_some((base, claim))
    };
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(reserved) = (10_000..32_000).step_by(200).find_map(reserve) {
            return reserved;
        }
        assert!(Instant::now() < deadline, "gave up waiting for free ports");
        std::thread::sleep(Duration::from_millis(100));
    }
}
