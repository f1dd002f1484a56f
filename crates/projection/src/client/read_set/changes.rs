//! Which of a transaction's reads have been written since.

use std::collections::BTreeMap;

use daybook_format::{KeyHash, KeyRange, Position, Space};
use daybook_store::{Reader, Result, View};

use super::{FEW_KEYS, ReadKind, ReadSet, Role, Watched};

/// A search among the entries of `view` that come after `after`.
struct Search<'a> {
    view: &'a View,
    after: Position,
    among: fn(Role) -> bool,
    /// Takes each key whose change matters, perhaps twice, and says whether to stop.
    found: &'a mut dyn FnMut(&[u8]) -> bool,
    /// Asked for each write that is judged.
    must_stop: &'a mut dyn FnMut() -> bool,
}

impl ReadSet {
    /// Whether any read of these roles has been changed after `after`, in a way that matters. It
    /// says so too once `must_stop` does.
    pub fn written_since(
        &mut self,
        (view, after): (&View, Position),
        among: fn(Role) -> bool,
        must_stop: &mut dyn FnMut() -> bool,
    ) -> Result<bool> {
        self.search(&mut Search { view, after, among, found: &mut |_| true, must_stop })
    }

    /// The keys that sweeps' own scans would now find otherwise. `None` once `must_stop` says so.
    pub fn changed_picks(
        &mut self,
        (view, after): (&View, Position),
        must_stop: &mut dyn FnMut() -> bool,
    ) -> Result<Option<Vec<Vec<u8>>>> {
        let mut keys = Vec::new();
        let found = &mut |key: &[u8]| {
            keys.push(key.to_vec());
            false
        };
        let among = |role| role == Role::Picks;
        let has_stopped = self.search(&mut Search { view, after, among, found, must_stop })?;
        Ok((!has_stopped).then_some(keys))
    }

    /// Returns whether it was stopped.
    fn search(&mut self, search: &mut Search<'_>) -> Result<bool> {
        if self.search_keys(search)? {
            return Ok(true);
        }
        for (range, _) in self.unwatched().filter(|&(_, role)| (search.among)(role)) {
            let stops = |key: &[u8]| Ok((search.found)(key) || (search.must_stop)());
            if search.view.find_write_since(search.after, &range, stops)?.is_some() {
                return Ok(true);
            }
        }
        self.search_watched(search)
    }

    fn search_keys(&mut self, search: &mut Search<'_>) -> Result<bool> {
        let Search { view, after, among, ref mut found, ref mut must_stop } = *search;
        // A Live read is undone only by a write that leaves no row.
        let undoes = |reads: &Self, index: usize| -> Result<bool> {
            let is_live = reads.keys[index].kind == ReadKind::Live;
            Ok(!is_live || view.latest().get(reads.key(index))?.is_none())
        };
        if self.keys.len() <= FEW_KEYS.max(view.tip().position.since(after) as usize) {
            for index in (0..self.keys.len()).filter(|&index| among(self.keys[index].role)) {
                let key = self.key(index);
                if must_stop()
                    || view.written_since(after, key)?.is_some()
                        && undoes(self, index)?
                        && found(key)
                {
                    return Ok(true);
                }
            }
            return Ok(false);
        }
        self.sort_keys();
        for (space, sorted) in &self.sorted {
            let stops = |key: &[u8]| {
                let hash = KeyHash::of(key);
                let from = &sorted[sorted.partition_point(|&(other, _)| other < hash)..];
                let same = from.iter().take_while(|&&(other, _)| other == hash);
                for index in same.map(|&(_, index)| index as usize) {
                    let is_read = among(self.keys[index].role) && self.key(index) == key;
                    if is_read && undoes(self, index)? && found(key) {
                        return Ok(true);
                    }
                }
                Ok(must_stop())
            };
            let range = space.map_or_else(KeyRange::all, Space::range);
            if view.find_write_since(after, &range, stops)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn sort_keys(&mut self) {
        let done = self.sorted.values().map(Vec::len).sum();
        for index in done..self.keys.len() {
            let (space, hash) = (Space::of(self.key(index)), KeyHash::of(self.key(index)));
            self.sorted.entry(space).or_default().push((hash, index as u32));
        }
        if done < self.keys.len() {
            // This sort is quick on what is in order but for its end.
            self.sorted.values_mut().for_each(|sorted| sorted.sort());
        }
    }

    /// A parallel scan has many ranges, so each space's writes are gone through once for all.
    fn search_watched(&self, search: &mut Search<'_>) -> Result<bool> {
        let Search { view, after, among, ref mut found, ref mut must_stop } = *search;
        let mut by_space: BTreeMap<_, Vec<&Watched>> = BTreeMap::new();
        for watched in self.watched.iter().filter(|watched| among(watched.role)) {
            by_space.entry(Space::of(&watched.range.start)).or_default().push(watched);
        }
        for all in by_space.values() {
            let (earlier, later) = (view.at(after)?, view.latest());
            let stops = |key: &[u8]| {
                if must_stop() {
                    return Ok(true);
                }
                let mut watches = all.iter().filter(|it| it.range.contains(key)).peekable();
                if watches.peek().is_none() {
                    return Ok(false);
                }
                let (old, new) = (earlier.get(key)?, later.get(key)?);
                let rows = [old.as_ref(), new.as_ref()];
                Ok(watches.any(|it| it.watch.notices(key, rows, &later)) && found(key))
            };
            let (starts, ends) =
                (all.iter().map(|it| &it.range.start), all.iter().map(|it| &it.range.end));
            let Some((start, end)) = starts.min().cloned().zip(ends.max().cloned()) else {
                continue;
            };
            if view.find_write_since(after, &KeyRange { start, end }, stops)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
