//! Stops what a window can neither spill nor count against the pool, before it gets its slot killed.

use arrow::array::ArrayRef;
use datafusion::common::{ScalarValue, resources_err};
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryLimit, human_readable_size};
use datafusion::logical_expr::Accumulator;

/// Even the smallest slot has this much to spare.
const LEAST_BYTES: usize = 64 << 20;
/// To measure a set may take a pass over it, so that waits for this many rows, and for an eighth more.
const UNMEASURED_ROWS: usize = 256;
const VALUES: &str = "the values that a window's aggregate keeps";

/// The memory for that. It is most of a slot's, since there is no other way to go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Unspilled(usize);

impl Unspilled {
    /// Takes the memory of the operators, which have about a third of a slot's.
    pub fn new(operators: &MemoryLimit) -> Self {
        Self(match operators {
            MemoryLimit::Finite(bytes) => (bytes / 4).saturating_mul(9).max(LEAST_BYTES),
            MemoryLimit::Infinite | MemoryLimit::Unknown => usize::MAX,
        })
    }

    /// They are copied whenever they grow.
    pub fn fit_rows(self, bytes: usize) -> Result<()> {
        self.fit("the rows of a window's frame", bytes, 2)
    }

    /// A list's size counts its spare room, and it is copied to be sorted.
    pub fn fit_values(self, bytes: usize) -> Result<()> {
        self.fit(VALUES, bytes, 2)
    }

    /// A set's size counts its spare room, and only its table is copied when it grows.
    fn fit_set(self, bytes: usize) -> Result<()> {
        self.fit(VALUES, bytes, 1)
    }

    fn fit(self, what: &str, bytes: usize, copies: usize) -> Result<()> {
        let most = self.0 / copies;
        if bytes <= most {
            return Ok(());
        }
        let [bytes, most] = [bytes, most].map(human_readable_size);
        resources_err!("{what} take {bytes} and cannot spill; they may take {most}")
    }

    pub(super) fn watch(self, values: Box<dyn Accumulator>) -> Box<dyn Accumulator> {
        Box::new(Watched { values, memory: self, rows: 0, due: UNMEASURED_ROWS })
    }
}

#[derive(Debug)]
struct Watched {
    values: Box<dyn Accumulator>,
    memory: Unspilled,
    /// That it holds.
    rows: usize,
    /// The rows to come before it is measured again.
    due: usize,
}

impl Accumulator for Watched {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.values.update_batch(values)?;
        self.rows += values[0].len();
        self.due = self.due.saturating_sub(values[0].len());
        if self.due > 0 {
            return Ok(());
        }
        self.due = UNMEASURED_ROWS.max(self.rows / 8);
        self.memory.fit_set(self.values.size())
    }

    fn supports_retract_batch(&self) -> bool {
        self.values.supports_retract_batch()
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.rows = self.rows.saturating_sub(values[0].len());
        self.values.retract_batch(values)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.values.evaluate()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.values.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.values.merge_batch(states)
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.values.size()
    }
}
