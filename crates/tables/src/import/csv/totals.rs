//! Finds the row of totals that a spreadsheet puts under a table, which would double each sum.

use std::borrow::Cow;

use super::records::{Flaw, Record};

const LABELS: [&str; 5] = ["grand total", "subtotal", "sum", "total", "totals"];
/// Of a sum, for the rounding of doubles.
const TOLERANCE: f64 = 1e-9;

#[derive(Default)]
pub struct Totals<'a> {
    /// Of each column, without the last row.
    sums: Vec<Sum>,
    last: Option<(usize, Record<'a>)>,
}

#[derive(Clone, Default)]
struct Sum {
    value: f64,
    /// Those that are not zero.
    terms: usize,
}

impl<'a> Totals<'a> {
    pub fn add(&mut self, at: usize, row: Record<'a>) {
        self.sums.resize(row.len(), Sum::default());
        let Some((_, earlier)) = self.last.replace((at, row)) else { return };
        for (sum, field) in self.sums.iter_mut().zip(&earlier) {
            if let Some(term) = number(field) {
                *sum = Sum { value: sum.value + term, terms: sum.terms + 1 };
            }
        }
    }

    /// A label alone could be a token's name, so a number must add up too.
    pub fn flaw(self) -> Option<Flaw> {
        let (at, row) = self.last?;
        let label = row.iter().flatten().next()?.trim_matches([' ', ':']);
        let adds_up = |(sum, field): (&Sum, _)| {
            sum.terms > 1
                && number(field).is_some_and(|it| (sum.value / it - 1.0).abs() < TOLERANCE)
        };
        let is_total = LABELS.iter().any(|it| label.eq_ignore_ascii_case(it))
            && self.sums.iter().zip(&row).any(adds_up);
        is_total.then(|| Flaw {
            at,
            cause: "the last row seems to be a total of the others, so sums would double".into(),
            hint: "delete that row. If it is meant to be one of the lookup's, move it up",
        })
    }
}

fn number(field: &Option<Cow<str>>) -> Option<f64> {
    field.as_ref()?.parse().ok().filter(|it: &f64| it.is_normal())
}
