//! The runs of a refresh pass the checks and guards of any other.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_catalog_core::columns;
use rebundle_model::checks::CopiedHashes;
use rebundle_model::hash_keys::{HashQuestion, KeyedFunction, SharedHashes};
use rebundle_model::plan::{Function, Language};
use rebundle_model::refresh::{Amendment, Pass, PlanQuestion, RefreshPlan, Surveyed};
use rebundle_model::schema::ColumnType;
use rebundle_model::slot_link::{Check, Checked};
use rebundle_model::table::{TablePin, WholeInput};
use rebundle_model::{Problem, ProblemKind, RunId, UnixMillis, UserName, list_ranges};
use rebundle_node::link::{AMENDMENTS_PATH, REFRESHES_PATH, SURVEYS_PATH};
use rebundle_node::{Turn, Turns, now};
use rebundle_scheduler_core::refresh::{PreparedPass, Refresh};
use rebundle_scheduler_core::{Submission, Submitted};

use super::examine::Examined;
use super::unique::Newcomer;
use super::{Submitter, checks};

impl Submitter {
    pub async fn plan_refresh(&self, question: &PlanQuestion) -> Result<RefreshPlan, Problem> {
        self.targets.ask(REFRESHES_PATH, question).await
    }

    pub async fn survey_tables(&self, question: &PlanQuestion) -> Result<Vec<Surveyed>, Problem> {
        self.targets.ask(SURVEYS_PATH, question).await
    }

    pub async fn amend(&self, amendment: &Amendment) -> Result<(), Problem> {
        self.targets.ask(AMENDMENTS_PATH, amendment).await
    }

    /// Puts off a pass that may be due only to a clock which this step turns out not to read.
    async fn settle_clock(
        &self,
        pass: &PreparedPass,
        step: usize,
        checked: &Checked,
    ) -> Result<(), Problem> {
        let Some(run) = pass.with_doubted_clock(step).filter(|_| !checked.reads_clock) else {
            return Ok(());
        };
        self.amend(&Amendment::OnlyStamps(run.clone())).await?;
        Err(Problem::unavailable(format!(
            "run `{run}` reads no clock, so its table is planned again"
        )))
    }

    /// Runs and refreshes take their IDs in turn.
    pub fn turns(&self) -> &Turns<RunId> {
        &self.turns
    }

    /// Checks each SQL update again whose input has other columns than at its submit, and all where a
    /// hash is a key. Returns the hashes that the last one copies, and their sources.
    async fn check_updates(
        &self,
        user: &UserName,
        pass: &mut PreparedPass,
        first: &Examined,
    ) -> Result<(CopiedHashes, Vec<TablePin>), Problem> {
        if pass.request.function.language == Language::Sql {
            rebind(pass, 0, &first.checked)?;
        }
        let mut copied = origins(&first.checked, &first.described.sources, None, &Origins::new());
        // Likewise, with the first step's output in the place of its sources.
        let output = first.described.target.as_ref().expect("a pass has a target");
        let itself = |name: &String| (name.clone(), vec![(output.clone(), name.clone())]);
        let mut passed_on: Origins = copied.keys().map(itself).collect();
        let has_hash_key = pass.checks().hash_keys(&first.block_column).next().is_some();
        let follows_hashes = has_hash_key || pass.has_keyed_update();
        for place in pass.updates() {
            let (step, has_changed) = pass.show_present(place);
            let is_due = has_changed || follows_hashes || pass.with_doubted_clock(place).is_some();
            if step.function.language != Language::Sql || !is_due {
                (copied, passed_on) = Default::default();
                continue;
            }
            let whole = self.with_files(step.whole).await?;
            let mut target = pass.target_columns().to_vec();
            columns::keep_shared_numbers(&mut target, &[]);
            let check = Check {
                function: step.function,
                sources: step.sources.iter().map(|it| it.pin.clone()).collect(),
                whole,
                stages: Vec::new(),
                target: Some(target),
                block_column: step.block_column,
                submitted_at: step.submitted_at,
                per_bundle: pass.is_per_bundle(place),
                checks: Default::default(),
                samples: Vec::new(),
                earlier_lock: None,
                preview_rows: 0,
                sample_time: self.checker.sample_time,
            };
            let of_update = |problem: Problem| Problem {
                message: format!(
                    "the update `{}` cannot be replayed: {}",
                    step.run, problem.message
                ),
                ..problem
            };
            let checked = self.checker.check(user, &check).await.map_err(of_update)?;
            self.settle_clock(pass, place, &checked).await?;
            let own = step.sources.iter().position(|it| it.is_own);
            if let Some(function) = check.hashes(&checked) {
                self.check_keys(
                    user,
                    &function,
                    own,
                    [&copied, &passed_on],
                    (&pass.request.function, first),
                )
                .await
                .map_err(of_update)?;
            }
            copied = origins(&checked, &check.sources, own, &copied);
            passed_on = origins(&checked, &check.sources, own, &passed_on);
            rebind(pass, place, &checked)?;
        }
        let (mut hashes, mut sources) = (CopiedHashes::new(), Vec::new());
        for (name, origins) in copied {
            let places = (sources.len()..).zip(origins.iter().map(|it| it.1.clone()));
            hashes.insert(name, places.collect());
            sources.extend(origins.into_iter().map(|it| it.0));
        }
        let keys = (pass.checks(), &first.block_column[..]);
        checks::refuse_repeated_hashes(&self.targets, user, keys, &hashes, &sources).await?;
        Ok((hashes, sources))
    }

    /// The rows of an update's `own` source are yet to be made, so its hashes are judged where they come from.
    async fn check_keys(
        &self,
        user: &UserName,
        function: &KeyedFunction,
        own: Option<usize>,
        [copied, passed_on]: [&Origins; 2],
        (beneath, first): (&Function, &Examined),
    ) -> Result<(), Problem> {
        let refusal = |why: String| {
            Problem::conflict(format!("it is keyed by a hash, and {why}"))
                .hint("roll it back, and run it with the block column in its key")
        };
        let (mut columns, mut nearest) = (Vec::new(), Vec::new());
        for (at, names) in self.checker.hash_use(user, function).await?.columns.iter().enumerate() {
            for name in names {
                let unknown = || refusal(format!("no SQL shows where `{name}` comes from"));
                nearest.extend(
                    origin((at, name), &function.sources, own, passed_on).ok_or_else(unknown)?,
                );
                columns.extend(
                    origin((at, name), &function.sources, own, copied).ok_or_else(unknown)?,
                );
            }
        }
        let repeats = self
            .targets
            .shared_hashes(&SharedHashes { user: user.clone(), columns, within: None })
            .await?;
        if !repeats.bundles.intersects(&first.chosen.bundles) {
            return Ok(());
        }
        // The first step may leave out the rows that share one.
        if let Ok((table, column)) =
            nearest.iter().map(|(pin, name)| (pin.id, name)).all_equal_value()
            && first.described.target.as_ref().is_some_and(|it| it.id == table)
            && self
                .keeps_apart(
                    user,
                    (beneath, first),
                    None,
                    std::slice::from_ref(column),
                    function.submitted_at,
                )
                .await?
        {
            return Ok(());
        }
        Err(refusal(format!(
            "the bundles of blocks {} share one",
            list_ranges(repeats.bundles.ranges())
        )))
    }

    /// Whether no two bundles of a first step's output share a value of this `key`, which begins with a hash.
    pub(super) async fn keeps_apart(
        &self,
        user: &UserName,
        (function, first): (&Function, &Examined),
        also_read: Option<&TablePin>,
        key: &[String],
        submitted_at: UnixMillis,
    ) -> Result<bool, Problem> {
        let (block, hash) = (quoted(&first.block_column), quoted(&key[0]));
        // Only a hash is indexed, so the other columns are made a part of its spelling.
        let rest = key[1..].iter().map(|name| {
            let column = quoted(name);
            match first.checked.columns.iter().find(|it| it.name == *name).map(|it| &it.ty) {
                Some(ColumnType::Binary | ColumnType::Fixed(_)) => {
                    format!("coalesce(hex({column}), '')")
                }
                _ => format!("coalesce(CAST({column} AS VARCHAR), '')"),
            }
        });
        let spelt = match key.len() {
            1 => hash.clone(),
            _ => [format!("hex({hash})")].into_iter().chain(rest).join(" || ' ' || "),
        };
        let query = unterminated(&function.text);
        let sql = format!(
            "SELECT {block}, count(*) OVER (PARTITION BY {spelt}) AS {hash} FROM ({query}\n) AS made"
        );
        let function = KeyedFunction {
            function: function.with_sql(&sql),
            sources: first
                .described
                .sources
                .iter()
                .chain(also_read)
                .unique_by(|it| &it.name)
                .cloned()
                .collect(),
            whole: self.with_files(first.described.whole.clone()).await?,
            block_column: first.block_column.clone(),
            submitted_at,
        };
        let answer = async {
            let uses = self.checker.hash_use(user, &function).await?;
            let question = HashQuestion { user: user.clone(), function: function.into(), uses };
            self.targets.check_hashes(&question).await
        };
        match answer.await {
            Err(Problem { kind: ProblemKind::Invalid | ProblemKind::Conflict, .. }) => Ok(false),
            answer => answer.map(|_| true),
        }
    }

    async fn with_files(&self, pins: Vec<TablePin>) -> Result<Vec<WholeInput>, Problem> {
        let mut whole = Vec::new();
        for pin in pins {
            whole.push(WholeInput { files: self.listings.of(&pin).await?.files.clone(), pin });
        }
        Ok(whole)
    }

    /// The turn is to be kept until it is submitted.
    pub async fn check_pass(
        &self,
        refresh: &Refresh,
        run: &RunId,
        mut pass: Pass,
    ) -> Result<(Submission, Option<Turn>), Problem> {
        let (PlanQuestion { request, at, .. }, user) = (refresh.question(), &refresh.status().user);
        // A time that has yet to come is that of a wrong clock, and is not handed on.
        let at = pass.remaking.at.min(now().wall).max(*at);
        pass.remaking.at = at;
        let applicant = user.clone();
        self.core.query(move |core, _| core.admits(&applicant)).await??;
        let runs = self.runs.specs(pass.steps.iter().map(|it| it.run.clone()).collect()).await?;
        let mut pass = PreparedPass::new(pass, &runs, request.allow_shrink, at)?;
        let mut examined = self.examine(user, &pass.request, Some(&pass), at, 0).await?;
        self.settle_clock(&pass, 0, &examined.checked).await?;
        let turn = if pass.has_updates() {
            let (hashes, sources) = &self.check_updates(user, &mut pass, &examined).await?;
            let (request, checks) = (&pass.request, pass.checks());
            let run = Newcomer {
                user,
                request,
                checks,
                hashes,
                sources,
                function: None,
                pass: Some(&pass),
            };
            self.keep_unique(&run, &mut examined).await?
        } else {
            self.keep_run_unique(user, &pass.request, Some(&pass), &mut examined).await?
        };
        let work = Submitted::Pass(examined.into_run(pass.request.clone()), Box::new(pass));
        Ok((
            Submission { run: run.clone(), seq: None, user: user.clone(), submitted_at: at, work },
            turn,
        ))
    }
}

pub(super) fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// One statement, without its semicolon. Only slots parse SQL, and a wrong cut leaves none that they accept.
pub(super) fn unterminated(sql: &str) -> &str {
    let is_blank = |line: &str| line.trim().is_empty() || line.trim().starts_with("--");
    let end = sql.match_indices(';').find(|(at, _)| sql[at + 1..].lines().all(is_blank));
    end.map_or(sql, |(at, _)| &sql[..at])
}

/// The catalog sees only the last step's columns, so each step is held here to those that its run made.
fn rebind(pass: &mut PreparedPass, place: usize, checked: &Checked) -> Result<(), Problem> {
    let (run, owed) = pass.owed(place);
    if let Err(problem) = columns::added(&pass.request.into, &owed, &checked.columns, true) {
        return Err(Problem::conflict(format!(
            "run `{run}` cannot be replayed: {}",
            problem.message
        ))
        .hint("give its sources their columns back, or run the function and its updates again"));
    }
    pass.rebind(place, checked)
}

/// For each of a step's columns that is a copy of hashes, the columns of stored tables that it copies.
type Origins = BTreeMap<String, Vec<(TablePin, String)>>;

fn origins(
    checked: &Checked,
    sources: &[TablePin],
    own: Option<usize>,
    before: &Origins,
) -> Origins {
    let traced = checked.hashes.iter().filter_map(|(name, read)| {
        let each = read.iter().map(|(at, column)| origin((*at, column), sources, own, before));
        Some((name.clone(), each.collect::<Option<Vec<_>>>()?.concat()))
    });
    traced.collect()
}

fn origin(
    (at, column): (usize, &String),
    sources: &[TablePin],
    own: Option<usize>,
    before: &Origins,
) -> Option<Vec<(TablePin, String)>> {
    match own == Some(at) {
        true => before.get(column).cloned(),
        false => Some(vec![(sources[at].clone(), column.clone())]),
    }
}
