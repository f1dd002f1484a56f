//! Finding snapshots in an archive, with no cluster to ask. Only the archived log can name one.

use bytes::Bytes;
use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::LoggedCut;
use daybook_format::{ClusterId, Entry, Position, Tip};
use daybook_proof::Entries;
use parking_lot::Mutex;

use super::manifest::{Listing, Manifest, ManifestName};
use super::piece;
use super::register::{Named, Register, Series};
use crate::{Archive, ArchiveError, Damage, Objects, blocking};

#[derive(Clone, Copy, Debug)]
pub struct Found {
    pub named: Named,
    /// The log up to here names it. It was read out of order, so check this against the whole chain.
    pub naming: Tip,
}

fn registers(stretch: &Stretch, cluster: ClusterId) -> impl Iterator<Item = Register> {
    let entries = stretch.entries.entries().flat_map(|it| it.and_then(Entry::decode));
    entries
        .flat_map(|entry| entry.body.writes())
        .filter(|write| write.key.starts_with(Register::KEY_PREFIX))
        .filter_map(move |write| Register::decode(write.value, cluster))
}

/// The position of the newest manifest that is there now, of those up to `named`. Or the origin.
pub async fn newest_present(
    objects: &impl Objects,
    named: Position,
) -> Result<Position, ArchiveError> {
    let positions = ManifestName::list(objects).await?.into_iter().map(|it| it.position);
    Ok(positions.filter(|&it| it <= named).max().unwrap_or_default())
}

/// Learns from the log which snapshot is an archive's newest. No listing shows a lost manifest.
pub struct Namings {
    cluster: ClusterId,
    /// Only the place's name tells which of the log's archives it is. `None` if it has no piece of
    /// that series, as a plain backup or a copy has not.
    series: Option<Series>,
    /// No snapshot from before the archive's cut is of any use.
    cut: Position,
    /// With a position by which the log said so.
    newest: Mutex<(Position, Option<Named>)>,
}

impl Namings {
    pub fn of(archive: &Archive) -> Self {
        let (cluster, place) = (archive.cluster(), archive.objects());
        let may_have_pieces = |series: &Series| {
            let prefix = series.piece_prefix();
            !blocking(place.list(&prefix, &prefix, 1)).is_ok_and(|it| it.is_empty())
        };
        let series = place.full_name().ok().map(|name| Register::new(cluster, &name).series);
        let series = series.filter(may_have_pieces);
        let cut = LoggedCut::reach(series.and_then(|_| archive.cut().ok()?));
        Self { cluster, series, cut, newest: Mutex::default() }
    }

    /// They may come in any order.
    pub fn note(&self, stretch: &Stretch) {
        let Some(series) = self.series else { return };
        for register in registers(stretch, self.cluster).filter(|it| it.series == series) {
            let mut newest = self.newest.lock();
            if newest.0 <= stretch.after.position {
                *newest = (stretch.after.position, register.kept().last());
            }
        }
    }

    /// Checks that none is newer than the first that was found. Note every entry after that one first.
    pub fn check(&self, found: Option<Named>) -> Result<(), ArchiveError> {
        let is_newer = |it: &Named| found.is_none_or(|found| found.tip.position < it.tip.position);
        let lost = self.newest.lock().1.filter(is_newer).filter(|it| it.tip.position >= self.cut);
        lost.map_or(Ok(()), |it| Err(Damage::Missing.of(it.file_name())))
    }
}

impl<O: Objects + Sync> Archive<O> {
    /// The snapshots that the entries up to `last` name, newest first. Their files may be gone.
    ///
    /// One that is named only later will not do. It was compared from a later horizon. Nor will one from
    /// before the cut, whose entries cannot be searched.
    pub fn snapshots(
        &self,
        last: Position,
    ) -> Result<impl Iterator<Item = Result<Found, ArchiveError>>, ArchiveError> {
        let names = blocking(ManifestName::list(self.objects()))?.into_iter().rev();
        let cut = LoggedCut::reach(self.cut()?);
        let names = names.take_while(move |name| name.position >= cut);
        Ok(names.filter_map(move |name| self.find(&name, last).transpose()))
    }

    /// Reads on from the snapshot's position, until its attempt has ended one way or the other.
    fn find(&self, name: &ManifestName, last: Position) -> Result<Option<Found>, ArchiveError> {
        let mut after = name.position;
        while after < last {
            let stretch =
                self.read(after, last).map_err(ArchiveError::failed("read", "the log"))?;
            for register in
                registers(&stretch, self.cluster()).filter(|it| it.series == name.series)
            {
                let is_under_way =
                    register.attempt.is_some_and(|it| it.generation == name.generation);
                if !is_under_way {
                    let named = register.kept().find(|it| it.file_name() == name.file);
                    return Ok(named.map(|named| Found { named, naming: stretch.after }));
                }
            }
            after = stretch.after.position;
        }
        Ok(None)
    }

    pub fn manifest(&self, named: &Named) -> Result<Manifest, ArchiveError> {
        let stored = blocking(piece::fetch(self.objects(), &named.file_name(), named.hash))?;
        self.note_decay(&stored);
        Manifest::open(stored, self.keys(), named)
    }

    /// See [`Manifest::read_piece`].
    pub fn piece(&self, of: &Manifest, file: &Listing, offset: u64) -> Result<Bytes, ArchiveError> {
        let stored = blocking(of.fetch_piece(self.objects(), file, offset))?;
        self.note_decay(&stored);
        of.open_piece(stored, self.keys(), file, offset)
    }
}
