//! Guesses how far a bundle's times will go, as a file system reads ahead.
//!
//! A probe does not know its bundle. But reading a period at a time would fetch each row group many times,
//! and reading long stretches would have every slot read what the others' bundles need.

use std::ops::Range;

/// The periods that have been wanted in a row.
#[derive(Default)]
pub struct Streak {
    periods: Range<usize>,
    /// The length of earlier ones.
    usual: usize,
}

impl Streak {
    /// Notes that these are `wanted`, and gives the end of those that are worth reading with them.
    pub fn follow(&mut self, wanted: Range<usize>) -> usize {
        let (Range { start, end }, slack) = (self.periods.clone(), self.usual / 2);
        if start < end && wanted.start <= end + slack && start <= wanted.end + slack {
            self.periods = start.min(wanted.start)..end.max(wanted.end);
        } else {
            self.usual = self.periods.len().max(self.usual * 3 / 4);
            self.periods = wanted;
        }
        match self.periods.len() {
            length if length <= self.usual => self.periods.start + self.usual,
            length => self.periods.end + (length - self.usual) / 2,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_is_read_at_once_after_the_first() {
        let mut streak = Streak::default();
        let ends = [0..1, 0..3, 2..7, 21..22, 21..25, 24..28, 42..43].map(|it| streak.follow(it));
        assert_eq!(ends, [1, 4, 10, 28, 28, 28, 49]);
    }
}
