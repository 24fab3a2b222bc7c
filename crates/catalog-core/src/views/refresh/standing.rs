//! The recipes that an apply compares its models with.

use itertools::Itertools;
use rebundle_model::api::refresh::RefreshRequest;
use rebundle_model::project::{Claim, Making, Standing};
use rebundle_model::refresh::PlanQuestion;
use rebundle_model::{RunId, TableName};

use super::graph::{Graph, Node};
use crate::commands::{applies, tables};
use crate::guards::checks;
use crate::lineage::ends::pruned::{self, Frozen};
use crate::lineage::{applied, coverage};
use crate::state::load;
use crate::state::records::Table;
use crate::{Records, Result};

/// Of the tables that have these `names`, and of all that those are made from.
pub fn standings(records: &dyn Records, names: &[TableName]) -> Result<Vec<Standing>> {
    let named = names.iter().map(|it| load::find_table(records, it));
    let named: Vec<_> = named.flatten_ok().try_collect()?;
    let tables = named.iter().map(|it| it.name.clone()).collect();
    let request = RefreshRequest { tables, ..RefreshRequest::default() };
    let graph = Graph::load(records, &PlanQuestion { request, ..PlanQuestion::default() })?;
    let standing = |table: &Table, making| {
        let blocks = coverage::of(records, table)?.blocks;
        let (rows, bytes) = (table.totals.rows, table.totals.bytes);
        Ok(Standing {
            pin: table.pin(),
            rows,
            bytes,
            bundles: blocks.bundles(),
            end: blocks.end(),
            making,
        })
    };
    let imports = named.iter().chain(graph.nodes.iter().flat_map(Node::imports));
    let imports = imports.filter(|it| applies::turn(it).is_none()).unique_by(|it| it.id);
    let targets = graph.nodes.iter().map(|it| standing(&it.table, Some(making(records, it)?)));
    imports.map(|it| standing(it, None)).chain(targets).collect()
}

fn making(records: &dyn Records, node: &Node) -> Result<Making> {
    let recipes = &node.recipes;
    let claims =
        recipes.bundles.iter().chain(recipes.unknown.iter().map(|it| (&it.claimed, &it.bundles)));
    let claims = claims.map(|(recipe, its)| Claim { run: recipe[0], bundles: its.clone() });
    Ok(Making {
        turn: applies::turn(&node.table).expect("a node is a target"),
        runs: plain_runs(node).filter(|_| !recipes.bundles.is_empty()).map_or(
            Ok(None),
            |runs| {
                Result::Ok((!tables::is_written_by_users(records, &node.table)?).then_some(runs))
            },
        )?,
        claims: claims.collect(),
        inputs: node.inputs().chain(node.imports()).map(|it| it.name.clone()).unique().collect(),
        pruned: pruned(records, node)?,
        checks: checks::kept(records, &node.table)?,
    })
}

fn pruned(records: &dyn Records, node: &Node) -> Result<Vec<(TableName, u64)>> {
    let each = node.imports().map(|it| pruned::kept_from(records, it.id));
    if each.process_results(|mut all| all.all(|it| it == 0))? {
        return Ok(Vec::new());
    }
    let applied = applied::of(records, &node.history, &node.bases)?;
    let frozen = Frozen::of(records, node.table.id, &applied)?;
    Ok(frozen.into_iter().map(|it| (it.import.name, it.keep_from)).collect())
}

fn plain_runs(node: &Node) -> Option<Vec<RunId>> {
    let Node { history, recipes, obstacle, .. } = node;
    if obstacle.is_some() || !recipes.unknown.is_empty() {
        return None;
    }
    let each = recipes.bundles.keys().map(|recipe| {
        let &[run] = &recipe[..] else { return None };
        let mut inputs = history.recipe(run).tables();
        let reads_as_written = inputs.all(|it| {
            node.source(it).is_some_and(|now| {
                now.name == it.name
                    || it.is_staged
                        && now.id == it.id
                        && now.name.namespace() == node.table.name.namespace()
            })
        });
        (reads_as_written
            && history.recipe(run).has_present_meaning()
            && !recipes.unfinished.contains(&run))
        .then(|| history.get(run).run.clone())
    });
    each.collect()
}
