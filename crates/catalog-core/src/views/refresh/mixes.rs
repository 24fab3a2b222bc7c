//! The staged tables that would be made from two versions of one import.
//!
//! A stage reads production as it is, since its user may not write that. So an input may be stale in any way, and
//! is an obstacle only if it has rows of an import that were replaced or retracted, beside that import's later rows.

use std::collections::{BTreeMap, BTreeSet};

use itertools::izip;
use rebundle_model::{BlockSet, BundleSet, Problem, StageName, TableId, TableName};

use super::graph::{Graph, Node};
use crate::lineage::counted::Counted;
use crate::lineage::stale::Sources;
use crate::lineage::{applied, lag};
use crate::state::censuses::Stamps;
use crate::state::keys;
use crate::state::marks::Input;
use crate::state::records::{Dependence, Table};
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::{Records, Result};

/// The imports behind a table.
#[derive(Clone, Default)]
struct Behind {
    /// Those of which it has rows that still stand.
    present: BTreeSet<TableId>,
    /// Those of which it has others.
    earlier: BTreeMap<TableId, Stale>,
}

#[derive(Clone)]
struct Stale {
    import: TableName,
    /// The table of production that brings its earlier rows.
    input: TableName,
}

/// What blocks each such table of this `stage`. `sources` has the imports as the stage reads them.
pub(super) fn find(
    records: &dyn Records,
    sources: &mut Sources,
    graph: &Graph,
    stage: &StageName,
) -> Result<BTreeMap<TableId, Problem>> {
    let (staged, unstaged): (Vec<_>, Vec<_>) =
        graph.nodes.iter().partition(|it| stage.holds(&it.table.name));
    let read = BTreeSet::from_iter(staged.iter().flat_map(|it| it.inputs()).map(|it| it.id));
    let (mut known, mut found) = (BTreeMap::new(), BTreeMap::new());
    for node in unstaged.into_iter().filter(|it| read.contains(&it.table.id)) {
        known.insert(node.table.id, of_production(records, sources, node)?);
    }
    for node in staged {
        let present = node.imports().map(|it| it.id).collect();
        let mut own = Behind { present, ..Behind::default() };
        for its in node.inputs().filter_map(|it| known.get(&it.id)) {
            own.present.extend(&its.present);
            own.earlier.extend(its.earlier.clone());
        }
        if let Some(Stale { import, input }) = own.present.iter().find_map(|it| own.earlier.get(it))
        {
            let problem = Problem::conflict(format!(
                "it would mix two versions of `{import}`: its input `{input}` has rows from before \
                 that was replaced or retracted"
            ));
            let hint = format!("`rebundle refresh {input}` first, or ask one of its writers to");
            found.insert(node.table.id, problem.hint(hint));
        }
        known.insert(node.table.id, own);
    }
    Ok(found)
}

fn of_production(records: &dyn Records, sources: &mut Sources, node: &Node) -> Result<Behind> {
    let rows = applied::of(records, &node.history, &node.bases)?;
    let mut behind = Behind::default();
    for (input, bundles) in lag::origins(records, &rows)? {
        let Some(import) = sources.table(&input)?.filter(Table::is_import) else { continue };
        let read = Dependence { bundles, input, is_whole: false };
        let changed = sources.changed_since(&read)?;
        if !changed.is_empty() && has_lost_rows(records, &import, &read.input, &changed)? {
            let stale = Stale { import: import.name, input: node.table.name.clone() };
            behind.earlier.insert(import.id, stale);
        } else {
            behind.present.insert(import.id);
        }
    }
    behind.present.retain(|it| !behind.earlier.contains_key(it));
    Ok(behind)
}

/// Whether more than appends have `changed` these bundles of an `import`, since it was `read`.
fn has_lost_rows(
    records: &dyn Records,
    import: &Table,
    read: &Input,
    changed: &BundleSet,
) -> Result<bool> {
    if import.is_lookup() || import.id != read.id {
        return Ok(true);
    }
    let missing_in = |version| {
        records
            .find(&keys::imported_holes(read.id, version))
            .map(|it| it.unwrap_or_default().missing)
    };
    let missing = missing_in(read.version)?;
    let grown = missing.difference(&missing_in(import.version)?).bundles();
    let retracted = Retractions::load(records, read.id)?.changed_after(read.version);
    let is_replaced = records.find(&keys::last_replacement(read.id))? > Some(read.version.0);
    if !retracted.intersection(&BlockSet::from(changed).difference(&missing)).is_empty() {
        return Ok(true);
    }
    // The file of a bundle that has gained blocks may have kept its rows, as the newest file of an export does.
    Ok(is_replaced
        && !(changed.difference(&grown).is_empty()
            && has_kept_rows(records, import, read, changed)?))
}

/// Whether these `bundles` are known to have all the rows that were `read`.
fn has_kept_rows(
    records: &dyn Records,
    import: &Table,
    read: &Input,
    bundles: &BundleSet,
) -> Result<bool> {
    let then = Stamps::load(records, import.id, read.version)?;
    let now = Stamps::load(records, import.id, import.version)?;
    let had = bundles.intersection(&then.bundles());
    if then.bundles().is_empty() || !had.difference(&now.bundles()).is_empty() {
        return Ok(false);
    }
    let counted = |stamps| Counted::load(records, (import.id, stamps), &had);
    Ok(izip!(had.iter(), counted(&then)?, counted(&now)?).all(|(bundle, then, now)| {
        now.zip(then).is_some_and(|(now, then)| now.lacks(bundle, &then).is_empty())
    }))
}
