//! A running cluster's log, read from whichever replica answers.

use std::collections::VecDeque;
use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use daybook_archive::{ArchiveError, KeyId, Keyring, Log, blocking};
use daybook_cluster::{Config, Home, KeyFile, Membership, Peer};
use daybook_format::protocol::cut::{Cut, LoggedCut};
use daybook_format::protocol::{Answer, Claim, Query, Stretch};
use daybook_format::{ClusterId, ClusterVersion, Hash, Header, Kind, Position};
use daybook_node::{Control, ControlError, Survey};
use daybook_proof::{EntriesError, Evidence, Heard, Inquiry, Kept, Name, PublicKeys};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::runtime::Runtime;

use crate::keys::backup_keys;
use crate::rotation::{Named, may_be_restored};
use crate::{BackupError, RetiredKey, Source, operators_keys};

/// How long one question goes round the replicas. It outlasts a restart or an election.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long to wait for a leader, before settling for what the replicas know without one.
const LEADER_PATIENCE: Duration = Duration::from_secs(5);
/// The same for a projection that commits the latest records of reads.
const RECORDS_PATIENCE: Duration = Duration::from_secs(3);
const ROUND_GAP: Duration = Duration::from_millis(100);

pub struct LiveLog {
    operator: Arc<Membership>,
    keys: PublicKeys,
    /// The first is asked until it fails, and then goes last.
    replicas: Mutex<VecDeque<Replica>>,
    is_current: Mutex<bool>,
    has_reads: Mutex<bool>,
    /// The latest that a replica knew of, at the last commit point.
    cut: Mutex<Option<LoggedCut>>,
    /// As the cluster last named them. `None` if it could not say.
    key_ids: Mutex<Option<Vec<KeyId>>>,
    allows_retired_key: bool,
    retired_key: Mutex<Option<RetiredKey>>,
    runtime: Runtime,
}

struct Replica {
    name: Peer,
    control: Option<Control>,
    /// Why the last try to connect failed.
    refusal: Option<String>,
}

impl Replica {
    async fn ask(&mut self, operator: &Membership, query: Query) -> Result<Answer, ControlError> {
        self.exchange(operator, async |control| control.query(query).await).await
    }

    async fn exchange<T>(
        &mut self,
        operator: &Membership,
        work: impl AsyncFnOnce(&mut Control) -> Result<T, ControlError>,
    ) -> Result<T, ControlError> {
        let mut control = match self.control.take() {
            Some(control) => control,
            None => {
                let connected = Control::connect(operator, self.name).await;
                self.refusal = connected.as_ref().err().map(ToString::to_string);
                connected?
            }
        };
        let answer = work(&mut control).await?;
        self.control = Some(control);
        Ok(answer)
    }

    /// Asks only on a connection that is open, and whose other end knows the question.
    async fn cut(&mut self, operator: &Membership) -> Option<LoggedCut> {
        self.control.as_ref().filter(|it| it.cluster_version() >= ClusterVersion::EIGHTH)?;
        if let Answer::Cut(cut) = self.ask(operator, Query::Cut).await.ok()? { cut } else { None }
    }

    /// At least what it had committed when this was called. `reported` may be a little older.
    async fn commit_point(&mut self, operator: &Membership, reported: u64) -> Option<Position> {
        let mut has = async |position| {
            let query = Query::Entries { after: position, last: position };
            Some(matches!(self.ask(operator, query).await.ok()?, Answer::Entries(_)))
        };
        let (mut found, mut step) = (Position::new(reported), 1);
        has(found).await?.then_some(())?;
        while has(found.plus(step)).await? {
            (found, step) = (found.plus(step), step * 2);
        }
        while step > 1 {
            step /= 2;
            if has(found.plus(step)).await? {
                found = found.plus(step);
            }
        }
        Some(found)
    }
}

pub(crate) fn runtime() -> Result<Runtime, ArchiveError> {
    let built = tokio::runtime::Builder::new_current_thread().enable_all().build();
    built.map_err(ArchiveError::failed("start", "a runtime"))
}

pub(crate) fn checkpoint_keys(config: &Config) -> PublicKeys {
    let mut keys = PublicKeys::default();
    keys.add(Name::of_log(config.cluster), config.checkpoint_key.0);
    keys
}

impl LiveLog {
    /// Needs the operator's TLS key in `home`.
    pub fn open(home: &Home) -> Result<Self, BackupError> {
        let operator = Membership::load(home, Peer::Operator)?;
        let replica = |id| Replica { name: Peer::Log(id), control: None, refusal: None };
        Ok(Self {
            keys: checkpoint_keys(operator.first_config()),
            replicas: Mutex::new(operator.roster().logs().map(replica).collect()),
            is_current: Mutex::new(false),
            has_reads: Mutex::new(false),
            cut: Mutex::new(None),
            key_ids: Mutex::new(Some(Vec::new())),
            allows_retired_key: false,
            retired_key: Mutex::new(None),
            runtime: runtime()?,
            operator,
        })
    }

    /// Whether the last commit point came from a leader that a quorum had just confirmed.
    /// If not, the cluster may have acknowledged later writes.
    pub fn is_current(&self) -> bool {
        *self.is_current.lock()
    }

    /// Whether that point is known to have the record of every strict read that had been answered.
    pub fn has_reads(&self) -> bool {
        *self.has_reads.lock()
    }

    /// When the operator's certificate, without which no backup runs, expires.
    pub fn expires(&self) -> SystemTime {
        self.operator.credentials().expires
    }

    /// Returns once a log replica is connected.
    fn connect(&self) -> Result<(), BackupError> {
        if self.replicas.lock().iter().all(|it| it.control.is_none()) {
            self.commit_point()?;
        }
        Ok(())
    }

    /// The cluster that the first entry names.
    pub(crate) fn founder(&self) -> Result<Option<ClusterId>, ArchiveError> {
        let first = blocking(self.entries(Position::ORIGIN, Position::ORIGIN.next()))?;
        Ok(first.entries.entries().flatten().flat_map(Header::decode).find_map(|(it, _)| {
            if let Kind::Genesis { cluster, .. } = it.kind { Some(cluster) } else { None }
        }))
    }

    /// Lets a backup be written with a key that may be retired.
    pub fn allow_retired_key(&mut self) {
        self.allows_retired_key = true;
    }

    /// Why the backup's key may be a retired one, if that was allowed.
    pub fn retired_key(&self) -> Option<RetiredKey> {
        self.retired_key.lock().clone()
    }

    /// The keys to write a backup with. A rotated one leads only if the cluster names it, and this
    /// folder has it. It is never taken from the cluster: if the operator has lost it, a new backup is
    /// the way out.
    pub fn backup_keys(&self) -> Result<Keyring, BackupError> {
        let (keys, named) = (self.first_backup_keys()?, self.named_keys()?);
        let keys = named.rotated().and_then(|it| keys.led_by(it)).unwrap_or(keys);
        self.admit(&keys, &named).map(|()| keys)
    }

    fn admit(&self, keys: &Keyring, named: &Named) -> Result<(), BackupError> {
        match named.doubt_of(keys, self.operator.home())? {
            Some(doubt) if !self.allows_retired_key => return Err(BackupError::RetiredKey(doubt)),
            Some(doubt) => *self.retired_key.lock() = Some(doubt),
            None => {}
        }
        Ok(())
    }

    fn named_keys(&self) -> Result<Named, BackupError> {
        self.connect()?;
        let named = self.ask_for_settings()?;
        *self.key_ids.lock() = named.key_ids();
        Ok(named)
    }

    /// Asks the projections, or else a log replica that has searched every committed entry.
    fn ask_for_settings(&self) -> Result<Named, BackupError> {
        let ask = async |name| Control::connect(&self.operator, name).await?.archives().await;
        let roster = self.operator.roster();
        let first_answer = |of_logs, least| {
            let names = roster.node.iter().map(|it| it.name).filter(|it| it.is_log() == of_logs);
            let answers = FuturesUnordered::from_iter(names.map(ask));
            let mut fresh = answers.filter_map(|it| ready(it.ok().filter(|it| it.1 >= least)));
            let first = async { tokio::time::timeout(RECORDS_PATIENCE, fresh.next()).await };
            Some(self.runtime.block_on(first).ok()??.0)
        };
        if let Some(settings) = first_answer(false, Position::ORIGIN) {
            return Ok(Named::Surely(settings));
        }
        let (_, commit, _) =
            self.runtime.block_on(self.find_commit_point(&mut self.replicas.lock()));
        let deadline = Instant::now() + LEADER_PATIENCE;
        while Instant::now() < deadline {
            match first_answer(true, commit) {
                // A replica does not look for the settings of the cluster that was restored.
                Some(None) if may_be_restored(self.operator.home())? => break,
                Some(settings) => return Ok(Named::Surely(settings)),
                None => std::thread::sleep(ROUND_GAP),
            }
        }
        Ok(Named::Unknown)
    }

    /// A machine that has only the operator's TLS key gets the derived key from a replica, which
    /// would give it every entry anyway.
    fn first_backup_keys(&self) -> Result<Keyring, BackupError> {
        let home = self.operator.home();
        let (own, path) =
            (operators_keys(home)?, home.key_path(Peer::Operator, KeyFile::Checkpoint));
        if path.exists() {
            return Ok(backup_keys(home, self.operator.first_config())?.and(own));
        }
        self.connect()?;
        let given = self.replicas.lock().iter_mut().find_map(|replica| {
            let asking = replica.exchange(&self.operator, async |it| it.backup_key().await);
            self.runtime.block_on(asking).ok()?
        });
        Ok(given.ok_or(BackupError::NoBackupKey(path))?.and(own))
    }

    fn ask_in_turn<T>(
        &self,
        wanted: &str,
        mut ask: impl FnMut(&mut Replica) -> Result<Option<T>, ControlError>,
    ) -> Result<T, BackupError> {
        let (mut replicas, deadline) = (self.replicas.lock(), Instant::now() + PATIENCE);
        loop {
            let mut reasons = Vec::new();
            for _ in 0..replicas.len() {
                let reason = match ask(&mut replicas[0]) {
                    Ok(Some(answer)) => return Ok(answer),
                    Ok(None) => "it cannot yet".into(),
                    Err(error) => error.to_string(),
                };
                reasons.push(format!("{}: {reason}", replicas[0].name));
                replicas.rotate_left(1);
            }
            if Instant::now() >= deadline {
                let (wanted, reasons) = (wanted.into(), reasons.join("; "));
                return Err(BackupError::Unanswered { wanted, reasons });
            }
            std::thread::sleep(ROUND_GAP);
        }
    }

    /// Has the log take the records of reads that only witnesses hold. Returns whether a projection
    /// has done so, or a majority of the replicas holds none: a majority has held each answered one.
    async fn commit_witnessed(&self) -> bool {
        let roster = self.operator.roster();
        let ask = async |name| {
            Control::connect(&self.operator, name).await?.commit_witnessed().await.map(|()| name)
        };
        let mut asks = FuturesUnordered::from_iter(roster.node.iter().map(|it| ask(it.name)));
        let enough = async {
            let mut replicas = 0;
            while let Some(answer) = asks.next().await {
                let Ok(name) = answer else { continue };
                replicas += 1;
                if !name.is_log() || replicas > roster.logs().count() / 2 {
                    return true;
                }
            }
            false
        };
        tokio::time::timeout(RECORDS_PATIENCE, enough).await.unwrap_or(false)
    }

    /// The highest commit point among the replicas that answer, and whether it is current.
    async fn find_commit_point(
        &self,
        replicas: &mut VecDeque<Replica>,
    ) -> (Survey, Position, bool) {
        let mut roster = (*self.operator.roster()).clone();
        roster.node.retain(|member| member.name.is_log());
        let survey = Survey::take(self.cluster(), &roster).await;
        let (mut highest, mut answered) = (Position::ORIGIN, Vec::new());
        for replica in replicas.iter_mut() {
            let reported = survey.node(replica.name).and_then(|node| node.log()?.commit_position);
            if let Some(reported) = reported
                && let Some(commit) = replica.commit_point(&self.operator, reported).await
            {
                highest = highest.max(commit);
                answered.push(replica.name);
            }
        }
        // What a leader reports may be older than what the one before it acknowledged.
        let (mut leader, leads) =
            (None, |name| survey.node(name).and_then(|it| it.log()).is_some_and(|it| it.leader));
        for replica in replicas.iter_mut().filter(|replica| leads(replica.name)) {
            let asking = replica.exchange(&self.operator, async |it| it.fresh_commit().await);
            if let Ok(Some(commit)) = asking.await {
                (highest, leader) = (highest.max(commit), Some(replica.name));
            }
        }
        // Followers go first, to leave the leader's time to the writers.
        let rank = |it: &Replica| (!answered.contains(&it.name), Some(it.name) == leader);
        replicas.make_contiguous().sort_by_key(rank);
        (survey, highest, leader.is_some())
    }
}

fn unreadable(error: BackupError) -> EntriesError {
    EntriesError::Unreadable(error.to_string())
}

impl Log for LiveLog {
    fn cluster(&self) -> ClusterId {
        self.operator.cluster()
    }

    fn keys(&self) -> &PublicKeys {
        &self.keys
    }

    fn has_key(&self, id: KeyId) -> bool {
        self.key_ids.lock().as_ref().is_none_or(|it| it.contains(&id))
    }

    async fn entries(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let answer = self.ask_in_turn(&format!("the entries after position {after}"), |replica| {
            let asking = replica.ask(&self.operator, Query::Entries { after, last });
            Ok(Kept::in_answer(self.runtime.block_on(asking)?))
        });
        answer.map_err(unreadable)?.into_entries()
    }

    fn cut(&self) -> Option<LoggedCut> {
        *self.cut.lock()
    }

    async fn base_piece(&self, &cut: &Cut, number: u64) -> Result<Vec<u8>, EntriesError> {
        let wanted = format!("piece {number} of the base at position {}", cut.position());
        let answer = self.ask_in_turn(&wanted, |replica| {
            let answer =
                self.runtime.block_on(replica.ask(&self.operator, Query::Base { cut, number }))?;
            Ok(if let Answer::Base(piece) = answer { Some(piece.into()) } else { None })
        });
        answer.map_err(unreadable)
    }

    /// The backup's own root counts as one computation, so one replica is enough.
    async fn checkpoint(&self, size: Position, root: Hash) -> Result<String, EntriesError> {
        let mut inquiry = Inquiry::new(size, Claim::Checkpoint).with_own_root(root);
        let (mut query, mut asked) = (inquiry.query(), 0);
        let replicas = self.replicas.lock().len();
        self.ask_in_turn(&format!("the checkpoint at position {size}"), |replica| {
            // A root is disputed only once every replica has had its turn.
            asked += 1;
            if asked > replicas {
                query = inquiry.query();
            }
            loop {
                let answer = self.runtime.block_on(replica.ask(&self.operator, query.clone()))?;
                let Peer::Log(id) = replica.name else { unreachable!("only replicas are asked") };
                match inquiry.hear(id, answer) {
                    Heard::Evidence(Evidence::Checkpoint(note)) => return Ok(Some(note)),
                    Heard::Agreed(_) => query = inquiry.query(),
                    _ => return Ok(None),
                }
            }
        })
        .map_err(unreadable)
    }
}

impl Source for LiveLog {
    fn check_key(&self, keys: &Keyring) -> Result<(), BackupError> {
        self.admit(keys, &self.named_keys()?)
    }

    fn commit_point(&self) -> Result<Position, BackupError> {
        let mut has_reads = false;
        let (mut replicas, deadline) = (self.replicas.lock(), Instant::now() + LEADER_PATIENCE);
        loop {
            let is_last_try = Instant::now() >= deadline;
            let (survey, commit, is_current) =
                self.runtime.block_on(self.find_commit_point(&mut replicas));
            *self.is_current.lock() = is_current;
            *self.has_reads.lock() = has_reads;
            if is_current && !has_reads && self.runtime.block_on(self.commit_witnessed()) {
                has_reads = true;
                continue;
            }
            if commit > Position::ORIGIN && ((is_current && has_reads) || is_last_try) {
                let asking = join_all(replicas.iter_mut().map(|it| it.cut(&self.operator)));
                let cuts = self.runtime.block_on(asking).into_iter().flatten();
                // A backup that rests on a cut must have the entry that made it.
                *self.cut.lock() = cuts.filter(|it| it.entry <= commit).max_by_key(|it| it.entry);
                return Ok(commit);
            }
            if is_last_try {
                let states = survey.nodes.iter().map(|node| {
                    let replica = replicas.iter().find(|it| it.name == node.name);
                    match replica.and_then(|it| it.refusal.as_ref()) {
                        Some(refusal) => format!("{}: {refusal}", node.name),
                        None => format!("{} is {}", node.name, node.state.as_str()),
                    }
                });
                let reasons = states.collect::<Vec<_>>().join("; ");
                return Err(BackupError::Unanswered { wanted: "a commit point".into(), reasons });
            }
            std::thread::sleep(ROUND_GAP);
        }
    }
}
