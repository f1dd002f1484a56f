//! Founding a cluster whose log starts with a backup's entries.
//!
//! The backup is read once. One log and one store are made from it, on many threads, and then copied.
//! The store starts from a snapshot if there is one, and takes only the later entries.
//! The log may then start at a floor, and leave the earlier entries unread in the archive.
//!
//! An archive that has been cut lacks the first entries. The store then starts from the base, unless
//! a snapshot was made from that, and the log always starts at a floor.

use std::sync::Arc;
use std::time::Instant;

use daybook_archive::snapshot::{Found, Namings};
use daybook_archive::tail::Watch;
use daybook_archive::{Archive, ArchiveError, Damage, Part, Place};
use daybook_cluster::{Ancestor, Config, Home, KeyFile, Layout, Peer, Settings};
use daybook_disk::{Disk, RealDisk};
use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::LoggedCut;
use daybook_format::{ClusterId, Header, Position, Time, Timestamp, Tip, Write};
use daybook_log::{Genesis, LogBuilder, Sizes};
use daybook_node::HeldHome;
use daybook_proof::PublicKeys;
use daybook_store::{Loader, Options};

use crate::live::checkpoint_keys;
use crate::{BackupError, base, copy, operators_keys, secrets, snapshot};

/// A backup, the keys that go with it and a position in it.
pub struct Restore {
    archive: Archive,
    old_home: Home,
    old: Config,
    keys: PublicKeys,
    position: Position,
    /// The one that the archive rests on.
    cut: Option<LoggedCut>,
    has_first_password: bool,
    /// Whether the new cluster gets none of the old one's secrets.
    has_new_keys: bool,
    /// Whether to make the store from the entries alone, and trust no snapshot.
    pub replays: bool,
    /// Whether the log replicas leave the entries from before the snapshot in the archive.
    pub leaves_log: bool,
    /// See [`Ancestor::keeps_authority`].
    pub keeps_authority: bool,
}

#[derive(Debug)]
pub struct Restored {
    pub config: Config,
    /// The cluster that the backup was of.
    pub from: ClusterId,
    /// The last of the old entries. The new cluster's genesis follows it.
    pub tip: Tip,
    /// The files that were damaged, and that their parity gave whole.
    pub decayed: Vec<String>,
    /// The position of the snapshot that the store started from.
    pub snapshot: Option<Position>,
    /// The entries up to here were left in the archive.
    pub floor: Position,
    /// The entries up to here had been destroyed.
    pub cut: Position,
    /// Why newer ones were not used.
    pub doubts: Vec<String>,
}

impl Restore {
    /// `position` defaults to the backup's end. Parts wholly after it may be damaged or missing,
    /// and if it is given, so may the head.
    pub fn prepare(
        place: Place,
        old_home: Home,
        position: Option<Position>,
        has_new_keys: bool,
    ) -> Result<Self, BackupError> {
        if !old_home.config_path().exists() {
            return Err(BackupError::NoKeys(old_home.config_path().into()));
        }
        let (archive, old) =
            (Archive::open(place, operators_keys(&old_home)?)?, old_home.config()?);
        // The signatures are checked by the very key that the new cluster will sign with.
        let checkpoint_key = old_home.secret(Peer::Operator, KeyFile::Checkpoint)?.public_key();
        let keys = checkpoint_keys(&Config { checkpoint_key, ..old.clone() });
        let position = match (position, archive.last()) {
            (Some(position), Err(_)) if position > Position::ORIGIN => position,
            (position, last) => {
                let last = last?.after.position;
                if let (None, Some(damage)) = (position, archive.lost_head()) {
                    return Err(BackupError::Headless { damage, last });
                }
                let requested = position.unwrap_or(last);
                if requested == Position::ORIGIN || requested > last {
                    return Err(ArchiveError::Outside { requested, last }.into());
                }
                requested
            }
        };
        archive.check_unopened(Position::ORIGIN.next(), Some(&keys))?;
        let cut = base::cut_for(&archive, position, &keys)?;
        if cut.is_some() && has_new_keys {
            return Err(BackupError::NewKeysAfterCut(LoggedCut::reach(cut)));
        }
        let first = archive.load(Position::ORIGIN)?;
        let has_first_password = has_new_keys
            || !old.former_checkpoint_keys.is_empty()
            || secrets::check_first(&first, &old_home)?;
        Ok(Self {
            archive,
            old_home,
            old,
            keys,
            position,
            cut,
            has_first_password,
            has_new_keys,
            replays: false,
            leaves_log: false,
            keeps_authority: false,
        })
    }

    /// Refuses another cluster's `cluster.toml`, such as that of the one from which the backup's
    /// own was restored. The keys of the backup's projections are in no other file.
    pub fn check_config(&self) -> Result<(), BackupError> {
        let (backup, config) = (self.archive.cluster(), self.old.cluster);
        (backup == config).then_some(()).ok_or(BackupError::OtherConfig { backup, config })
    }

    /// Whether `admin.password` is the one that the log began with. Another may be one set since.
    pub fn has_first_password(&self) -> bool {
        self.has_first_password
    }

    pub fn position(&self) -> Position {
        self.position
    }

    /// Whether the old projections had a certificate for clients, which the new ones do not get.
    pub fn had_clients_certificate(&self) -> bool {
        self.old.clients.is_some()
    }

    /// Whether they took an identity provider's tokens, which the new ones do not.
    pub fn had_identity_provider(&self) -> bool {
        self.old.oidc.is_some()
    }

    pub fn old_settings(&self) -> Settings {
        self.old.settings.clone()
    }

    /// Writes the new cluster, calling `progress` as it goes. The first `replayed` projections
    /// get their stores too. After an error the folder has no `cluster.toml`, and the next attempt
    /// clears what is left.
    pub fn run(
        self,
        held: &HeldHome,
        (layout, replayed): (&Layout, usize),
        settings: Settings,
        progress: impl FnMut(Position),
    ) -> Result<Restored, BackupError> {
        let (from, mut floor, mut tip) = (self.archive.cluster(), Position::ORIGIN, Tip::ORIGIN);
        let folders = |logs: bool| {
            let nodes = layout.nodes().filter(move |(name, _)| name.is_log() == logs);
            nodes.map(|(name, _)| held.home.data_folder(name))
        };
        let logs: Vec<_> = folders(true).collect();
        let stores: Vec<_> = folders(false).take(replayed.max(1)).collect();

        let (mut start, mut doubts, namings) = (None, Vec::new(), Namings::of(&self.archive));
        let write = |mut disks: Vec<Arc<dyn Disk>>, genesis: Genesis<'_>| {
            let log = disks.swap_remove(0);
            let store = RealDisk::new(&stores[0]);
            let store: Arc<dyn Disk> =
                Arc::new(store.map_err(ArchiveError::failed("open", stores[0].display()))?);
            if !self.replays {
                let span = (LoggedCut::reach(self.cut), self.position);
                start = snapshot::install_newest(&self.archive, span, &store, &mut doubts)?;
            }
            if let (None, Some(LoggedCut { cut, .. })) = (start, self.cut) {
                base::install(&self.archive, &cut, store.clone())?;
            }
            (floor, tip) = {
                let mut builder = LogBuilder::new(log, Sizes::default())?;
                let stored = (store.clone(), start);
                let made = self.make(&mut builder, genesis.cluster, stored, &namings, progress)?;
                let body = &self.genesis_body(store, &held.home, genesis.cluster)?;
                builder.finish(Genesis { body, ..genesis })?;
                made
            };
            Ok::<_, BackupError>(copy::spread(&[&logs, &stores])?)
        };
        let old = Ancestor {
            home: &self.old_home,
            keeps_authority: self.keeps_authority,
            keeps_secrets: !self.has_new_keys,
        };
        let config = daybook_node::found(held, layout, settings, Some(old), write)?;
        if doubts.is_empty() && !self.replays {
            doubts.extend(namings.check(start.map(|it| it.named)).err().map(|it| it.to_string()));
        }
        let snapshot = start.map(|it| it.named.tip.position);
        let (decayed, cut) = (self.archive.decayed(), LoggedCut::reach(self.cut));
        Ok(Restored { config, from, tip, decayed, snapshot, floor, cut, doubts })
    }

    /// `store` has every old entry, and `home` the new cluster's keys.
    fn genesis_body(
        &self,
        store: Arc<dyn Disk>,
        home: &Home,
        cluster: ClusterId,
    ) -> Result<Vec<u8>, BackupError> {
        let (from, last) = (self.archive.cluster(), self.position);
        let reason = format!("restored from cluster {from} at position {last}");
        if self.has_new_keys {
            return secrets::genesis_with_new(store, home, &format!("{reason}, with new keys"));
        }
        if !self.old.former_checkpoint_keys.is_empty() {
            secrets::check_last(store.clone(), &self.old_home)?;
        }
        let repeated =
            self.cut.map(|it| base::writes_of_genesis(&it.cut, cluster, store)).transpose()?;
        let writes =
            repeated.iter().flatten().map(|(op, key, value)| Write { op: *op, key, value });
        Ok(daybook_catalog::genesis_after(last, &reason, &Vec::from_iter(writes)))
    }

    /// Makes one replica's log, but for its genesis, and one projection's store, which has `start` already. Returns the
    /// log's floor, and the last old entry's tip.
    fn make(
        &self,
        builder: &mut LogBuilder,
        cluster: ClusterId,
        (store, start): (Arc<dyn Disk>, Option<Found>),
        namings: &Namings,
        mut progress: impl FnMut(Position),
    ) -> Result<(Position, Tip), BackupError> {
        let loaded = start.map_or(LoggedCut::reach(self.cut), |it| it.named.tip.position);
        let loader = Loader::new(store, Options::default())?;
        let (mut tip, started) = (Tip::ORIGIN, Instant::now());
        let unread = if self.leaves_log { loaded } else { LoggedCut::reach(self.cut) };
        let skipped = self.archive.skip_to(unread, &self.keys)?;
        let first = skipped.as_ref().map_or(Position::ORIGIN, |part| part.header.after.position);
        if let Some((floor, header)) = self.floor_after(skipped.as_deref())? {
            tip = floor;
            // Every log replica has this key, even one that joins later.
            let holders = self.old_home.secret(Peer::Operator, KeyFile::Checkpoint)?.public_key();
            let entry = self.position.next();
            let cut = self.cut.map(|LoggedCut { cut, .. }| LoggedCut { cluster, cut, entry });
            let note = Watch::note_of_heir(
                cluster,
                tip.position,
                self.archive.settings_for(holders.0)?,
                cut,
            );
            builder.start_at(cluster, (tip, &header), note)?;
        }
        let floor = tip.position;
        let prepare = |parts: &[Arc<Part>]| {
            parts.iter().try_for_each(|part| part.header.check_signature(&self.keys))?;
            if let Some(Found { named, naming }) = start
                && parts.iter().any(|part| part.contradicts(named.tip) || part.contradicts(naming))
            {
                return Err(Damage::Unjoined.of(named.file_name()).into());
            }
            let wanted =
                |after| Vec::from_iter(parts.iter().flat_map(|part| self.wanted_of(part, after)));
            let (stretches, new) = (wanted(floor), wanted(loaded));
            new.iter().for_each(|stretch| namings.note(stretch));
            // They keep their compressed form for the builder.
            stretches.iter().for_each(|stretch| _ = stretch.entries.packed());
            let run = (!new.is_empty()).then(|| loader.make_run(&new)).transpose()?;
            loader.merge(Time::default() + started.elapsed())?;
            Ok::<_, BackupError>((stretches, run))
        };
        self.archive.for_each(first, self.position, prepare, |(stretches, run)| {
            for stretch in stretches {
                builder.append_checked(&stretch)?;
                tip = stretch.after;
            }
            run.map_or(Ok(()), |run| loader.append(run))?;
            progress(tip.position);
            Ok(())
        })?;
        if let Some(time) = self.time_of_next() {
            builder.date_genesis(time);
        }
        Ok((floor, tip))
    }

    /// Where the new log starts, and the header of the entry there: at the end of the last part that
    /// is left unread, or at the cut if that is later. `None` if it starts at the origin.
    fn floor_after(&self, unread: Option<&Part>) -> Result<Option<(Tip, Header)>, BackupError> {
        let later = unread.filter(|part| part.header.after.position > LoggedCut::reach(self.cut));
        if let Some(part) = later {
            return Ok(Some((part.header.after, header_at(part, part.header.after.position))));
        }
        let Some(LoggedCut { cut, .. }) = self.cut else { return Ok(None) };
        let next = self.archive.seek_signed(cut.position().next(), &self.keys)?;
        if next.contradicts(cut.tip) {
            return Err(ArchiveError::OtherHistory(cut.position()).into());
        }
        // The header there is gone. The next one's term serves, since every replica gets this floor.
        let time = self.archive.base_index(&cut)?.time;
        Ok(Some((cut.tip, Header { time, ..header_at(&next, cut.position().next()) })))
    }

    /// When the state that is restored stopped being true, if the backup can say. With that time
    /// on the genesis, `AS OF TIME` finds the last old position whenever it did before.
    fn time_of_next(&self) -> Option<Timestamp> {
        let part = self.archive.holding(self.position.next()).ok()?;
        part.header.check_signature(&self.keys).ok()?;
        let time = header_at(&part, self.position.next()).time;
        // The restore may be meant to leave behind an entry that was dated in the future.
        Some(time).filter(|&time| time <= daybook_node::clock::now().wall)
    }

    fn wanted_of(&self, part: &Part, start: Position) -> Vec<Stretch> {
        let last = self.position.min(part.header.after.position);
        let after = |position| (position < last).then(|| part.read(position, last));
        let first = after(part.header.before.position.max(start));
        std::iter::successors(first, |stretch| after(stretch.after.position)).collect()
    }
}

fn header_at(part: &Part, position: Position) -> Header {
    let stretch = part.read(position.previous(), position);
    let header = stretch.entries.entries().flatten().flat_map(Header::decode).next();
    header.expect("a part's entries have been decoded").0
}
