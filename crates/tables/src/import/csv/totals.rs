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
    /// The places of the columns that nobody adds up, such as IDs. Their small numbers often do so by chance.
    codes: Vec<usize>,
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
    last: f64,
}

impl Sum {
    /// Whether its terms are 1 and 2, so that a 3 may just count on.
    fn is_counted_on(&self) -> bool {
        (self.terms, self.last, self.value) == (2, 2.0, 3.0)
    }
}

impl Totals {
    /// Takes each column's place and name.
    pub fn new<'a>(columns: impl Iterator<Item = (usize, &'a str)>) -> Self {
        static CODE: LazyLock<Regex> = LazyLock::new(|| {
            Regex::new(r"(?:^|[ _])(?i:id|index|rank|decimals?)$|[a-z](?:Id|ID|Index|Decimals?)$")
                .expect("it is valid")
        });
        // A pivot table's `Count of ID` is added up, in any language.
        static COUNT: LazyLock<Regex> = LazyLock::new(|| {
            Regex::new(r" .* |^(?i:count|distinct|n|num|sum|total|unique)(?:[ _]|(?-i:[A-Z][a-z]))")
                .expect("it is valid")
        });
        let codes = columns.filter(|(_, name)| CODE.is_match(name) && !COUNT.is_match(name));
        let codes = codes.map(|(at, _)| at).collect();
        Self { codes, ..Self::default() }
    }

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
        let Some(label) = label_in(row) else {
            self.add_terms(row);
            return Ok(());
        };
        for sums in [&self.sums, &self.subtotals] {
            let is_row_number = |place: usize| place < label && sums[place].is_counted_on();
            if zip(sums, row).enumerate().any(|(place, it)| adds_up(it) && !is_row_number(place)) {
                return Err(refusal(at));
            }
        }
        self.subtotals.clear();
        Ok(())
    }

    fn add_terms(&mut self, row: &Record) {
        for (place, field) in row.iter().enumerate().filter(|it| !self.codes.contains(&it.0)) {
            let Some((value, rounding)) = number(field) else { continue };
            for sum in [&mut self.sums[place], &mut self.subtotals[place]] {
                sum.value += value;
                sum.rounding += rounding;
                sum.terms += 1;
                sum.last = value;
            }
        }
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

/// The place of the first field that is a label, or ends in one, as a spreadsheet's `eth Total` does.
fn label_in(row: &Record) -> Option<usize> {
    static ALL: LazyLock<Regex> = LazyLock::new(|| {
        let cased = CASED_LABELS.join("|");
        Regex::new(&format!("(?:^| )(?:(?i:{LABELS})|{cased})[ :]*$")).expect("it is valid")
    });
    row.iter().position(|it| it.as_ref().is_some_and(|it| ALL.is_match(it)))
}

/// With the most by which it may have been rounded. An integer is taken to be exact.
fn number(field: &Option<Cow<str>>) -> Option<(f64, f64)> {
    let text = field.as_deref()?;
    let value = text.parse().ok().filter(|it: &f64| it.is_normal())?;
    let fraction = text.split_once('.').filter(|_| !text.contains(['e', 'E']));
    Some((value, fraction.map_or(0.0, |(_, it)| 0.5 / 10_f64.powi(it.len() as i32))))
}
