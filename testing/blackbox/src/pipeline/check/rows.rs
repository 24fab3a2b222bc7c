//! The rows that a table may hold while its inputs change.

use std::collections::BTreeSet;

use itertools::{Itertools, iproduct};

use super::history::{History, Span, Version};
use crate::pipeline::record::{Row, Rows, Table};

pub fn bundle(rows: &[Row], number: i64) -> &[Row] {
    let start = |number| rows.partition_point(|row| row.bundle() < number);
    &rows[start(number)..start(number + 1)]
}

/// How many bundles the longest of these tables has.
pub fn bundles<'a>(tables: impl IntoIterator<Item = &'a Rows>) -> i64 {
    tables.into_iter().filter_map(|rows| Some(rows.last()?.bundle() + 1)).max().unwrap_or(0)
}

/// Whether one query, with one of these recipes and on one of each input's pins, gives a bundle these rows.
pub fn explains(
    table: Table,
    recipes: &[Version<'_>],
    pins: &[BTreeSet<Rows>],
    (number, held): (i64, &[Row]),
) -> bool {
    let is_local = !table.spans_bundles();
    let own = pins[0].iter().map(|rows| if is_local { bundle(rows, number) } else { rows });
    let sides = pins.get(1).map_or(vec![&[][..]], |it| it.iter().map(Vec::as_slice).collect());
    iproduct!(BTreeSet::from_iter(own), sides, recipes).any(|(own, side, recipe)| {
        let make = |own| table.make(&recipe.runs, &[own, side]);
        // The first row rules most of them out.
        (!is_local || held.starts_with(&make(own.get(..1).unwrap_or_default())))
            && bundle(&make(own), number) == held
    })
}

impl History<'_> {
    /// The table as one query would make it from these imports, with the span's last recipes.
    pub fn fresh(&self, table: Table, span: &Span, imports: [&Version<'_>; 2]) -> Rows {
        if let Some(import) = imports.iter().find(|it| it.call.table == table) {
            return import.rows.clone();
        }
        let inputs = table.inputs().iter().map(|it| self.fresh(*it, span, imports)).collect_vec();
        let runs = self.versions(table, span).last().map_or(&[][..], |it| &it.runs);
        table.make(runs, &inputs.iter().map(Vec::as_slice).collect_vec())
    }

    /// Each pair of a version of `logs` and one of `tokens`.
    pub fn imports(&self, span: &Span) -> impl Iterator<Item = [&Version<'_>; 2]> {
        iproduct!(self.versions(Table::Logs, span), self.versions(Table::Tokens, span))
            .map(Into::into)
    }

    /// For each of a table's inputs, all that a run could pin of it in the span.
    pub fn pins(&self, table: Table, span: &Span) -> Vec<BTreeSet<Rows>> {
        table.inputs().iter().map(|input| self.readable(*input, span)).collect()
    }

    /// No run reads a table that is half rewritten. But a stopped refresh can leave `swaps` with
    /// one function and two successive versions of `logs`, which mixes nothing.
    fn readable(&self, table: Table, span: &Span) -> BTreeSet<Rows> {
        let (versions, logs) = (self.versions(table, span), self.versions(Table::Logs, span));
        if table.inputs().is_empty() {
            return versions.iter().map(|it| it.rows.clone()).collect();
        }
        let [input] = &self.pins(table, span)[..] else { unreachable!("no join is an input") };
        let made = iproduct!(versions, input).map(|(it, rows)| table.make(&it.runs, &[rows]));
        let mut states: BTreeSet<_> = made.collect();
        for (recipe, pair) in iproduct!(versions, logs.windows(2)).filter(|_| table == Table::Swaps)
        {
            let made = pair.iter().map(|it| table.make(&recipe.runs, &[&it.rows])).collect_vec();
            let choices = |number| made.iter().map(move |rows| bundle(rows, number)).dedup();
            let mixes = (0..bundles(&made)).map(choices).multi_cartesian_product();
            states.extend(mixes.map(|mix| mix.concat()));
        }
        states
    }
}
