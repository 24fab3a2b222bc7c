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
    /// The column is a total over a table whose rows the import may have repeated, and no more.
    pub is_by_repeats: bool,
    /// How often other values may since have taken the place of its own.
    pub overridden: u32,
}

impl Role {
    /// None unless it feeds this `part` of its table.
    fn share_in(&self, part: &Part) -> Option<Share> {
        let rows = self.shapes_rows.then(Share::default);
        let repeats = self.repeats_rows.then_some(Share { is_by_repeats: true, overridden: 0 });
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
            Read::Import(id) => vec![(*id, 1)],
            Read::Target(cast) => cast.iter().map(|(id, role)| (*id, role.paths)).collect(),
        };
        for (id, paths) in paths {
            let role = all.entry(id).or_default();
            role.paths = role.paths.saturating_add(paths);
        }
    }
    let behind = |Origin { source, part }: &Origin| match sources[*source] {
        Read::Import(id) => vec![(id, Share::default())],
        Read::Target(cast) => {
            cast.iter().filter_map(|(id, role)| Some((*id, role.share_in(part)?))).collect()
        }
    };
    for (id, _) in flow.rows.iter().flat_map(behind) {
        all.entry(id).or_default().shapes_rows = true;
    }
    for origin in &flow.repeats {
        // An import repeats none of its own rows.
        if origin.part != Part::Repeats || matches!(sources[origin.source], Read::Target(_)) {
            behind(origin)
                .iter()
                .for_each(|(id, _)| all.entry(*id).or_default().repeats_rows = true);
        }
    }
    for (name, ColumnFlow { from, builds_on }) in
        flow.columns.iter().filter(|it| it.0 != block_column)
    {
        for origin in from {
            let may_give_way = matches!(sources[origin.source], Read::Target(_))
                && !builds_on.contains(&origin.source)
                && from.iter().any(|it| it.source != origin.source);
            for (id, mut share) in behind(origin) {
                share.overridden += u32::from(may_give_way);
                let least = all.entry(id).or_default().columns.entry(name.clone()).or_insert(share);
                *least = share.min(*least);
            }
        }
    }
    all
}
