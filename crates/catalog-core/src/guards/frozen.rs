//! A [frozen](crate::lineage::ends::pruned) bundle is never removed, nor given rows of earlier input, since no
//! refresh could mend that. Nor does a command leave a table with frozen bundles that a refresh would have to make.

use rebundle_model::{BundleSet, Problem, TableName, list_ranges};

use crate::lineage::drift;
use crate::lineage::ends::pruned::{self, Frozen, functions};
use crate::lineage::history::{Bases, History};
use crate::lineage::pinned::Pinned;
use crate::lineage::recipes;
use crate::lineage::rows::Rows;
use crate::lineage::sets::united;
use crate::state::marks::MarkMap;
use crate::state::records::{Dependence, Table};
use crate::{Records, Result};

/// What other rows would do to some frozen bundles.
struct Setback {
    import: TableName,
    keep_from: u64,
    bundles: BundleSet,
    /// Or else they would have earlier input.
    are_absent: bool,
}

impl Setback {
    /// If these `new` rows took the place of the `frozen` ones. Earlier input comes first, since nothing excuses it.
    fn of(frozen: &[Frozen], new: &Rows) -> Result<Option<Self>> {
        if frozen.is_empty() {
            return Ok(None);
        }
        let (applied, mut found) = (new.applied()?, Vec::new());
        let present = united(applied.iter().map(|it| &it.bundles));
        for Frozen { import, keep_from, bundles, read } in frozen {
            let marks: MarkMap = read.iter().flat_map(Dependence::marks).collect();
            let mut earlier = BundleSet::default();
            for made in &applied {
                for input in made.recipe.inputs.iter().filter(|it| it.id == import.id) {
                    let (bundles, input) = (made.bundles.intersection(bundles), input.clone());
                    let own = Dependence { bundles, input, is_whole: false };
                    let other = own.changed(&marks);
                    let later = read.iter().filter(|_| !other.is_empty());
                    let later = later.filter(|it| it.input.version > own.input.version);
                    earlier =
                        earlier.union(&other.intersection(&united(later.map(|it| &it.bundles))));
                }
            }
            for (bundles, are_absent) in [(earlier, false), (bundles.difference(&present), true)] {
                let (import, keep_from) = (import.name.clone(), *keep_from);
                found.push(Self { import, keep_from, bundles, are_absent });
            }
        }
        Ok(found.into_iter().filter(|it| !it.bundles.is_empty()).min_by_key(|it| it.are_absent))
    }

    fn refusal(&self, cannot: &str) -> Problem {
        let Self { import, keep_from, bundles, are_absent } = self;
        let fate = match are_absent {
            true => "be lost".into(),
            false => format!("go back to rows of an earlier `{import}`"),
        };
        Problem::conflict(format!(
            "{cannot}: blocks {} would {fate}, and `{import}` has been pruned before block {keep_from}, \
             so no refresh could make them again",
            list_ranges(bundles.ranges())
        ))
    }
}

/// For an undo that would put the `due` rows in the place of the `frozen` ones.
pub(crate) fn refuse_undo(frozen: &[Frozen], due: &Rows, cannot: &str) -> Result<()> {
    let Some(it) = Setback::of(frozen, due)? else { return Ok(()) };
    Err(it.refusal(cannot).hint(in_place(&due.table.name, it.keep_from)))
}

fn in_place(name: &TableName, keep_from: u64) -> String {
    format!(
        "nothing was changed; run the function that you want, which reaches the blocks from \
         {keep_from} on. To change earlier ones, run one that reads `{name}` itself on `--blocks :{keep_from}`"
    )
}

/// For an undo after which the table has that `history`, and these `rows` have those `bases`. A run may then be meant
/// for bundles that a refresh made without it.
pub(crate) fn refuse_claim(
    rows: &Rows,
    (history, bases): (&History, &Bases),
    cannot: &str,
) -> Result<()> {
    let records = rows.records;
    for Frozen { import, keep_from, bundles, .. } in Frozen::among(rows)? {
        let owed = |history, bases| {
            let recipes = recipes::of(records, history)?;
            functions::owed(records, (history, bases), &recipes, &bundles)
        };
        let already = united(owed(&rows.history, &rows.bases)?.values());
        for (run, its) in owed(history, bases)? {
            let (its, run) = (its.difference(&already), &history.get(run).run);
            if !its.is_empty() {
                return Err(Problem::conflict(format!(
                    "{cannot}: blocks {} would be due for the function of run `{run}`, and `{}` has \
                     been pruned before block {keep_from}, so no refresh could make them again",
                    list_ranges(its.ranges()),
                    import.name
                ))
                .hint(in_place(&rows.table.name, keep_from)));
            }
        }
    }
    Ok(())
}

/// For a `table` that is to go into production, where it would have stopped the pruning.
pub(crate) fn refuse_moving_rows(records: &dyn Records, table: &Table) -> Result<()> {
    if !drift::has_moving_rows(records, table)? {
        return Ok(());
    }
    for Frozen { import, bundles, .. } in Frozen::among(&Rows::present(records, table)?)? {
        if pruned::has_moving_rows(&Pinned::now(records, table), &bundles)? {
            return Err(Problem::conflict(format!(
                "`{}` cannot be published: later blocks may move its rows of blocks {}, which have \
                 been pruned from `{}`, so no refresh could make them again",
                table.name,
                list_ranges(bundles.ranges()),
                import.name
            ))
            .hint(format!(
                "`rebundle restore {0}` undoes its changes one by one, back to the pruning. Or let the \
                 function read a table that has all blocks of `{0}`",
                import.name
            )));
        }
    }
    Ok(())
}

fn between(records: &dyn Records, new: &Table, old: &Table) -> Result<Option<Setback>> {
    let frozen = Frozen::among(&Rows::present(records, old)?)?;
    if frozen.is_empty() { Ok(None) } else { Setback::of(&frozen, &Rows::present(records, new)?) }
}

pub(crate) fn refuse_publish(
    records: &dyn Records,
    [new, old]: [&Table; 2],
    allow_shrink: bool,
) -> Result<()> {
    let found = between(records, new, old)?.filter(|it| !(allow_shrink && it.are_absent));
    let Some(it) = found else { return Ok(()) };
    let name = &old.name;
    let shrink = if it.are_absent { ". With `--allow-shrink`, it loses them for good" } else { "" };
    Err(it.refusal(&format!("`{}` cannot replace `{name}`", new.name)).hint(format!(
        "change `{name}` in place, with a plain `apply` or `run`, which keeps those blocks{shrink}"
    )))
}

/// For a restore that would give an `earlier` table the name of the one that was `published` over it.
pub(crate) fn refuse_restore(
    records: &dyn Records,
    [earlier, published]: [&Table; 2],
) -> Result<()> {
    let Some(it) = between(records, earlier, published)? else { return Ok(()) };
    let name = &published.name;
    Err(it.refusal(&format!("the earlier `{name}` cannot be put back")).hint(format!(
        "give `{name}` the earlier function in place, with a plain `apply` or `run`, which keeps those blocks"
    )))
}
