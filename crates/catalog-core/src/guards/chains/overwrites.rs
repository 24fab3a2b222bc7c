//! An update overwrites a column only from a chain that has given values to that column.
//!
//! So a union takes upserts from each of its chains, and a join may compute its own columns again, but
//! the chain that it joined replaces no rows. Nor does one chain overwrite another's rows that have its keys.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::flow::{Flow, Origin, Part};
use rebundle_model::schema::Columns;
use rebundle_model::{BundleSet, TableId};

use super::input::Input;
use super::{Check, Kinship, Source, at_stake, inputs_of, occupants};
use crate::Result;
use crate::lineage::givers::{Givers, Groups};
use crate::lineage::provenance;
use crate::state::roles::is_index;

/// What a function reads beside the table that it updates.
pub(super) struct Update<'a> {
    /// Each with its place among the run's sources.
    pub read: Vec<(usize, &'a Source)>,
    /// Behind the tables that it reads whole.
    pub whole: &'a [Input],
    /// The inputs that it also reads unchanged. It may overwrite their rows.
    pub intact: Vec<Input>,
    /// With the table's own place. Without it, any input may overwrite any column.
    pub flow: Option<(&'a Flow, usize)>,
}

impl Check<'_> {
    /// Why the `update` may not overwrite the rows of its `own` table.
    pub(super) fn update(
        &self,
        own: &Source,
        update: &Update,
        bundles: &BundleSet,
    ) -> Result<Option<String>> {
        if let Some(cause) = self.update_from_whole(own, update, bundles)? {
            return Ok(Some(cause));
        }
        let read = inputs_of(update.read.iter().map(|it| it.1));
        if read.is_empty() {
            return Ok(None);
        }
        let (_, with_rows) = occupants(self.records, &own.table, bundles)?;
        let bundles = bundles.intersection(&with_rows);
        let (had, new) = (own.inputs.iter().collect_vec(), read.iter().collect_vec());
        let causes = had
            .iter()
            .map(|old| self.newcomer(old, &had, &new, &at_stake(old, &update.intact, &bundles)));
        match causes.flatten_ok().next().transpose()? {
            None if had.len() > 1 => self.columns(own, update, &bundles),
            cause => Ok(cause),
        }
    }

    /// For a table that has met each of the update's chains before.
    fn columns(
        &self,
        own: &Source,
        update: &Update,
        bundles: &BundleSet,
    ) -> Result<Option<String>> {
        let Columns::Target(columns) = own.table.pin().columns else { return Ok(None) };
        let block_column = own.table.pin().block_column;
        let load = |it: &Source| Givers::load(self.records, (it.table.id, it.version), bundles);
        let had = load(own)?;
        let read: Vec<_> = update.read.iter().map(|it| load(it.1)).try_collect()?;
        // Beside a chain's name, a label is of something else.
        let labels = match columns.iter().any(|it| names_a_chain(&it.name)) {
            true => BTreeSet::new(),
            false => provenance::roles_in(self.records, &own.table, own.version, bundles)?.labels(),
        };
        let (arms, mut judged) = (had.of(&Part::Rows), Vec::new());
        for column in columns.into_iter().map(|it| it.name).filter(|it| *it != block_column) {
            let groups = had.of(&Part::Column(column.clone()));
            for (&(at, source), givers) in update.read.iter().zip(&read) {
                let new: Vec<Groups> = match update.flow {
                    Some((flow, own)) => successors(flow, own, &column)
                        .filter(|it| it.source == at)
                        .map(|it| givers.of(&it.part))
                        .collect(),
                    None => vec![givers.of(&Part::Any)],
                };
                let is_blind = update.flow.is_none_or(|(flow, own)| {
                    may_match_any_chain(flow, [own, at], [&column, &block_column], &labels)
                });
                let case = (at, groups.clone(), new, is_blind);
                if judged.contains(&case) {
                    continue;
                }
                for new in case.2.iter().flatten().flat_map(|it| members(&source.inputs, it)) {
                    if let Some(cause) = self.stranger(own, &groups, &new, update, bundles)? {
                        return Ok(Some(format!(
                            "{cause}, and that chain is not known to have given any value of \
                             `{column}`"
                        )));
                    }
                    if is_blind
                        && self.neighbour(own, &groups, &new, update, bundles)?.is_some()
                        && let Some(cause) = self.neighbour(own, &arms, &new, update, bundles)?
                    {
                        let how = match update.flow {
                            Some(_) => {
                                "the update matches rows only by their positions or by values that \
                                 both chains may have. Add `chain_id` or a hash to its key"
                            }
                            None => {
                                "nothing shows that the update tells their rows apart, as one SQL \
                                 join on the block and `chain_id` would"
                            }
                        };
                        return Ok(Some(format!("{cause}, and {how}")));
                    }
                }
                judged.push(case);
            }
        }
        Ok(None)
    }

    /// Whether the `groups` that gave a table its rows, or a column its values, are of the `new` input's chain, and of another.
    fn neighbour(
        &self,
        own: &Source,
        groups: &Groups,
        new: &Input,
        update: &Update,
        bundles: &BundleSet,
    ) -> Result<Option<String>> {
        if self.stranger(own, groups, new, update, bundles)?.is_some() {
            return Ok(None);
        }
        for group in groups {
            let members = members(&own.inputs, group);
            let had = members.iter().collect_vec();
            for old in &members {
                let cause =
                    self.newcomer(old, &had, &[new], &at_stake(old, &update.intact, bundles))?;
                if cause.is_some() {
                    return Ok(cause);
                }
            }
        }
        Ok(None)
    }

    /// Whether the `new` input is of another chain than the `groups` that gave a column its values.
    fn stranger(
        &self,
        own: &Source,
        groups: &Groups,
        new: &Input,
        update: &Update,
        bundles: &BundleSet,
    ) -> Result<Option<String>> {
        let (mut old, mut had) = (Vec::new(), Vec::new());
        for group in groups {
            let members = members(&own.inputs, group);
            // A group speaks for a chain only if each of its imports may have rows of that chain.
            let mut others = BTreeSet::from_iter(members.iter().map(|it| it.import));
            for it in &members {
                if !matches!(self.kinship([it, new], group.1)?, Kinship::TwoChains(_)) {
                    others.remove(&it.import);
                }
            }
            had.extend(members.iter().filter(|_| others.is_empty()).cloned());
            old.extend(members);
        }
        let had = had.iter().collect_vec();
        let causes = old
            .iter()
            .map(|old| self.newcomer(old, &had, &[new], &at_stake(old, &update.intact, bundles)));
        causes.flatten_ok().next().transpose()
    }
}

/// The origins of what takes the place of a `column` of the `table`: the output of that name, or else
/// those that are computed from it.
fn successors<'a>(flow: &'a Flow, table: usize, column: &str) -> impl Iterator<Item = &'a Origin> {
    let origin = Origin { source: table, part: Part::Column(column.into()) };
    let heirs = match flow.columns.get(column) {
        Some(namesake) => vec![namesake],
        None => flow.columns.values().filter(|it| it.from.contains(&origin)).collect(),
    };
    heirs.into_iter().flat_map(|it| &it.from)
}

/// Whether the `other` source may take values of a `column` from the `own` table's rows, and picks those by
/// no chain's name, no hash and none of the `labels` of the table's arms.
fn may_match_any_chain(
    flow: &Flow,
    [own, other]: [usize; 2],
    [column, block_column]: [&str; 2],
    labels: &BTreeSet<String>,
) -> bool {
    let Some(output) = flow.columns.get(column) else { return false };
    let name = |it: &Origin| match &it.part {
        Part::Column(name) if it.source == own => Some(name.clone()),
        Part::Column(_) | Part::Rows | Part::Repeats | Part::Any => None,
    };
    let beside = output.from.iter().filter_map(name).filter(|it| it != column).collect_vec();
    // Each row then gets what its own other values give.
    let is_computed = beside.iter().any(|it| it != block_column && !is_index(it))
        && !output.from.iter().filter_map(name).contains(column);
    let mut keys = flow.rows.iter().chain(&output.keyed_by).filter_map(name).chain(beside);
    let tells_apart = |key: String| {
        let name = key.to_lowercase();
        let is_hash = name == "hash"
            || name.contains("hash")
                && ["block", "tx", "transaction"].iter().any(|it| name.contains(it));
        is_hash || names_a_chain(&key) || labels.contains(&key)
    };
    flow.meetings.contains(&(own.min(other), own.max(other)))
        && !output.keeps_all.contains(&own)
        && !is_computed
        && !keys.any(tells_apart)
}

fn names_a_chain(column: &str) -> bool {
    ["chain", "network"].iter().any(|it| column.to_lowercase().contains(it))
}

pub(super) fn members(
    inputs: &[Input],
    (imports, bundles): (&BTreeSet<TableId>, &BundleSet),
) -> Vec<Input> {
    let own = inputs.iter().filter(|it| imports.contains(&it.import));
    own.map(|it| it.within(bundles)).collect()
}
