//! Randomness. The machine's is fit for keys and nonces.

use rand::distr::{Distribution, StandardUniform};
use rand::{Rng, RngCore};

/// Draws from this thread's runtime.
pub struct Random;

impl RngCore for Random {
    fn next_u32(&mut self) -> u32 {
        rand::rand_core::impls::next_u32_via_fill(self)
    }

    fn next_u64(&mut self) -> u64 {
        rand::rand_core::impls::next_u64_via_fill(self)
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        crate::with(|runtime| runtime.fill_random(bytes));
    }
}

pub fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    Random.random()
}
