//! The calls that the command line and the scheduler's server make for a run.

use itertools::Itertools;
use rebundle_catalog_core::chains::{Check, Memo};
use rebundle_catalog_core::{self as catalog, coverage, erasure, read, redo};
use rebundle_model::api::runs::{BlockBounds, FunctionRun, Redo, RunState, RunStatus};
use rebundle_model::census::{ForecastQuestion, Functions, Reads};
use rebundle_model::chains::ChainQuestion;
use rebundle_model::ends::EndsAnswer;
use rebundle_model::plan::Splitting;
use rebundle_model::schema::{Column, ColumnType};
use rebundle_model::slot_link::{Checked, ColumnsRead};
use rebundle_model::table::TablePin;
use rebundle_model::{DEFAULT_BLOCK_COLUMN, Problem, RunId};
use rebundle_scheduler_core::ends::{self, Reach};
use rebundle_scheduler_core::refresh::PreparedPass;
use rebundle_scheduler_core::{
    Answer, CheckedRun, Command, Lookup, Order, Submission, Submitted, bundles, stored,
};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_128;

use super::bucket::DATA_BUCKET;
use super::cluster::Cluster;
use super::{parsed, planner};
use crate::drivers::Outcome;
use crate::script::RunOptions;
use crate::script::chain::blocks_of;
use crate::script::function::{Function, Shape};

pub const USER: &str = "analyst";

fn with_options(request: FunctionRun, options: &RunOptions) -> FunctionRun {
    let blocks = options.bundles.clone().map(blocks_of).map_or(request.blocks, |it| {
        vec![BlockBounds { start: Some(it.start.into()), end: Some(it.end.into()) }]
    });
    let RunOptions { skip_gaps, allow_shrink, .. } = *options;
    FunctionRun { blocks, skip_gaps, allow_shrink, ..request }
}

impl Cluster {
    pub fn run(
        &mut self,
        (function, sql): (&Function, String),
        into: impl ToString,
        options: &RunOptions,
    ) -> Result<Submitted, Problem> {
        let request = json!({
            "function": {"language": "sql", "text": sql},
            "into": into.to_string(),
            "per_bundle": function.shape == Shape::BundleTotal,
        });
        self.worker.functions.insert(sql, function.clone());
        self.check(with_options(serde_json::from_value(request).unwrap(), options), None)
            .map(Submitted::Function)
    }

    pub fn redo(&mut self, run: RunId, options: &RunOptions) -> Result<Submitted, Problem> {
        let spec = self.look_up(&Lookup::Key(stored::spec_key(&run)));
        let earlier = stored::function(&self.status(&run)?, &spec).unwrap();
        let earlier = earlier.ok_or_else(|| Problem::invalid("an undo has no function"))?;
        let into = redo::target(&self.records, &run)?;
        let same_blocks = options.bundles.is_none();
        let redo =
            Redo { same_table: true, spare_newer: same_blocks, same_blocks, ..Redo::of(run) };
        let request = FunctionRun { into, redo: Some(redo), rewrite: true, ..earlier };
        self.check(with_options(request, options), None).map(Submitted::Function)
    }

    pub fn check(
        &mut self,
        request: FunctionRun,
        pass: Option<&PreparedPass>,
    ) -> Result<Box<CheckedRun>, Problem> {
        let function = &self.worker.functions[&request.function.text];
        let sources = function.sources.iter().map(parsed).collect();
        let (shape, redo) = (function.shape, request.redo.clone());
        let answer =
            self.call(Command::Describe { sources, target: request.into.clone(), redo })?;
        let Answer::Described(mut described) = answer else { panic!("no tables in {answer:?}") };
        let columns = [DEFAULT_BLOCK_COLUMN, "k", "v"].map(|it| Column::new(it, ColumnType::Long));
        pass.iter().try_for_each(|it| it.pin(&mut described))?;
        described.whole.extend(described.sources.pop_if(|_| shape == Shape::Ahead));
        let flow = planner::flow(&request.function.text, &described.sources, &described.whole);
        let own_sources = described.sources.len();
        pass.iter().for_each(|it| it.add_sources_of_updates(&mut described));
        let flow = match pass.filter(|it| it.has_updates()) {
            Some(pass) => pass.flow((&flow, own_sources), &columns, &described.sources),
            None => flow,
        };

        let (records, pins) = (&self.records, &described.sources);
        let listings = pins.iter().map(|it| read::listing(records, it.id, it.version, DATA_BUCKET));
        let mut listings: Vec<_> = listings.map_ok(std::sync::Arc::new).try_collect()?;
        let versions = pins.iter().map(|it| (it.id, it.version)).collect_vec();
        let each = pins.iter().map(|it| [it.id].into());
        let arms = each.filter(|_| shape == Shape::Union).collect();
        let (target, tables) = (described.target.as_ref(), (&pins[..], &described.whole[..]));
        let question = ends::question((&request, pass), target, tables, arms);
        let EndsAnswer { ends, retracted: gone, .. } =
            catalog::ends::of_submit(records, &question)?;
        let reach = Reach::new((pins, &mut listings), &ends, (pass.is_some(), false));
        let (sources, asked) =
            (reach.sources(), ends::without_pruned(&request, &ends)?.into_owned());
        let (mut held, mut found) = (Default::default(), erasure::Findings::default());
        let reads = Reads { sources: versions, bundles: bundles::wanted(&asked, &sources)? };
        let target = read::find_table(records, &request.into)?;
        let digest = format!("{:064x}", xxh3_128(request.function.text.as_bytes()));
        let read = |pin: &TablePin| (pin.id, ["k", "log_index", "v"].map(String::from).into());
        let columns_read = ColumnsRead::from_iter(pins.iter().chain(&described.whole).map(read));
        let question = ChainQuestion {
            reads: reads.clone(),
            whole: described.whole.iter().map(|it| (it.id, it.version)).collect(),
            allow_other_chain: false,
            flow: Some(flow.clone()),
            apart: None,
        };
        let memo = Memo::default();
        let mut check = Check::new(records, &memo);
        check.stale = rebundle_catalog_core::refresh::stale_bundles;
        let chains = check.submit(&question, target.as_ref())?;
        if let Some(target) =
            target.as_ref().filter(|_| bundles::needs_target(&request.blocks, &sources))
        {
            held = coverage::of(records, target)?.without(&gone.union(&ends.pruned()));
        }
        let chosen = bundles::choose(&asked, &sources, &held, &[])?;
        if let Some(target) = target {
            let question = ForecastQuestion {
                reads: Reads { bundles: chosen.bundles.clone(), ..reads },
                whole: described.whole.clone(),
                flow: flow.clone(),
                ends: ends.clone(),
                functions: match pass {
                    Some(pass) => Functions::Replayed(pass.runs()),
                    None => Functions::Own(digest.clone()),
                },
                chains: chains.clearance.changes.clone(),
            };
            found = erasure::of_submit(records, &question, &target)?;
        }
        let checked = Checked {
            columns: columns.into(),
            splitting: Splitting::Never,
            lock: None,
            explain: String::new(),
            reads_clock: false,
            stamps: Box::default(),
            hashes: Default::default(),
            read_share: 1.0,
            flow: Some(flow),
            columns_read,
            python: Default::default(),
            preview: Vec::new(),
        };
        let watched =
            if request.skip_gaps && !found.rows_move { Default::default() } else { found.watched };
        Ok(Box::new(CheckedRun {
            digest,
            other_digests: Vec::new(),
            request,
            checked,
            described,
            bundles: chosen.bundles,
            skipped: chosen.skipped_gaps.len(),
            unproven: None,
            watched,
            clearance: Some(chains.clearance),
            ends,
            block_column: DEFAULT_BLOCK_COLUMN.into(),
            new_table: self.new_table(),
        }))
    }

    pub fn submit(
        &mut self,
        run: RunId,
        work: Submitted,
        cancel_after: Option<usize>,
    ) -> Result<Outcome, Problem> {
        self.detach(&run, work, cancel_after).map(|()| self.wait(&run))
    }

    pub fn detach(
        &mut self,
        run: &RunId,
        work: Submitted,
        cancel_after: Option<usize>,
    ) -> Result<(), Problem> {
        let (user, on_arrival) = (parsed(USER), false);
        let answer = self.command(catalog::Command::Reserve {
            run: run.clone(),
            user,
            on_arrival,
            key: None,
        })?;
        let catalog::Answer::Reserved(seq) = answer else { panic!("no number in {answer:?}") };
        let (seq, user, submitted_at) = (Some(seq), parsed(USER), self.now.wall);
        let submission = Submission { run: run.clone(), seq, user, submitted_at, work };
        // A refresh's tasks stay where they are until this run has opened.
        self.worker.tasks_left = self.worker.tasks_left.or(cancel_after);
        let accepted = self.call(Command::Submit(Box::new(submission)));
        if accepted.is_ok() && cancel_after.is_some() {
            self.pause();
            let _it_may_have_ended = self.order(run, Order::Cancel);
        }
        self.worker.tasks_left = None;
        accepted.map(drop)
    }

    pub fn order(&mut self, run: &RunId, order: Order) -> Result<(), Problem> {
        let revision = self.status(run)?.revision;
        if order == Order::Resume
            && let Some(request) = self.scheduler.expect_resume(run, revision)?
        {
            self.command(catalog::Command::Resume(run.clone(), request))?;
        }
        self.call(Command::Order { run: run.clone(), order, revision }).map(drop)
    }

    pub fn wait(&mut self, run: &RunId) -> Outcome {
        self.worker.tasks_left = None;
        let status = self.until(|it| it.status(run).ok().filter(|it| it.state.has_ended()));
        let records = self.look_up(&Lookup::Prefix(stored::run_prefix(run)));
        let bundles = stored::bundles(run, &records).unwrap().into_iter();
        Outcome::of_run(
            status.state == RunState::Done,
            status.resumable,
            &bundles.map(|it| (it.first_block, it.state)).collect_vec(),
            status.errors.iter().map(|it| &it.failure.cause).join("; "),
        )
    }

    pub fn status(&self, run: &RunId) -> Result<RunStatus, Problem> {
        let closed = || {
            let (_, record) = self.look_up(&Lookup::Key(stored::closed_key(run))).pop()?;
            Some(stored::status(&record).unwrap())
        };
        self.scheduler
            .status(self.now, run)
            .or_else(closed)
            .ok_or_else(|| Problem::unknown_run(run))
    }
}
