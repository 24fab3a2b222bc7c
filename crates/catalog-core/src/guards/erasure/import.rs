//! What the rule knows of an import, with its present declarations.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::rc::Rc;

use itertools::Itertools;
use rebundle_model::{RunSeq, TableId, TableName, list_ranges};

use crate::lineage::cache::Cache;
use crate::lineage::pinned::Pinned;
use crate::lineage::provenance::followed;
use crate::lineage::{coverage, survey};
use crate::state::censuses::Stamps;
use crate::state::imports::{self, ColumnNames};
use crate::state::provenance::Provenance;
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::state::survey::ShortExport;
use crate::state::{keys, load};
use crate::{Records, Result};

pub struct Import {
    pub name: TableName,
    pub standing: Standing,
    /// None if an earlier release has purged it.
    columns: Option<ColumnNames>,
    pub is_declared_complete: bool,
    /// The longest ranges of blocks in which it has no rows, and may lack some. None once it is declared complete.
    pub unsure: Option<String>,
    pub replaces: BTreeSet<TableId>,
    /// The last run that was accepted before either was last declared.
    pub declared: Option<RunSeq>,
}

/// Only an import with a name can be declared anything.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Named,
    /// Another import has taken its name.
    Displaced,
    /// A restore can bring it back.
    Dropped,
    Gone,
}

impl Import {
    /// Whether it has the name of an `old` one that goes, or over half of that one's column names.
    pub fn is_second_export_of(&self, old: &Self) -> bool {
        let shares_most = |(own, its): (&ColumnNames, &ColumnNames)| {
            2 * own.0.intersection(&its.0).count() > its.0.len()
        };
        self.name == old.name
            || self.columns.as_ref().zip(old.columns.as_ref()).is_none_or(shares_most)
    }
}

/// The second exports behind `new` rows for a `target` whose counts are lower than those of an import that goes.
pub fn short_exports(target: &Pinned, new: &Provenance) -> Result<Vec<ShortExport>> {
    let (records, known, mut found) = (target.records, KnownImports::default(), Vec::new());
    let staying = BTreeSet::from_iter(new.all_imports().map(|it| it.0));
    if new.chains.compared.is_empty() || new.chains.compared == staying {
        return Ok(found);
    }
    // The table's sources may have moved to others since.
    let (held, unread) = (target.provenance(&every_bundle())?, Stamps::default());
    let mut goers = Vec::new();
    for id in followed::by_any(records, &[target.id()])?.difference(&staying) {
        goers.extend(known.living(records, *id)?.map(|it| (*id, it, &unread)));
    }
    for (id, name, dataset, read) in held.all_imports().filter(|it| !staying.contains(&it.0)) {
        goers.retain(|it| it.0 != id);
        goers.push((id, known.get(records, id, name, dataset.is_some())?, read));
    }
    for ((of, old, read), &import) in goers.into_iter().cartesian_product(&staying) {
        let own = known.living(records, import)?;
        if own.is_some_and(|it| it.is_second_export_of(&old) && !it.replaces.contains(&of)) {
            let blocks = survey::first_shortfall(records, import, (of, read))?;
            found.extend(blocks.map(|blocks| ShortExport { import, of, blocks }));
        }
    }
    Ok(found)
}

/// Loads each once.
#[derive(Default)]
pub struct KnownImports(Cache<TableId, Import>);

impl KnownImports {
    /// Of one that was read under this `name`. If it never `had_columns`, it stands for input that an
    /// early release did not record.
    pub fn get(
        &self,
        records: &dyn Records,
        id: TableId,
        name: &TableName,
        had_columns: bool,
    ) -> Result<Rc<Import>> {
        self.0.get(&id, || {
            let table = load::table_with_id(records, id)?;
            let columns = table.as_ref().and_then(ColumnNames::of);
            let table = table.filter(Table::is_import);
            let standing = match &table {
                Some(it) if it.retired.is_none() => Standing::Named,
                _ => match load::find_table(records, name)? {
                    Some(bearer) if bearer.is_import() => Standing::Displaced,
                    None if table.as_ref().is_some_and(|it| it.retains(it.version)) => {
                        Standing::Dropped
                    }
                    Some(_) | None => Standing::Gone,
                },
            };
            let columns =
                columns.map_or_else(|| records.find(&keys::column_names(id)), |it| Ok(Some(it)))?;
            let columns = columns.or((!had_columns).then(ColumnNames::default));
            // Nothing can be declared of one without a name, and an update still has its rows to read.
            let is_replaced =
                standing != Standing::Named && imports::replacer(records, id)?.is_some();
            let is_declared_complete = load::declarations(records, id)?.complete || is_replaced;
            let (name, replaces) = (name.clone(), imports::replaced_by(records, id)?);
            let declared = is_declared_complete.then(|| records.find(&keys::declared_seq(id)));
            let declared = declared.transpose()?.flatten();
            let open = table.filter(|_| standing == Standing::Named && !is_declared_complete);
            let covered =
                open.map(|it| coverage::of(records, &it)).transpose()?.unwrap_or_default();
            let unsure = covered.blocks.difference(&covered.known);
            let unsure = unsure
                .ranges()
                .iter()
                .copied()
                .sorted_by_key(|it| Reverse(it.end - it.start))
                .collect_vec();
            let unsure = (!unsure.is_empty()).then(|| list_ranges(&unsure));
            Ok(Import { name, standing, columns, is_declared_complete, unsure, replaces, declared })
        })
    }

    /// None if it has been purged.
    pub fn living(&self, records: &dyn Records, id: TableId) -> Result<Option<Rc<Import>>> {
        let table = load::table_with_id(records, id)?;
        table.map(|it| self.get(records, id, &it.name, true)).transpose()
    }
}
