//! Finds the rows of totals that a spreadsheet puts in a table, which would double each sum.

use std::borrow::Cow;
use std::iter::zip;
use std::sync::LazyLock;

use regex::Regex;

use super::records::{Flaw, Record};

/// As spreadsheets write them, in the commonest languages.
const LABELS: &str = "grand total|subtotal|sub-total|sum|total|totals|gesamt|gesamtergebnis|\
    summe|zwischensumme|somme|sous-total|total général|total general|total geral|totale|\
    totale complessivo|totaal|eindtotaal|итого|общий итог|合计|总计|小计|合計|総計|小計|합계|총합계";
/// In any other case, these are as likely to be tokens' symbols.
const CASED_LABELS: [&str; 2] = ["Soma", "Suma"];
/// Of a sum, for the rounding of doubles.
const TOLERANCE: f64 = 1e-9;

#[derive(Default)]
pub struct Totals {
    /// Of each column.
    sums: Vec<Sum>,
    /// The same since the last row with a label, which may have been a subtotal of one row.
    subtotals: Vec<Sum>,
    /// The rows so far that have text beside their numbers, and those that have none.
    with_text: usize,
    without_text: usize,
    /// The place of the last row, if it is the first without text, and adds up.
    unlabelled: Option<usize>,
}

#[derive(Clone, Default)]
struct Sum {
    value: f64,
    /// The most by which its terms may have been rounded.
    rounding: f64,
    /// Those that are not zero.
    terms: usize,
}

impl Totals {
    /// Refuses a total of the rows so far. A label alone could be a token's name, so a number must add up too.
    pub fn add(&mut self, at: usize, row: &Record) -> Result<(), Flaw> {
        self.sums.resize(row.len(), Sum::default());
        self.subtotals.resize(row.len(), Sum::default());
        let adds_up = |(sum, field): (&Sum, _)| {
            sum.terms > 1
                && number(field).is_some_and(|(value, rounding)| {
                    (sum.value - value).abs() < sum.rounding + rounding + value.abs() * TOLERANCE
                })
        };
        let is_text = |it: &Cow<str>| !it.is_empty() && it.parse::<f64>().is_err();
        let has_text = row.iter().flatten().any(is_text);
        // The third of 1, 2 and 3 is no total.
        let is_total = |it @ (sum, _): (&Sum, _)| sum.terms > 2 && adds_up(it);
        let stands_out = !has_text && self.with_text > 0 && self.without_text == 0;
        self.unlabelled = (stands_out && self.sums.iter().zip(row).any(is_total)).then_some(at);
        *(if has_text { &mut self.with_text } else { &mut self.without_text }) += 1;
        if !is_labelled(row) {
            for (sum, field) in zip(&mut self.sums, row).chain(zip(&mut self.subtotals, row)) {
                let Some((value, rounding)) = number(field) else { continue };
                sum.value += value;
                sum.rounding += rounding;
                sum.terms += 1;
            }
        } else if zip(&self.sums, row).chain(zip(&self.subtotals, row)).any(adds_up) {
            return Err(refusal(at));
        } else {
            self.subtotals.clear();
        }
        Ok(())
    }

    /// Refuses a last row that is a total without a label.
    pub fn finish(self) -> Result<(), Flaw> {
        self.unlabelled.map(refusal).map_or(Ok(()), Err)
    }
}

fn refusal(at: usize) -> Flaw {
    Flaw {
        at,
        cause: "the row seems to be a total of those above, so sums would double".into(),
        hint: "delete each row of totals. If it is meant to be one of the lookup's, move it to the top",
    }
}

/// In any field, and also as its last word, as in a spreadsheet's `eth Total`.
fn is_labelled(row: &Record) -> bool {
    static ALL: LazyLock<Regex> = LazyLock::new(|| {
        let cased = CASED_LABELS.join("|");
        Regex::new(&format!("(?:^| )(?:(?i:{LABELS})|{cased})[ :]*$")).expect("it is valid")
    });
    row.iter().flatten().any(|it| ALL.is_match(it))
}

/// With the most by which it may have been rounded. An integer is taken to be exact.
fn number(field: &Option<Cow<str>>) -> Option<(f64, f64)> {
    let text = field.as_deref()?;
    let value = text.parse().ok().filter(|it: &f64| it.is_normal())?;
    let fraction = text.split_once('.').filter(|_| !text.contains(['e', 'E']));
    Some((value, fraction.map_or(0.0, |(_, it)| 0.5 / 10_f64.powi(it.len() as i32))))
}
