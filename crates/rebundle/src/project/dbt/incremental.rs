//! Refuses a model whose compiled SQL gives only a part of the rows that dbt would build.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::Problem;

use super::COMPILE;
use super::manifest::{Arguments, Macro, Node};

/// The macros by which a model learns that only new rows are wanted.
const BRANCHES: [&str; 2] = ["is_incremental", "should_full_refresh"];

pub struct Compilation<'a> {
    pub macros: &'a BTreeMap<String, Macro>,
    /// None if dbt's record of them is not there.
    pub arguments: Option<Arguments>,
}

impl Compilation<'_> {
    pub fn refuse_a_part(&self, node: &Node) -> Result<(), Problem> {
        let (config, arguments) = (&node.config, self.arguments.as_ref());
        if arguments.is_some_and(|it| it.empty == Some(true) || it.sample.is_some()) {
            return Err(Problem::invalid("it was compiled with `--empty` or `--sample`")
                .hint(format!("run {COMPILE}, with neither")));
        }
        if !is_incremental(node) {
            return Ok(());
        }
        if config.incremental_strategy.as_deref() == Some("microbatch") {
            return Err(Problem::invalid("dbt leaves the filters of a microbatch model out of its compiled SQL").hint(
                "make it a `table` in dbt, with a `WHERE` for its `begin`, and with the batch's period among \
                 the keys of each group, window and join",
            ));
        }
        let branch = "its compiled SQL may be the `is_incremental()` branch";
        match config.full_refresh {
            _ if !self.branches(node) => Ok(()),
            Some(false) => {
                Err(Problem::invalid(format!("it has `full_refresh: false`, so {branch}"))
                    .hint(format!("take that setting out, and run {COMPILE}")))
            }
            None if arguments.is_some_and(|it| it.full_refresh != Some(true)) => Err(
                Problem::invalid(format!("dbt was last run without `--full-refresh`, so {branch}"))
                    .hint(format!("run {COMPILE}; a refresh finds the blocks that are new")),
            ),
            Some(true) | None => Ok(()),
        }
    }

    /// Whether only the user knows that it was compiled whole.
    pub fn is_unproven(&self, node: &Node) -> bool {
        self.arguments.is_none()
            && is_incremental(node)
            && node.config.full_refresh.is_none()
            && self.branches(node)
    }

    /// Also by way of other macros.
    fn branches(&self, node: &Node) -> bool {
        let (mut due, mut seen) = (Vec::from_iter(&node.depends_on.macros), BTreeSet::new());
        while let Some(id) = due.pop() {
            if seen.insert(id) {
                due.extend(self.macros.get(id).into_iter().flat_map(|it| &it.depends_on.macros));
            }
        }
        let is_called = |name: &str| seen.iter().any(|id| id.rsplit('.').next() == Some(name));
        BRANCHES.iter().any(|it| is_called(it) || node.raw_code.contains(it))
            || node.raw_code.contains("flags.FULL_REFRESH")
    }
}

/// A materialization of the project's own may be.
fn is_incremental(node: &Node) -> bool {
    !matches!(node.config.materialized.as_deref(), None | Some("table" | "view"))
}
