//! Which imports a run's rows, and each of its columns, may depend on.
//!
//! A run's [`Flow`] says that of its sources, and their runs' records of the imports behind them.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::flow::{Aggregation, ColumnFlow, Flow, Origin, Part};
use rebundle_model::{BundleId, BundleSet, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Role {
    /// By how many paths it is behind the table. An update that reads it again adds one.
    pub paths: u64,
    /// How many runs the longest of them has.
    pub steps: u32,
    /// In which rows there are.
    pub rows: Option<Share>,
    /// The block column is not among them.
    pub columns: BTreeMap<String, Share>,
    /// On some path, a row that it lacks is missing from the table or its totals. None if that is not known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_required: Option<bool>,
    /// A hash of all the functions between the table and its imports, whatever those are named.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub route: Option<u64>,
    /// The [`bits`] of its columns that were [deciding](Flow::deciding), here or in a table between.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub deciding: BTreeSet<u64>,
}

/// An import's part in the rows, or in one column.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Share {
    /// How many of its paths lead here. With none, it can only have repeated rows, as the right side of a
    /// `LEFT JOIN` does. Or its values have been cleared.
    pub paths: u64,
    /// It may have given values, and not only the keys by which others' were joined.
    pub has_values: bool,
    /// How often another import may have overwritten or refilled the values that a table had of it.
    pub exposures: u32,
    /// A run may have taken out some of the values that a table had of it.
    pub is_thinned: bool,
    #[serde(default)]
    pub aggregation: Aggregation,
    /// On some path, a row that it lacks leaves a null here, or no row.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_strict: bool,
    /// On its way here it may have met another import in a join, a window or a choice, and not only in a union.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_joined: bool,
    /// On some path, one of its nulls may have become a value.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hides_nulls: bool,
    /// A few bits for the name of each of its columns that gave values.
    #[serde(default)]
    pub fed_by: u64,
}

impl Share {
    fn with(self, other: Self, paths: fn(u64, u64) -> u64) -> Self {
        Self {
            paths: paths(self.paths, other.paths),
            has_values: self.has_values || other.has_values,
            exposures: self.exposures.max(other.exposures),
            is_thinned: self.is_thinned || other.is_thinned,
            aggregation: self.aggregation.max(other.aggregation),
            is_strict: self.is_strict || other.is_strict,
            is_joined: self.is_joined || other.is_joined,
            hides_nulls: self.hides_nulls || other.hides_nulls,
            fed_by: self.fed_by | other.fed_by,
        }
    }

    fn add(&mut self, other: Self) {
        *self = self.with(other, u64::saturating_add);
    }
}

impl Role {
    pub fn shapes_rows(&self) -> bool {
        self.rows.is_some_and(|it| it.paths > 0)
    }

    /// Whether a row that it lacks now costs the table another import's, and may not have in the role that it `had`.
    pub fn begins_to_choose(&self, had: Option<&Self>) -> bool {
        self.is_required == Some(true)
            && self.rows.is_some_and(|it| it.is_joined)
            && had.is_none_or(|it| it.is_required != Some(true))
    }

    /// As if the `other` import were this one.
    pub fn absorb(&mut self, other: &Self) {
        self.require(other.is_required);
        self.route = other.route.filter(|_| self.paths == 0 || self.route == other.route);
        self.paths = self.paths.saturating_add(other.paths);
        self.steps = self.steps.max(other.steps);
        self.deciding.extend(&other.deciding);
        other.rows.into_iter().for_each(|it| self.rows.get_or_insert_default().add(it));
        other
            .columns
            .iter()
            .for_each(|(name, it)| self.columns.entry(name.clone()).or_default().add(*it));
    }

    /// For a path that is about to be added.
    fn require(&mut self, on_path: Option<bool>) {
        if self.paths == 0 || self.is_required == Some(false) || on_path == Some(true) {
            self.is_required = on_path;
        }
    }

    fn share_in(&self, part: &Part) -> Option<Share> {
        match part {
            Part::Rows => self.rows.filter(|it| it.paths > 0),
            Part::Repeats => self.rows.filter(|it| it.paths == 0),
            Part::Column(name) => self.columns.get(name).copied(),
            Part::Any => {
                self.columns.values().copied().chain(self.rows).reduce(|a, b| a.with(b, u64::max))
            }
        }
    }
}

/// Whether this column says where in its block a row is.
pub fn is_index(column: &str) -> bool {
    ["index", "idx"].iter().any(|it| column.to_lowercase().ends_with(it))
}

/// Those of a column in [`Share::fed_by`].
pub fn bits(name: &str) -> u64 {
    xxh3_64(name.as_bytes()).to_le_bytes()[..3].iter().fold(0, |all, it| all | 1 << (it % 64))
}

/// Those of one bundle.
pub type Cast = BTreeMap<TableId, Role>;

/// The [route](Role::route) that all its roles have.
pub fn route(cast: &Cast) -> Option<u64> {
    cast.values().map(|it| it.route).all_equal_value().ok()?
}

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
    /// Of a run over these `bundles`. They must be [signed](Self::signed) before they are stored.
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

    /// Adds to each route the `form` of the run's own function.
    #[must_use]
    pub fn signed(mut self, form: Option<&str>) -> Self {
        for role in self.0.iter_mut().flat_map(|(_, cast)| cast.values_mut()) {
            role.route =
                role.route.zip(form).map(|it| xxh3_64(format!("{}{}", it.0, it.1).as_bytes()));
        }
        self
    }

    pub fn at(&self, bundle: BundleId) -> Option<&Cast> {
        self.0.iter().find(|(its, _)| its.contains(bundle)).map(|(_, cast)| cast)
    }

    /// Whether this `import` is known to give rows of its own, and to change no other's.
    pub fn only_adds(&self, import: TableId) -> bool {
        let own = || self.0.iter().filter_map(|(_, cast)| cast.get(&import));
        own().any(Role::shapes_rows)
            && own().flat_map(|it| it.share_in(&Part::Any)).all(|it| !it.is_joined)
    }

    /// Whether this `import` is known to give no rows of its own, to a table that `has_one_arm` or may not.
    pub fn is_only_joined(&self, import: TableId, has_one_arm: bool) -> bool {
        let mut own = self.0.iter().filter_map(|(_, cast)| cast.get(&import));
        !self.0.is_empty()
            && own.all(|it| !it.shapes_rows() || has_one_arm && it.begins_to_choose(None))
    }

    /// Whether it is somewhere not known if this `import` is [required](Role::is_required).
    pub fn may_require(&self, import: TableId) -> bool {
        self.0.iter().filter_map(|(_, cast)| cast.get(&import)).any(|it| it.is_required.is_none())
    }

    /// Whether this `import` may have a say in the rows without giving them, as under a `NOT IN`.
    pub fn may_subtract(&self, import: TableId) -> bool {
        let own = || self.0.iter().filter_map(|(_, cast)| cast.get(&import));
        let only_chooses = |it: &Role| it.shapes_rows() && it.is_required != Some(true);
        own().next().is_none() || own().any(only_chooses) && !self.only_adds(import)
    }

    /// [Those](Role::deciding) of this `import` in one `bundle`, or in any. Where none are recorded, all may be.
    pub fn deciding(&self, import: TableId, bundle: Option<BundleId>) -> BTreeSet<u64> {
        let casts = self.0.iter().filter(|(its, _)| bundle.is_none_or(|it| its.contains(it)));
        let all = BTreeSet::from_iter(
            casts.filter_map(|it| it.1.get(&import)).flat_map(|it| &it.deciding).copied(),
        );
        if all.last().is_none_or(|it| *it == u64::MAX) { [u64::MAX].into() } else { all }
    }

    /// The columns whose constants tell the arms of a union apart.
    pub fn labels(&self) -> BTreeSet<String> {
        let columns = self.0.iter().flat_map(|it| it.1.values()).flat_map(|it| &it.columns);
        columns.filter(|it| it.1.aggregation == Aggregation::Label).map(|it| it.0.clone()).collect()
    }

    /// For `bundles` that are each made from all of these.
    #[must_use]
    pub fn pooled(&self, bundles: &BundleSet) -> Self {
        let mut all = Cast::new();
        let roles = self.0.iter().flat_map(|(_, cast)| cast);
        roles.for_each(|(id, role)| all.entry(*id).or_default().absorb(role));
        Self(vec![(bundles.clone(), all)])
    }

    /// Adds those that a `maker` has recorded for these `bundles`.
    pub fn inherit(&mut self, maker: &Self, bundles: &BundleSet) {
        maker.0.iter().for_each(|(its, cast)| self.add(its.intersection(bundles), cast));
    }

    pub(crate) fn add(&mut self, bundles: BundleSet, cast: &Cast) {
        match self.0.iter_mut().find(|it| it.1 == *cast) {
            Some((known, _)) => *known = known.union(&bundles),
            None if bundles.is_empty() => {}
            None => self.0.push((bundles, cast.clone())),
        }
    }
}

fn through(flow: &Flow, block_column: &str, sources: &[Read<&Cast>]) -> Cast {
    let mut all = Cast::new();
    let mut meets = Vec::new();
    let routes = sources.iter().map(|source| match source {
        Read::Import(_) => Some([0; 8]),
        Read::Target(cast) => route(cast).map(u64::to_le_bytes),
    });
    let route = routes.collect::<Option<Vec<_>>>().map(|it| xxh3_64(it.as_flattened()));
    for (at, source) in sources.iter().enumerate() {
        let paths = match source {
            Read::Import(id) => vec![(*id, 1, 0, Some(true))],
            Read::Target(cast) => {
                cast.iter().map(|(id, it)| (*id, it.paths, it.steps, it.is_required)).collect()
            }
        };
        let mut meetings = flow.meetings.iter().filter(|it| it.0 != it.1 || paths.len() > 1);
        meets.push(
            meetings.any(|it| it.0 == at || it.1 == at)
                && !(paths.len() == 1 && is_addend(flow, at)),
        );
        for (id, paths, steps, was_required) in paths {
            let role = all.entry(id).or_default();
            role.route = route;
            if let Read::Target(cast) = source {
                role.deciding.extend(&cast[&id].deciding);
            }
            role.require(match &flow.required {
                Some(all) if all.contains(&at) => was_required,
                Some(_) => Some(false),
                None => was_required.filter(|it| !it),
            });
            role.paths = role.paths.saturating_add(paths);
            role.steps = role.steps.max(steps + 1);
        }
    }
    let columns = || flow.columns.iter().filter(|it| it.0 != block_column);
    let chooses = columns().any(|it| aggregation(it.1, sources) == Aggregation::Choice);
    let met = |origin: &Origin, it: Share| Share {
        is_joined: it.is_joined || meets[origin.source] || chooses,
        ..it
    };
    for id in shares(sources, &flow.repeats, |_, it| it).into_keys() {
        all.entry(id).or_default().rows = Some(Share::default());
    }
    let only_paths =
        |it: Share| Share { paths: it.paths, is_joined: it.is_joined, ..Share::default() };
    for (id, share) in shares(sources, &flow.rows, |origin, it| only_paths(met(origin, it))) {
        all.entry(id).or_default().rows = Some(share);
    }
    for origin in flow.deciding() {
        for (id, share) in behind(sources, &origin) {
            let bits = if origin.part == Part::Any { u64::MAX } else { share.fed_by };
            all.entry(id).or_default().deciding.insert(bits);
        }
    }
    let blocks = Part::Column(block_column.into());
    for (name, column) in columns() {
        let ColumnFlow { from, keyed_by, keeps_all, .. } = column;
        let had = |source: usize| match sources[source] {
            Read::Import(_) => Vec::new(),
            Read::Target(_) => {
                behind(sources, &Origin { source, part: Part::Column(name.clone()) })
            }
        };
        // As when a table's column is computed from another of its own, which has other imports.
        let widens = Vec::from_iter((0..sources.len()).map(|source| {
            let (had, own) = (had(source), from.iter().filter(|it| it.source == source));
            own.flat_map(|it| behind(sources, it)).any(|(id, _)| had.iter().all(|it| it.0 != id))
        }));
        let origins = from.iter().chain(keyed_by.iter().filter(|it| it.part != blocks));
        let mut found = shares(sources, origins.clone(), |origin, was| {
            let was = met(origin, was);
            if !from.contains(origin) {
                return only_paths(was);
            }
            let hides = matches!(origin.part, Part::Column(_) | Part::Any)
                && !column.strict_in.contains(origin);
            let was = Share { hides_nulls: was.hides_nulls || hides, ..was };
            if matches!(sources[origin.source], Read::Import(_)) {
                return was;
            }
            let is_kept = keeps_all.contains(&origin.source);
            let meets_others = origins.clone().any(|it| it.source != origin.source)
                && (!is_kept || was.is_thinned);
            Share {
                exposures: was.exposures
                    + u32::from(meets_others)
                    + u32::from(widens[origin.source]),
                is_thinned: was.is_thinned || !is_kept && !had(origin.source).is_empty(),
                ..was
            }
        });
        // A column that is cleared remembers its imports, for the run that fills it again.
        if found.is_empty() {
            let cleared = Share { is_thinned: true, ..Share::default() };
            found.extend((0..sources.len()).flat_map(had).map(|(id, _)| (id, cleared)));
        }
        // A label has no import's values, but later runs have to know it for one.
        if found.is_empty() && column.aggregation == Aggregation::Label {
            found.extend(all.keys().map(|id| (*id, Share::default())));
        }
        let aggregation = aggregation(column, sources);
        let strict = shares(sources, &column.strict_in, |_, it| it);
        for (id, share) in found {
            let (role, is_strict) =
                (all.entry(id).or_default(), strict.get(&id).is_some_and(|it| it.is_strict));
            role.columns.insert(name.clone(), Share { aggregation, is_strict, ..share });
        }
    }
    all
}

/// Whether that `source` leaves all rows, and only adds to columns that keep what another has.
fn is_addend(flow: &Flow, source: usize) -> bool {
    let has_it = |origins: &BTreeSet<Origin>| origins.iter().any(|it| it.source == source);
    let fed = flow.columns.values().filter(|it| has_it(&it.from) || has_it(&it.keyed_by));
    let mut keeps_others = fed.map(|it| it.keeps_all.iter().any(|it| *it != source));
    !has_it(&flow.rows) && keeps_others.all_equal_value() == Ok(true)
}

/// That of a `column`, over what the tables that it reads have aggregated already.
fn aggregation(column: &ColumnFlow, sources: &[Read<&Cast>]) -> Aggregation {
    let read = column.from.iter().flat_map(|it| behind(sources, it));
    column.aggregation.over(read.map(|(_, it)| it.aggregation).max().unwrap_or_default())
}

/// Of the imports behind these `origins`. Each source is one path, however many of its columns are read.
fn shares<'a>(
    sources: &[Read<&Cast>],
    origins: impl IntoIterator<Item = &'a Origin>,
    pass_on: impl Fn(&Origin, Share) -> Share,
) -> BTreeMap<TableId, Share> {
    let mut by_source = BTreeMap::<_, Share>::new();
    for origin in origins {
        for (id, share) in behind(sources, origin) {
            let known = by_source.entry((origin.source, id)).or_default();
            *known = known.with(pass_on(origin, share), u64::max);
        }
    }
    let mut all = BTreeMap::<_, Share>::new();
    by_source.into_iter().for_each(|((_, id), share)| all.entry(id).or_default().add(share));
    all
}

fn behind(sources: &[Read<&Cast>], Origin { source, part }: &Origin) -> Vec<(TableId, Share)> {
    match sources[*source] {
        // An import repeats none of its own rows.
        Read::Import(_) if *part == Part::Repeats => Vec::new(),
        Read::Import(id) => {
            let fed_by = if let Part::Column(name) = part { bits(name) } else { 0 };
            vec![(
                id,
                Share { paths: 1, has_values: true, is_strict: true, fed_by, ..Share::default() },
            )]
        }
        Read::Target(cast) => {
            cast.iter().filter_map(|(id, role)| Some((*id, role.share_in(part)?))).collect()
        }
    }
}
