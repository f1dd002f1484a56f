//! Seeded damage for the tests of decoders. Only tests depend on this crate.
//!
//! A test that uses it gets an allocator that notes huge requests on its thread.
//! `DAYBOOK_FUZZ_TIMES=100` runs 100 times as many seeds, and `DAYBOOK_FUZZ_SEED=7` only that one.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use daybook_disk::Disk;
use daybook_format::codec::{Decoder, put_varint};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Above any buffer that a stated limit allows.
const HUGE_BYTES: usize = 300 << 20;

/// Where sums wrap, and where casts and signs change their meaning.
const EDGES: [u64; 10] =
    [0, 1, 0xff, 0xffff, (1 << 31) - 1, (1 << 32) - 1, 1 << 40, 1 << 63, !1, !0];

thread_local! {
    static HUGE_REQUEST_BYTES: Cell<usize> = const { Cell::new(0) };
}

struct Watchful;

#[global_allocator]
static ALLOCATOR: Watchful = Watchful;

fn note(bytes: usize) {
    if bytes > HUGE_BYTES {
        HUGE_REQUEST_BYTES.set(bytes);
    }
}

// SAFETY: every call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for Watchful {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        note(layout.size());
        // SAFETY: the caller's promises are those that this call needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        note(size);
        // SAFETY: as above.
        unsafe { System.realloc(pointer, layout, size) }
    }
}

/// Runs `trial` once for each seed, and fails with the seeds that panic or allocate hugely.
pub fn with_seeds(count: u64, mut trial: impl FnMut(&mut ChaCha8Rng)) {
    let setting = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().expect(name));
    let all = 0..count * setting("DAYBOOK_FUZZ_TIMES").unwrap_or(1);
    let seeds = setting("DAYBOOK_FUZZ_SEED").map_or(all, |seed| seed..seed + 1);
    let fails = |&seed: &u64| {
        let attempt = || {
            trial(&mut ChaCha8Rng::seed_from_u64(seed));
            let largest = HUGE_REQUEST_BYTES.take();
            assert!(largest == 0, "{largest} bytes were allocated at once");
        };
        catch_unwind(AssertUnwindSafe(attempt)).is_err()
    };
    let failed: Vec<_> = seeds.filter(fails).take(20).collect();
    assert!(failed.is_empty(), "these values of DAYBOOK_FUZZ_SEED fail: {failed:?}");
}

/// A copy of `sound` that differs from it by a few edits.
pub fn mangle(random: &mut impl Rng, sound: &[u8]) -> Vec<u8> {
    let mut bytes = sound.to_vec();
    while bytes == sound || random.random_ratio(1, 3) {
        // Headers and footers are where the lengths are.
        let near = random.random_range(0..=bytes.len().min(40));
        let anywhere = random.random_range(0..=bytes.len());
        let at = [near, bytes.len() - near, anywhere, anywhere][random.random_range(0..4)];
        let tail = bytes.split_off(at);
        edit(random, &mut bytes, &tail);
    }
    bytes
}

/// Appends `tail` to `out`, with a change at its start.
fn edit(random: &mut impl Rng, out: &mut Vec<u8>, tail: &[u8]) {
    let edge = *EDGES.choose(random).expect("there are edges");
    let (start, length) = (out.len(), random.random_range(1..=16));
    let replaced = match random.random_range(0..10) {
        0 => tail.len(),
        1 => length,
        2 => {
            out.extend(tail.iter().take(length));
            0
        }
        3 => {
            out.extend((0..length).map(|_| random.random::<u8>()));
            length
        }
        4 => {
            out.extend_from_slice(&edge.to_le_bytes()[..1 << random.random_range(0..4)]);
            out.len() - start
        }
        5 => {
            out.extend_from_slice(&edge.to_be_bytes()[8 - (1 << random.random_range(1..3))..]);
            out.len() - start
        }
        6 | 7 => {
            let mut input = Decoder(tail);
            let nearby =
                input.varint().unwrap_or(0).wrapping_add_signed(random.random_range(-3..4));
            put_varint(out, if random.random() { edge } else { nearby });
            tail.len() - input.0.len()
        }
        _ => {
            out.extend(tail.first().map(|byte| byte ^ (1 << random.random_range(0..8))));
            1
        }
    };
    out.extend(tail.iter().skip(replaced));
}

/// What a receiver decodes from a mangled encoding of `message`, if it decodes.
pub fn mangle_message<T: Serialize + DeserializeOwned>(
    random: &mut impl Rng,
    message: &T,
) -> Option<T> {
    let sound = postcard::to_stdvec(message).expect("a message encodes");
    postcard::from_bytes(&mangle(random, &sound)).ok()
}

/// Mangles one of a folder's files, and returns its name.
pub fn mangle_file(random: &mut impl Rng, disk: &dyn Disk) -> String {
    let name = disk.list().expect("it lists").choose(random).expect("it has a file").clone();
    let sound = disk.read(&name).expect("it reads").expect("it was listed");
    disk.replace(&name, &mangle(random, &sound)).expect("it writes");
    name
}
