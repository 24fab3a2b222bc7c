//! What the rule knows of an import, with its present declarations.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use rebundle_model::{TableId, TableName};

use crate::state::imports::{self, ColumnNames};
use crate::state::records::TableKind;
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
pub struct KnownImports(RefCell<BTreeMap<TableId, Rc<Import>>>);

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
        if let Some(known) = self.0.borrow().get(&id) {
            return Ok(known.clone());
        }
        let table = load::table_with_id(records, id)?;
        let (columns, standing) = match &table {
            Some(it) if it.retired.is_none() && matches!(it.kind, TableKind::Imported(_)) => {
                (ColumnNames::of(it), Standing::Named)
            }
            _ => {
                let columns = table.as_ref().and_then(ColumnNames::of);
                let is_retained =
                    columns.is_some() && table.is_some_and(|it| it.retains(it.version));
                let columns = columns.or(records.find(&keys::column_names(id))?);
                let standing = match load::find_table(records, name)?.map(|it| it.kind) {
                    Some(TableKind::Imported(_)) => Standing::Displaced,
                    None if is_retained => Standing::Dropped,
                    Some(TableKind::Target(_)) | None => Standing::Gone,
                };
                (columns.or((!had_columns).then(ColumnNames::default)), standing)
            }
        };
        let declared = load::declarations(records, id)?;
        // Nothing can be declared of one without a name, and an update still has its rows to read.
        let is_replaced = standing != Standing::Named && imports::replacer(records, id)?.is_some();
        let import = Rc::new(Import {
            name: name.clone(),
            standing,
            columns,
            is_declared_complete: declared.complete || is_replaced,
            replaces: match declared.replaces.is_empty() {
                true => BTreeSet::new(),
                false => imports::replaced_by(records, id)?,
            },
        });
        self.0.borrow_mut().insert(id, import.clone());
        Ok(import)
    }

    /// None if it has been purged.
    pub fn living(&self, records: &dyn Records, id: TableId) -> Result<Option<Rc<Import>>> {
        let table = load::table_with_id(records, id)?;
        table.map(|it| self.get(records, id, &it.name, true)).transpose()
    }
}
