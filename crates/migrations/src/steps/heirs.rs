//! Format 2 kept nothing of a table when one that was made from it was published in its place.

use std::collections::BTreeSet;

use rebundle_model::{BundleId, BundleSet, TableId};
use serde::{Deserialize, Serialize};

use super::{Next, Visit};
use crate::Result;
use crate::records::ancestry::Ancestry;
use crate::records::history::History;
use crate::records::marks::{Input, MarkMap, Marks};
use crate::records::succession::{self, Successor};
use crate::records::tables::Table;
use crate::records::{imports, summaries};
use crate::txn::{Txn, under};

/// What a published table keeps of one that it was made from, and whose name it took.
#[derive(Serialize, Deserialize)]
struct Inherited {
    table: TableId,
    /// As they were in the end.
    marks: Marks,
    inputs: Vec<Dependence>,
    /// This is not that table, but one through which it was made from it, and still its source.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_between: bool,
}

/// Some bundles, and one of the tables that they were made from.
#[derive(Clone, Serialize, Deserialize)]
struct Dependence {
    bundles: BundleSet,
    input: Input,
    /// Each bundle was made from all of that table.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_whole: bool,
}

impl Dependence {
    /// Those of its bundles whose input no longer has the marks that were read.
    fn changed(&self, now: &MarkMap) -> BundleSet {
        let then = &self.input.marks.0;
        let differs = |it: &BundleId| match self.is_whole {
            true => now != then,
            false => now.get(&it.first_block()) != then.get(&it.first_block()),
        };
        self.bundles.iter().filter(differs).collect()
    }

    /// What it comes to, once the table that it names has given way to another.
    fn through(&self, inherited: &Inherited) -> impl Iterator<Item = Self> {
        inherited.inputs.iter().map(|it| match self.is_whole {
            true => Self { input: it.input.clone(), ..self.clone() },
            false => Self { bundles: it.bundles.intersection(&self.bundles), ..it.clone() },
        })
    }
}

pub fn inherit(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let published: Table = visit.record(txn)?;
    if published.is_whole() {
        complete(txn, &published, &mut BTreeSet::new())?;
    }
    Ok(Next::Record)
}

/// The table that it replaced goes first, since that passes on what it has inherited itself.
fn complete(txn: &mut Txn, published: &Table, seen: &mut BTreeSet<TableId>) -> Result<()> {
    if !seen.insert(published.id) {
        return Ok(());
    }
    for Dependence { input, .. } in dependences(txn, published)? {
        let key = format!("in/{}/inherited/{}", published.id, input.id);
        if let Some(old) = Table::find_whole(txn, input.id)?
            && !txn.has(&key)?
            && (matches!(Successor::find(txn, old.id)?, Some(Successor::Table(it)) if it == published.id)
                || succession::table_now(txn, &input)?.is_some_and(|it| it.id == published.id))
        {
            complete(txn, &old, seen)?;
            let inherited = inherited_from(txn, &old)?;
            txn.put(key, &inherited);
        }
    }
    Ok(())
}

/// The other tables that a table's present rows were made from.
fn dependences(txn: &Txn, table: &Table) -> Result<Vec<Dependence>> {
    let (history, mut all) = (History::load(txn, table.id)?, Vec::new());
    for (recipe, bundles) in
        history.applied(txn, history.makers(&summaries::current(txn, table)?))?
    {
        for (inputs, is_whole) in [(recipe.inputs, false), (recipe.whole, true)] {
            for input in inputs.into_iter().filter(|it| it.id != table.id) {
                let input = Input { ancestry: Ancestry::default(), ..input };
                all.push(Dependence { bundles: bundles.clone(), input, is_whole });
            }
        }
    }
    Ok(all)
}

fn inherited_from(txn: &Txn, table: &Table) -> Result<Inherited> {
    let earlier = txn.all::<Inherited>(under(&format!("in/{}/inherited", table.id)))?;
    let mut inputs = Vec::new();
    for dependence in dependences(txn, table)? {
        let inherited = earlier.iter().find(|it| it.table == dependence.input.id);
        inputs.extend(inherited.into_iter().flat_map(|it| dependence.through(it)));
        inputs.extend(inherited.is_none_or(|it| it.is_between).then_some(dependence));
    }
    // A source that has been made again from this very table has no change that this one lacks.
    for dependence in &mut inputs {
        let Input { id, version, .. } = dependence.input;
        let now = succession::table_now(txn, &dependence.input)?;
        if let Some(now) = now.filter(|it| it.id == id && it.version != version) {
            let (history, held) = (History::load(txn, id)?, summaries::current(txn, &now)?);
            let remade = history.ancestry_of(txn, history.makers(&held))?.made_from(table.id);
            let remade = remade.intersection(&dependence.changed(&history.marks(&held)));
            dependence.bundles = dependence.bundles.difference(&remade);
        }
    }
    inputs.retain(|it| !it.bundles.is_empty());
    let marks = match table.is_import() {
        true => imports::marks(txn, table.id, table.version)?,
        false => History::load(txn, table.id)?.marks(&summaries::current(txn, table)?),
    };
    Ok(Inherited { table: table.id, marks: Marks(marks), inputs, is_between: false })
}
