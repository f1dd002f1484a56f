//! `daybook member`.

use std::cmp::Reverse;
use std::fs::File;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use daybook_cluster::{Authority, Config, Home, Location, Member, Membership, Peer, Roster, Site};
use daybook_node::{Control, ControlError, Survey, bundle};
use futures_util::future::join_all;

use crate::common::{ConfigArg, block_on, say};
use crate::operator::{lock_keys, survey_members};
use crate::status::sites;

mod labels;

pub use labels::prefer;

/// List, add, remove, replace or label nodes while the cluster runs
///
/// Run it in the folder that `init` or `up` made, which has the operator's keys. A change reaches
/// the running nodes at once, and the others from their peers when they start.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the members, and the keys that have been revoked
    List,
    /// Add a projection, and write its bundle
    Add {
        #[arg(value_name = "HOST:PORT[@SITE]")]
        location: Location,
        /// Keep only this much of the published store on its disk, and fetch the rest when it is
        /// needed. The cluster needs an archive, and three projections that keep everything
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(Member::CACHE_MIB))]
        cache_mib: Option<u32>,
    },
    /// Remove a projection, and revoke its key
    Remove { name: Peer },
    /// Revoke a node's key, and write a bundle with a new key and an empty disk in its place
    Replace {
        name: Peer,
        /// The new machine's address, or the old one again. Without a site, it keeps the old one's
        #[arg(value_name = "HOST:PORT[@SITE]")]
        location: Location,
        /// Replace a log replica even though the others are no sound majority. Only for a
        /// disk that is really lost
        #[arg(long)]
        disk_is_lost: bool,
    },
    /// Say which site a node is in. Nothing restarts
    Site {
        name: Peer,
        #[arg(required_unless_present = "none")]
        site: Option<Site>,
        /// Take its label away
        #[arg(long, conflicts_with = "site")]
        none: bool,
    },
    /// Make one list of those that two copies of this folder have signed. Every change does so first
    Join,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let folder = args.config.home()?;
    let home = folder.clone();
    match args.action {
        Action::List => list(&home.config()?),
        Action::Add { location, cache_mib } => block_on(async {
            let change = Change::begin(home, None).await?;
            let name = Peer::Projection(change.config.roster.next_projection());
            change.admit(name, (location, cache_mib), Needs::NoMajority).await
        })?,
        Action::Join => block_on(async { Change::begin(home, None).await?.confirm().await })?,
        Action::Site { name, site, .. } => block_on(labels::set_site(home, name, site))?,
        Action::Remove { name } => {
            block_on(async { Change::begin(home, None).await?.remove(name).await })?
        }
        Action::Replace { name, location, disk_is_lost } => block_on(async {
            let mut change = Change::begin(home, disk_is_lost.then_some(name)).await?;
            let cache_mib = change.config.member(name)?.cache_mib;
            if name.is_log() && !disk_is_lost {
                change.require_majority_without(name).await?;
            }
            let needs = if disk_is_lost { Needs::NoMajority } else { Needs::Majority };
            change.admit(name, (location, cache_mib), needs).await
        })?,
    }
    sites::describe(&folder.config()?.roster);
    Ok(())
}

fn list(config: &Config) {
    let heading = ["NODE", "ADDRESS", "KEY", "SIGNING KEY"].into_iter();
    let heading = heading.chain(config.roster.has_caches().then_some("CACHE"));
    let heading: Vec<_> = heading.map(String::from).collect();
    let columns = heading.len();
    let current = config.roster.node.iter().map(|member| (member, "current"));
    let retired = config.roster.retired.iter().map(|member| (member, "revoked"));
    let rows = current.chain(retired).map(|(member, state)| {
        let (name, address) = (member.name.to_string(), member.address.to_string());
        let cache = member.cache_mib.map(|mib| format!("{mib} MiB")).unwrap_or_default();
        [name, address, state.into(), member.signing_key.to_string(), cache][..columns].to_vec()
    });
    let mut rows: Vec<_> = [heading].into_iter().chain(rows).collect();
    sites::add_column(&mut rows, 2, &config.roster);
    say!("{}generation {}", crate::table::render(&rows), config.roster.generation);
}

/// Whether a change fails unless a majority of the log replicas saves it. Without those, nothing
/// keeps a revoked key from the log.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Needs {
    Majority,
    NoMajority,
}

/// How long an election, or one slow write, may keep serving replicas from being sound.
const SOUNDNESS_WAIT: Duration = Duration::from_secs(10);

type Outcomes = Vec<(Peer, Result<(), ControlError>)>;

fn require_one_list(outcomes: &Outcomes) -> anyhow::Result<()> {
    for (name, outcome) in outcomes {
        if let Err(ControlError::OtherRoster(generation)) = outcome {
            bail!(
                "{name} has another list of members, of generation {generation}, so this change is \
                 not in force; run `daybook member join`, and make the change again"
            );
        }
    }
    Ok(())
}

/// One change to the roster.
struct Change {
    home: Home,
    config: Config,
    authority: Authority,
    /// Knows the members as they were, so it reaches the one that leaves too.
    operator: std::sync::Arc<Membership>,
    survey: Survey,
    _lock: File,
}

impl Change {
    /// `lost` is a node that will never answer again.
    async fn begin(home: Home, lost: Option<Peer>) -> anyhow::Result<Self> {
        let lock = lock_keys(&home)?;
        let mut change = Self::open(home, lock).await?;
        // If the joined list has two nodes at one address, or no projection, the change must mend it.
        if change.join_rivals(lost).await? {
            if change.config.check().is_err() {
                return Ok(change);
            }
            change.save()?;
            change.tell_all(change.running()).await;
            say!("generation {}: joined the lists of members", change.config.roster.generation);
            change = Self::open(change.home, change._lock).await?;
        }
        require_one_list(&change.tell_all(change.running()).await)?;
        Ok(change)
    }

    async fn open(home: Home, _lock: File) -> anyhow::Result<Self> {
        let operator = Membership::load(&home, Peer::Operator)?;
        let config = operator.first_config().clone();
        let survey = survey_members(&config).await?;
        let authority = Authority::open(&home, config.cluster)?;
        Ok(Self { home, config, authority, operator, survey, _lock })
    }

    fn running(&self) -> impl Iterator<Item = Peer> {
        self.survey.nodes.iter().filter(|node| node.process.is_some()).map(|node| node.name)
    }

    /// Takes in the lists that another copy of this folder has signed. Returns whether there were any.
    async fn join_rivals(&mut self, lost: Option<Peer>) -> anyhow::Result<bool> {
        let ask = async |node| Control::connect(&self.operator, node).await?.rosters().await;
        let known = self.running().map(async |node| (node, ask(node).await.unwrap_or_default()));
        let (known, Config { cluster, operator_key, roster: ours, .. }) =
            (join_all(known).await, &self.config);
        let is_rival = |it: &&Roster| !ours.follows(it) && it.is_sealed_by(*cluster, *operator_key);
        let rivals = known.iter().flat_map(|(_, lists)| lists).filter(is_rival);
        let mut lists: Vec<_> = [ours].into_iter().chain(rivals).collect();
        // A list that was edited by hand is no version of another.
        if lists.len() == 1 || !ours.is_sealed_by(*cluster, *operator_key) {
            return Ok(false);
        }
        // The change that most log replicas saved is the one that was reported as made.
        let own_lists = || known.iter().filter(|it| it.0.is_log()).filter_map(|it| it.1.first());
        lists.sort_by_key(|list| Reverse(own_lists().filter(|own| own == list).count()));
        let mut joined = lists[0].clone();
        lists[1..].iter().for_each(|list| joined.join(list));

        let has_answered = |name| known.iter().any(|it| it.0 == name && !it.1.is_empty());
        let logs = joined.logs().map(Peer::Log);
        let silent = logs.filter(|&name| !has_answered(name) && Some(name) != lost).count();
        let holders = |member| own_lists().filter(|own| own.node.contains(member)).count();
        let is_new = |member: &&Member| !lists.iter().any(|list| list.retired.contains(member));
        for loser in joined.retired.iter().filter(is_new) {
            let name = loser.name;
            ensure!(
                joined.member(name).is_none_or(|kept| holders(kept) >= holders(loser) + silent),
                "two lists of members give {name} different keys, and too few log replicas answer \
                 to tell which is in force, so nothing was changed; start the others, or use the \
                 other copy of this folder"
            );
        }
        for Member { name, signing_key, .. } in joined.retired.iter().filter(is_new) {
            say!("the joined list revokes {name}'s key {signing_key}");
        }
        self.config.roster = joined;
        Ok(true)
    }

    /// Signs and saves the list, as the next generation.
    fn save(&mut self) -> anyhow::Result<()> {
        self.authority.seal(&mut self.config.roster)?;
        self.home.save_config(&self.config)?;
        Ok(self.home.save_admin_url(&self.config)?)
    }

    /// Fails unless a majority of the log replicas has the list.
    async fn confirm(self) -> anyhow::Result<()> {
        let mending = "the joined list needs `member add`, `remove` or `replace`";
        self.config.check().context(mending)?;
        let outcomes = self.tell_all(self.running().filter(|name| name.is_log())).await;
        let saved = outcomes.iter().filter(|(_, outcome)| outcome.is_ok()).count();
        let Roster { generation, .. } = self.config.roster;
        let logs = self.config.roster.logs().count();
        ensure!(
            saved > logs / 2,
            "only {saved} of {logs} log replicas have the list; run this again once a majority answers"
        );
        say!("generation {generation} is in force on {saved} of {logs} log replicas");
        Ok(())
    }

    async fn tell(&self, node: Peer) -> Result<(), ControlError> {
        Control::connect(&self.operator, node).await?.adopt(self.config.roster.clone()).await
    }

    async fn tell_all(&self, nodes: impl Iterator<Item = Peer>) -> Outcomes {
        join_all(nodes.map(async |node| (node, self.tell(node).await))).await
    }

    async fn require_majority_without(&mut self, name: Peer) -> anyhow::Result<()> {
        let all = self.survey.logs().count();
        ensure!(
            all > 1,
            "{name} is the only log replica; move its data folder, or restore a backup"
        );
        let deadline = Instant::now() + SOUNDNESS_WAIT;
        loop {
            self.survey = survey_members(&self.config).await?;
            let others = || self.survey.logs().map(|it| it.0).filter(|node| node.name != name);
            let sound = self.survey.sound_without(name);
            if sound > all / 2 {
                return Ok(());
            }
            ensure!(
                others().filter(|node| node.is_serving()).count() > all / 2
                    && Instant::now() < deadline,
                "only {sound} of the other log replicas are sound, so {name} may hold the last copy \
                 of an acknowledged write; mend what `daybook status` names, or pass --disk-is-lost"
            );
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// A new cache replays all that follows the last snapshot. That one can be asked for also shows
    /// that there is an archive, and so that every member's build knows of caches.
    async fn request_snapshot(&self) -> anyhow::Result<()> {
        let mut outcome = Err(anyhow!("no projection is serving"));
        for node in self.survey.nodes.iter().filter(|it| !it.name.is_log() && it.is_serving()) {
            let ask = async {
                Control::connect(&self.operator, node.name).await?.request_snapshot().await
            };
            outcome = ask.await.map(drop).context(node.name);
            if outcome.is_ok() {
                break;
            }
        }
        outcome.context("a caching projection needs a snapshot")
    }

    async fn admit(
        mut self,
        name: Peer,
        (Location { address, site }, cache_mib): (Location, Option<u32>),
        needs: Needs,
    ) -> anyhow::Result<()> {
        let mut layout = self.config.clone();
        layout.roster.retire(name);
        let mut layout = layout.layout();
        if name.is_log() { &mut layout.logs } else { &mut layout.projections }
            .push(address.clone());
        layout.check()?;
        if site.is_some() {
            self.require_sites().await?;
            self.config.roster.sites.set(name, site);
        }

        let is_replaced = self.config.roster.member(name).is_some();
        let (member, keys) = self.authority.draft(name, address.clone())?;
        self.config.roster.admit(Member { cache_mib, ..member });
        if cache_mib.is_some() && !is_replaced {
            ensure!(
                !self.config.roster.lacks_full_projections(),
                "a caching projection needs {} that keep everything; add those first, without --cache-mib",
                Roster::FULL_FOR_CACHES
            );
            self.request_snapshot().await?;
        }
        // The node may run from this folder, and its old keys are good until the list is saved.
        keys.set_aside(&self.home)?;
        if !self.publish(name, needs).await? && is_replaced && !name.is_log() {
            say!(
                "Its old data folder may hold records of reads. Copy the read-log-* files from it"
            );
            say!("into the new one before that starts, or daybook.reads will show a gap.");
        }
        let bundle = bundle::write(&self.home, name, false)?;
        let site = self.config.roster.sites.of(name);
        let place = site.map_or(address.to_string(), |site| format!("{address}, in site {site}"));
        if address.is_loopback() {
            let config = self.home.config_path().display();
            say!("{name} is at {place}. To start it on this machine, run");
            say!("  daybook node --config {config} --name {name}");
        } else {
            say!("{name} is at {place}. Unpack {} there, and run", bundle.display());
            say!("  daybook node --config cluster.toml --name {name}");
        }
        Ok(())
    }

    async fn remove(mut self, name: Peer) -> anyhow::Result<()> {
        let roster = &self.config.roster;
        let is_repeat =
            roster.member(name).is_none() && roster.retired.iter().any(|it| it.name == name);
        if !is_repeat {
            self.config.member(name)?;
        }
        ensure!(!name.is_log(), "the number of log replicas is fixed; use `member replace {name}`");
        let is_full = roster.member(name).is_some_and(|it| it.cache_mib.is_none());
        self.config.roster.retire(name);
        ensure!(
            !is_full || !self.config.roster.lacks_full_projections(),
            "the caching projections need {} that keep everything; add another first, or use \
             `member replace {name}`",
            Roster::FULL_FOR_CACHES
        );
        let is_saved = self.config.roster == self.operator.first_config().roster;
        let has_left = match is_repeat && is_saved {
            true => self.spread(name, Needs::Majority).await.map(|()| false)?,
            false => self.publish(name, Needs::Majority).await?,
        };
        if has_left {
            say!("{name} is removed and its key revoked. Its data folder can be deleted.");
        } else {
            say!("{name} is removed and its key revoked. Keep its data folder: it may hold");
            say!("records of reads that the log lacks, so daybook.reads will show a gap.");
        }
        Ok(())
    }

    /// `changed` hears first, so that it can finish its work while its old key still opens doors.
    /// Returns whether it confirmed that its folder holds nothing that the log lacks.
    async fn publish(&mut self, changed: Peer, needs: Needs) -> anyhow::Result<bool> {
        self.config.check()?;
        self.authority.seal(&mut self.config.roster)?;
        let mut has_left = false;
        if self.survey.node(changed).is_some_and(|node| node.process.is_some()) {
            let roster = self.config.roster.clone();
            let left =
                async { Control::connect(&self.operator, changed).await?.leave(roster).await };
            let left = left.await.inspect_err(|error| say!("{changed} did not finish ({error})"));
            has_left = left.is_ok();
            // Its key is revoked whether or not it obeys.
            _ = self.tell(changed).await;
        }
        self.home.save_config(&self.config)?;
        if let Some(member) = self.config.roster.member(changed) {
            self.home.adopt_new_keys(member)?;
        }
        self.home.save_admin_url(&self.config)?;
        self.spread(changed, needs).await.map(|()| has_left)
    }

    /// Sends the saved list to every node but `changed`.
    async fn spread(&self, changed: Peer, needs: Needs) -> anyhow::Result<()> {
        let nodes = self.survey.nodes.iter().map(|node| node.name).filter(|&name| name != changed);
        let outcomes = self.tell_all(nodes).await;
        let told = || outcomes.iter().filter(|(_, outcome)| outcome.is_ok());
        let generation = self.config.roster.generation;
        say!("generation {generation}: told {} of {} nodes", told().count(), outcomes.len());
        for (name, outcome) in &outcomes {
            if let Err(error) = outcome {
                say!("  {name} was not told ({error})");
            }
        }
        require_one_list(&outcomes)?;
        let logs = self.config.roster.logs().count();
        let saved = told().filter(|(name, _)| name.is_log()).count();
        ensure!(
            needs == Needs::NoMajority || saved > logs / 2,
            "only {saved} of {logs} log replicas have saved the new list, so the old key of \
             {changed} may still work; run this command again once a majority of them answers"
        );
        if told().count() == 0 {
            say!("Copy cluster.toml to at least one of them, and it will tell the others.");
        }
        Ok(())
    }
}
