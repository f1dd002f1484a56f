//! Long proposals that are coming in parts, ahead of their turn on their links.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use daybook_fetch::Gathering;
use daybook_format::parts::ProposalPart;
use daybook_format::{Proposals, Time};
use rangemap::RangeSet;

use crate::core::Core;
use crate::storage::{Requests, Work};

/// One of which nothing has come for this long is dropped, and is refused as busy if it is proposed.
const EXPIRY: Duration = Duration::from_secs(3);
/// One that would pass this is not answered, so that its projection keeps trying. Any proposal fits alone.
const MAX_HELD_BYTES: usize = 256 << 20;

/// A projection's process, and its number for the proposal.
pub type Name = (u64, u64);

#[derive(Debug, Default)]
pub struct Anteroom(BTreeMap<Name, Waiting>);

#[derive(Debug)]
struct Waiting {
    whole_bytes: usize,
    heard_at: Time,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    Arriving(Gathering, RangeSet<usize>),
    /// A job checks its body and hashes its keys.
    Preparing,
    Ready(Proposals),
}

impl Anteroom {
    /// Returns the bytes to acknowledge. The last are acknowledged only once it can be judged.
    pub fn take(
        &mut self,
        core: &mut Core,
        process: u64,
        part: ProposalPart,
    ) -> Option<Range<usize>> {
        let ProposalPart { number, whole_bytes, offset, bytes } = part;
        let (name, span) = ((process, number), offset..offset.checked_add(bytes.len_bytes())?);
        let waiting = self.admit(name, whole_bytes).filter(|_| !span.is_empty())?;
        waiting.heard_at = core.now.time;
        let (all, arrived) = match &mut waiting.stage {
            Stage::Arriving(all, arrived) => (all, arrived),
            Stage::Preparing => return None,
            Stage::Ready(_) => return Some(span),
        };
        all.put(offset, bytes.bytes())?;
        arrived.insert(span.clone());
        if arrived.first() != Some(&(0..waiting.whole_bytes)) {
            return Some(span);
        }
        let proposals = Proposals::of_pieces(std::mem::take(all).finish());
        waiting.stage = Stage::Preparing;
        core.out.run(Work::Prepare(name, proposals));
        None
    }

    fn admit(&mut self, name: Name, whole_bytes: usize) -> Option<&mut Waiting> {
        let room = MAX_HELD_BYTES - self.0.values().map(|it| it.whole_bytes).sum::<usize>();
        if !self.0.contains_key(&name) && whole_bytes <= room {
            let stage = Stage::Arriving(Gathering::new(whole_bytes), RangeSet::new());
            self.0.insert(name, Waiting { whole_bytes, heard_at: Time::default(), stage });
        }
        self.0.get_mut(&name)
    }

    /// Returns whether it is still wanted.
    pub fn finish_preparing(&mut self, now: Time, name: Name, proposals: Proposals) -> bool {
        let waiting = self.0.get_mut(&name);
        waiting.map(|it| (it.heard_at, it.stage) = (now, Stage::Ready(proposals))).is_some()
    }

    pub fn remove(&mut self, name: Name) -> Option<Proposals> {
        if let Stage::Ready(proposals) = self.0.remove(&name)?.stage {
            Some(proposals)
        } else {
            None
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, it| {
            matches!(it.stage, Stage::Preparing) || now.since(it.heard_at) < EXPIRY
        });
    }
}
