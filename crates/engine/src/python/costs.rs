//! Suggests a larger `BATCH_ROWS` from what the calls on a sample cost.
//!
//! Only a file that sets it already gets that advice. For any other, larger batches could change its rows.

use std::time::Duration;

/// As runner.py allows.
const MOST_ROWS: u64 = 65_536;
/// Of a run's time in Python. A smaller gain may be noise.
const LEAST_GAIN: f64 = 0.15;

/// The rows of each call's batch, and its time.
#[derive(Default)]
pub struct Costs(Vec<(usize, Duration)>);

impl Costs {
    pub fn add(&mut self, rows: usize, time: Duration) {
        self.0.push((rows, time));
    }

    pub fn advice(&self, batch_rows: u64) -> Option<String> {
        // The quickest of each, since a first call also imports and warms up.
        let most = self.0.iter().map(|it| it.0).max()?;
        let fixed = self.0.iter().filter(|it| 2 * it.0 <= most).map(|it| it.1).min()?;
        let large = self.0.iter().filter(|it| 2 * it.0 > most);
        let of_row = large.map(|it| it.1.saturating_sub(fixed).as_secs_f64() / it.0 as f64);
        let of_row = of_row.reduce(f64::min)?;
        let cost = |rows: u64| of_row + fixed.as_secs_f64() / rows as f64;
        let gain = 1.0 - cost(MOST_ROWS) / cost(batch_rows);
        (gain >= LEAST_GAIN).then(|| {
            format!(
                "Each call costs {:.1} ms, whatever its size. `BATCH_ROWS = {MOST_ROWS}` would save about {:.0}% \
                 of the function's time.",
                fixed.as_secs_f64() * 1e3,
                gain * 100.0
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn larger_batches_are_advised_only_where_a_calls_fixed_cost_counts() {
        let advice = |fixed_ms: u64, row_micros: u64, batch_rows| {
            let mut costs = Costs::default();
            costs.add(8, Duration::from_secs(1));
            for rows in [8, 256, 8192] {
                costs
                    .add(rows as usize, Duration::from_micros(fixed_ms * 1000 + row_micros * rows));
            }
            costs.advice(batch_rows)
        };
        assert!(advice(60, 1, 16_384).unwrap().contains("65536` would save about 59%"));
        assert_eq!([advice(60, 1, 65_536), advice(1, 5, 16_384)], [None, None]);
    }

    #[test]
    fn a_large_call_that_was_the_quickest_withholds_no_advice_but_calls_of_one_size_give_none() {
        let advice = |calls: [(usize, u64); 2]| {
            Costs(calls.map(|(rows, ms)| (rows, Duration::from_millis(ms))).into()).advice(16_384)
        };
        assert!(advice([(8, 60), (8192, 59)]).unwrap().contains("would save about 75%"));
        assert_eq!(advice([(8000, 60), (8192, 59)]), None);
    }
}
