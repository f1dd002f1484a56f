//! The donor's side of a repair.

use bytes::Bytes;
use daybook_format::{KeyRange, Op, Position, Tip};
use serde::{Deserialize, Serialize};

use super::parcel::{ParcelWriter, WantedVersions};
use super::refusal;
use crate::cursors::History;
use crate::layout::Head;
use crate::source::Window;
use crate::stamps::StampRef;
use crate::{Cursor, Result, Store, VersionRef, View, stamps};

/// How far a donor has got, and what its files may lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Check this against the log before repairing.
    pub tip: Tip,
    /// Tells this donation from every other of the same donor.
    pub(super) number: u64,
    /// See [`View::cut`].
    pub(super) cut: Position,
    /// Those of its manifest, which are the furthest that any merge has used.
    horizon: Position,
    reads_floor: Position,
}

impl Terms {
    /// Whether a store at `head` is never asked for what the donor may lack.
    pub(super) fn suit(&self, head: &Head) -> bool {
        self.horizon <= head.horizon && self.reads_floor <= head.reads_floor
    }
}

/// One state of a store, so that every parcel of a repair is cleaned up equally far.
#[derive(Clone)]
pub struct Donation {
    number: u64,
    view: View,
    parcel_bytes: usize,
}

impl Store {
    /// Pins the present state until the result is dropped. Not for a caching store. No other donation,
    /// even of an earlier process, may have had this `number`.
    pub fn donate(&self, number: u64) -> Donation {
        let mut view = self.view();
        view.head.reads_floor = view.parts.layout.head.reads_floor;
        Donation { number, view, parcel_bytes: self.0.options.chunk_bytes }
    }
}

impl Donation {
    pub fn terms(&self) -> Terms {
        let Head { cut, horizon, reads_floor, .. } = self.view.parts.layout.head;
        Terms { tip: self.view.tip(), number: self.number, cut, horizon, reads_floor }
    }

    /// The first parcel of what is `wanted`, and what is wanted after that, if anything.
    pub fn parcel(&self, wanted: &WantedVersions) -> Result<(Bytes, Option<WantedVersions>)> {
        let (requested, tip) = (wanted.through.max(wanted.last_stamp), self.view.tip().position);
        if requested > tip || wanted.donation != self.number {
            return Err(refusal("some versions", "the donation does not have them"));
        }
        let (mut parcel, mut rest) = (ParcelWriter::default(), wanted.clone());
        while parcel.len() < self.parcel_bytes && !rest.is_empty() {
            match rest.has_rows() {
                true => self.add_rows(&mut rest, &mut parcel)?,
                false => self.add_pack(&mut rest, &mut parcel)?,
            }
        }
        Ok((parcel.finish(wanted, &rest).into(), Some(rest).filter(|it| !it.is_empty())))
    }

    fn add_rows(&self, rest: &mut WantedVersions, parcel: &mut ParcelWriter) -> Result<()> {
        let (keys, after) = match rest.given {
            Some(given) => (KeyRange::single(&rest.start), given.max(rest.after)),
            None => (KeyRange { start: rest.start.clone(), end: rest.end.clone() }, rest.after),
        };
        let has_start = rest.has_start && rest.given.is_none();
        let open = if has_start { History::with_start } else { History::within };
        let mut versions = open(&self.view, &keys, Window { after, through: rest.through })?;
        while let Some(version) = versions.next()? {
            parcel.add(version);
            if parcel.len() >= self.parcel_bytes {
                (rest.start, rest.given) = (version.key.to_vec(), Some(version.position));
                return Ok(());
            }
        }
        (rest.start, rest.given) = (keys.end, None);
        Ok(())
    }

    /// Adds as long a pack of stamps as there can be, wherever its own packs end.
    fn add_pack(&self, rest: &mut WantedVersions, parcel: &mut ParcelWriter) -> Result<()> {
        let position = rest.stamped.next();
        let last = stamps::pack_end(position).min(rest.last_stamp);
        let (mut pack, count) = (Vec::new(), last.since(rest.stamped) as usize);
        while pack.len() < count {
            self.view.with_stamps(position.plus(pack.len() as u64), |stamps| {
                pack.extend(
                    stamps.iter().map(|it| (it.time, it.actor.to_vec(), it.reason.to_vec())),
                )
            })?;
        }
        let pack = pack[..count].iter();
        let value = &stamps::encode(pack.map(|(time, actor, reason)| StampRef {
            time: *time,
            actor,
            reason,
        }));
        parcel.add(VersionRef { key: &stamps::key(position), position, op: Op::Insert, value });
        rest.stamped = last;
        Ok(())
    }
}
