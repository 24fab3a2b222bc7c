//! Which models a selection takes, and in what order.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::TableName;

/// The tables that each reads: by its file if it has one, and else by its recipes.
pub struct Graph(pub BTreeMap<TableName, Vec<TableName>>);

impl Graph {
    pub fn inputs(&self, table: &TableName) -> &[TableName] {
        self.0.get(table).map_or(&[], Vec::as_slice)
    }

    /// The `chosen`, the models below them, and all that any of those is made from.
    pub fn select(
        &self,
        chosen: &[TableName],
        is_model: impl Fn(&TableName) -> bool,
    ) -> BTreeSet<TableName> {
        let edges =
            self.0.iter().flat_map(|(table, inputs)| inputs.iter().map(move |it| (it, table)));
        let readers = edges.into_group_map();
        let below = reach(chosen, |it| readers.get(it).cloned().unwrap_or_default());
        let models = below.into_iter().filter(|it| is_model(it));
        reach(models, |it| self.inputs(it).iter().collect()).into_iter().cloned().collect()
    }

    /// Each level reads only earlier ones. The tables in a cycle or below one are in none.
    pub fn levels(
        &self,
        mut left: BTreeSet<TableName>,
    ) -> (Vec<Vec<TableName>>, BTreeSet<TableName>) {
        let mut levels = Vec::new();
        loop {
            let is_ready =
                |table: &&TableName| self.inputs(table).iter().all(|it| !left.contains(it));
            let level = left.iter().filter(is_ready).cloned().collect_vec();
            if level.is_empty() {
                return (levels, left);
            }
            level.iter().for_each(|it| _ = left.remove(it));
            levels.push(level);
        }
    }

    /// If a `table` is made from itself, an input of it by which that is so.
    pub fn way_round(&self, table: &TableName) -> Option<&TableName> {
        let leads_back = |input: &&TableName| {
            reach([*input], |it| self.inputs(it).iter().collect()).contains(table)
        };
        self.inputs(table).iter().find(leads_back)
    }
}

/// With the `first` ones.
fn reach<'a>(
    first: impl IntoIterator<Item = &'a TableName>,
    next: impl Fn(&TableName) -> Vec<&'a TableName>,
) -> BTreeSet<&'a TableName> {
    let (mut pending, mut found) = (Vec::from_iter(first), BTreeSet::new());
    while let Some(table) = pending.pop() {
        if found.insert(table) {
            pending.extend(next(table));
        }
    }
    found
}
