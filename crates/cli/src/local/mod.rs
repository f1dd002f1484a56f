//! A whole cluster on this machine, with each node a child of this process.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use daybook_cluster::{ADMIN_ROLE, Config, Home, KeyFile, Peer};
use daybook_node::advice::advise;
use daybook_node::report::NodeState;
use daybook_node::{Founder, HeldHome, NodeError, Survey, process};
use futures_util::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use crate::common::say;

mod layout;

pub use layout::{LocalArgs, shared_settings};

const POLL_GAP: Duration = Duration::from_millis(25);
/// How long "ready" is held back for the slowest nodes, once the cluster works without them.
const STRAGGLER_WAIT: Duration = Duration::from_secs(15);
const ADVICE_GAP: Duration = Duration::from_secs(10);
/// A node that has not stopped this long after being asked is killed.
const STOP_LIMIT: Duration = Duration::from_secs(8);
const PREDECESSOR_WAIT: Duration = Duration::from_secs(2);

pub struct LocalCluster {
    pub home: Home,
    pub config: Config,
    /// Those not yet seen to have ended.
    children: BTreeMap<Peer, Child>,
    _held: HeldHome,
}

/// Refuses if a node answers from another folder, as the original of a copy does.
async fn survey_own(home: &Home, config: &Config) -> anyhow::Result<Survey> {
    let deadline = Instant::now() + PREDECESSOR_WAIT;
    let is_held = |name| {
        let folder = File::open(home.data_folder(name));
        folder.is_ok_and(|it| matches!(it.try_lock(), Err(TryLockError::WouldBlock)))
    };
    loop {
        let survey = Survey::take(config.cluster, &config.roster).await;
        let other = survey.nodes.iter().find(|it| it.process.is_some() && !is_held(it.name));
        match other {
            None => return Ok(survey),
            // It may have ended since it answered.
            Some(_) if Instant::now() < deadline => sleep(POLL_GAP).await,
            Some(other) => bail!(
                "{} already runs from another folder than {}, so this one may be a copy of a \
                 running cluster's. To make a separate cluster, use `daybook backup` and \
                 `daybook restore`",
                other.name,
                home.folder().display()
            ),
        }
    }
}

impl LocalCluster {
    /// Starts the cluster, runs `body` once it is ready, and stops it when `body` ends or a
    /// signal arrives.
    pub async fn run(
        args: &LocalArgs,
        body: impl AsyncFnOnce(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let signalled = process::stop_signal(false)?;
        process::raise_open_file_limit();
        let home = Home::in_folder(&args.dir)?;
        let _held = hold(&home).await?;
        let config = args.open(&_held).await?;
        let mut cluster = Self { home, config, children: BTreeMap::new(), _held };
        let life = async {
            cluster.start_all().await?;
            cluster.await_ready().await?;
            body(&mut cluster).await
        };
        let outcome = tokio::select! {
            biased;
            () = signalled => Ok(()),
            outcome = life => outcome,
        };
        cluster.stop().await;
        outcome
    }

    pub async fn survey(&self) -> Survey {
        Survey::take(self.config.cluster, &self.config.roster).await
    }

    async fn start_all(&mut self) -> anyhow::Result<()> {
        for node in survey_own(&self.home, &self.config).await?.nodes {
            match node.process {
                Some(process) => say!("{} already runs, as process {}", node.name, process.pid),
                None => self.start(node.name)?,
            }
        }
        Ok(())
    }

    pub fn start(&mut self, name: Peer) -> anyhow::Result<()> {
        let path = self.output_path(name);
        fs::create_dir_all(path.parent().expect("it is in a folder"))?;
        let output = File::options().create(true).append(true).open(&path);
        let output = output.with_context(|| format!("cannot write {}", path.display()))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("node").arg("--config").arg(self.home.config_path());
        command.args(["--name", &name.to_string()]);
        command.args(["--supervisor", &std::process::id().to_string()]);
        command.env_remove("DAYBOOK_LISTEN");
        if std::env::var_os("DAYBOOK_THREADS").is_none() {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            let share = (cores / self.config.roster.projections().count()).max(1);
            command.args(["--threads", &share.to_string()]);
        }
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output).kill_on_drop(true);
        self.children
            .insert(name, command.spawn().with_context(|| format!("cannot start {name}"))?);
        Ok(())
    }

    /// Ends a node as a crash would.
    pub async fn kill(&mut self, name: Peer) -> anyhow::Result<()> {
        let mut child = self.children.remove(&name).context("another process started that node")?;
        Ok(child.kill().await?)
    }

    /// Waits until writes and reads work.
    pub async fn await_ready(&mut self) -> anyhow::Result<()> {
        let (started, mut advised) = (Instant::now(), Instant::now());
        loop {
            let survey = self.survey().await;
            let awaited = |name: &Peer| {
                survey.node(*name).is_none_or(|node| {
                    !matches!(node.state, NodeState::Serving | NodeState::Failed)
                        || node.log().is_some_and(|log| log.doubted_witness)
                })
            };
            let settled = !self.children.keys().any(awaited);
            if survey.takes_writes() && (settled || started.elapsed() > STRAGGLER_WAIT) {
                return Ok(());
            }
            if advised.elapsed() > ADVICE_GAP {
                advised = Instant::now();
                crate::status::tell(&advise(&survey, self.config.roster.generation));
            }
            if let Ok(ended) = timeout(POLL_GAP, self.report_next_end()).await {
                ended?;
                ensure!(self.can_serve(&survey), "too few nodes are left for the cluster to start");
            }
        }
    }

    fn can_serve(&self, survey: &Survey) -> bool {
        let running = |logs: bool| {
            let nodes = survey.nodes.iter().filter(|node| node.name.is_log() == logs);
            nodes.filter(|n| self.children.contains_key(&n.name) || n.is_serving()).count()
        };
        running(true) > survey.logs().count() / 2 && running(false) > 0
    }

    /// Prints the line that starts with "ready", and how to connect.
    pub async fn announce(&self) {
        let survey = &self.survey().await;
        let logs = survey.logs().count();
        let count = |n: usize, what: &str| format!("{n} {what}{}", if n == 1 { "" } else { "s" });
        let (replicas, projections) =
            (count(logs, "log replica"), count(survey.nodes.len() - logs, "projection"));
        let (url, config) = (self.home.admin_url_path(), self.home.config_path().display());
        say!("ready: {replicas} and {projections} in {}", self.home.folder().display());
        say!("  connect:  daybook sql --config {config} 'SELECT 1'");
        say!("  or:       give any PostgreSQL driver the URL in {}", url.display());
        say!("  console:  {}", self.console());
        say!("  status:   daybook status --config {config}");
        say!("  stop:     Ctrl-C");
        if let Some(caution) = daybook_node::advice::caution(survey) {
            say!("{caution}");
        }
        if !survey.is_whole() {
            crate::status::tell(&advise(survey, self.config.roster.generation));
        }
    }

    /// The web console's address, and how to log in there.
    pub fn console(&self) -> String {
        let address = &self.config.layout().projections[0];
        let password = self.home.key_path(Peer::Operator, KeyFile::AdminPassword);
        format!("https://{address}/ as {ADMIN_ROLE}, with the password in {}", password.display())
    }

    /// Reports each node that ends. Fails once all have.
    pub async fn watch(&mut self) -> anyhow::Result<()> {
        loop {
            self.report_next_end().await?;
        }
    }

    async fn report_next_end(&mut self) -> anyhow::Result<()> {
        let Some((name, status)) = self.next_end().await else {
            return std::future::pending().await;
        };
        if status.success() {
            say!("{name} stopped");
        } else {
            let path = self.output_path(name);
            let output = fs::read_to_string(&path).unwrap_or_default();
            let reason = output.lines().last().and_then(|line| line.strip_prefix("error: "));
            let reason = reason.map_or_else(|| format!("see {}", path.display()), String::from);
            say!("{name} died ({status}): {reason}");
        }
        ensure!(!self.children.is_empty(), "every node that was started has ended");
        Ok(())
    }

    async fn next_end(&mut self) -> Option<(Peer, ExitStatus)> {
        if self.children.is_empty() {
            return None;
        }
        let ends = self.children.iter_mut().map(|(&name, child)| {
            Box::pin(async move { (name, child.wait().await.expect("it is this process's child")) })
        });
        let (name, status) = select_all(ends).await.0;
        self.children.remove(&name);
        Some((name, status))
    }

    /// Projections stop first, since their clients' last writes need the log.
    async fn stop(&mut self) {
        for logs in [false, true] {
            let children = self.children.iter_mut().filter(|(name, _)| name.is_log() == logs);
            join_all(children.map(|(_, child)| stop_child(child))).await;
        }
    }

    fn output_path(&self, name: Peer) -> PathBuf {
        self.home.folder().join(format!("output/{name}.log"))
    }
}

async fn stop_child(child: &mut Child) {
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
        // SIGCONT lets a paused node act on the request.
        _ = kill_process(pid, Signal::TERM).and_then(|()| kill_process(pid, Signal::CONT));
    }
    if timeout(STOP_LIMIT, child.wait()).await.is_err() {
        _ = child.kill().await;
    }
}

async fn hold(home: &Home) -> Result<HeldHome, NodeError> {
    let deadline = Instant::now() + PREDECESSOR_WAIT;
    loop {
        match HeldHome::take(home, Founder::Up) {
            Err(NodeError::Held(_)) if Instant::now() < deadline => sleep(POLL_GAP).await,
            taken => return taken,
        }
    }
}
