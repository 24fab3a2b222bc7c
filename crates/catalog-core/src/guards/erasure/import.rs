//! What the rule knows of an import, with its present declarations.

use std::collections::BTreeSet;
use std::rc::Rc;

use rebundle_model::{RunSeq, TableId, TableName};

use crate::lineage::cache::Cache;
use crate::state::imports::{self, ColumnNames};
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::{keys, load};
use crate::{Records, Result};

pub struct Import {
    pub name: TableName,
    pub standing: Standing,
    /// None if an earlier release has purged it.
    columns: Option<ColumnNames>,
    pub is_declared_complete: bool,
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
            let standing = match table {
                Some(it) if it.retired.is_none() => Standing::Named,
                _ => match load::find_table(records, name)? {
                    Some(bearer) if bearer.is_import() => Standing::Displaced,
                    None if table.is_some_and(|it| it.retains(it.version)) => Standing::Dropped,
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
            Ok(Import { name, standing, columns, is_declared_complete, replaces, declared })
        })
    }

    /// None if it has been purged.
    pub fn living(&self, records: &dyn Records, id: TableId) -> Result<Option<Rc<Import>>> {
        let table = load::table_with_id(records, id)?;
        table.map(|it| self.get(records, id, &it.name, true)).transpose()
    }
}
