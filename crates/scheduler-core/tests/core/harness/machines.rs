//! A data store whose machines each serve a bounded rate, shared evenly among their readers. A
//! bundle's file is on one of them. Uploads are left out, so a rate is what they leave for reads.

use std::cell::Cell;

/// What a task must fetch before its first row: a footer, and a row group.
pub const LEAD_IN_BYTES: f64 = 8e6;

#[derive(Default)]
pub struct Machines {
    /// In bytes a millisecond. With none, the store has no limit.
    rates: Vec<f64>,
    readers: Vec<Cell<u32>>,
}

impl Machines {
    pub fn new(mb_per_second: impl IntoIterator<Item = f64>) -> Self {
        let rates: Vec<_> = mb_per_second.into_iter().map(|rate| rate * 1e3).collect();
        Self { readers: vec![Cell::new(0); rates.len()], rates }
    }

    fn holding(&self, bundle: u64) -> Option<usize> {
        (bundle.wrapping_mul(0x9e37_79b9_7f4a_7c15) as usize >> 40).checked_rem(self.rates.len())
    }

    pub fn count_reader(&self, bundle: u64, change: i32) {
        if let Some(at) = self.holding(bundle) {
            self.readers[at].update(|readers| readers.strict_add_signed(change));
        }
    }

    /// What each reader of this bundle gets, in bytes a millisecond.
    pub fn share(&self, bundle: u64) -> Option<f64> {
        self.holding(bundle).map(|at| self.rates[at] / f64::from(self.readers[at].get().max(1)))
    }
}
