//! Which models belong in a stage, and which of its tables can stay.
//!
//! A staged table that differs from its file is built anew, with all below it. So no guard weighs it against
//! an earlier draft, and its columns are those of a new build.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::api::apply::{ApplyRequest, ModelChange};
use rebundle_model::project::Standing;
use rebundle_model::{Problem, StageName, TableName, UserName};

use super::super::{Submitter, target_columns};
use super::drafts::Draft;
use super::foresight::Future;
use super::graph::Graph;
use super::{Faults, Rights, Standings};
use crate::BindChecks;

/// Where a model's table is, to a stage.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    Production,
    /// In the stage, as an earlier apply has built it.
    Kept,
    /// To be built there.
    Built,
}

pub struct Staging<'a> {
    pub name: &'a StageName,
    /// Each model that the stage has a table for, against that table.
    earlier: BTreeMap<TableName, Draft>,
    /// The tables that are found to belong so far, by their names in the stage.
    taken: BTreeMap<TableName, TableName>,
    /// Each table without a file that is made from one of those, with that one.
    left_behind: BTreeMap<TableName, TableName>,
}

impl Submitter {
    /// Adds the stage's tables to the `standings`.
    pub(super) async fn staging<'a>(
        &self,
        rights: Rights<'_>,
        (request, name): (&ApplyRequest, &'a StageName),
        standings: &mut Standings,
        bind_checks: BindChecks,
    ) -> Result<Staging<'a>, Problem> {
        rights.require_stage(name)?;
        if let Some(model) = request.models.iter().find(|it| name.holds(&it.run.into)) {
            let message =
                format!("`{name}` holds the model {}, and so cannot be a stage", model.file);
            return Err(Problem::conflict(message).hint("choose another name, such as `pr_12`"));
        }
        let staged =
            request.models.iter().filter_map(|it| Some((it, name.table(&it.run.into).ok()?)));
        let staged = staged.collect_vec();
        self.add_standings(standings, staged.iter().map(|it| &it.1)).await?;
        let built =
            staged.iter().filter_map(|(model, name)| Some((*model, Some(standings.get(name)?))));
        let drafts = self.drafts(rights, request, built.collect(), bind_checks).await?;
        let earlier = drafts.into_iter().flatten().map(|it| (it.run.into.clone(), it)).collect();
        Ok(Staging { name, earlier, taken: BTreeMap::new(), left_behind: BTreeMap::new() })
    }

    /// Its change is that against production.
    pub(super) async fn judge_for_stage(
        &self,
        user: &UserName,
        (draft, inputs): (&Draft, &[Future]),
        (stage, standings): (&Staging<'_>, &Standings),
    ) -> Result<(ModelChange, Future), Problem> {
        let (table, name) = (&draft.run.into, stage.name);
        if let Some(own) = draft.inputs.iter().find(|it| name.holds(it)) {
            return Err(Problem::invalid(format!("it names `{own}`, which is in the stage"))
                .hint("name production's table; the stage's is read in its place"));
        }
        if let Some((between, above)) =
            draft.inputs.iter().find_map(|it| stage.left_behind.get_key_value(it))
        {
            return Err(Problem::invalid(format!(
                "it reads the staged `{above}` by way of `{between}`, which has no file"
            ))
            .hint(format!("give `{between}` a file in the project")));
        }
        let production = standings.get(table);
        production
            .map(|it| target_columns(&it.pin).map_err(|it| it.hint("rename the file")))
            .transpose()?;
        let change = match production {
            Some(it) if self.is_unchanged(user, draft, it, inputs).await? => ModelChange::Unchanged,
            Some(_) => ModelChange::Changed,
            None => ModelChange::New,
        };
        let is_apart = inputs.iter().all(|it| it.place == Place::Production);
        if let Some(production) =
            production.filter(|_| change == ModelChange::Unchanged && is_apart)
        {
            return Ok((change, Future::of(production)));
        }
        let read = draft.inputs.iter().zip(inputs).map(|(input, it)| match it.place {
            Place::Production => Some(input.clone()),
            Place::Kept => name.table(input).ok(),
            Place::Built => None,
        });
        let read = read.collect::<Option<BTreeSet<_>>>();
        let reads_those = |it: &&Standing| {
            it.making.as_ref().map(|it| it.inputs.iter().cloned().collect()) == read
        };
        if let Some((earlier, staged)) =
            stage.earlier.get(table).zip(standings.get(&name.table(table)?).filter(reads_those))
            && self.is_unchanged(user, earlier, staged, inputs).await?
        {
            let mut future = Future { place: Place::Kept, ..Future::of(staged) };
            future.pin.iter_mut().for_each(|it| it.name = table.clone());
            return Ok((change, future));
        }
        production.map_or(Ok(()), |it| refuse_if_frozen(draft, it))?;
        let (_, future) = self.judge(user, draft, None, inputs).await?;
        let rows = production.map_or(future.rows, |it| it.rows);
        Ok((change, Future { place: Place::Built, rows, ..future }))
    }
}

/// A table that is built now could never take the place of one that has rows from pruned blocks.
fn refuse_if_frozen(draft: &Draft, production: &Standing) -> Result<(), Problem> {
    let mut pruned = production.making.iter().flat_map(|it| &it.pruned);
    let Some((import, from)) = pruned.find(|it| draft.inputs.contains(&it.0)) else {
        return Ok(());
    };
    let table = &draft.run.into;
    Err(Problem::conflict(format!(
        "it cannot be staged: `{table}` has rows from the blocks of `{import}` before {from}, which \
         have been pruned, and a new build would lack them"
    ))
    .hint(format!(
        "apply it without `--stage`, which changes the later blocks and keeps those. If its columns \
         change, first run a function that copies `{table}` into NEW with those columns, and \
         `rebundle publish NEW --as {table}`"
    )))
}

impl Staging<'_> {
    /// For a model that belongs in it.
    pub(super) fn take(&mut self, table: &TableName, faults: &mut Faults) {
        let staged = self.name.table(table).expect("it has been judged");
        if let Some(other) = self.taken.insert(staged.clone(), table.clone()) {
            let problem =
                Problem::invalid(format!("both it and `{other}` would be staged as `{staged}`"));
            faults.add(table, problem.hint("rename one"));
        }
    }

    /// For a `table` without a file, once its inputs have been judged.
    pub fn pass(&mut self, table: &TableName, graph: &Graph) {
        let staged = |input: &TableName| {
            self.taken.get(&self.name.table(input).ok()?).filter(|it| *it == input)
        };
        let above =
            graph.inputs(table).iter().find_map(|it| staged(it).or(self.left_behind.get(it)));
        if let Some(above) = above.cloned() {
            self.left_behind.insert(table.clone(), above);
        }
    }
}
