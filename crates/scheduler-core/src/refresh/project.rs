//! What makes a refresh an apply: models that are to be run before their tables can count as fresh.
//!
//! Until its run has ended, a model stands in the catalog's plan with the inputs that its file names.
//! So it starts once those are fresh, all below it wait, and one that fails blocks them. From then on it
//! is a table like any other, and the apply ends as a refresh does, on one plan that finds nothing stale.
//!
//! A run that is done is no proof that its table has the model everywhere. So the table is looked at first.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::api::apply::ModelChange;
use rebundle_model::api::refresh::{TableRefresh, TableState};
use rebundle_model::api::runs::{FunctionRun, RunState, RunStatus};
use rebundle_model::api::stages::Comparison;
use rebundle_model::project::{ColumnOrder, LeftTable, Outcome, Placing, Scope, Seating, Turn};
use rebundle_model::refresh::{PlanQuestion, TablePlan};
use rebundle_model::state::Change;
use rebundle_model::{Problem, RunId, RunSeq, TableId, TableName, UserName, list_ranges};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::stage::Switching;
use super::{Begun, PassEnd, Refresh, hash};
use crate::stored;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Project {
    /// Of its request.
    pub fingerprint: String,
    /// Its place in the order of runs. Its models have the numbers that follow.
    pub seq: RunSeq,
    /// How many of those it has reserved.
    pub places: u64,
    /// Inputs first.
    pub models: Vec<Model>,
    /// The catalog keeps all earlier submits off its tables.
    pub is_placed: bool,
    /// For the publish or the restore of a stage.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub switching: Option<Switching>,
    /// For an apply to a stage.
    #[serde(default)]
    pub scope: Scope,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Model {
    /// This and the inputs are named as in the stage, if they are staged.
    pub table: TableName,
    pub file: String,
    /// Against production.
    pub change: ModelChange,
    /// It needs a run of its own.
    pub is_due: bool,
    pub inputs: Vec<TableName>,
    /// As its table was when it was judged.
    pub turn: Option<Turn>,
    pub role: Role,
    /// The order that its columns are to get, if nothing else differs from its file.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub order: Vec<String>,
}

/// What a model's table is found to be, once its run is done.
#[derive(Clone, Debug)]
pub enum Review {
    /// It is what the file says.
    Matches,
    /// Likewise, but for the bundles in which a later run has the say.
    Shared,
    /// A later command has decided on all of it.
    Superseded {
        has_table: bool,
    },
    Differs(Problem),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It is made in production.
    Own,
    Staged {
        of: TableName,
        production: Option<Turn>,
    },
    /// The apply's stage reads production's table as it is.
    Unstaged,
    /// No model, but the comparison of its one input with its table.
    Diff(Comparison),
}

/// How far a model's own run has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Step<'a> {
    Due,
    Running,
    /// Its table is yet to be looked at.
    Ran,
    Failed(&'a Problem),
    /// It has been run, or needs no run.
    Made,
    /// It has been run, and a later run has the say in some bundles.
    Shared,
    Superseded {
        has_table: bool,
    },
}

/// Holds a model's [`FunctionRun`] until its apply has ended.
pub fn function_key(apply: &RunId, table: &TableName) -> String {
    format!("applying/{apply}/{table}")
}

/// For the commit that first saves an apply.
pub fn save_function(apply: &RunId, run: &FunctionRun) -> Change {
    stored::put(function_key(apply, &run.into), run)
}

impl Refresh {
    pub fn of_project(
        run: RunId,
        user: UserName,
        question: PlanQuestion,
        project: Project,
    ) -> Self {
        let mut refresh = Self { project: Some(project), ..Self::new(run, user, question) };
        refresh.status.is_apply = true;
        refresh
    }

    pub fn project(&self) -> Option<&Project> {
        self.project.as_ref()
    }

    pub(super) fn models(&self) -> impl Iterator<Item = (&Model, Step<'_>)> {
        let begun = self.runs.iter().filter(|it| it.is_model);
        let begun = BTreeMap::from_iter(begun.map(|it| (&it.table, &it.end)));
        self.project.iter().flat_map(|it| &it.models).map(move |model| {
            let step = match begun.get(&model.table) {
                None if !model.is_due => Step::Made,
                None => Step::Due,
                Some(None) => Step::Running,
                Some(Some(PassEnd::Pass(why) | PassEnd::Subject(why))) => Step::Failed(why),
                Some(Some(PassEnd::Made)) => Step::Made,
                Some(Some(PassEnd::Ran)) => Step::Ran,
                Some(Some(PassEnd::GaveWay)) => Step::Shared,
                Some(Some(PassEnd::Passed { has_table })) => {
                    Step::Superseded { has_table: *has_table }
                }
            };
            (model, step)
        })
    }

    /// Even an apply that is stopping waits for the answer, or its request could act after it has ended.
    pub fn is_unplaced(&self) -> bool {
        self.project.as_ref().is_some_and(|it| !it.is_placed)
            && (self.switching().is_none() || !self.is_stopping())
    }

    /// What the catalog must be told before anything is run.
    pub fn placing(&self) -> Option<Placing> {
        let Project { seq, models, .. } = self.project.as_ref()?;
        let own = models.iter().filter(|it| self.question.may_write(&it.table));
        let orders = own.clone().filter(|it| !it.order.is_empty()).map(|it| ColumnOrder {
            table: it.table.clone(),
            seq: *seq,
            columns: it.order.clone(),
        });
        let tables = own.map(|it| (it.table.clone(), it.turn)).collect();
        Some(Placing { seq: *seq, tables, orders: orders.collect() })
    }

    /// Takes the answer. A model whose table has `moved` is no longer known to match it.
    pub fn place(&mut self, moved: &[TableName]) {
        let project = self.project.as_mut().expect("only an apply is placed");
        for model in project.models.iter_mut().filter(|it| moved.contains(&it.table)) {
            model.is_due = true;
            if model.change == ModelChange::Unchanged && model.role == Role::Own {
                model.change = ModelChange::Changed;
            }
        }
        project.is_placed = true;
    }

    /// For its next plan. An apply names the models that are made, and what the others will read.
    pub fn next_question(&self) -> PlanQuestion {
        let steps = BTreeMap::from_iter(self.models().map(|(it, step)| (&it.table, step)));
        let is_there = |name: &&TableName| {
            matches!(
                steps.get(name),
                None | Some(Step::Made | Step::Shared | Step::Superseded { has_table: true })
            )
        };
        let named = self.models().flat_map(|(model, step)| match step {
            Step::Made if matches!(model.role, Role::Unstaged | Role::Diff(_)) => &[],
            Step::Made | Step::Shared => std::slice::from_ref(&model.table),
            Step::Due | Step::Running | Step::Ran => &model.inputs,
            Step::Failed(_) | Step::Superseded { .. } => &[],
        });
        let mut question = self.question.clone();
        question
            .request
            .tables
            .extend(BTreeSet::from_iter(named.filter(is_there)).into_iter().cloned());
        question
    }

    /// Puts the models that are not made in the place of their tables' recipes. Those that are due are `busy`.
    pub(super) fn with_models(
        &self,
        mut planned: Vec<TablePlan>,
        busy: &mut BTreeSet<TableName>,
    ) -> Vec<TablePlan> {
        if self.project.is_none() {
            return planned;
        }
        planned.iter_mut().for_each(|it| self.leave_production(it));
        let mut left = BTreeMap::from_iter(planned.into_iter().map(|it| (it.name.clone(), it)));
        for (Model { table, inputs, .. }, step) in self.models() {
            let (inputs, work) = match step {
                Step::Made | Step::Shared | Step::Superseded { .. } => continue,
                Step::Due | Step::Running | Step::Ran => (inputs.clone(), Ok(Vec::new())),
                Step::Failed(why) => (Vec::new(), Err(why.clone())),
            };
            if matches!(step, Step::Due | Step::Ran) {
                busy.insert(table.clone());
            } else if step != Step::Running {
                busy.remove(table);
            }
            let (id, name) = (TableId(Default::default()), table.clone());
            let (later, beside, deferral) = Default::default();
            let plan =
                TablePlan { id, name, inputs, stale: 1, due: 1, later, beside, deferral, work };
            left.insert(table.clone(), plan);
        }
        let wanted = self.models().filter(|it| !matches!(it.1, Step::Superseded { .. }));
        inputs_first(left, wanted.map(|it| &it.0.table))
    }

    /// Begins the runs of the models whose inputs are all fresh in these `tables`.
    pub(super) fn start_models(&mut self, tables: &mut [TableRefresh]) -> Vec<Seating> {
        let states = BTreeMap::from_iter(tables.iter().map(|it| (&it.table, it.state)));
        let is_fresh =
            |name: &TableName| states.get(name).is_none_or(|it| *it == TableState::Fresh);
        let starts = self.seatings(|it, step| step == Step::Due && it.inputs.iter().all(is_fresh));
        for Seating { run, table, .. } in &starts {
            tables
                .iter_mut()
                .filter(|it| it.table == *table)
                .for_each(|it| it.state = TableState::Running);
            let (subject, committed, unchanged, spared, end, round, gives_way) = Default::default();
            self.runs.push(Begun {
                run: run.clone(),
                table: table.clone(),
                subject,
                committed,
                unchanged,
                spared,
                end,
                round,
                gives_way,
                is_model: true,
                is_beside: false,
            });
        }
        starts
    }

    /// Of the models that are `wanted`.
    fn seatings(&self, wanted: impl Fn(&Model, Step) -> bool) -> Vec<Seating> {
        let Some(Project { seq, .. }) = &self.project else { return Vec::new() };
        let (apply, user) = (&self.status.run, &self.status.user);
        let chosen = (seq.0 + 1..).zip(self.models()).filter(|(_, (it, step))| wanted(it, *step));
        Vec::from_iter(chosen.map(|(seq, (Model { table, .. }, _))| {
            let run = format!("{:.100}-{}", apply.as_str(), hash(&(apply, table)));
            let (run, table) = (run.parse().expect("it is short"), table.clone());
            Seating { run, user: user.clone(), seq: RunSeq(seq), table }
        }))
    }

    /// The models whose runs are done, and whose tables are yet to be [reviewed](Self::review).
    pub fn unreviewed(&self) -> Vec<Seating> {
        self.seatings(|_, step| step == Step::Ran)
    }

    pub fn review(&mut self, run: &RunId, review: Review) {
        let begun = self.runs.iter_mut().find(|it| it.run == *run).expect("it has been run");
        begun.end = Some(match review {
            Review::Matches => PassEnd::Made,
            Review::Shared => PassEnd::GaveWay,
            Review::Superseded { has_table } => PassEnd::Passed { has_table },
            Review::Differs(problem) => PassEnd::Subject(problem),
        });
    }

    /// Makes the models due again whose submits were refused.
    pub(super) fn retry_refused_models(&mut self) {
        self.runs.retain(|it| !(it.is_model && matches!(it.end, Some(PassEnd::Pass(_)))));
    }

    /// A later command has decided on the table of this `run`, which was not accepted.
    pub fn pass_over(&mut self, run: &RunId, has_table: bool) {
        for begun in self.runs.iter_mut().filter(|it| it.run == *run) {
            begun.end = Some(PassEnd::Passed { has_table });
        }
    }

    /// What it has left, once it is done.
    pub fn outcome(&self) -> Option<Outcome> {
        let made = self.models().filter(|(_, step)| *step == Step::Made);
        let tables = made.filter_map(|(model, _)| {
            let published_name = match &model.role {
                Role::Own | Role::Unstaged => None,
                Role::Staged { of, .. } => Some(of.clone()),
                Role::Diff(_) => return None,
            };
            let matched = model.turn.filter(|_| !model.is_due).map(|it| it.table);
            Some(LeftTable { name: model.table.clone(), published_name, matched })
        });
        let (seq, stage) = (self.project.as_ref()?.seq, self.question.stage.clone());
        Some(Outcome { seq, stage, tables: tables.collect() })
    }

    /// The staged table that this one of production is to be compared with, if its run is a diff.
    pub fn compared_with(&self, table: &TableName) -> Option<&TableName> {
        let mut own = self.project.iter().flat_map(|it| &it.models).filter(|it| it.table == *table);
        own.find(|it| matches!(it.role, Role::Diff(_)))?.inputs.first()
    }

    pub(super) fn forget_functions(&self) -> impl Iterator<Item = Change> {
        self.models().map(|it| Change::delete(function_key(&self.status.run, &it.0.table)))
    }
}

/// Those of the `left` that are `wanted`, and all that they read. None keeps an input that is not listed before it.
fn inputs_first<'a>(
    mut left: BTreeMap<TableName, TablePlan>,
    wanted: impl Iterator<Item = &'a TableName>,
) -> Vec<TablePlan> {
    let (mut ordered, mut listed) = (Vec::new(), BTreeSet::new());
    for name in wanted {
        let mut path = Vec::from_iter(left.remove(name));
        while let Some(mut table) = path.pop() {
            if let Some(input) = table.inputs.iter().find_map(|it| left.remove(it)) {
                path.extend([table, input]);
            } else {
                table.inputs.retain(|it| listed.contains(it));
                listed.insert(table.name.clone());
                ordered.push(table);
            }
        }
    }
    ordered
}

impl PassEnd {
    pub(super) fn of_model(status: &RunStatus) -> Self {
        let RunStatus { run, table, .. } = status;
        let failed = |what: String| {
            let hint = format!("`rebundle status {run}` and `rebundle logs {run}` say more");
            Self::Subject(Problem::conflict(format!("run `{run}` {what}")).hint(hint))
        };
        match (status.rows_before.zip(status.rows_refused), status.errors.first()) {
            _ if status.state == RunState::Done && status.diff.is_some() => Self::Made,
            _ if status.state == RunState::Done => Self::Ran,
            (Some((before, after)), _) => Self::Subject(
                Problem::conflict(format!(
                    "it would leave {after} of the {before} rows of `{table}`"
                ))
                .hint("if that is meant, pass `--allow-shrink`"),
            ),
            (None, Some(first)) => failed(format!(
                "failed in blocks {}: {}",
                list_ranges(first.bundles.ranges()),
                first.failure.cause
            )),
            (None, None) => failed("was cancelled".into()),
        }
    }
}
