//! The only source of chance.

use std::ops::RangeInclusive;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use uuid::Uuid;

pub struct Dice(ChaCha8Rng);

impl Dice {
    /// Streams of one seed are independent, so a change to the world leaves scenarios as they were.
    pub fn new(seed: u64, stream: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(stream);
        Self(rng)
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// Each order of magnitude is as likely as any other.
    pub fn spread(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (least, most) = range.into_inner();
        let ceiling = most >> self.within(0..=(most / least.max(1)).ilog2().into());
        self.within(least.max(ceiling / 2)..=ceiling)
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.0.random_range(0..options.len())].clone()
    }

    pub fn any<T: Clone>(&mut self, options: impl IntoIterator<Item = T>) -> Option<T> {
        let options = Vec::from_iter(options);
        (!options.is_empty()).then(|| self.pick(&options))
    }

    pub fn uuid(&mut self) -> Uuid {
        Uuid::from_u128(self.0.random())
    }
}
