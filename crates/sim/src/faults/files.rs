//! Faults of whole files in a log replica's folder, as slips with `cp`, `rm` and `tar` cause them.

use std::sync::Arc;

use daybook_disk::{Disk, SimDisk};
use daybook_format::{BatchBuilder, Body, ClusterId, Header, Kind, Position, Term};
use daybook_log::{Genesis, LogBuilder, Sizes};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::profile::pick;
use crate::world::{EPOCH, Node, World};

#[derive(Clone, Copy, Debug)]
enum Slip {
    Remove,
    Truncate,
    Swap,
    /// One file of an earlier copy: an older version, or one that has gone since.
    CopyOld,
    CopyAllOld,
    CopyForeign,
}

impl World {
    /// The replica may go on running, and meet the fault only later.
    pub(super) fn slip_with_files(&mut self, node: Node) {
        use Slip::*;
        let slip = pick(
            &mut self.rng,
            &[Remove, Truncate, Swap, CopyOld, CopyOld, CopyAllOld, CopyForeign],
        );
        let source = match slip {
            Remove | Truncate | Swap => self.machine(node).disk.copy(0),
            CopyOld | CopyAllOld => {
                let backups = self.machine(node).backups.clone();
                backups[backups.len().saturating_sub(3)..].choose(&mut self.rng).unwrap().clone()
            }
            CopyForeign => foreign_folder(self.rng.random_range(1..300), self.profile.log_sizes()),
        };
        let names = segments(&source);
        // The newest are the few that are read at every start, so aim at them more often.
        let from = if self.rng.random() { names.len().saturating_sub(3) } else { 0 };
        let [Some(name), Some(other)] = [(); 2].map(|()| names[from..].choose(&mut self.rng))
        else {
            return;
        };
        self.note(|| format!("FAULT {slip:?} of {name} at {node:?}"));
        self.mark_damaged(node);
        let read = |name: &str| source.read(name).ok().flatten().unwrap_or_default();
        self.machine(node)
            .foreign_files
            .extend(matches!(slip, CopyForeign).then(|| (name.clone(), read(name))));
        if self.rng.random_bool(0.7) {
            let power_lost = self.rng.random();
            self.crash(node, power_lost);
        }
        let disk = self.machine(node).disk.clone();
        match slip {
            Remove => _ = disk.remove(name),
            Truncate => {
                let bytes = read(name);
                overwrite(&disk, name, &bytes[..self.rng.random_range(0..=bytes.len())]);
            }
            Swap => {
                overwrite(&disk, name, &read(other));
                overwrite(&disk, other, &read(name));
            }
            CopyOld | CopyForeign => overwrite(&disk, name, &read(name)),
            CopyAllOld => names.iter().for_each(|name| overwrite(&disk, name, &read(name))),
        }
    }
}

fn segments(disk: &SimDisk) -> Vec<String> {
    let mut names = disk.list().unwrap_or_default();
    names.retain(|name| name.ends_with(".open") || name.ends_with(".sealed"));
    names
}

/// In place, as `cp` does. On a disk that is full or failing, it may get only part of the way.
fn overwrite(disk: &SimDisk, name: &str, bytes: &[u8]) {
    _ = disk.open(name).or_else(|_| disk.create(name)).and_then(|file| {
        file.resize(bytes.len() as u64)?;
        file.write_at(0, bytes)
    });
}

/// Another cluster's log, with this many entries sealed.
fn foreign_folder(entries: u64, sizes: Sizes) -> SimDisk {
    let (disk, mut batch) = (SimDisk::new(0), BatchBuilder::default());
    for position in (1..=entries).map(|count| Position::ORIGIN.plus(count)) {
        let mut entry = Vec::new();
        Header { position, term: Term(9), time: EPOCH, kind: Kind::Mark }.encode(&mut entry);
        entry.extend_from_slice(Body::EMPTY);
        batch.push(&entry);
    }
    let cluster = ClusterId(*b"some other book.");
    let genesis = Genesis { cluster, replicas: 3, body: Body::EMPTY };
    let sizes = Sizes { segment_bytes: sizes.segment_bytes / 8, ..sizes };
    let built = LogBuilder::new(Arc::new(disk.clone()), sizes).and_then(|mut builder| {
        builder.append(&batch.finish())?;
        builder.finish(genesis)
    });
    built.expect("a new disk takes a log");
    disk
}
