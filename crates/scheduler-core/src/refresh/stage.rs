//! What a stage adds to an apply, and the refresh that ends by switching one.
//!
//! A switch has other refreshes wait, notes the versions of production's tables once those are at rest, and
//! only then catches the stage up. So the stage has read whatever they have, and no table goes back.

use rebundle_model::api::apply::ModelChange;
use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::api::stages::{Comparison, StageState};
use rebundle_model::project::{Scope, Stage, StagePlacing, StagedTable, Switch, Versions};
use rebundle_model::refresh::TablePlan;
use rebundle_model::state::Change;
use rebundle_model::{Problem, ProblemKind, RunId, StageName, TableName, UnixMillis};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::project::{Model, Project, Role};
use super::{Refresh, lasts};
use crate::stored;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Switching {
    pub switch: Switch,
    /// The tables of production that it replaces. Empty if there is nothing to do.
    pub held: Vec<TableName>,
    /// Theirs, once it is placed.
    #[schema(value_type = Object)]
    pub versions: Versions,
    /// The catalog may have been asked to switch, so only its answer can end this.
    pub is_asked: bool,
    /// How often the catalog has found it outdated. Each attempt has one answer, however often it is sent.
    pub attempt: u64,
}

impl Project {
    pub fn of_switch(fingerprint: String, switch: Switch, stage: &Stage) -> Self {
        let (to, seq) = (switch.request.to, switch.seq);
        let tables = if stage.state() == to { &[][..] } else { &stage.tables };
        let model = |(StagedTable { table: of, production }, table): (&StagedTable, _)| Model {
            table,
            file: String::new(),
            change: if production.is_some() { ModelChange::Changed } else { ModelChange::New },
            is_due: false,
            inputs: Vec::new(),
            turn: None,
            role: Role::Staged { of: of.clone(), production: *production },
            order: Vec::new(),
        };
        let staged =
            tables.iter().zip(stage.staged_names()).filter(|_| to == StageState::Published);
        let held = tables.iter().map(|it| it.table.clone()).collect();
        let (versions, is_asked, attempt) = Default::default();
        let switching = Switching { switch, held, versions, is_asked, attempt };
        let models = staged.map(model).collect();
        let (switching, scope) = (Some(switching), Scope::default());
        Self { fingerprint, seq, places: 0, models, is_placed: false, switching, scope }
    }
}

/// Holds the ID of the last switch of the stage that this `apply` has built.
pub fn last_switch_key(apply: &RunId) -> String {
    format!("switched/{apply}")
}

impl Refresh {
    /// For the commit that first saves a switch.
    pub fn save_as_last_switch(&self) -> Option<Change> {
        Some(stored::put(last_switch_key(&self.switching()?.switch.apply), &self.status.run))
    }

    pub fn stage(&self) -> Option<&StageName> {
        self.question.stage.as_ref()
    }

    pub fn switching(&self) -> Option<&Switching> {
        self.project.as_ref()?.switching.as_ref()
    }

    fn switching_mut(&mut self) -> Option<&mut Switching> {
        self.project.as_mut()?.switching.as_mut()
    }

    /// For an apply to a stage, in the place of [`Self::placing`].
    pub fn stage_placing(&self) -> Option<StagePlacing> {
        let (name, Project { seq, places, models, scope, .. }) =
            (self.stage()?.clone(), self.project.as_ref()?);
        let staged = models.iter().filter_map(|model| match &model.role {
            Role::Staged { of, production } => {
                Some((model, StagedTable { table: of.clone(), production: *production }))
            }
            Role::Own | Role::Unstaged | Role::Diff(_) => None,
        });
        let (models, tables): (Vec<_>, _) = staged.unzip();
        let kept = models
            .iter()
            .filter(|it| !it.is_due)
            .filter_map(|it| Some((it.table.clone(), it.turn?)));
        let (user, apply) = (self.status.user.clone(), self.status.run.clone());
        let (seq, models, switched, published_until) = (*seq, *places, None, None);
        let Scope { namespace, origin, project, unselected } = scope.clone();
        let stage = Stage {
            name,
            user,
            apply,
            seq,
            models,
            namespace,
            origin,
            project,
            switched,
            published_until,
            tables,
        };
        Some(StagePlacing { stage, kept: kept.collect(), unselected })
    }

    /// Takes the refusal of its placing. Unless that is for good, it will ask again.
    pub fn refuse_place(&mut self, problem: Problem) -> Result<(), Problem> {
        if !lasts(&problem) {
            return Err(problem);
        }
        self.fail(problem);
        self.place(&[]);
        Ok(())
    }

    /// It ends once its runs have.
    pub fn fail(&mut self, problem: Problem) {
        if !self.status.state.has_ended() {
            self.status.error = Some(problem);
        }
    }

    pub fn place_switch(&mut self, versions: Versions) {
        self.switching_mut().expect("only a switch has versions").versions = versions;
        self.place(&[]);
    }

    /// A stage reads production as it is, and only waits for it to be at rest.
    pub(super) fn leave_production(&self, plan: &mut TablePlan) {
        if self.stage().is_some_and(|it| !it.holds(&plan.name)) {
            (plan.inputs, plan.work) = (Vec::new(), Ok(Vec::new()));
        }
    }

    /// For a plan that finds all fresh. False unless that is the time to switch.
    pub(super) fn ask_to_switch(&mut self) -> bool {
        self.switching_mut().map(|it| it.is_asked = true).is_some()
    }

    /// Takes the catalog's answer, or gives back the trouble that has kept it from giving one.
    pub fn end_switch(
        &mut self,
        now: UnixMillis,
        answer: Result<(), Problem>,
    ) -> Result<(), Problem> {
        match answer {
            Ok(()) => self.end(RunState::Done, now),
            Err(problem) if problem.kind == ProblemKind::Outdated => {
                // A refresh has slipped in, and may have read later input. So it all begins again.
                let switching = self.switching_mut().expect("it was asked");
                (switching.is_asked, switching.attempt) = (false, switching.attempt + 1);
                self.project.as_mut().expect("it was asked").is_placed = false;
                self.runs.iter_mut().for_each(|it| it.round = None);
                (self.question.imports, self.question.served) = Default::default();
            }
            Err(problem) => {
                self.refuse_place(problem)?;
                self.end(RunState::Failed, now);
            }
        }
        Ok(())
    }

    /// Notes what is known of a `table` before its diff is run. With `is_all`, there is none to run.
    pub fn compare(&mut self, (run, table): (&RunId, &TableName), known: Comparison, is_all: bool) {
        self.comparison(table).into_iter().for_each(|it| it.clone_from(&known));
        if is_all {
            self.pass_over(run, false);
        }
    }

    /// For a model's run that is over.
    pub(super) fn note_end_of_model(&mut self, status: &RunStatus) {
        let Some(diff) = &status.diff else {
            // It may have read later imports, which every table is to catch up with.
            return self.runs.iter_mut().for_each(|it| it.round = None);
        };
        if let Some(known) = self.comparison(&status.table) {
            known.added += diff.added;
            known.removed =
                known.removed.saturating_sub(status.rows_before.unwrap_or(0)) + diff.removed;
            known.bundles_changed += diff.bundles_changed;
        }
    }

    fn comparison(&mut self, table: &TableName) -> Option<&mut Comparison> {
        let own = self.project.as_mut()?.models.iter_mut().filter(|it| it.table == *table);
        own.filter_map(|it| if let Role::Diff(known) = &mut it.role { Some(known) } else { None })
            .next()
    }
}
