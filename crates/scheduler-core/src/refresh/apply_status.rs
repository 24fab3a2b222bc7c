//! An apply as its users see it: by models, under their names in production.

use std::collections::BTreeMap;

use rebundle_model::TableName;
use rebundle_model::api::apply::{ApplyStatus, ModelState, ModelStatus};
use rebundle_model::api::refresh::{RefreshStatus, TableRefresh, TableState};

use super::Refresh;
use super::project::{Model, Role, Step};

type Tables<'a> = BTreeMap<&'a TableName, &'a TableRefresh>;

impl Refresh {
    /// None unless it is an apply. `status` is its own, or one that knows better how it has ended.
    pub fn apply_status(&self, status: RefreshStatus) -> Option<ApplyStatus> {
        self.project.as_ref()?;
        let RefreshStatus { run, state, user, submitted_at, ended_at, error, progress, .. } =
            status;
        let seen = Tables::from_iter(progress.tables.iter().map(|it| (&it.table, it)));
        let (diffs, models): (Vec<_>, Vec<_>) =
            self.models().partition(|it| matches!(it.0.role, Role::Diff(_)));
        let diffs = BTreeMap::from_iter(diffs.into_iter().map(|it| (&it.0.table, it)));
        let names =
            BTreeMap::from_iter(models.iter().map(|it| (&it.0.table, it.0.in_production())));
        let tables = models.iter().map(|&(model, step)| {
            let mut own = self.model_status((model, step), &seen);
            own.inputs = model
                .inputs
                .iter()
                .map(|it| names.get(it).copied().unwrap_or(it).clone())
                .collect();
            if let Some(&(diff, step)) =
                diffs.get(&own.table).filter(|_| own.state == ModelState::Done)
            {
                match (step, &diff.role) {
                    (Step::Failed(why), _) => {
                        (own.state, own.error) = (ModelState::Failed, Some(why.clone()))
                    }
                    (Step::Made | Step::Superseded { .. }, Role::Diff(it)) => {
                        own.comparison = Some(it.clone())
                    }
                    _ => own.state = ModelState::Running,
                }
            }
            own
        });
        let is_other =
            |it: &&TableRefresh| self.stage().is_none() && !names.contains_key(&it.table);
        let (tables, others) =
            (tables.collect(), progress.tables.iter().filter(is_other).cloned().collect());
        let switch = self.switching().map(|it| it.switch.request.clone());
        Some(ApplyStatus {
            run,
            state,
            user,
            submitted_at,
            ended_at,
            error,
            tables,
            others,
            switch,
            last_switch: None,
            undone: None,
        })
    }

    fn model_status(&self, (model, step): (&Model, Step), seen: &Tables) -> ModelStatus {
        let Model { table, file, change, inputs, role, .. } = model;
        let state_of = |table| seen.get(table).map(|it| it.state);
        let state = match (step, state_of(table)) {
            _ if *role == Role::Unstaged => ModelState::Done,
            (Step::Superseded { .. }, _) | (Step::Shared, Some(TableState::Fresh)) => {
                ModelState::Superseded
            }
            (Step::Failed(_), _) => ModelState::Failed,
            (_, Some(TableState::Blocked))
                if inputs.iter().any(|it| state_of(it) == Some(TableState::Blocked)) =>
            {
                ModelState::Blocked
            }
            (_, Some(TableState::Blocked)) => ModelState::Failed,
            (_, Some(TableState::Running)) => ModelState::Running,
            (_, Some(TableState::Fresh)) => ModelState::Done,
            (_, Some(TableState::Waiting | TableState::Extended) | None) => ModelState::Waiting,
        };
        let mut counted = TableRefresh::waiting(table.clone());
        super::count(&mut counted, &self.runs);
        ModelStatus {
            table: model.in_production().clone(),
            file: file.clone(),
            change: *change,
            state,
            bundles: counted.bundles,
            error: match step {
                Step::Failed(why) => Some(why.clone()),
                _ => seen.get(table).and_then(|it| it.blocked_by.clone()),
            },
            inputs: Vec::new(),
            runs: counted.runs,
            staged_as: matches!(role, Role::Staged { .. }).then(|| table.clone()),
            comparison: None,
        }
    }
}

impl Model {
    fn in_production(&self) -> &TableName {
        if let Role::Staged { of, .. } = &self.role { of } else { &self.table }
    }
}
