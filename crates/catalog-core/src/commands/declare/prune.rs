//! `--keep-from` gives an import a version without its earlier files. That is no retraction, so
//! [tables keep](crate::lineage::ends::pruned) what they made from them.
//!
//! It is planned from a snapshot, beside the catalog's loop, since it looks at every file and table.

use itertools::Itertools;
use rebundle_model::api::tables::Import;
use rebundle_model::chains::ChainName;
use rebundle_model::declarations::Declare;
use rebundle_model::table::Listing;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, Problem, TableName, list_ranges};

use crate::commands::requests::Edit;
use crate::commands::tables::{self, PagedImport};
use crate::lineage::ends::pruned::functions;
use crate::lineage::ends::{Heights, LowerChain, pruned};
use crate::lineage::history::History;
use crate::lineage::pinned::Pinned;
use crate::lineage::rows::Rows;
use crate::lineage::sets::{blocks_before, onwards};
use crate::lineage::{coverage, drift, inputs, recipes};
use crate::state::censuses::Stamps;
use crate::state::marks::{self, Input, Marks};
use crate::state::pruned::Pruned;
use crate::state::records::{Table, TableKind};
use crate::state::txn::Txn;
use crate::state::writers::Recipe;
use crate::state::{keys, load, stages};
use crate::{Records, Result};

/// An import's next version.
#[derive(Clone, Debug, PartialEq)]
pub struct Pruning {
    import: PagedImport,
    stamps: Stamps,
    marks: Marks,
    pruned: Pruned,
    /// The tables of production that read it. A stage that is behind must not stop the daily job.
    pub(crate) readers: Vec<Table>,
}

/// The edit that carries out a declaration, if the readers are not behind.
pub(crate) fn plan(records: &dyn Records, name: TableName, request: Declare) -> Result<Edit> {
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
    refuse_to_lose_a_chain(records, (&table, &listing), from)?;
    let marks = inputs::import_marks(records, table.id, table.version)?;
    let (gone, going) = (blocks_before(before), BlockRange { start: before, end: from }.into());
    let earlier = Pruned::load(records, table.id)?;
    let mut last = marks::within(&earlier.marks.map(), &gone.bundles());
    last.extend(marks::within(&marks, &BlockSet::bundles(&going)));
    let blocks = listing.coverage().blocks.intersection(&going);
    let readers = readers(records, (&table, from), &blocks)?;
    let blocks = blocks.union(&earlier.blocks.intersection(&gone));
    let recorded_from = earlier.recorded_from.min(before);
    let pruned = Pruned { blocks, marks: Marks::of(&last), recorded_from };
    listing.prune(from);
    let stamps = Stamps::load(records, table.id, table.version)?.within(&listing.covered);
    let marks = Marks::of(&marks::within(&marks, &listing.covered));
    let (columns, block_column) = (columns.clone(), table.block_column.clone());
    let import = PagedImport::new(Import { columns, block_column, listing })?;
    Ok(Edit::Prune(name, request, Box::new(Pruning { import, stamps, marks, pruned, readers })))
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

/// The next files of a chain that ends before that block would be taken for pruned ones.
fn refuse_to_lose_a_chain(
    records: &dyn Records,
    (import, listing): (&Table, &Listing),
    from: u64,
) -> Result<()> {
    // Chains that only folders name are in no index.
    let ends =
        listing.files.iter().filter_map(|it| Some((it.origin.chain.as_deref()?, it.blocks.end)));
    let ends = ends.map(|(chain, end)| (ChainName::new(chain).0, end)).into_grouping_map().max();
    let by_folder = ends.values().copied().min().filter(|it| ends.len() > 1 && *it < from);
    let heights = [Heights::of(&Pinned::now(records, import))?];
    let by_rows = Heights::lower_chain(&heights, from)?.map(|it| it.end);
    let Some(end) = by_folder.into_iter().chain(by_rows).min() else { return Ok(()) };
    let table = &import.name;
    Err(Problem::conflict(format!(
        "`{table}` cannot be pruned before block {from}: one of its chains ends sooner, so nothing \
         of that would be left"
    ))
    .hint(format!("import each chain under a name of its own{}", or_up_to(records, import, end)?)))
}

/// The rest of a hint, if more can be pruned before the `end` of a lower chain.
fn or_up_to(records: &dyn Records, import: &Table, end: u64) -> Result<String> {
    let (name, from) = (&import.name, end - end % BUNDLE_BLOCKS);
    let is_more = from > pruned::kept_from(records, import.id)?;
    Ok(if is_more {
        format!(". Or `rebundle declare {name} --keep-from {from}`")
    } else {
        String::new()
    })
}

/// Those of production. Refused if the later rows of one would need the blocks that are `going`.
fn readers(
    records: &dyn Records,
    (import, from): (&Table, u64),
    going: &BlockSet,
) -> Result<Vec<Table>> {
    let is_import = |input: &Input| input.name == import.name || input.id == import.id;
    let mut readers = Vec::new();
    for table in load::tables(records)?.into_iter().filter(|it| !it.is_import()) {
        let history = History::load(records, table.id)?;
        if !history.standing().flat_map(|it| it.1.tables()).any(is_import)
            || stages::around(records, &table.name)?.is_some()
        {
            continue;
        }
        let found = recipes::of(records, &history)?;
        let runs = found.bundles.keys().chain(found.unknown.iter().map(|it| &it.claimed));
        let recipes = runs.flatten().unique().map(|it| history.recipe(*it));
        for recipe in recipes.filter(|it| it.tables().any(is_import)) {
            let is_whole = recipe.whole.iter().any(is_import);
            refuse_if_needed(records, (import, from), (&table, recipe), is_whole)?;
        }
        let unknown = found.unknown.iter().map(|it| (&it.claimed, &it.bundles));
        for (runs, bundles) in found.bundles.iter().chain(unknown) {
            let steps = runs.iter().map(|it| history.recipe(*it)).collect_vec();
            if steps.iter().flat_map(|it| &it.inputs).any(is_import) {
                let claimed = going.intersection(&bundles.into());
                refuse_if_awaited(records, (import, &claimed), (&table, &steps))?;
            }
        }
        refuse_beside_a_rerun(&Rows::present(records, &table)?, (import, is_import), going)?;
        readers.push(table);
    }
    Ok(readers)
}

/// By a `reader` with this `recipe`, which reads the import.
fn refuse_if_needed(
    records: &dyn Records,
    (import, from): (&Table, u64),
    (table, recipe): (&Table, &Recipe),
    is_whole: bool,
) -> Result<()> {
    let (name, reader) = (&import.name, &table.name);
    // Of bundles that are frozen already, an earlier release may have recorded no proof.
    let unfrozen = onwards(pruned::kept_from(records, import.id)?);
    if is_whole || drift::has_moving_rows_in(&Pinned::now(records, table), &unfrozen)? {
        let why = match is_whole {
            true => format!("the function of `{reader}` reads it whole"),
            false => {
                format!("`{reader}` reads it, and later blocks may move that table's earlier rows")
            }
        };
        return Err(Problem::conflict(format!("`{name}` cannot be pruned: {why}")).hint(format!(
            "copy what that needs of it to a table, and run a function into `{reader}` that reads \
             the copy. Or `rebundle drop {reader}`"
        )));
    }
    let mut heights = Vec::new();
    for input in recipe.inputs.iter().filter(|it| it.id != table.id) {
        let source = input.table_now(records)?.map(|it| Heights::of(&Pinned::now(records, &it)));
        heights.extend(source.transpose()?);
    }
    let Some(LowerChain { table: lower, end }) = Heights::lower_chain(&heights, from)? else {
        return Ok(());
    };
    Err(Problem::conflict(format!(
        "`{name}` cannot be pruned before block {from}: `{reader}` has its rows in the bundles that \
         a chain of `{lower}` has yet to reach"
    ))
    .hint(format!("copy it to a table, and take the union of that{}", or_up_to(records, import, end)?)))
}

/// Refuses to prune `blocks` that a `table` is to make in these `steps` once another source has them. Nothing
/// tells a source that lags from one that has ended.
fn refuse_if_awaited(
    records: &dyn Records,
    (import, blocks): (&Table, &BlockSet),
    (table, steps): (&Table, &[&Recipe]),
) -> Result<()> {
    for (step, input) in steps.iter().flat_map(|step| step.inputs.iter().map(move |it| (step, it)))
    {
        let source = input.table_now(records)?.filter(|it| ![import.id, table.id].contains(&it.id));
        let Some(source) = source else { continue };
        let has = Pinned::now(records, &source).blocks()?;
        let skips_gaps = step.asked.as_ref().is_some_and(|it| it.skip_gaps);
        let start = has.hull().map_or(0, |it| if skips_gaps { it.end } else { it.start });
        let awaited = blocks.difference(&blocks_before(start)).difference(&has);
        let Some(first) = awaited.hull() else { continue };
        let (name, reader, other) = (&import.name, &table.name, &source.name);
        let (list, or) = (list_ranges(awaited.ranges()), or_up_to(records, import, first.start)?);
        return Err(Problem::conflict(format!(
            "`{name}` cannot be pruned yet: `{reader}` needs its blocks {list} once `{other}` has them"
        ))
        .hint(format!(
            "import what is missing, and `rebundle refresh {name} --downstream`. If an import has no \
             rows there, repeat its last append with `--blocks {first}`{or}"
        )));
    }
    Ok(())
}

/// A rerun writes the bundles that it has pinned, pruned or not. Those that a refresh has made beside it get its
/// function only after its end, from the import as it is then.
fn refuse_beside_a_rerun(
    Rows { records, table, history, bases, .. }: &Rows,
    (import, is_import): (&Table, impl Fn(&Input) -> bool),
    going: &BlockSet,
) -> Result<()> {
    for (writer, recipe) in history.standing().filter(|it| it.1.inputs.iter().any(&is_import)) {
        let Some(beside) = bases.made_beside().get(&writer.seq) else { continue };
        let mut due = beside.intersection(&going.bundles());
        if let Some(asked) = recipe.asked.as_ref().filter(|_| !recipe.is_at_tip) {
            due = due.intersection(&asked.blocks);
        }
        let due = functions::lacking(*records, (history, bases), writer.seq, &due)?;
        let Some(first) = due.ranges().first() else { continue };
        let (run, progress) = load::run_and_progress(*records, &writer.run)?;
        if !progress.closed && progress.settled < run.bundles.len() {
            let (id, blocks) = (&writer.run, list_ranges(due.ranges()));
            return Err(Problem::conflict(format!(
                "`{}` cannot be pruned yet: blocks {blocks} of `{}` are to get the function of run \
                 `{id}`, which has not finished",
                import.name, table.name
            ))
            .hint(format!(
                "`rebundle wait {id}`, and prune again. If it has stopped, resume it, or give it up \
                 with `rebundle close {id}`{}",
                or_up_to(*records, import, first.start)?
            )));
        }
    }
    Ok(())
}

impl Pruning {
    /// An undo is judged at its open, when a refresh could still make whatever it takes.
    pub(super) fn refuse_beside_an_undo(&self, txn: &Txn) -> Result<()> {
        self.readers.iter().try_for_each(|it| tables::refuse_while_undone(txn, it))
    }
}

/// Gives the import as it is afterwards. If no file goes, it has the same version.
pub(super) fn apply(txn: &mut Txn, table: &Table, pruning: &Pruning) -> Result<Table> {
    let Pruning { import, stamps, marks, .. } = pruning;
    // It lists no new upload, so no bucket is compared.
    let (name, seen) = (table.name.clone(), load::revision(txn)?);
    let pruned = tables::import(txn, name, import, stamps, table.id, "", seen)?;
    txn.put(keys::pruned(table.id), &pruning.pruned);
    if pruned.version != table.version {
        // A refresh that is under way plans again.
        txn.put(keys::last_withdrawal(table.id), &pruned.version.0);
        marks.store(txn, &pruned)?;
    }
    Ok(pruned)
}
