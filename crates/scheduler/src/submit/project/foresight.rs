//! Judges one model against the tables that its inputs will be, which may not exist yet.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use rebundle_catalog_core::columns;
use rebundle_model::api::apply::ModelChange;
use rebundle_model::api::runs::FunctionRun;
use rebundle_model::checks::Checks;
use rebundle_model::plan::Language;
use rebundle_model::project::{Making, Standing};
use rebundle_model::refresh::Ask;
use rebundle_model::schema::{Column, Columns};
use rebundle_model::slot_link::{Check, Checked, FootprintQuestion};
use rebundle_model::table::{TablePin, WholeInput};
use rebundle_model::{DEFAULT_BLOCK_COLUMN, Problem, TableId, UserName, list_ranges};
use rebundle_node::now;
use rebundle_scheduler_core::Described;
use uuid::Uuid;

use super::super::{Submitter, sample, stages, target_columns, whole};
use super::drafts::Draft;
use super::staging::Place;
use super::{kept_types, unless_passing};

/// A table as it will be once the apply is done.
#[derive(Clone)]
pub struct Future {
    /// None if its columns are known only once a Python function has had rows.
    pub pin: Option<TablePin>,
    /// A guess, for a table that is yet to be made.
    pub rows: u64,
    /// It has those columns already, so its files can be sampled.
    pub is_there: bool,
    pub place: Place,
    /// The order that its columns are to get, if nothing else differs from its file. That takes no run.
    pub order: Vec<String>,
}

impl Future {
    pub fn of(standing: &Standing) -> Self {
        Self {
            pin: Some(standing.pin.clone()),
            rows: standing.rows,
            is_there: true,
            place: Place::Production,
            order: Vec::new(),
        }
    }

    /// Refuses columns that are not those of the model's contract.
    pub fn require_contract(&self, draft: &Draft) -> Result<(), Problem> {
        let Some(TablePin { columns: Columns::Target(all), .. }) = &self.pin else { return Ok(()) };
        for (name, family) in &draft.contract {
            let found = match all.iter().find(|it| it.name == *name) {
                Some(column) if family.has(&column.ty) => continue,
                Some(column) => format!("`{}`", column.ty),
                None => "no such column".into(),
            };
            let message = format!(
                "its contract gives `{name}` a type of the kind `{family}`, and its SQL gives {found}"
            );
            return Err(Problem::invalid(message)
                .hint("cast it in the SQL, before any `/` that must keep a fraction, or change the contract"));
        }
        Ok(())
    }

    /// Of a table that has its file's rows, in which the file would make these `columns`.
    fn with_order(standing: &Standing, columns: &[Column]) -> (ModelChange, Self) {
        let mut future = Self::of(standing);
        let Some(order) = other_order(&standing.pin, columns) else {
            return (ModelChange::Unchanged, future);
        };
        if let Some(TablePin { columns: Columns::Target(all), .. }) = &mut future.pin {
            all.sort_by_key(|column| order.iter().position(|it| *it == column.name));
        }
        (ModelChange::Changed, Self { order, ..future })
    }
}

impl Submitter {
    /// `inputs` are in the order of the draft's.
    pub(super) async fn judge(
        &self,
        user: &UserName,
        draft: &Draft,
        standing: Option<&Standing>,
        inputs: &[Future],
    ) -> Result<(ModelChange, Future), Problem> {
        let (run, into) = (&draft.run, &draft.run.into);
        let present =
            standing.map(|it| target_columns(&it.pin).map_err(|it| it.hint("rename the file")));
        let present = present.transpose()?;
        let making = standing.and_then(|it| it.making.as_ref());
        standing.zip(making).map_or(Ok(()), |(it, making)| refuse_fewer_blocks(run, it, making))?;
        let change = if standing.is_some() { ModelChange::Changed } else { ModelChange::New };
        let rows = standing
            .map_or_else(|| inputs.iter().map(|it| it.rows).max().unwrap_or(0), |it| it.rows);
        let (place, order) = (Place::Production, Vec::new());
        let unknown = Future { pin: None, rows, is_there: false, place, order };
        let Some(pins) = inputs.iter().map(|it| it.pin.clone()).collect::<Option<Vec<_>>>() else {
            return Ok((change, unknown));
        };

        let matching = standing.zip(making).filter(|(it, making)| matches(draft, it, making));
        let reads_the_same = |then: &TablePin| {
            pins.iter().any(|it| it.name == then.name && shape(it) == shape(then))
        };
        if let Some((standing, _)) = matching
            && draft.recipes.iter().flat_map(|it| it.sources()).all(reads_the_same)
        {
            return Ok(Future::with_order(standing, draft.recipes[0].columns()));
        }

        let target = standing.map(|it| &it.pin);
        let Some((checked, block_column)) =
            self.foresee(user, draft, target, (&pins, inputs)).await?
        else {
            return Ok((change, unknown));
        };
        columns::check(&checked.columns, &block_column)?;
        let Some((standing, present)) = standing.zip(present) else {
            let (id, columns) =
                (TableId(Uuid::new_v4()), Columns::Target(numbered(checked.columns)));
            let pin = TablePin {
                name: into.clone(),
                id,
                version: Default::default(),
                columns,
                block_column,
            };
            return Ok((change, Future { pin: Some(pin), ..unknown }));
        };
        let in_place = |problem: Problem| problem.hint(WAY_TO_REPLACE);
        columns::same_block_column(into, &standing.pin.block_column, &block_column)
            .map_err(in_place)?;
        let added = columns::added(into, &present, &checked.columns, true).map_err(in_place)?;
        if matching.is_some()
            && added.is_empty()
            && run.function.language == Language::Sql
            && draft.recipes.iter().all(|it| it.has_read(&checked.columns_read, &pins))
        {
            return Ok(Future::with_order(standing, &checked.columns));
        }
        let pin = TablePin {
            columns: Columns::Target(numbered(checked.columns)),
            ..standing.pin.clone()
        };
        let is_there = shape(&pin) == shape(&standing.pin);
        let pin = Some(if is_there { standing.pin.clone() } else { pin });
        Ok((change, Future { pin, is_there, ..unknown }))
    }

    /// For a stage, to which a model that could not be run in this table is just a changed one.
    pub(super) async fn is_unchanged(
        &self,
        user: &UserName,
        draft: &Draft,
        standing: &Standing,
        inputs: &[Future],
    ) -> Result<bool, Problem> {
        if !standing.making.as_ref().is_some_and(|it| matches(draft, standing, it)) {
            return Ok(false);
        }
        let verdict = unless_passing(self.judge(user, draft, Some(standing), inputs).await)?;
        Ok(verdict.is_ok_and(|it| it.0 == ModelChange::Unchanged))
    }

    /// Its check, and its block column. None for a Python function whose columns only rows can show.
    async fn foresee(
        &self,
        user: &UserName,
        draft @ Draft { run, sql, .. }: &Draft,
        target: Option<&TablePin>,
        (pins, inputs): (&[TablePin], &[Future]),
    ) -> Result<Option<(Checked, String)>, Problem> {
        let (submitted_at, is_sql) = (now().wall, run.function.language == Language::Sql);
        let named = run.block_column.as_deref().or(target.map(|it| &*it.block_column));
        let (mut footprints, mut uncut) = (None, None);
        if let Some(sql) = sql.as_ref().filter(|_| !run.per_bundle) {
            let question = FootprintQuestion {
                function: sql.clone(),
                tables: pins.to_vec(),
                rows: inputs.iter().map(|it| it.rows).collect(),
                may_stage: is_sql,
                per_bundle: false,
                block_column: named.unwrap_or(DEFAULT_BLOCK_COLUMN).into(),
                submitted_at,
            };
            match self.checker.footprints(user, question).await? {
                Ok(found) => footprints = Some(found),
                Err(problem) if is_sql => return Err(problem),
                Err(problem) => uncut = Some(problem),
            }
        }
        let stages = footprints.as_ref().map(|it| it.stages.clone()).unwrap_or_default();
        let block_column = stages::block_column(run, named, &stages)?;
        let mut described = Described {
            sources: pins.to_vec(),
            whole: Vec::new(),
            staging: None,
            target: None,
            checks: Box::default(),
            asked_at: now().tick,
        };
        whole::divide(
            &mut described,
            footprints,
            sql.as_ref().map_or(Language::Python, |it| it.language),
        )
        .map_err(|own| uncut.unwrap_or(own))?;
        let without_files = |pin: &TablePin| WholeInput { pin: pin.clone(), files: Vec::new() };
        let check = Check {
            function: run.function.clone(),
            whole: described.whole.iter().map(without_files).collect(),
            sources: described.sources,
            stages,
            // A new build would not be cast to the types of the old.
            target: None,
            block_column: block_column.clone(),
            submitted_at,
            per_bundle: run.per_bundle,
            checks: run.own_checks(),
            samples: Vec::new(),
            earlier_lock: None,
            preview_rows: 0,
            sample_time: self.checker.sample_time,
        };
        if !is_sql && inputs.iter().all(|it| it.is_there) {
            // Rows that the apply has yet to mend may be why it fails, so that alone refuses nothing.
            if let Ok(checked) = self.try_on_rows(user, run, target, check.clone()).await {
                return Ok(Some((checked, block_column)));
            }
        }
        let is_declared = is_sql || run.function.text.contains("SCHEMA");
        let lacks_rows =
            |it: &Problem| it.hint.as_ref().is_some_and(|it| it.contains("`SCHEMA = "));
        let outcome = self.checker.check(user, &check).await;
        match outcome {
            Ok(checked)
                if let Some(kept) =
                    target.and_then(|it| kept_types::of(draft, it, &checked.columns)) =>
            {
                let check = Check { target: Some(kept), ..check };
                Ok(Some((self.checker.check(user, &check).await?, block_column)))
            }
            Ok(checked) => Ok(is_declared.then_some((checked, block_column))),
            Err(problem) if !is_sql && lacks_rows(&problem) => Ok(None),
            Err(problem) => Err(problem),
        }
    }

    async fn try_on_rows(
        &self,
        user: &UserName,
        run: &FunctionRun,
        target: Option<&TablePin>,
        mut check: Check,
    ) -> Result<Checked, Problem> {
        let listings = try_join_all(check.sources.iter().map(|it| self.listings.of(it))).await?;
        let covered = listings.iter().map(|it| it.coverage().blocks.bundles());
        let bundles = covered.fold(Ask::of(run).blocks, |all, it| all.intersection(&it));
        if bundles.is_empty() {
            return Err(Problem::invalid("its sources have none of its blocks"));
        }
        check.samples = sample::pick(&bundles, &listings);
        for input in &mut check.whole {
            input.files.clone_from(&self.listings.of(&input.pin).await?.files);
        }
        // A sample's types are partly chance, so Python's are fitted as in a run.
        check.target = target.map(target_columns).transpose()?;
        check.target.iter_mut().for_each(|it| columns::keep_shared_numbers(it, &[]));
        self.checker.check(user, &check).await
    }
}

/// Whether its table has its function, options and columns in every bundle, whatever its inputs have become.
fn matches(draft: &Draft, standing: &Standing, making: &Making) -> bool {
    let as_sets = |Checks { unique, check }: Checks| {
        let keys = unique.into_iter().map(BTreeSet::from_iter);
        (BTreeSet::from_iter(keys), BTreeSet::from_iter(check))
    };
    let names = |all: &[Column]| BTreeSet::from_iter(all.iter().map(|it| it.name.clone()));
    let Columns::Target(present) = &standing.pin.columns else { return false };
    draft.is_as_before
        && as_sets(making.checks.clone()) == as_sets(draft.run.own_checks())
        && (standing.pin.is_lookup() || Ask::of(&draft.run).blocks == making.claimed())
        && draft.recipes.iter().all(|it| names(it.columns()) == names(present))
}

/// The names of a function's `output`, unless its `table` has them in that order.
pub(super) fn other_order(table: &TablePin, output: &[Column]) -> Option<Vec<String>> {
    let Columns::Target(present) = &table.columns else { return None };
    let names = |all: &[Column]| Vec::from_iter(all.iter().map(|it| it.name.clone()));
    Some(names(output)).filter(|it| *it != names(present))
}

/// A run removes no bundle, and ends no other's claim to one.
pub(super) fn refuse_fewer_blocks(
    run: &FunctionRun,
    standing: &Standing,
    making: &Making,
) -> Result<(), Problem> {
    let beyond = standing.bundles.union(&making.claimed()).difference(&Ask::of(run).blocks);
    if beyond.is_empty() || standing.pin.is_lookup() {
        return Ok(());
    }
    let blocks = match standing.bundles.intersection(&beyond) {
        held if held.is_empty() => {
            "other blocks that it is to get once its sources have them".into()
        }
        held => format!("its blocks {}", list_ranges(held.ranges())),
    };
    Err(Problem::invalid(format!("`--blocks` leaves `{}` without {blocks}", run.into))
        .hint(WAY_TO_REPLACE))
}

pub(super) const WAY_TO_REPLACE: &str =
    "that takes a new table: apply with `--stage NAME`, and then `rebundle publish --stage NAME`";

fn numbered(mut all: Vec<Column>) -> Vec<Column> {
    columns::assign_ids(&mut all, &mut 0);
    all
}

/// All that a function can tell of a table without its rows.
fn shape(pin: &TablePin) -> (Columns, &str) {
    let columns = match &pin.columns {
        Columns::Target(all) => Columns::Target(numbered(all.clone())),
        imported @ Columns::Imported(_) => imported.clone(),
    };
    (columns, &pin.block_column)
}
