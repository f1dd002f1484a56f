//! `daybook restore`.

use std::path::PathBuf;

use anyhow::Context;
use daybook_archive::Place;
use daybook_backup::{Restore, Restored};
use daybook_cluster::{Home, Layout, Location};
use daybook_format::Position;
use daybook_node::{Founder, HeldHome};

use crate::backup::S3_HELP;
use crate::common::say;
use crate::init::hand_out;
use crate::local::{LocalArgs, shared_settings};
use crate::output::remark;
use crate::status::sites;

/// Create a new cluster from a backup
///
/// The new cluster has the backup's entries, then one that names it. It has its own id and
/// certificates, so no node, and without --keep-ca no client, of the old cluster can mistake it for that one. Old
/// checkpoints and receipts still verify. Lay it out with the flags of `up` or those of `init`.
#[derive(clap::Args)]
#[command(mut_arg("dir", |dir| dir.default_value(None).required(true).help("A new folder")))]
#[command(mut_arg("database", |it| it.help("The name that clients connect to [default: the old cluster's]")))]
#[command(after_help = format!("Examples:\n  daybook restore --from /mnt/backup --keys OLD --dir NEW\n  \
    daybook restore --from s3://records/pharmacy --keys OLD --dir NEW --position 1204557310 \\
    --log l1:7400 l2:7400 l3:7400 --projection p1:7400 p2:7400\n\n{S3_HELP}"))]
pub struct Args {
    /// A folder or s3://BUCKET/PREFIX
    #[arg(long, value_name = "BACKUP")]
    from: PathBuf,
    /// The old cluster's folder, or a copy of its cluster.toml and keys/operator/
    #[arg(long, value_name = "OLD")]
    keys: PathBuf,
    /// The last position to keep [default: the backup's last]
    #[arg(long, value_name = "P")]
    position: Option<u64>,
    /// Go on with another cluster's cluster.toml, though receipts may then fail to verify
    #[arg(long)]
    accept_other_config: bool,
    /// Make the tables from the entries alone, and not from an archive's snapshot
    #[arg(long)]
    replay: bool,
    /// Leave the entries from before the snapshot in the archive, unread. The new log replicas then
    /// need that archive, until they trim to two of their own
    #[arg(long, conflicts_with = "replay")]
    leave_log: bool,
    /// Keep the certificate authority, so that clients keep their ca.crt. OLD needs keys/ca.crt.
    /// Clients then cannot tell the two clusters apart, so leave it out of a drill
    #[arg(long)]
    keep_ca: bool,
    /// Make every secret anew and clear every password, as a copy for tests needs. The copy still
    /// has every record
    #[arg(long, conflicts_with_all = ["keep_ca", "leave_log"])]
    new_keys: bool,
    #[command(flatten)]
    local: LocalArgs,
    /// For separate machines: the addresses of log1, log2...
    #[arg(long, value_name = "HOST:PORT[@SITE]", num_args = 1.., requires = "projection")]
    #[arg(conflicts_with_all = ["logs", "projections", "base_port", "sites"])]
    log: Vec<Location>,
    /// For separate machines: the addresses of proj1, proj2...
    #[arg(long, value_name = "HOST:PORT[@SITE]", num_args = 1.., requires = "log")]
    #[arg(conflicts_with_all = ["logs", "projections", "base_port", "sites"])]
    projection: Vec<Location>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    anyhow::ensure!(
        !(args.local.dir.is_dir() && Place::recognises(&args.local.dir)?),
        "--dir {} holds a backup; it must name a new folder for the cluster",
        args.local.dir.display()
    );
    let held = HeldHome::take(&Home::in_folder(&args.local.dir)?, Founder::Restore)?;
    let (place, old) = (Place::open(&args.from)?, Home::of_config(&args.keys)?);
    let failed = || format!("cannot restore {}", args.from.display());
    let old_sites = old.config().map(|it| it.roster.sites).unwrap_or_default();
    let restore = Restore::prepare(place, old, args.position.map(Position::new), args.new_keys);
    let mut restore = restore.with_context(failed)?;
    (restore.replays, restore.keeps_authority) = (args.replay, args.keep_ca);
    restore.leaves_log = args.leave_log;
    if !args.accept_other_config {
        restore.check_config()?;
    }
    if !restore.has_first_password() {
        remark!(
            "warning: keys/operator/admin.password in --keys is not this backup's first password, \
             so the new admin.url logs in only if admin was given that one later"
        );
    }
    if restore.had_clients_certificate() && !args.new_keys {
        remark!(
            "warning: the new cluster.toml has no [clients], so projections show the new cluster's \
             own certificates until you add it"
        );
    }
    if restore.had_identity_provider() && !args.new_keys {
        remark!(
            "warning: the new cluster.toml has no [oidc], so no token logs in until you add it"
        );
    }
    let (goal, is_local) = (restore.position(), args.log.is_empty());
    let mut settings = restore.old_settings();
    settings.database_name = args.local.database.clone().or(settings.database_name);
    let (layout, settings) = if is_local {
        let layout = args.local.layout()?;
        let settings = shared_settings(settings, layout.projections.len());
        (layout, settings)
    } else {
        (Layout::new(&args.log, &args.projection), settings)
    };

    // On separate machines, the others copy the first one's store over the network.
    let replayed = if is_local { layout.projections.len() } else { 1 };
    let held = if is_local { held } else { held.with_bundles() };
    let home = &held.home;
    let Restored { config, from, tip, decayed, snapshot, floor, cut, doubts } = restore
        .run(&held, (&layout, replayed), settings, |position| {
            if position < goal {
                say!("restored up to position {position} of {goal}");
            }
        })
        .with_context(failed)?;
    for file in decayed {
        remark!("warning: {file} is damaged, though its parity gave all of it; check the storage");
    }
    doubts.iter().for_each(|doubt| remark!("warning: a snapshot could not be used: {doubt}"));
    if let Some(position) = snapshot {
        say!("started from the snapshot of position {position}");
    } else if cut > Position::ORIGIN {
        say!("started from the base of position {cut}");
    }
    if floor > Position::ORIGIN && floor == cut {
        remark!(
            "warning: the entries up to position {cut} were destroyed, and their hashes stay in {}. The new cluster needs it for as long as `daybook status` says",
            args.from.display()
        );
    } else if floor > Position::ORIGIN {
        remark!(
            "warning: the entries up to position {floor} stay in {}, unchecked. The new cluster needs it for as long as `daybook status` says",
            args.from.display()
        );
    } else if args.leave_log {
        say!("copied the whole log, since no snapshot follows a whole part");
    }
    say!("restored cluster {from} to position {goal}\n  chain hash  {}", tip.hash);
    say!("No history expires until a superuser calls daybook.set_retention again.");
    if args.new_keys {
        say!("Every key is new. Only admin has a password, which is in admin.url.");
        say!(
            "Keep a copy of the new keys/operator/: the old keys do not open this cluster's backups."
        );
    }
    say!("Keep a copy of the new cluster.toml: a restore of this cluster needs it.");
    if !old_sites.is_empty() && layout.sites.is_empty() {
        say!("The old cluster's nodes had sites, and these have none; see `daybook member site`.");
    }
    if !old_sites.preferred.is_empty() {
        say!("No site is preferred for the lead until `daybook lead --prefer` is run again.");
    }
    if !is_local {
        hand_out(home, &config);
        return Ok(());
    }
    say!("created cluster {} in {}", config.cluster, home.folder().display());
    say!("Start it with\n  daybook up --dir {}", args.local.dir.display());
    sites::describe(&config.roster);
    Ok(())
}
