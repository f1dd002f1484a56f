//! A bound on what strangers may hold at once, of which no one address can take all.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

#[derive(Default)]
struct Taken {
    total: usize,
    /// Invariant: no count is zero.
    by_address: HashMap<IpAddr, usize>,
}

pub struct Places {
    most: usize,
    most_for_one: usize,
    taken: Arc<Mutex<Taken>>,
}

/// Dropping it frees the place.
pub struct Place(IpAddr, Arc<Mutex<Taken>>);

impl Places {
    pub fn new(most: usize, most_for_one: usize) -> Self {
        Self { most, most_for_one, taken: Arc::default() }
    }

    pub fn take(&self, address: IpAddr) -> Option<Place> {
        let mut taken = self.taken.lock();
        let own = taken.by_address.get(&address).copied().unwrap_or(0);
        (taken.total < self.most && own < self.most_for_one).then(|| {
            taken.total += 1;
            taken.by_address.insert(address, own + 1);
            Place(address, Arc::clone(&self.taken))
        })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut taken = self.1.lock();
        taken.total -= 1;
        if let Some(own @ 2..) = taken.by_address.remove(&self.0) {
            taken.by_address.insert(self.0, own - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_address_leaves_room_for_others_and_places_come_back() {
        let places = Places::new(3, 2);
        let take = |host| places.take(IpAddr::from([127, 0, 0, host]));
        for _round in 0..2 {
            let held = [1, 1, 1, 2, 3].map(take);
            assert_eq!(held.each_ref().map(Option::is_some), [true, true, false, true, false]);
        }
        assert!(places.taken.lock().by_address.is_empty());
    }
}
