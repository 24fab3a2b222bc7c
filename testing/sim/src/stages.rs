//! Runs with stages: which functions get them, and what a slot does in one.

use rebundle_model::job::DataFile;
use rebundle_model::plan::{RunPlan, Splitting};
use rebundle_model::stages::{BUCKETS, Cut, Stage};
use rebundle_model::worker_link::Task;
use rebundle_model::{AttemptId, BlockRange, RunId, TableName, layout};

use crate::dice::Dice;
use crate::env::Env;
use crate::env::bucket::{Object, Rows};
use crate::function::{Behaviour, Shape};
use crate::oracle::Verdict;
use crate::scenario::{Body, Deed, FIRST_SUBMIT_MS, Request, SOURCE, Scenario, name};

/// The one table with no block column.
const TOTALS: &str = "totals";
const STREAM: u64 = 1 << 21;

/// Rare paths of stages. They are not among those that every survey must reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumIter)]
pub enum StageEvent {
    Merged,
    Gathered,
    LeftUngathered,
    WholeTableInParts,
    ReadUnderAnotherScheduler,
    PartialLost,
    PartialMadeAgain,
}

impl Scenario {
    /// The same workload and faults, but most functions have stages, and more runs make a whole table.
    pub fn with_stages(seed: u64) -> Self {
        let (mut scenario, dice) = (Self::new(seed), &mut Dice::new(seed, STREAM));
        scenario.has_stages = true;
        for index in 0..dice.within(0..=3) {
            let (splitting, columns) = (Splitting::Blocks, Shape::Usual);
            let function = Behaviour { splitting, columns, ..Behaviour::choose(dice, 1, 1500) };
            let (from, into) = (name(SOURCE), name(TOTALS));
            let request = Request { function, from, into, bundles: 0..1, priority: 0, redo: None };
            let submit = |run, body| Deed::Submit { run, user: name("fay"), body };
            let run: RunId = name(&format!("totals-{index}"));
            let mut at = dice.within(FIRST_SUBMIT_MS..=scenario.storm_ms / 2);
            for (chance, deed) in [
                (1.0, submit(run.clone(), Body::Function(request))),
                (0.3, Deed::Cancel(run.clone())),
                (0.5, Deed::Resume(run.clone())),
                (0.3, submit(name(&format!("undo-{run}")), Body::Rollback(run))),
            ] {
                scenario.deeds.extend(dice.chance(chance).then_some((at, deed)));
                at += dice.spread(20..=scenario.storm_ms / 4);
            }
        }
        scenario
    }
}

/// The last stage of a table with blocks reads its own bundle, as a window's does.
pub fn of(Request { function, from, into, .. }: &Request) -> Vec<Stage> {
    let stage = |cut, tables: &[&TableName], inputs: &[usize]| Stage {
        cut,
        tables: tables.iter().copied().cloned().collect(),
        inputs: inputs.to_vec(),
        gathers: cut == Cut::Blocks && tables.is_empty(),
        broadcasts: false,
        summarises: false,
        looks_back: false,
    };
    let mut stages = vec![stage(Cut::Blocks, &[from], &[]), stage(Cut::Keys, &[], &[0])];
    if function.salt % 4 == 1 && *into != name(TOTALS) {
        stages.clear();
    } else if *into != name(TOTALS) {
        stages.extend([stage(Cut::Blocks, &[], &[1]), stage(Cut::Blocks, &[from], &[2])]);
    }
    stages
}

impl Behaviour {
    /// No two attempts give the same partial, as with `random()`.
    pub fn has_varying_partials(&self) -> bool {
        self.salt % 5 < 2
    }
}

impl Env<'_> {
    /// The key of a partial that the task cannot read, if there is one.
    pub fn lost_partial(&mut self, task: &Task) -> Option<String> {
        let mut keys = task.staged.as_ref()?.partials.iter().flatten().map(|it| &it.key);
        let key = keys.find(|it| !matches!(self.bucket.objects.get(*it), Some(Object::Rows(_))))?;
        self.oracle.partial_lost(&layout::job_of(key).expect("a job wrote it"));
        Some(key.clone())
    }

    /// It has rows in every place that it could. None if the upload failed.
    pub fn upload_partial(
        &mut self,
        plan: &RunPlan,
        task: &Task,
        rows: Rows,
    ) -> Verdict<Option<DataFile>> {
        let staged = task.staged.as_ref().expect("it is of a stage");
        let (AttemptId { task: id, job }, function) = (rows.attempt.clone(), rows.function);
        let blocks = match staged.stage {
            0 => BlockRange { start: 0, end: BUCKETS },
            1 => self.oracle.blocks_read(&job.run),
            _ => staged.places,
        };
        // Only a large table can afford enough merges to need gathering.
        let most = if self.scenario.bundles < 20 || staged.stage > 0 { 2 << 20 } else { 200 << 20 };
        let bytes = if function.salt % 7 < 2 { 100 } else { most };
        let checksum =
            if function.has_varying_partials() { id.to_string() } else { job.to_string() };
        let key = format!("{}/partial", layout::attempt(plan.target, &rows.attempt));
        let function = Behaviour { row_every: Some(1), ..function };
        let file = self.upload(key, Rows { function, ..rows })?;
        Ok(file.map(|file| DataFile { blocks, bytes, checksum, ..file }))
    }
}
