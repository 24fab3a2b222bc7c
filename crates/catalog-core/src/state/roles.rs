//! What each import behind a run has given to its rows and to each of its columns.
//!
//! A run's [`Flow`] says that of its sources, and their runs' records of the imports behind them.

use std::collections::BTreeMap;

use rebundle_model::flow::{ColumnFlow, Flow, Origin, Part};
use rebundle_model::{BundleId, BundleSet, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Role {
    /// By how many paths it is behind the table. An update that reads it again adds one.
    pub paths: u64,
    /// How many runs the longest of them has.
    pub steps: u32,
    /// It gave rows, or decided which of them stay.
    pub shapes_rows: bool,
    /// It may have made a row come more than once.
    pub repeats_rows: bool,
    /// Those that it feeds. The block column is not among them.
    pub columns: BTreeMap<String, Share>,
}

/// An import's part in one column. The lesser is the surer.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
pub struct Share {
    /// None of the values is its own. They have been cleared, or looked up by its keys, or they are totals
    /// over a table whose rows it may have repeated.
    pub is_faint: bool,
    /// How often other values may since have taken the place of its own.
    pub overridden: u32,
    /// A function without a plan has read it, and may not have used it here.
    pub is_presumed: bool,
    /// A run has taken out some of the values that a table had of it.
    pub is_thinned: bool,
    /// And a later one has let another source feed the column.
    pub is_refilled: bool,
}

impl Role {
    /// None unless it feeds this `part` of its table.
    fn share_in(&self, part: &Part) -> Option<Share> {
        let rows = self.shapes_rows.then(Share::default);
        let repeats = self.repeats_rows.then_some(Share { is_faint: true, ..Share::default() });
        match part {
            Part::Rows => rows,
            Part::Repeats => repeats,
            Part::Column(name) => self.columns.get(name).copied(),
            Part::Any => self.columns.values().copied().min().or(rows).or(repeats),
        }
    }
}

/// Those of one bundle.
pub type Cast = BTreeMap<TableId, Role>;

/// No bundle comes twice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Roles(Vec<(BundleSet, Cast)>);

/// A source of a run.
#[derive(Clone)]
pub enum Read<T> {
    Import(TableId),
    Target(T),
}

impl Roles {
    /// Of a run over these `bundles`.
    pub fn of(
        flow: &Flow,
        block_column: &str,
        sources: &[Read<Self>],
        bundles: &BundleSet,
    ) -> Self {
        let nobody = Cast::new();
        let mut pieces = vec![(bundles.clone(), Vec::new())];
        for source in sources {
            let own = match source {
                Read::Import(id) => vec![(bundles.clone(), Read::Import(*id))],
                Read::Target(Self(own)) => {
                    let rest = own.iter().fold(bundles.clone(), |left, it| left.difference(&it.0));
                    let own = own.iter().map(|(its, cast)| (its.clone(), Read::Target(cast)));
                    own.chain([(rest, Read::Target(&nobody))]).collect()
                }
            };
            let pairs = itertools::iproduct!(&pieces, &own).filter(|(a, b)| a.0.intersects(&b.0));
            pieces = Vec::from_iter(pairs.map(|((bundles, read), (its, next))| {
                (bundles.intersection(its), [&read[..], std::slice::from_ref(next)].concat())
            }));
        }
        let mut all = Self::default();
        for (bundles, read) in pieces {
            all.add(bundles, &through(flow, block_column, &read));
        }
        all
    }

    pub fn at(&self, bundle: BundleId) -> Option<&Cast> {
        self.0.iter().find(|(its, _)| its.contains(bundle)).map(|(_, cast)| cast)
    }

    /// Adds those that a `maker` has recorded for these `bundles`.
    pub fn inherit(&mut self, maker: &Self, bundles: &BundleSet) {
        maker.0.iter().for_each(|(its, cast)| self.add(its.intersection(bundles), cast));
    }

    fn add(&mut self, bundles: BundleSet, cast: &Cast) {
        match self.0.iter_mut().find(|it| it.1 == *cast) {
            Some((known, _)) => *known = known.union(&bundles),
            None if bundles.is_empty() => {}
            None => self.0.push((bundles, cast.clone())),
        }
    }
}

fn through(flow: &Flow, block_column: &str, sources: &[Read<&Cast>]) -> Cast {
    let mut all = Cast::new();
    for source in sources {
        let paths = match source {
            Read::Import(id) => vec![(*id, 1, 0)],
            Read::Target(cast) => {
                cast.iter().map(|(id, role)| (*id, role.paths, role.steps)).collect()
            }
        };
        for (id, paths, steps) in paths {
            let role = all.entry(id).or_default();
            role.paths = role.paths.saturating_add(paths);
            role.steps = role.steps.max(steps + 1);
        }
    }
    for (id, _) in flow.rows.iter().flat_map(|it| behind(sources, it)) {
        all.entry(id).or_default().shapes_rows = true;
    }
    for origin in &flow.repeats {
        // An import repeats none of its own rows.
        if origin.part != Part::Repeats || matches!(sources[origin.source], Read::Target(_)) {
            behind(sources, origin)
                .iter()
                .for_each(|(id, _)| all.entry(*id).or_default().repeats_rows = true);
        }
    }
    for (name, column) in flow.columns.iter().filter(|it| it.0 != block_column) {
        for (id, share) in shares(name, column, sources) {
            let least = all.entry(id).or_default().columns.entry(name.clone()).or_insert(share);
            *least = share.min(*least);
        }
    }
    all
}

/// An import comes once for each way by which it feeds the column.
fn shares(name: &str, column: &ColumnFlow, sources: &[Read<&Cast>]) -> Vec<(TableId, Share)> {
    let ColumnFlow { from, keyed_by, builds_on, keeps_all } = column;
    let namesake = Part::Column(name.into());
    let mut all = Vec::new();
    for origin @ Origin { source, part } in from {
        let Read::Target(cast) = sources[*source] else {
            all.extend(behind(sources, origin));
            continue;
        };
        let is_presumed = *part == Part::Any;
        let has_others = from.iter().any(|it| it.source != *source);
        let may_swap = is_presumed
            && cast.values().any(|it| !it.columns.is_empty() && !it.columns.contains_key(name));
        let may_give_way = has_others && !builds_on.contains(source) || may_swap;
        let thins = (is_presumed || *part == namesake) && !keeps_all.contains(source);
        all.extend(behind(sources, origin).into_iter().map(|(id, was)| {
            let share = Share {
                is_faint: was.is_faint,
                overridden: was.overridden + u32::from(may_give_way),
                is_presumed: was.is_presumed || is_presumed,
                is_thinned: was.is_thinned || thins,
                is_refilled: was.is_refilled || was.is_thinned && has_others,
            };
            (id, share)
        }));
    }
    let faint = Share { is_faint: true, ..Share::default() };
    all.extend(keyed_by.iter().flat_map(|it| behind(sources, it)).map(|(id, _)| (id, faint)));
    // A column that is cleared remembers its imports, for the run that fills it again.
    for source in sources.iter().filter(|_| from.is_empty()) {
        if let Read::Target(cast) = source {
            let had = cast.iter().filter(|(_, role)| role.columns.contains_key(name));
            all.extend(had.map(|(id, _)| (*id, Share { is_thinned: true, ..faint })));
        }
    }
    all
}

fn behind(sources: &[Read<&Cast>], Origin { source, part }: &Origin) -> Vec<(TableId, Share)> {
    match sources[*source] {
        Read::Import(id) => vec![(id, Share::default())],
        Read::Target(cast) => {
            cast.iter().filter_map(|(id, role)| Some((*id, role.share_in(part)?))).collect()
        }
    }
}
