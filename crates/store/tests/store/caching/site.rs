//! Two full stores that publish in turn, an archive that deletes all that it may, and a cache.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use daybook_disk::Disk;
use daybook_lock::Mutex;
use daybook_store::{Caching, Care, Chunk, Export, Result, Store, StoreError, Supplier, View};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Node, check_all, check_some};
use crate::model::Model;

const PAGE_BYTES: u32 = 64;

pub struct Archive {
    /// By label, which is a rising number.
    pub snapshots: BTreeMap<Vec<u8>, Export>,
    /// The shares of fetches that fail, and that bring wrong bytes.
    pub failures: f64,
    pub lies: f64,
    /// Whether even the surest source lies.
    pub is_never_sure: bool,
    /// A label, and how many more of its fetches are answered.
    pub dying: Option<(Vec<u8>, u32)>,
    random: ChaCha8Rng,
}

pub struct Shelf(pub Mutex<Archive>);

impl Supplier for Shelf {
    fn fetch(&self, label: &[u8], chunk: Chunk, care: Care) -> Result<Bytes, String> {
        let Archive { snapshots, failures, lies, is_never_sure, dying, random } =
            &mut *self.0.lock();
        if let Some((_, left)) = dying.as_mut().filter(|it| it.0 == label) {
            *left = left.checked_sub(1).ok_or("its lender has gone")?;
        }
        let snapshot = snapshots.get(label).expect("a reader's snapshot was deleted");
        let mut bytes = snapshot.read(chunk).expect("it asked for an unpublished file").to_vec();
        if random.random_bool(*failures) {
            return Err("404 Not Found".into());
        }
        if (care == Care::Quick || *is_never_sure) && random.random_bool(*lies) {
            let at = random.random_range(0..bytes.len());
            match random.random_range(0..4) {
                0 if *failures > 0.0 => bytes.truncate(at),
                0 | 1 => bytes[at] ^= 1 << random.random_range(0..8),
                2 => bytes.fill(0),
                _ => bytes = snapshot.read(Chunk { offset: 0, ..chunk }).unwrap().into(),
            }
        }
        Ok(bytes.into())
    }
}

pub struct Site {
    pub model: Model,
    pub full: [Node; 2],
    pub cache: Node,
    pub shelf: Arc<Shelf>,
    pub cache_bytes: u64,
    /// Readers that have begun.
    pub views: Vec<View>,
    published: u32,
}

impl Site {
    pub fn new(seed: u64, entries: usize) -> Self {
        let (mut model, random) = (Model::new(seed), ChaCha8Rng::seed_from_u64(!seed));
        model.append_random(entries);
        let (snapshots, failures, lies, is_never_sure) = Default::default();
        let archive = Archive { snapshots, failures, lies, is_never_sure, dying: None, random };
        let mut site = Self {
            cache_bytes: [512, 2048, 1 << 20][model.random.random_range(0..3)],
            model,
            full: [Node::new(seed), Node::new(seed)],
            cache: Node::new(seed),
            shelf: Arc::new(Shelf(Mutex::new(archive))),
            views: Vec::new(),
            published: 0,
        };
        site.reopen();
        site
    }

    pub fn chance(&mut self, share: f64) -> bool {
        self.model.random.random_bool(share)
    }

    pub fn reopen(&mut self) {
        self.views.clear();
        let Node { disk, options, store, .. } = &mut self.cache;
        let (bytes, supplier) = (self.cache_bytes, self.shelf.clone());
        let caching = Caching { bytes, page_bytes: PAGE_BYTES, supplier };
        *store = Store::open_as(Arc::new(disk.clone()), options.clone(), Some(caching)).unwrap();
    }

    pub fn publish(&mut self, publisher: usize) {
        self.published += 1;
        let export = self.full[publisher].store.export();
        self.shelf.0.lock().snapshots.insert(self.published.to_be_bytes().into(), export);
    }

    /// All but the last two, and those that the cache says that it uses.
    pub fn delete_snapshots(&self) {
        let (used, newer) = (self.cache.store.labels_in_use(), self.published.saturating_sub(1));
        let is_needed =
            |label: &Vec<u8>| used.contains(label) || **label >= newer.to_be_bytes()[..];
        self.shelf.0.lock().snapshots.retain(|label, _| is_needed(label));
    }

    /// As a projection would. Unless `is_newest`, the news may be stale.
    pub fn offer(&mut self, is_newest: bool) -> Result<()> {
        let snapshots = self.shelf.0.lock().snapshots.clone().into_iter();
        let chosen =
            snapshots.rev().take(if is_newest { 1 } else { 3 }).choose(&mut self.model.random);
        let (Some((label, export)), store) = (chosen, &self.cache.store) else { return Ok(()) };
        if store.is_adopting(&label) {
            return Ok(());
        }
        let published = store.published(&export.manifest(), label)?;
        if store.label().is_none() || self.cache.applied() < published.tip().position {
            return store.start_from(published);
        }
        store.adopt(published);
        Ok(())
    }

    /// Has a reader, old or new, ask a question of every kind. Returns whether it was answered.
    pub fn read(&mut self) -> bool {
        let (newest, random) = (self.cache.store.view(), &mut self.model.random);
        let view = self.views.iter().chain([&newest]).choose(random).unwrap();
        let outcome = check_some(view, &mut self.model);
        self.check_disk();
        match outcome {
            Ok(()) => true,
            Err(StoreError::Unfetched { .. }) => false,
            // Keeping a page is a write, at which the process may end.
            Err(StoreError::Io { .. }) if self.cache.disk.has_crashed() => false,
            Err(other) => panic!("a read failed otherwise: {other}"),
        }
    }

    pub fn check_disk(&self) {
        if let Some(damage) = self.cache.store.damage() {
            panic!("a sound disk was called damaged: {damage}");
        }
        if let Ok(size) = self.cache.disk.open("cache").and_then(|it| it.size()) {
            assert!(size <= self.cache_bytes, "it keeps {size} bytes");
        }
    }

    /// With the faults over, it gives every answer, and a last snapshot leaves it nothing of its own.
    pub fn finish(&mut self) {
        let mut archive = self.shelf.0.lock();
        (archive.failures, archive.lies) = (0.0, 0.0);
        drop(archive);
        for view in self.views.drain(..).chain([self.cache.store.view()]) {
            check_all(&view, &self.model).expect("it is still refused");
        }
        self.full[0].settle(&mut self.model);
        if self.cache.store.label().is_some() {
            self.cache.catch_up(&mut self.model).unwrap();
        }
        self.publish(0);
        self.offer(true).unwrap();
        self.cache.settle(&mut self.model);
        self.delete_snapshots();
        check_all(&self.cache.store.view(), &self.model).unwrap();
        self.check_disk();
        assert_eq!(self.cache.store.labels_in_use(), [self.published.to_be_bytes()]);
        assert_eq!(self.cache.run_files(), [""; 0], "it keeps what has been published");
    }
}
