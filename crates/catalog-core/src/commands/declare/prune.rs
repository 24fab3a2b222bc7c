//! `--keep-from` gives an import a version without its earlier files. That is no retraction, so
//! [tables keep](crate::lineage::ends::pruned) what they made from them.
//!
//! It is planned from a snapshot, beside the catalog's loop, since it looks at every file and table.

use itertools::Itertools;
use rebundle_model::api::tables::Import;
use rebundle_model::declarations::Declare;
use rebundle_model::{BUNDLE_BLOCKS, Problem, TableName};

use crate::commands::requests::Edit;
use crate::commands::tables::{self, PagedImport};
use crate::lineage::history::History;
use crate::lineage::{coverage, inputs, recipes};
use crate::state::censuses::Stamps;
use crate::state::marks::{self, Input, Marks};
use crate::state::records::{Table, TableKind};
use crate::state::txn::Txn;
use crate::state::writers::Recipe;
use crate::state::{keys, load};
use crate::{Records, Result};

/// An import's next version.
#[derive(Clone, Debug, PartialEq)]
pub struct Pruning {
    import: PagedImport,
    stamps: Stamps,
    marks: Marks,
}

/// The edit that carries out a declaration.
pub fn plan(records: &dyn Records, name: TableName, request: Declare) -> Result<Edit> {
    let table = load::table(records, &name)?;
    let (Some(from), TableKind::Imported(columns)) = (request.keep_from, &table.kind) else {
        return Ok(Edit::Declare(name, request));
    };
    let mut listing = coverage::import_listing(records, table.id, table.version)?;
    let before = load::declarations(records, table.id)?.keep_from.unwrap_or(0);
    check_block(&table, from, before, listing.coverage().blocks.end())?;
    if from == before {
        return Ok(Edit::Declare(name, Declare { keep_from: Some(from), ..request }));
    }
    refuse_if_needed(records, &table, from)?;
    listing.prune(from);
    let stamps = Stamps::load(records, table.id, table.version)?.within(&listing.covered);
    let marks = inputs::import_marks(records, table.id, table.version)?;
    let marks = Marks::of(&marks::within(&marks, &listing.covered));
    let (columns, block_column) = (columns.clone(), table.block_column.clone());
    let import = PagedImport::new(Import { columns, block_column, listing })?;
    Ok(Edit::Prune(name, request, Box::new(Pruning { import, stamps, marks })))
}

fn check_block(import: &Table, from: u64, before: u64, end: u64) -> Result<()> {
    let name = &import.name;
    let (message, hint) = if import.pin().is_lookup() {
        (
            format!("`{name}` is a lookup, and has no blocks to prune"),
            "leave out `--keep-from`".into(),
        )
    } else if !from.is_multiple_of(BUNDLE_BLOCKS) {
        let lower = from - from % BUNDLE_BLOCKS;
        (
            format!("block {from} is inside a bundle"),
            format!("bundles hold 1,000 blocks; try `rebundle declare {name} --keep-from {lower}`"),
        )
    } else if from < before {
        (
            format!("the blocks of `{name}` before {before} have been pruned"),
            format!(
                "`rebundle restore {name}` undoes its last change, while the files are retained"
            ),
        )
    } else if from > before && from >= end {
        (
            format!("`{name}` ends at block {end}, so nothing of it would be left"),
            format!("name an earlier block. `rebundle drop {name}` removes all of it"),
        )
    } else {
        return Ok(());
    };
    Err(Problem::invalid(message).hint(hint))
}

/// Refused while some table's later rows would need the blocks before that one.
fn refuse_if_needed(records: &dyn Records, import: &Table, from: u64) -> Result<()> {
    let name = &import.name;
    let is_import = |input: &Input| input.name == *name || input.id == import.id;
    for table in load::tables(records)?.iter().filter(|it| matches!(it.kind, TableKind::Target(_)))
    {
        let history = History::load(records, table.id)?;
        if !history.standing().flat_map(|it| it.1.tables()).any(is_import) {
            continue;
        }
        let found = recipes::of(records, &history)?;
        let runs = found.bundles.keys().chain(found.unknown.iter().map(|it| &it.claimed));
        for Recipe { inputs, whole, .. } in runs.flatten().unique().map(|it| history.recipe(*it)) {
            let reader = &table.name;
            if whole.iter().any(is_import) {
                return Err(Problem::conflict(format!(
                    "`{name}` cannot be pruned: the function of `{reader}` reads it whole"
                ))
                .hint(format!(
                    "copy what that needs of it to a table, and run a function into `{reader}` that \
                     reads the copy. Or `rebundle drop {reader}`"
                )));
            }
            let is_arm = inputs.iter().any(|it| is_import(it) && it.span.is_some());
            for source in inputs.iter().filter(|_| is_arm) {
                let Some(source) = source.table_now(records)? else { continue };
                let end = coverage::of(records, &source)?.blocks.end();
                if end < from {
                    return Err(Problem::conflict(format!(
                        "`{name}` cannot be pruned before block {from}: `{reader}` has its rows in \
                         the bundles that `{}` of another chain has yet to reach",
                        source.name
                    ))
                    .hint(format!(
                        "copy it to a table, and take the union of that. Or `rebundle declare {name} \
                         --keep-from {}`",
                        end - end % BUNDLE_BLOCKS
                    )));
                }
            }
        }
    }
    Ok(())
}

/// Gives the import as it is afterwards. If no file goes, it has the same version.
pub(super) fn apply(txn: &mut Txn, table: &Table, pruning: &Pruning) -> Result<Table> {
    let Pruning { import, stamps, marks } = pruning;
    // It lists no new upload, so no bucket is compared.
    let (name, seen) = (table.name.clone(), load::revision(txn)?);
    let pruned = tables::import(txn, name, import, stamps, table.id, "", seen)?;
    if pruned.version != table.version {
        // A refresh that is under way plans again.
        txn.put(keys::last_withdrawal(table.id), &pruned.version.0);
        marks.store(txn, &pruned)?;
    }
    Ok(pruned)
}
