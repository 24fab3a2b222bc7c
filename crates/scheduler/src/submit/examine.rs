//! Checks a function against its sources and its target, and chooses its bundles.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;
use rebundle_catalog_core::columns;
use rebundle_model::api::runs::{BlockBounds, FunctionRun};
use rebundle_model::census::{Forecast, ForecastQuestion, Functions, Reads};
use rebundle_model::chains::Clearance;
use rebundle_model::ends::{Ends, EndsAnswer};
use rebundle_model::flow::Flow;
use rebundle_model::hash_keys::HashQuestion;
use rebundle_model::inspection::Unproven;
use rebundle_model::plan::{Function, Language};
use rebundle_model::slot_link::{Check, Checked, FootprintQuestion, PythonFacts, QueryQuestion};
use rebundle_model::table::{Listing, NO_BLOCK_COLUMN, TablePin};
use rebundle_model::{
    BundleSet, Coverage, DEFAULT_BLOCK_COLUMN, Problem, ProblemKind, TableId, TableName,
    UnixMillis, UserName,
};

use rebundle_scheduler_core::bundles::{self, Chosen};
use rebundle_scheduler_core::ends::{self, Reach};
use rebundle_scheduler_core::refresh::PreparedPass;
use rebundle_scheduler_core::stored::Staging;
use rebundle_scheduler_core::{CheckedRun, Described};
use sha2::{Digest, Sha256};
use uuid::Uuid;

use super::{
    MAX_UNCHECKED, Submitter, checks, limits, row_order, sample, stages, target_columns, whole,
};

/// All that the check of one request found.
pub(super) struct Examined {
    pub clearance: Option<Clearance>,
    pub ends: Ends,
    pub described: Described,
    pub listings: Vec<Arc<Listing>>,
    pub chosen: Chosen,
    pub watched: BundleSet,
    pub unproven: Option<Box<Unproven>>,
    pub removed: BundleSet,
    pub block_column: String,
    pub checked: Checked,
    pub other_digests: Vec<String>,
}

impl Examined {
    /// Unless its `--blocks` begin after them, a user expects a fix to reach all blocks.
    pub fn pruned_note(&self, request: &FunctionRun) -> Option<String> {
        let from = self.ends.pruned_until.filter(|_| self.described.target.is_some())?;
        let is_asked = |it: &BlockBounds| it.widest().start < from;
        (request.blocks.is_empty() || request.blocks.iter().any(is_asked)).then(|| {
            format!(
                "Blocks before {from} of `{}` stay as they are, since a source has been pruned there",
                request.into
            )
        })
    }

    pub fn into_run(self, request: FunctionRun) -> Box<CheckedRun> {
        let Examined {
            described,
            chosen,
            watched,
            unproven,
            clearance,
            ends,
            block_column,
            checked,
            other_digests,
            ..
        } = self;
        Box::new(CheckedRun {
            digest: digest(&request, &checked),
            other_digests,
            request,
            checked,
            described,
            bundles: chosen.bundles,
            skipped: chosen.skipped_gaps.len(),
            watched,
            unproven,
            clearance,
            ends,
            block_column,
            new_table: TableId(Uuid::new_v4()),
        })
    }
}

/// Which versions of its sources a run is to read.
#[derive(Clone, Copy)]
pub(super) enum Versions<'a> {
    Latest,
    /// These, and the latest of all others. Outdated unless it reads one of these that is not the latest.
    Earlier(&'a [TablePin]),
    Planned(&'a PreparedPass),
}

impl Versions<'_> {
    fn pin(self, described: &mut Described, request: &FunctionRun) -> Result<(), Problem> {
        let pins = match self {
            Self::Latest => return Ok(()),
            Self::Planned(pass) => return pass.pin(described),
            Self::Earlier(pins) => pins,
        };
        let mut outcome = Err(Problem::outdated(&request.into));
        for source in &mut described.sources {
            if let Some(pin) =
                pins.iter().find(|it| it.id == source.id && it.version < source.version)
            {
                (*source, outcome) =
                    (TablePin { name: source.name.clone(), ..pin.clone() }, Ok(()));
            }
        }
        outcome
    }
}

impl Submitter {
    pub(super) async fn examine(
        &self,
        user: &UserName,
        request: &FunctionRun,
        pass: Option<&PreparedPass>,
        submitted_at: UnixMillis,
        preview_rows: usize,
    ) -> Result<Examined, Problem> {
        let versions = pass.map_or(Versions::Latest, Versions::Planned);
        self.examine_at(user, request, versions, submitted_at, preview_rows).await
    }

    pub(super) async fn examine_at(
        &self,
        user: &UserName,
        request: &FunctionRun,
        versions: Versions<'_>,
        submitted_at: UnixMillis,
        preview_rows: usize,
    ) -> Result<Examined, Problem> {
        let pass = if let Versions::Planned(pass) = versions { Some(pass) } else { None };
        let place = self.unchecked.acquire_within(user, 1, Duration::ZERO).await;
        let _place = place.map_err(|_| {
            let (all, own) = MAX_UNCHECKED;
            let message = format!(
                "too many functions are waiting to be checked: {own} of one user's, or {all} in all"
            );
            Problem::new(ProblemKind::Overloaded, message).hint("try again in a minute")
        })?;
        let earlier_lock = match (&request.redo, request.function.language) {
            (Some(redo), Language::Python) => self.runs.lock(&redo.run, &request.function).await?,
            (None, _) | (_, Language::Sql) => None,
        };
        let sql = self.sql(user, &request.function, &earlier_lock).await?;
        let sources = match &sql {
            Some(sql) => {
                let read = self.checker.sources(user, sql).await?;
                let sources = limits::sql_sources(read, &request.from)?;
                limits::check_one_input(request)?;
                sources
            }
            None => limits::python_sources(request)?,
        };
        let other_digests =
            if pass.is_none() { self.other_digests(request, &sources).await? } else { Vec::new() };
        let mut described = self.core.describe(sources, request).await?;
        versions.pin(&mut described, request)?;
        request.own_checks().refuse_too_many()?;
        let checks = request.checks(&described.checks);
        checks.refuse_too_many()?;
        let target = described.target.as_ref();
        let mut target_columns = target.map(target_columns).transpose()?;
        // A Python function that gives no sample rows is taken to return just these.
        if let Some(columns) = &mut target_columns {
            columns.retain(|column| !request.null_if_missing.contains(&column.name));
            // Only the function can say which of its words are numbers.
            columns::keep_shared_numbers(columns, &[]);
        }
        let named = request.block_column.clone().or(target.map(|it| it.block_column.clone()));

        let (mut footprints, mut uncut) = (None, None);
        let from = pass.map_or(0, PreparedPass::listed_from);
        let has_several = described.sources.iter().filter(|it| !it.is_lookup()).count() > 1;
        if let Some(sql) = sql.as_ref().filter(|_| !request.per_bundle || has_several) {
            let tables = &described.sources;
            let listings =
                try_join_all(tables.iter().map(|pin| self.listings.after(pin, from))).await?;
            let is_update = target.is_some_and(|target| tables.iter().any(|it| it.id == target.id));
            let question = FootprintQuestion {
                rows: listings.iter().map(|it| it.1).collect(),
                may_stage: request.function.language == Language::Sql
                    && !is_update
                    && !request.per_bundle,
                per_bundle: request.per_bundle,
                function: sql.clone(),
                tables: tables.clone(),
                block_column: named.as_deref().unwrap_or(DEFAULT_BLOCK_COLUMN).into(),
                submitted_at,
            };
            let may_stage = question.may_stage;
            let has_no_blocks =
                named.as_deref() == Some(NO_BLOCK_COLUMN) || tables.iter().all(|it| it.is_lookup());
            match self.checker.footprints(user, question).await? {
                Ok(found) => footprints = Some(found),
                // Without its stages, it would be judged as if it wrote bundles.
                Err(problem) if may_stage && has_no_blocks => Err(problem)?,
                // It waits for the check's turn, after the refusals of the sources.
                Err(problem) => uncut = may_stage.then_some(problem),
            }
        }
        let arms = footprints.as_ref().map(|it| it.arms.clone()).unwrap_or_default();
        let footprints = footprints.filter(|_| !request.per_bundle);
        let stages = footprints.as_ref().map(|it| it.stages.clone()).unwrap_or_default();
        let block_column = match named {
            // The check will say what is wrong with the query.
            Some(named) if sql.is_some() && !request.per_bundle && footprints.is_none() => named,
            named => stages::block_column(request, named.as_deref(), &stages)?,
        };
        whole::divide(
            &mut described,
            footprints,
            sql.as_ref().map_or(Language::Python, |it| it.language),
        )?;

        // The guards judge all that a pass reads, and the check only its first step.
        let (own_sources, own_whole) = (described.sources.len(), described.whole.len());
        pass.iter().for_each(|it| it.add_sources_of_updates(&mut described));

        let (pins, target) = (&described.sources, described.target.as_ref());
        let from = if stages.is_empty() { from } else { 0 };
        let listings = try_join_all(pins.iter().map(|pin| self.listings.after(pin, from))).await?;
        let mut listings = listings.into_iter().map(|it| it.0).collect_vec();
        let staging = stages::staging(stages.clone(), &listings)?;
        let read = staging.as_ref().map(|it| BundleSet::covering([it.read]));
        let is_whole_table = staging.as_ref().is_some_and(Staging::makes_whole_table);
        let all = [&pins[..], &described.whole].concat();
        // Stages read every source whole.
        let read_whole = if read.is_some() { &all } else { &described.whole };
        let question = ends::question((request, pass), target, (pins, read_whole), arms);
        let EndsAnswer { mut ends, retracted, other_chains, without_chain } =
            self.targets.ends(&question).await?;
        if is_whole_table {
            ends = Ends::default();
        }
        let reach = Reach::new((pins, &mut listings), &ends, (pass.is_some(), read.is_some()));
        let (sources, asked) = (reach.sources(), ends::without_pruned(request, &ends)?);
        let (mut wanted, mut held) = (BundleSet::default(), Coverage::default());
        if !is_whole_table {
            wanted = bundles::wanted(&asked, &sources)?;
            let relevant = target.filter(|_| bundles::needs_target(&request.blocks, &sources));
            held = self.targets.coverage(relevant).await?.without(&retracted.union(&ends.pruned()));
        }
        let tables = (if is_whole_table { &[][..] } else { pins }, &read_whole[..]);
        let mut chains = self.targets.check_chains(request, tables, wanted.clone(), None).await?;
        if let Some(read) = &read {
            self.check_all_of(
                request,
                (pins, &described.whole),
                &listings,
                [read, &wanted],
                &other_chains,
            )
            .await?;
        }
        let choose = |forks: &[_]| match is_whole_table {
            true => Ok(Chosen::whole_table()),
            false => bundles::choose(&asked, &sources, &held, forks).map_err(|it| match pass {
                Some(_) => {
                    bundles::advise_refresh(it, (pins, &reach.entire), (&held, &wanted), forks)
                }
                None => it,
            }),
        };
        // The forks of joins may leave fewer, but they depend on the function's plan.
        let chosen = choose(&chains.forks).map_err(|it| ends::advise_chains(it, &without_chain))?;
        let read = read.as_ref().unwrap_or(&chosen.bundles);
        limits::check_leases(listings.iter().flat_map(|listing| &listing.files), read)?;
        let (mut whole, written) = (Vec::new(), chosen.bundles.intersection(&wanted));
        for pin in &described.whole {
            let listing = self.listings.of(pin).await?;
            whole.push(whole::input(pin, &listing, (pins, &listings), &other_chains, &written)?);
        }

        whole.truncate(own_whole);
        let check = Check {
            stages,
            function: request.function.clone(),
            sources: pins[..own_sources].to_vec(),
            whole,
            target: target_columns,
            block_column: block_column.clone(),
            submitted_at,
            per_bundle: request.per_bundle,
            checks,
            samples: sample::pick(read, &listings[..own_sources]),
            earlier_lock,
            preview_rows,
            sample_time: self.checker.sample_time,
        };
        tracing::info!(table = %request.into, "trying a function");
        // A check without stages would say only that the function reaches across bundles.
        let cause = |own: Problem| uncut.filter(|it| it.kind == own.kind).unwrap_or(own);
        let mut checked = self.checker.check(user, &check).await.map_err(cause)?;
        if let Some(pass) = pass {
            let flow = checked
                .flow
                .as_ref()
                .filter(|_| staging.is_none() && checked.python.query.is_none());
            pass.refuse_new_meaning(
                0,
                (&checked, flow),
                (&check.sources, &described.whole[..own_whole]),
            )?;
        }
        if let Some(pass) = pass.filter(|it| it.has_updates()) {
            let first = Flow::or_unknown(checked.flow.as_ref(), &checked.columns, own_sources);
            checked.flow = Some(pass.flow((&first, own_sources), &checked.columns, pins));
        }
        let guarded = async {
            if chains.needs_plan {
                let apart = Flow::apart(checked.flow.as_ref(), pins);
                chains = self
                    .targets
                    .check_chains(request, tables, wanted.clone(), Some((&checked, apart)))
                    .await?;
            }
            let chosen = choose(&chains.forks)?;
            // A diff replaces nothing, and is how a user sees what a run would lose.
            let Some(target) = target.filter(|_| !request.diff) else {
                return Ok((chosen, Forecast::default()));
            };
            let sources = tables.0.iter().map(|it| (it.id, it.version)).collect();
            let question = ForecastQuestion {
                reads: Reads { sources, bundles: chosen.bundles.clone() },
                whole: tables.1.into(),
                flow: Flow::or_unknown(checked.flow.as_ref(), &checked.columns, pins.len()),
                ends: ends.clone(),
                functions: match pass {
                    Some(pass) => Functions::Replayed(pass.runs()),
                    None => Functions::Own(digest(request, &checked)),
                },
                chains: chains.clearance.changes.clone(),
            };
            Ok((chosen, self.targets.forecast(target, &question).await?))
        };
        let (chosen, Forecast { watched, rows_move, unproven }) = match guarded.await {
            Err(refusal) if pass.is_none() => {
                Err(self.unless_overtaken(refusal, request, &described).await)?
            }
            chosen => chosen?,
        };
        if checked.python.has_order_of_files {
            row_order::refuse_unknown((&pins[..own_sources], &listings), &chosen.bundles)?;
        }
        // Last, since it may have to wait for whole tables to be read.
        if let Some(function) = check.hashes(&checked) {
            let uses = self.checker.hash_use(user, &function).await?;
            let question = HashQuestion { user: user.clone(), function: function.into(), uses };
            if self.targets.check_hashes(&question).await? {
                checked.splitting = match checked.python.query {
                    Some(_) => question.uses.splitting.between_blocks(),
                    None => question.uses.splitting,
                };
            }
        }
        checks::refuse_uncheckable_keys(&self.targets, user, &check, &checked).await?;
        // Such a run removes the later bundles that have only retracted blocks.
        let removes = pass.is_none()
            && request.blocks.last().is_none_or(|it| it.end.is_none())
            && request.redo.is_none()
            && pins.iter().all(|it| target.is_none_or(|target| it.id != target.id));
        let removed = retracted.bundles().difference(&held.blocks.bundles());
        Ok(Examined {
            removed: if removes { removed } else { BundleSet::default() },
            clearance: Some(chains.clearance),
            ends,
            described: Described { staging: staging.map(Box::new), ..described },
            listings,
            chosen,
            // With `--skip-gaps`, the user has asked for whichever bundles can be written.
            watched: if request.skip_gaps && !rows_move { BundleSet::default() } else { watched },
            unproven: unproven.map(Box::new),
            block_column,
            checked,
            other_digests,
        })
    }

    /// A refresh may have given the target rows from later input than the check has `described`.
    async fn unless_overtaken(
        &self,
        refusal: Problem,
        request: &FunctionRun,
        described: &Described,
    ) -> Problem {
        let read = || described.sources.iter().chain(&described.whole);
        let names = read().map(|it| it.name.clone()).unique().collect();
        let Ok(now) = self.core.describe(names, request).await else { return refusal };
        let version = |it: &Described| it.target.as_ref().map(|it| it.version);
        let moved = read()
            .find(|own| now.sources.iter().any(|it| it.id == own.id && it.version > own.version));
        moved
            .filter(|_| version(&now) != version(described))
            .map_or(refusal, |it| Problem::outdated(&it.name))
    }

    /// Stages read all of their sources, so nothing that is a gap anywhere can be skipped.
    async fn check_all_of(
        &self,
        request: &FunctionRun,
        (sources, whole): (&[TablePin], &[TablePin]),
        listings: &[Arc<Listing>],
        [read, written]: [&BundleSet; 2],
        other_chains: &[([TableId; 2], u64)],
    ) -> Result<(), Problem> {
        for (pin, listing) in sources.iter().zip(listings) {
            whole::input(pin, listing, (sources, listings), other_chains, written)?;
        }
        if sources.len() + whole.len() < 2 {
            return Ok(());
        }
        let chains =
            self.targets.check_chains(request, (sources, whole), read.clone(), None).await?;
        chains.forks.first().map_or(Ok(()), |fork| Err(fork.refusal().hint(fork.way_on())))
    }

    /// Before 0.4.0, a Python run had no hash of its function alone.
    async fn other_digests(
        &self,
        request: &FunctionRun,
        sources: &[TableName],
    ) -> Result<Vec<String>, Problem> {
        let may_repeat = request.redo.is_some() || sources.contains(&request.into);
        if !may_repeat || request.function.language == Language::Sql {
            return Ok(Vec::new());
        }
        let mut digests = self.runs.single_hashes(&request.function).await?;
        digests.push(hash(request, None));
        Ok(digests)
    }

    /// The function itself, or a Python function's `SOURCE`.
    async fn sql(
        &self,
        user: &UserName,
        function: &Function,
        earlier_lock: &Option<String>,
    ) -> Result<Option<Function>, Problem> {
        match function.language {
            Language::Sql => Ok(Some(function.clone())),
            // The question loads the file, which most need not wait for twice.
            Language::Python if !function.text.contains("SOURCE") => Ok(None),
            Language::Python => {
                let (text, earlier_lock) = (function.text.clone(), earlier_lock.clone());
                let query = self.checker.query(user, QueryQuestion { text, earlier_lock }).await?;
                Ok(query.map(|query| function.with_sql(&query)))
            }
        }
    }
}

/// A function's lock changes with its sources and the release, so it also has a hash without that.
fn digest(request: &FunctionRun, checked: &Checked) -> String {
    let alone = hash(request, None);
    let PythonFacts { packages, query, listed_lock, digested_lock, .. } = &*checked.python;
    let pinned = packages.as_ref().map(|it| format!("{it}\n{}", query.as_deref().unwrap_or("")));
    let pinned =
        pinned.iter().chain(listed_lock).map(|it| format!("+{}", hash(request, Some(it)))).join("");
    match digested_lock.as_deref().or(checked.lock.as_deref()) {
        Some(lock) => format!("{}+{alone}{pinned}", hash(request, Some(lock))),
        None => alone,
    }
}

fn hash(request: &FunctionRun, lock: Option<&str>) -> String {
    let json = serde_json::to_vec(&(&request.function, lock)).expect("only strings");
    const_hex::encode(Sha256::digest(json))
}
