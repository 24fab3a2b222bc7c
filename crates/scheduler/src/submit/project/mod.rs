//! From a project to the models that an apply is to run, or to one refusal with all of its faults.
//!
//! - `drafts`: what each model reads, and whether its table has its function.
//! - `graph`: the selection, and its order.
//! - `foresight`: each model against the columns that its inputs will have.
//! - `rights`: what its sender may do with them.
//! - `staging`: which of them belong in a stage.
//! - `estimate`: the dry run.
//! - `running`: each model's submit, and the look at its table afterwards.
//! - `comparing`: a staged table's diff.

mod comparing;
mod drafts;
mod estimate;
mod foresight;
mod graph;
mod kept_types;
mod rights;
mod running;
mod staging;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rebundle_model::api::apply::{ApplyRequest, DryApply, Fault, MAX_MODELS, ModelChange};
use rebundle_model::api::runs::FunctionRun;
use rebundle_model::project::{Admission, Outcome, Places, Placing, Scope, Standing};
use rebundle_model::{Problem, ProblemKind, StageName, TableName, UserName};
use rebundle_node::Caller;
use rebundle_node::link::{OUTCOMES_PATH, PLACES_PATH, PLACINGS_PATH, STAGES_PATH, STANDINGS_PATH};
use rebundle_scheduler_core::refresh::lasts;
use rebundle_scheduler_core::refresh::project::{Model, Role};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::drafts::Draft;
use self::foresight::Future;
use self::graph::Graph;
use self::rights::Rights;
pub use self::running::{Rehearsal, Started};
use self::staging::{Place, Staging};
use super::Submitter;
use crate::BindChecks;

/// A few more than the checker takes of one user.
const CHECKS_AT_ONCE: usize = 16;

/// As many as can share a scan. Each may hold its sources' lists of files.
const REHEARSALS_KEPT: usize = 128;

type Standings = BTreeMap<TableName, Standing>;

pub struct Survey {
    /// Those that are selected, inputs first.
    models: Vec<Judged>,
    standings: Standings,
    stage: Option<StageName>,
    diff: bool,
    pub scope: Scope,
    pub rehearsals: BTreeMap<TableName, Rehearsal>,
}

struct Judged {
    file: String,
    draft: Draft,
    change: ModelChange,
    place: Place,
    /// As in [`Future::order`].
    order: Vec<String>,
}

impl Judged {
    /// Whether it differs from production's table in more than the order of its columns.
    fn needs_run(&self) -> bool {
        self.change != ModelChange::Unchanged && self.order.is_empty()
    }
}

impl Survey {
    /// With the function of each that might be run.
    pub fn models(&self) -> (Vec<Model>, Vec<FunctionRun>) {
        let places =
            BTreeMap::from_iter(self.models.iter().map(|it| (&it.draft.run.into, it.place)));
        let named = |name: &TableName| {
            places
                .get(name)
                .and_then(|it| self.staged_as(name, *it))
                .unwrap_or_else(|| name.clone())
        };
        let turn = |name: &TableName| Some(self.standings.get(name)?.making.as_ref()?.turn);
        let (mut models, mut diffs, mut functions) = (Vec::new(), Vec::new(), Vec::new());
        for judged @ Judged { file, draft, change, place, order } in &self.models {
            let (of, table) = (draft.run.into.clone(), named(&draft.run.into));
            let (role, is_due) = match (&self.stage, place) {
                (None, _) => (Role::Own, judged.needs_run()),
                (_, Place::Production) => (Role::Unstaged, false),
                _ => {
                    (Role::Staged { production: turn(&of), of: of.clone() }, *place == Place::Built)
                }
            };
            let (file, inputs) = (file.clone(), draft.inputs.iter().map(named).collect());
            let (turn, order) = (turn(&table), order.clone());
            let model = Model { file, change: *change, is_due, inputs, turn, role, table, order };
            if self.diff && *place != Place::Production {
                let (inputs, role) = (vec![model.table.clone()], Role::Diff(Default::default()));
                diffs.push(Model { table: of, is_due: true, inputs, role, ..model.clone() });
            }
            if model.role != Role::Unstaged {
                functions.push(FunctionRun { into: model.table.clone(), ..draft.run.clone() });
            }
            models.push(model);
        }
        models.append(&mut diffs);
        (models, functions)
    }

    fn staged_as(&self, table: &TableName, place: Place) -> Option<TableName> {
        self.stage.as_ref().filter(|_| place != Place::Production)?.table(table).ok()
    }
}

impl Submitter {
    /// A new or changed model is a fault unless the sender may write its table.
    pub async fn survey(
        &self,
        caller: &Caller,
        request: &ApplyRequest,
        bind_checks: BindChecks,
    ) -> Result<Survey, Problem> {
        self.survey_with(Rights { caller, is_dry_run: false }, request, bind_checks).await
    }

    pub async fn dry_apply(
        &self,
        caller: &Caller,
        request: &ApplyRequest,
        bind_checks: BindChecks,
    ) -> Result<DryApply, Problem> {
        let rights = Rights { caller, is_dry_run: true };
        self.estimate(&caller.name(), &self.survey_with(rights, request, bind_checks).await?).await
    }

    async fn survey_with(
        &self,
        rights: Rights<'_>,
        request: &ApplyRequest,
        bind_checks: BindChecks,
    ) -> Result<Survey, Problem> {
        let user = &rights.caller.name();
        let mut faults = Faults::of(request)?;
        let mut standings = Standings::new();
        let mut staging = match &request.stage {
            Some(name) => {
                Some(self.staging(rights, (request, name), &mut standings, bind_checks).await?)
            }
            None if request.diff => {
                Err(Problem::invalid("only a stage can be compared").hint("add `--stage NAME`"))?
            }
            None => None,
        };
        self.add_standings(&mut standings, faults.files.keys().copied()).await?;
        let (mut drafts, mut unread) = (BTreeMap::new(), Vec::new());
        let models = request.models.iter().map(|it| (it, standings.get(&it.run.into))).collect();
        for (model, draft) in
            request.models.iter().zip(self.drafts(rights, request, models, bind_checks).await?)
        {
            match draft {
                Ok(draft) => drop(drafts.insert(model.run.into.clone(), draft)),
                Err(problem) => unread.push((&model.run.into, problem)),
            }
        }
        let read = drafts.values().flat_map(|it| &it.inputs);
        self.add_standings(&mut standings, read.filter(|it| !faults.files.contains_key(it)))
            .await?;
        if unread.is_empty() && request.faults.is_empty() {
            refuse_unused_params(request, &drafts)?;
        }

        let present =
            standings.iter().filter_map(|(name, it)| Some((name, &it.making.as_ref()?.inputs)));
        let edges = present.chain(drafts.iter().map(|(name, it)| (name, &it.inputs)));
        let graph = Graph(edges.map(|(name, inputs)| (name.clone(), inputs.clone())).collect());
        let all = faults.files.keys().copied().cloned().collect_vec();
        let chosen = if request.select.is_empty() { &all } else { &request.select };
        let selected = graph.select(chosen, |it| faults.files.contains_key(it));
        unread.into_iter().for_each(|(table, problem)| faults.add(table, problem));
        faults.found.retain(|it| it.table.as_ref().is_none_or(|it| selected.contains(it)));
        let unselected = all.iter().filter(|it| !selected.contains(it)).cloned().collect();
        let (levels, left) = graph.levels(selected);
        for table in left.iter().filter(|it| drafts.contains_key(it)) {
            graph.way_round(table).into_iter().for_each(|it| faults.add(table, cycle(table, it)));
        }

        // A table that is not here has a fault, or is below one that has.
        let mut futures = BTreeMap::new();
        let known = standings.iter().filter(|it| !faults.files.contains_key(it.0));
        futures.extend(known.map(|(name, it)| (name.clone(), Future::of(it))));
        let (mut models, rehearsals) = (Vec::new(), Mutex::default());
        for level in levels {
            for table in level.iter().filter(|it| !faults.files.contains_key(it)) {
                staging.iter_mut().for_each(|it| it.pass(table, &graph));
            }
            let mut checks = Vec::new();
            for draft in level.iter().filter_map(|it| drafts.remove(it)) {
                let is_known =
                    |it: &&TableName| standings.contains_key(it) || faults.files.contains_key(it);
                if let Some(missing) = draft.inputs.iter().find(|it| !is_known(it)) {
                    let names = all.iter().chain(standings.keys()).map(ToString::to_string);
                    let problem = Problem::not_found(format!("there is no table `{missing}`"))
                        .hint("import it, or give it a file");
                    faults.add(&draft.run.into, problem.suggest(&missing.to_string(), names));
                } else if let Some(inputs) =
                    draft.inputs.iter().map(|it| futures.get(it).cloned()).collect()
                {
                    checks.push(self.check_model(
                        user,
                        (draft, inputs),
                        (staging.as_ref(), &standings),
                        &rehearsals,
                    ));
                }
            }
            let checked: Vec<_> = stream::iter(checks).buffered(CHECKS_AT_ONCE).collect().await;
            for (draft, verdict) in checked {
                let table = draft.run.into.clone();
                match unless_passing(verdict)? {
                    Ok((change, future)) => {
                        let place = future.place;
                        if let Some(staging) =
                            staging.as_mut().filter(|_| place != Place::Production)
                        {
                            staging.take(&table, &mut faults);
                        } else if change != ModelChange::Unchanged && !rights.may_write(&table) {
                            let message =
                                format!("it is {change}, and `{user}` may not write `{table}`");
                            let problem = Problem::new(ProblemKind::Forbidden, message);
                            faults.add(&table, problem.hint("ask one of its writers to apply it"));
                        }
                        models.push(Judged {
                            file: faults.files[&table].into(),
                            draft,
                            change,
                            place,
                            order: future.order.clone(),
                        });
                        futures.insert(table, future);
                    }
                    Err(problem) => faults.add(&table, problem),
                }
            }
        }
        faults.refuse()?;
        let mut scope = Scope::default();
        if let Some(stage) = request.stage.clone() {
            let (namespace, origin) = (request.namespace.clone(), request.origin.clone());
            scope = Scope { namespace, origin, project: all, unselected };
            let staged = models.iter().filter(|it| it.place != Place::Production);
            let tables = staged.map(|it| it.draft.run.into.clone()).collect();
            let admission = Admission { stage, tables, scope: scope.clone() };
            self.ask_about_stage::<()>("admit", &admission).await?;
        }
        Ok(Survey {
            scope,
            models,
            standings,
            stage: request.stage.clone(),
            diff: request.diff,
            rehearsals: rehearsals.into_inner(),
        })
    }

    async fn check_model(
        &self,
        user: &UserName,
        (draft, inputs): (Draft, Vec<Future>),
        (staging, standings): (Option<&Staging<'_>>, &Standings),
        rehearsals: &Mutex<BTreeMap<TableName, Rehearsal>>,
    ) -> (Draft, Result<(ModelChange, Future), Problem>) {
        let verdict = async {
            if let Some(staging) = staging {
                return self.judge_for_stage(user, (&draft, &inputs), (staging, standings)).await;
            }
            let (change, future) =
                self.judge(user, &draft, standings.get(&draft.run.into), &inputs).await?;
            let is_import = |name| standings.get(name).is_some_and(|it| it.making.is_none());
            let is_due = change != ModelChange::Unchanged && future.order.is_empty();
            if is_due && draft.inputs.iter().all(is_import) {
                let rehearsal = self.rehearse(user, &draft.run).await?;
                let mut kept = rehearsals.lock();
                if kept.len() < REHEARSALS_KEPT {
                    kept.insert(draft.run.into.clone(), rehearsal);
                }
            }
            Ok((change, future))
        };
        let verdict = verdict.await.and_then(|it| it.1.require_contract(&draft).map(|()| it));
        (draft, verdict)
    }

    async fn add_standings(
        &self,
        all: &mut Standings,
        names: impl Iterator<Item = &TableName>,
    ) -> Result<(), Problem> {
        let names = names.filter(|it| !all.contains_key(it)).unique().collect_vec();
        if !names.is_empty() {
            for standing in self.targets.ask::<Vec<Standing>>(STANDINGS_PATH, &names).await? {
                all.entry(standing.pin.name.clone()).or_insert(standing);
            }
        }
        Ok(())
    }

    /// The block after the last that each table has.
    pub async fn ends_of_tables(&self) -> Result<Vec<(TableName, u64)>, Problem> {
        self.targets.ask(rebundle_node::link::TABLE_ENDS_PATH, &()).await
    }

    pub async fn require_places(&self, places: &Places) -> Result<(), Problem> {
        self.targets.ask(PLACES_PATH, places).await
    }

    pub async fn undone(&self, outcome: &Outcome) -> Result<Option<String>, Problem> {
        self.targets.ask(OUTCOMES_PATH, outcome).await
    }

    pub async fn place(&self, placing: &Placing) -> Result<Vec<TableName>, Problem> {
        self.targets.ask(PLACINGS_PATH, placing).await
    }

    /// A switch may have workers read whole tables.
    pub async fn ask_about_stage<T: DeserializeOwned>(
        &self,
        what: &str,
        question: &impl Serialize,
    ) -> Result<T, Problem> {
        self.targets.ask_at_length(&format!("{STAGES_PATH}/{what}"), question).await
    }

    /// Has refreshes leave these `tables` alone, for as long as the answer is kept.
    pub fn hold(&self, tables: &[TableName]) -> Vec<Arc<TableName>> {
        let held = tables.iter().cloned().map(Arc::new).collect_vec();
        let mut all = self.overtaken.lock();
        all.retain(|it| it.strong_count() > 0);
        all.extend(held.iter().map(Arc::downgrade));
        held
    }
}

/// Tells a model's fault from trouble that another try may not have.
fn unless_passing<T>(outcome: Result<T, Problem>) -> Result<Result<T, Problem>, Problem> {
    match outcome {
        Err(problem) if !lasts(&problem) => Err(problem),
        outcome => Ok(outcome),
    }
}

fn refuse_unused_params(
    request: &ApplyRequest,
    drafts: &BTreeMap<TableName, Draft>,
) -> Result<(), Problem> {
    let used = BTreeSet::from_iter(drafts.values().flat_map(|it| &it.params));
    request.params.keys().find(|it| !used.contains(it)).map_or(Ok(()), |name| {
        Err(Problem::invalid(format!("no model uses the parameter `{name:.40}`"))
            .hint(format!("write `${name:.40}` in the place of a value, outside any quotes"))
            .suggest(name, used))
    })
}

fn cycle(table: &TableName, input: &TableName) -> Problem {
    match table == input {
        true => Problem::invalid(format!("it reads its own table, `{table}`"))
            .hint("a model gives all of its table's rows; a refresh finds the blocks that are new"),
        false => {
            Problem::invalid(format!("`{table}` would be made from itself, by way of `{input}`"))
                .hint("take one of the two out of the other's SQL")
        }
    }
}

struct Faults<'a> {
    /// Of every table that has one, whether it could be read or not.
    files: BTreeMap<&'a TableName, &'a str>,
    found: Vec<Fault>,
}

impl<'a> Faults<'a> {
    fn of(request: &'a ApplyRequest) -> Result<Self, Problem> {
        let ApplyRequest { models, faults, select, .. } = request;
        if !(1..=MAX_MODELS).contains(&(models.len() + faults.len())) {
            let message = format!(
                "a project has 1 to {MAX_MODELS} models, and this one has {}",
                models.len()
            );
            return Err(Problem::invalid(message).hint("each is a `.sql` or `.py` file"));
        }
        let mut all = Self { files: BTreeMap::new(), found: faults.clone() };
        let unread = faults.iter().filter_map(|it| Some((it.table.as_ref()?, &it.file)));
        for (table, file) in models.iter().map(|it| (&it.run.into, &it.file)).chain(unread) {
            if let Some(other) = all.files.insert(table, file) {
                let problem = Problem::invalid(format!("{other} makes `{table}` too"));
                all.add(table, problem.hint("rename one; deeper folders only sort the files"));
            }
        }
        select.iter().find(|it| !all.files.contains_key(it)).map_or(Ok(()), |name| {
            Err(Problem::not_found(format!("`--select` names `{name}`, which no file makes"))
                .suggest(&name.to_string(), all.files.keys().map(ToString::to_string)))
        })?;
        Ok(all)
    }

    fn add(&mut self, table: &TableName, mut problem: Problem) {
        let file = self.files[table].to_string();
        if let Some(hint) = problem.hint.as_mut().filter(|it| it.contains("`--allow-other-chain`"))
        {
            *hint += &format!(
                ". `apply` has no such option, so run this model once from the project's folder, with the options \
                 in its header: `rebundle run {file} --into {table} --allow-other-chain`"
            );
        }
        self.found.push(Fault { file, table: Some(table.clone()), problem });
    }

    /// Each has its own way on, so those are part of the message.
    fn refuse(self) -> Result<(), Problem> {
        let count = match self.found.len() {
            0 => return Ok(()),
            1 => "a fault".into(),
            count => format!("{count} faults"),
        };
        let is_forbidden = self.found.iter().all(|it| it.problem.kind == ProblemKind::Forbidden);
        let lines = self.found.iter().sorted_by_key(|it| &it.file).map(
            |Fault { file, problem, .. }| {
                let text = [Some(&problem.message), problem.hint.as_ref()]
                    .into_iter()
                    .flatten()
                    .join("\n");
                format!("\n  {file}: {}", text.replace('\n', "\n    "))
            },
        );
        let kind = if is_forbidden { ProblemKind::Forbidden } else { ProblemKind::Invalid };
        Err(Problem::new(kind, format!("the project has {count}:{}", lines.format("")))
            .hint("nothing was changed; mend those, and apply again"))
    }
}
