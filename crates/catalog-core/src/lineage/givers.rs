//! Which imports are known to have given a table its rows, and each column its values, through any
//! tables.
//!
//! Roles say which may have. The two differ behind a function that has no plan.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::flow::{Flow, Origin, Part};
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, RunId, TableId};

use crate::lineage::coverage::retained;
use crate::state::provenance::{Blend, Giver, Provenance};
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::writers::is_one_function;
use crate::state::{keys, summaries};
use crate::{Records, Result};

/// Of each group of imports, at least one gave values in those bundles.
pub type Groups = BTreeMap<BTreeSet<TableId>, BundleSet>;

pub type Blends = BTreeMap<Blend, BundleSet>;

/// What is known of a run before it opens.
pub struct Planned<'a> {
    pub sources: &'a [(TableId, TableVersion)],
    pub target: &'a Table,
    pub flow: &'a Flow,
    pub digest: &'a str,
    pub bundles: &'a BundleSet,
}

/// Those of one version of a table.
pub struct Givers(Vec<Made>);

/// The rows that one run made, or an import's.
#[derive(Default)]
struct Made {
    imports: BTreeSet<TableId>,
    givers: Vec<Giver>,
    bases: Groups,
    blends: Blends,
    /// Of its function, if it has several imports.
    digest: Option<String>,
    bundles: BundleSet,
}

impl Givers {
    /// It reads one record for each run that made these `bundles`.
    pub fn load(
        records: &dyn Records,
        (id, version): (TableId, TableVersion),
        bundles: &BundleSet,
    ) -> Result<Self> {
        let table = retained(records, id, version)?;
        if matches!(table.kind, TableKind::Imported(_)) {
            let (imports, bundles) = ([id].into(), bundles.clone());
            return Ok(Self(vec![Made { imports, bundles, ..Made::default() }]));
        }
        let held = summaries::at(records, &table, version, bundles)?;
        let made = summaries::by_maker(&held).into_iter();
        let made: Vec<_> = made.map(|(run, its)| (run.clone(), its)).collect();
        Self::of_makers(records, &made)
    }

    /// Of the bundles that each of these runs has made.
    pub fn of_makers(records: &dyn Records, makers: &[(RunId, BundleSet)]) -> Result<Self> {
        let made = makers.iter().map(|(run, bundles)| {
            let behind = Provenance::of_run(records, run)?;
            let (imports, bases) = (imports(&behind), Groups::from_iter(behind.bases));
            let maker = if imports.len() > 1 { records.find(&keys::run(run))? } else { None };
            let (digest, mut blends) =
                (maker.map(|it| it.digest), Blends::from_iter(behind.blends));
            // Where a run has no record of its plan, any of its imports may have met.
            if let Some(digest) = digest.as_ref().filter(|_| bases.is_empty()) {
                for [a, b] in imports.iter().array_combinations() {
                    let sides = vec![[*a].into(), [*b].into()];
                    add(&mut blends, Blend { digest: digest.clone(), sides }, bundles);
                }
            }
            Ok(Made {
                imports,
                givers: behind.givers,
                bases,
                blends,
                digest,
                bundles: bundles.clone(),
            })
        });
        made.try_collect().map(Self)
    }

    /// Of the rows that a `run` would make.
    pub fn of_run(records: &dyn Records, run: &Planned) -> Result<Self> {
        Ok(Self(vec![made(records, run)?]))
    }

    pub fn is_made_by(&self, digest: &str) -> bool {
        self.0.iter().all(|it| it.digest.as_ref().is_some_and(|it| is_one_function(it, digest)))
    }

    pub fn blends(&self) -> Blends {
        let mut all = Blends::new();
        for Made { blends, bundles, .. } in &self.0 {
            for (blend, its) in blends {
                add(&mut all, blend.clone(), &its.intersection(bundles));
            }
        }
        all
    }

    /// The imports whose rows its own are.
    pub fn bases(&self) -> Groups {
        let mut all = Groups::new();
        for Made { imports, bases, bundles, .. } in &self.0 {
            if bases.is_empty() {
                add(&mut all, imports.clone(), bundles);
            }
            for (group, its) in bases {
                add(&mut all, group.clone(), &its.intersection(bundles));
            }
        }
        all
    }

    /// Constants, and the nulls of rows that are older than their column, are of all the rows' imports.
    pub fn of(&self, part: &Part) -> Groups {
        let mut all = Groups::new();
        for Made { imports, givers, bundles, .. } in &self.0 {
            let givers = if *part == Part::Any { &[][..] } else { givers };
            let mut own = givers.iter().filter(|it| it.parts.contains(part)).collect_vec();
            if own.is_empty() {
                own.extend(givers);
            }
            if own.is_empty() {
                add(&mut all, imports.clone(), bundles);
            }
            for it in own {
                add(&mut all, it.imports.clone(), &it.bundles.intersection(bundles));
            }
        }
        all
    }
}

/// Adds them to what is `behind` a `run`. None are needed for one import.
pub fn record(records: &dyn Records, run: &Planned, behind: &mut Provenance) -> Result<()> {
    if imports(behind).len() > 1 {
        let Made { givers, bases, blends, .. } = made(records, run)?;
        (behind.givers, behind.bases) = (givers, bases.into_iter().collect());
        behind.blends = blends.into_iter().collect();
    }
    Ok(())
}

fn made(records: &dyn Records, run: &Planned) -> Result<Made> {
    let &Planned { sources, target, flow, bundles, .. } = run;
    let read: Vec<_> =
        sources.iter().map(|it| Givers::load(records, *it, bundles)).try_collect()?;
    let columns = flow.columns.iter().map(|(name, it)| (Part::Column(name.clone()), &it.from));
    let mut givers = Vec::<Giver>::new();
    for (part, origins) in columns.chain([(Part::Rows, &flow.rows)]) {
        let (mut groups, mut untraced) = (Groups::new(), BTreeSet::new());
        for Origin { source, part: from } in origins {
            let mut found = read[*source].of(from);
            if *from == Part::Any {
                untraced.extend(std::mem::take(&mut found).into_keys().flatten());
                // An update that cannot be followed leaves each column the givers that it had.
                if sources[*source].0 == target.id {
                    found = read[*source].of(&part);
                }
            }
            found.into_iter().for_each(|(group, its)| add(&mut groups, group, &its));
        }
        if !untraced.is_empty() {
            add(&mut groups, untraced, bundles);
        }
        for (imports, bundles) in groups {
            match givers.iter_mut().find(|it| it.imports == imports && it.bundles == bundles) {
                Some(giver) => giver.parts.extend([part.clone()]),
                None => givers.push(Giver { imports, bundles, parts: [part.clone()].into() }),
            }
        }
    }
    let imports = read.iter().flat_map(|it| &it.0).flat_map(|it| &it.imports).copied().collect();
    let (bases, blends) = (bases(flow, &read), blends(run, &read));
    Ok(Made {
        imports,
        givers,
        bases,
        blends,
        digest: Some(run.digest.into()),
        bundles: bundles.clone(),
    })
}

/// An update's own table is in none of the new ones, since its columns show what may overwrite them.
fn blends(
    &Planned { sources, target, flow, digest, bundles }: &Planned,
    read: &[Givers],
) -> Blends {
    let mut all = Blends::new();
    for source in flow.arms(read.len()).into_iter().flatten().unique() {
        read[source].blends().into_iter().for_each(|(blend, its)| add(&mut all, blend, &its));
    }
    let rows = read.iter().map(|it| BTreeSet::from_iter(it.bases().into_keys().flatten()));
    let rows = rows.collect_vec();
    for (a, b) in flow.blends(&target.block_column) {
        if rows[a].is_disjoint(&rows[b]) && sources[a].0 != target.id && sources[b].0 != target.id {
            let sides = vec![rows[a].clone(), rows[b].clone()];
            add(&mut all, Blend { digest: digest.into(), sides }, bundles);
        }
    }
    all
}

/// An arm of one source is still an arm after a join, and its rows may then be the other sources' too.
fn bases(flow: &Flow, read: &[Givers]) -> Groups {
    let read = read.iter().map(Givers::bases).collect_vec();
    let mut all = Groups::new();
    for arm in flow.arms(read.len()) {
        for &source in &arm {
            let others = arm.iter().filter(|it| **it != source).flat_map(|it| read[*it].keys());
            let others = BTreeSet::from_iter(others.flatten().copied());
            read[source].iter().for_each(|(group, its)| add(&mut all, group | &others, its));
        }
    }
    all
}

fn imports(behind: &Provenance) -> BTreeSet<TableId> {
    behind.imports().map(|it| it.0).collect()
}

fn add<K: Ord>(all: &mut BTreeMap<K, BundleSet>, key: K, bundles: &BundleSet) {
    if !bundles.is_empty() {
        let known = all.entry(key).or_default();
        *known = known.union(bundles);
    }
}
