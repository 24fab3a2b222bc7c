//! Finds what each model reads and uses, and whether its function is that of its table's recipes.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use itertools::Itertools;
use rebundle_model::api::apply::{ApplyRequest, Model, TypeFamily};
use rebundle_model::api::runs::FunctionRun;
use rebundle_model::plan::{Function, Language};
use rebundle_model::project::{Outline, OutlineQuestion, Standing};
use rebundle_model::slot_link::QueryQuestion;
use rebundle_model::{Problem, TableName};
use rebundle_scheduler_core::refresh::Recipe;

use super::super::{Submitter, limits};
use super::{CHECKS_AT_ONCE, Rights, unless_passing};
use crate::BindChecks;

/// A model that could be read.
pub struct Draft {
    /// As it would be submitted.
    pub run: FunctionRun,
    /// The function itself, or a Python function's `SOURCE`.
    pub sql: Option<Function>,
    pub inputs: Vec<TableName>,
    /// Its table's, if they are plain runs.
    pub recipes: Vec<Recipe>,
    /// It has the function and options of all of those.
    pub is_as_before: bool,
    /// The parameters that it or its checks name.
    pub params: BTreeSet<String>,
    pub contract: BTreeMap<String, TypeFamily>,
}

impl Submitter {
    /// One for each of the request's `models`, against that table, or its fault.
    pub(super) async fn drafts(
        &self,
        rights: Rights<'_>,
        request: &ApplyRequest,
        models: Vec<(&Model, Option<&Standing>)>,
        bind_checks: BindChecks,
    ) -> Result<Vec<Result<Draft, Problem>>, Problem> {
        let begun = models.into_iter().map(|(model, standing)| {
            self.begin_draft(rights, (request, model), standing, bind_checks)
        });
        let begun =
            stream::iter(begun.collect_vec()).buffered(CHECKS_AT_ONCE).collect::<Vec<_>>().await;
        let begun: Vec<_> = begun.into_iter().map(unless_passing).try_collect()?;
        let questions = begun.iter().flatten().filter_map(|Draft { run, sql, recipes, .. }| {
            let earlier = recipes.iter().map(|it| it.function().text.clone());
            let earlier = earlier.filter(|it| *it != run.function.text).unique().collect();
            Some(OutlineQuestion { function: sql.clone()?, earlier })
        });
        let user = &rights.caller.name();
        let mut outlines = self.checker.outlines(user, questions.collect()).await?.into_iter();
        let finish = |draft: Result<Draft, Problem>| {
            let draft = draft?;
            let outline = draft.sql.as_ref().map(|_| outlines.next().expect("each is answered"));
            draft.finish(outline.transpose()?)
        };
        Ok(begun.into_iter().map(finish).collect())
    }

    async fn begin_draft(
        &self,
        rights: Rights<'_>,
        (request, model): (&ApplyRequest, &Model),
        standing: Option<&Standing>,
        bind_checks: BindChecks,
    ) -> Result<Draft, Problem> {
        refuse_options_of_a_submit(&model.run)?;
        let mut run = FunctionRun {
            evolve_schema: true,
            drop_checks: true,
            allow_shrink: request.allow_shrink,
            ..model.run.clone()
        };
        run.function.params.extend(request.params.clone());
        let checks = run.check.clone();
        limits::respell(&mut run, bind_checks)?;
        limits::check_request(&run)?;
        let is_in_checks = |name: &&String| {
            let mut rests = checks.iter().flat_map(|it| it.split('$').skip(1));
            rests.any(|it| {
                it.split(|it: char| !it.is_alphanumeric() && it != '_').next() == Some(name)
            })
        };
        let params = request.params.keys().filter(is_in_checks).cloned().collect();

        let runs = standing.and_then(|it| it.making.as_ref()?.runs.clone()).unwrap_or_default();
        let recipes: Vec<_> = self.runs.specs(runs).await?.iter().map(Recipe::new).try_collect()?;
        let function = &run.function;
        let same = recipes.iter().find(|it| it.function().text == function.text);
        if function.language == Language::Python && same.is_none() {
            rights.require_to_load(&run.into, request.stage.as_ref())?;
        }
        let sql = match function.language {
            Language::Sql => Some(function.clone()),
            Language::Python if !function.text.contains("SOURCE") => None,
            Language::Python => {
                // A lock has the query, so an unchanged file need not be loaded.
                let earlier_lock = same.and_then(Recipe::lock).cloned();
                let question = QueryQuestion { text: function.text.clone(), earlier_lock };
                self.checker
                    .query(&rights.caller.name(), question)
                    .await?
                    .map(|it| function.with_sql(&it))
            }
        };
        let contract = model.contract.clone();
        Ok(Draft { run, sql, inputs: Vec::new(), recipes, is_as_before: false, params, contract })
    }
}

impl Draft {
    fn finish(mut self, outline: Option<Outline>) -> Result<Self, Problem> {
        let used = outline.iter().flat_map(|it| &it.params).cloned().collect::<BTreeSet<_>>();
        for function in [&mut self.run.function].into_iter().chain(&mut self.sql) {
            function.params.retain(|name, _| used.contains(name));
        }
        self.params.extend(used);
        let Function { language, text, .. } = &self.run.function;
        let has_the_text = match &outline {
            Some(outline) if *language == Language::Sql => outline.is_as_before,
            _ => self.recipes.iter().all(|it| it.function().text == *text),
        };
        self.inputs = match outline {
            Some(outline) => {
                limits::check_one_input(&self.run)?;
                limits::sql_sources(outline.tables, &self.run.from)?
            }
            None => limits::python_sources(&self.run)?,
        };
        self.is_as_before = has_the_text
            && !self.recipes.is_empty()
            && self.recipes.iter().all(|it| it.has_options_of(&self.run, &self.inputs));
        Ok(self)
    }
}

fn refuse_options_of_a_submit(run: &FunctionRun) -> Result<(), Problem> {
    let given = [
        ("allow_shrink", run.allow_shrink),
        ("allow_other_chain", run.allow_other_chain),
        ("rewrite", run.rewrite),
        ("evolve_schema", run.evolve_schema),
        ("null_if_missing", !run.null_if_missing.is_empty()),
        ("priority", run.priority != 0),
        ("redo", run.redo.is_some()),
        ("drop_checks", run.drop_checks),
        ("diff", run.diff),
    ];
    given.iter().find(|it| it.1).map_or(Ok(()), |(name, _)| {
        Err(Problem::invalid(format!("`{name}` describes one submit, and no table"))
            .hint("leave it out"))
    })
}
