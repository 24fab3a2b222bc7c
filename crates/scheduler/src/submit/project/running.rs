//! Submits a model's run at its turn, and looks at its table once that is done.

use std::sync::Arc;

use parking_lot::Mutex;
use rebundle_model::api::runs::FunctionRun;
use rebundle_model::project::{ColumnOrder, Later, Making, Placing, Seat, Seating, Standing};
use rebundle_model::table::TablePin;
use rebundle_model::{BundleSet, Problem, ProblemKind, UnixMillis, UserName, list_ranges};
use rebundle_node::link::SEATS_PATH;
use rebundle_node::now;
use rebundle_scheduler_core::refresh::project::Review;
use rebundle_scheduler_core::refresh::{Recipe, lasts};
use rebundle_scheduler_core::{Command, Submission, Submitted};

use super::super::examine::{Examined, Versions};
use super::super::{Submitter, until_current};
use super::Standings;
use super::foresight::{WAY_TO_REPLACE, other_order, refuse_fewer_blocks};

/// The check of a model's submit. The submit can go by it later, as one does that was slow to arrive.
pub struct Rehearsal {
    at: UnixMillis,
    examined: Examined,
}

/// What has become of a model's submit.
pub enum Started {
    Accepted,
    Superseded { has_table: bool },
}

impl Submitter {
    /// The guards, for a model that reads only imports. No other can meet them before its turn.
    pub(super) async fn rehearse(
        &self,
        user: &UserName,
        run: &FunctionRun,
    ) -> Result<Rehearsal, Problem> {
        until_current(|| self.examine_model(user, run, Versions::Latest)).await
    }

    async fn examine_model(
        &self,
        user: &UserName,
        run: &FunctionRun,
        versions: Versions<'_>,
    ) -> Result<Rehearsal, Problem> {
        let at = now().wall;
        let examined = self.examine_at(user, run, versions, at, 0).await?;
        let Examined { chosen, removed, ends, described, .. } = &examined;
        let skipped = chosen.skipped_gaps.difference(removed).difference(&ends.pruned().bundles());
        if !skipped.is_empty() {
            let held = self.targets.coverage(described.target.as_ref()).await?.blocks.bundles();
            refuse_old_rows(run, &skipped.intersection(&held))?;
        }
        Ok(Rehearsal { at, examined })
    }

    /// Submits a model's run as its user would have, when the apply was sent. Its inputs are fresh on these `imports`.
    pub async fn start_model(
        &self,
        seating: &Seating,
        request: &FunctionRun,
        rehearsal: Option<Rehearsal>,
        imports: &[TablePin],
    ) -> Result<Started, Problem> {
        if let Seat { later: Some(Later::Decision), has_table } = self.seat(seating).await? {
            return Ok(Started::Superseded { has_table });
        }
        let (target, rehearsal) = (Arc::new(seating.table.clone()), Mutex::new(rehearsal));
        let on_latest = || async {
            let earlier = rehearsal.lock().take();
            let outcome = self.submit_model(seating, request, earlier, Versions::Latest).await;
            self.note_if_overtaken(outcome, Some(&target))
        };
        let refusal = match until_current(on_latest).await {
            Err(problem) if lasts(&problem) => problem,
            outcome => return outcome.map(|()| Started::Accepted),
        };
        // What a later command has made of the table is no fault of the model.
        if let Seat { later: Some(_), has_table } = self.seat(seating).await? {
            return Ok(Started::Superseded { has_table });
        }
        // Nor is an append that its inputs have yet to follow. The latest come first, since no refresh is ahead of them.
        match self.submit_model(seating, request, None, Versions::Earlier(imports)).await {
            Err(it) if lasts(&it) || it.kind == ProblemKind::Outdated => Err(refusal),
            outcome => outcome.map(|()| Started::Accepted),
        }
    }

    async fn submit_model(
        &self,
        Seating { run, user, seq, .. }: &Seating,
        request: &FunctionRun,
        rehearsal: Option<Rehearsal>,
        versions: Versions<'_>,
    ) -> Result<(), Problem> {
        let applicant = user.clone();
        self.core.query(move |core, _| core.admits(&applicant)).await??;
        let Rehearsal { at: submitted_at, mut examined } = match rehearsal {
            Some(rehearsal) => rehearsal,
            None => self.examine_model(user, request, versions).await?,
        };
        let _turn = self.keep_run_unique(user, request, None, &mut examined).await?;
        let (run, user) = (run.clone(), user.clone());
        let work = Submitted::Function(examined.into_run(request.clone()));
        let submission = Submission { run, seq: Some(*seq), user, submitted_at, work };
        self.core.call_on_run(Command::Submit(Box::new(submission))).await.map(drop)
    }

    async fn seat(&self, seating: &Seating) -> Result<Seat, Problem> {
        self.targets.ask(SEATS_PATH, seating).await
    }

    /// Of the tables of these models.
    pub async fn standings_of(&self, models: &[Seating]) -> Result<Standings, Problem> {
        let mut all = Standings::new();
        self.add_standings(&mut all, models.iter().map(|it| &it.table)).await?;
        Ok(all)
    }

    /// For a model whose run is done, and whose table has had this `standing` since. It also gives the table's
    /// columns their order.
    pub async fn review_model(
        &self,
        seating: &Seating,
        request: &FunctionRun,
        standing: Option<&Standing>,
    ) -> Result<Review, Problem> {
        let Seating { run, seq, table, .. } = seating;
        let found = standing.and_then(|it| Some((it, it.making.as_ref()?)));
        let is_all_its_own = found.is_some_and(|it| it.1.claims.iter().all(|it| it.run == *seq));
        if !is_all_its_own
            && let Seat { later: Some(Later::Decision), has_table } = self.seat(seating).await?
        {
            return Ok(Review::Superseded { has_table });
        }
        let (standing, making) =
            found.ok_or_else(|| Problem::conflict(format!("`{table}` has been dropped")))?;
        let (later, claims): (Vec<_>, _) =
            making.claims.iter().cloned().partition(|it| it.run > *seq);
        let older = claims.iter().filter(|it| it.run < *seq).flat_map(|it| it.bundles.ranges());
        let older = BundleSet::covering(older.copied());
        let own = Making { claims, ..making.clone() };
        let bundles = standing.bundles.intersection(&own.claimed());
        refuse_fewer_blocks(request, &Standing { bundles, ..standing.clone() }, &own)?;
        refuse_old_rows(request, &older)?;

        let recipe = Recipe::new(&self.runs.specs(vec![run.clone()]).await?.remove(0))?;
        if let Some(columns) = other_order(&standing.pin, recipe.columns()) {
            let order = ColumnOrder { table: table.clone(), seq: *seq, columns };
            self.place(&Placing { seq: *seq, tables: Vec::new(), orders: vec![order] }).await?;
        }
        Ok(if later.is_empty() { Review::Matches } else { Review::Shared })
    }
}

/// For the bundles in which a model's run `leaves` its table an earlier function.
fn refuse_old_rows(run: &FunctionRun, leaves: &BundleSet) -> Result<(), Problem> {
    if leaves.is_empty() {
        return Ok(());
    }
    Err(Problem::conflict(format!(
        "it has no input for blocks {}, where `{}` would keep an earlier function's rows",
        list_ranges(leaves.ranges()),
        run.into
    ))
    .hint(format!("fill that gap. If the table is to lose those rows, {WAY_TO_REPLACE}")))
}
