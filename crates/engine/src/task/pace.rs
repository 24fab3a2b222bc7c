//! How many rows to give a function at once: few enough that a call ends soon and its data fits,
//! and otherwise as many as possible. It starts at one row, since nothing is known of the function.

use std::time::Duration;

use arrow::array::RecordBatch;
use futures::TryStreamExt;

use crate::{Batches, Fault, Input};

/// Short enough that a split or a checkpoint never waits long. Functions that share a task are
/// called in turn, so they share this too.
const CALL_TIME: Duration = Duration::from_millis(200);
/// Most sharers leave their part unused, and the costliest one would cut every step short.
const LEAST_SHARE: Duration = Duration::from_millis(40);
/// A new bundle's rows may cost 40 times what the last one's did, and a call cannot be split.
const FIRST_CALL_TIME: Duration = Duration::from_millis(5);
const MAX_GROWTH: f64 = 8.0;

#[derive(Debug)]
pub struct Pace {
    rows: u64,
    /// What a task's first call gets.
    first_rows: u64,
    /// The quickest call so far: about what a call costs however few its rows.
    floor: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self { rows: 1, first_rows: 1, floor: Duration::MAX }
    }
}

impl Pace {
    pub fn rows(&self) -> u64 {
        self.rows
    }

    pub fn first_rows(&self) -> u64 {
        self.rows.min(self.first_rows)
    }

    pub fn begin_task(&mut self) {
        self.rows = self.first_rows();
    }

    /// A call on `rows` took `time`, and `fullness` times the memory that a call should. It took no
    /// time if it was not made, as none of the rows were for the function.
    pub fn observe(&mut self, rows: u64, time: Duration, fullness: f64, sharers: u32) {
        if rows == 0 {
            return;
        }
        // Without the floor, a function with a high fixed cost would be driven down to single rows.
        if !time.is_zero() {
            self.floor = self.floor.min(time);
        }
        let fit = |before: u64, target: Duration| {
            let load =
                time.div_duration_f64(target.max(self.floor.saturating_mul(4))).max(fullness);
            let fitting = (rows as f64 / load.max(1.0 / MAX_GROWTH)) as u64;
            // A light call on a short remainder says nothing against the pace.
            if load > 1.0 { fitting.max(1) } else { fitting.max(before) }
        };
        self.rows = fit(self.rows, (CALL_TIME / sharers).max(LEAST_SHARE));
        self.first_rows = fit(self.first_rows, FIRST_CALL_TIME);
    }
}

/// Cuts the inputs of a row-wise function into those of several calls.
pub struct Pieces {
    inputs: Vec<Input>,
    /// The input that is being read, its batches, and what is left of the latest.
    at: usize,
    batches: Option<Batches>,
    rest: Option<RecordBatch>,
}

impl Pieces {
    pub fn new(inputs: Vec<Input>) -> Self {
        Self { inputs, at: 0, batches: None, rest: None }
    }

    /// The inputs of a call on at most so many rows, and how many it has.
    pub async fn next(&mut self, most: u64) -> Result<Option<(Vec<Input>, u64)>, Fault> {
        while let Some(input) = self.inputs.get(self.at) {
            if let Some(batch) = self.rest.take().filter(|batch| batch.num_rows() > 0) {
                let rows = batch.num_rows().min(most as usize);
                let mut piece = vec![Input::of(Vec::new()); self.inputs.len()];
                piece[self.at] = Input::of(vec![batch.slice(0, rows)]);
                self.rest = Some(batch.slice(rows, batch.num_rows() - rows));
                return Ok(Some((piece, rows as u64)));
            }
            self.rest = self.batches.get_or_insert_with(|| input.open()).try_next().await?;
            if self.rest.is_none() {
                (self.at, self.batches) = (self.at + 1, None);
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settle(cost: impl Fn(u64) -> (Duration, f64)) -> u64 {
        let mut pace = Pace::default();
        for _ in 0..12 {
            let rows = pace.rows().min(8192);
            let (time, fullness) = cost(rows);
            pace.observe(rows, time, fullness, 1);
        }
        pace.rows().min(8192)
    }

    #[test]
    fn calls_shrink_for_costly_rows_but_not_for_a_fixed_cost() {
        let ms = Duration::from_millis;
        assert!((99..=100).contains(&settle(|rows| (ms(2 * rows), 0.0))));
        assert_eq!(settle(|rows| (ms(1), rows as f64 / 16.0)), 16);
        assert_eq!(settle(|_| (ms(900), 0.0)), 8192);
    }

    #[test]
    fn only_a_costly_function_begins_each_task_with_few_rows() {
        let first_rows = |row: Duration| {
            let mut pace = Pace::default();
            for _ in 0..12 {
                let rows = pace.rows().min(8192);
                pace.observe(rows, row * rows as u32, 0.0, 1);
            }
            assert!(pace.rows() >= 8192);
            pace.begin_task();
            pace.rows().min(8192)
        };
        assert!((249..=250).contains(&first_rows(Duration::from_micros(20))));
        assert_eq!(first_rows(Duration::from_nanos(100)), 8192);
    }
}
