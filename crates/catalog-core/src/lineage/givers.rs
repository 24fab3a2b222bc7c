//! Which imports are known to have given each column its values, through any tables.
//!
//! Roles say which may have. The two differ behind a function that has no plan.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::flow::{Flow, Origin, Part};
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, TableId};

use crate::lineage::coverage::retained;
use crate::state::provenance::{Giver, Provenance};
use crate::state::records::TableKind;
use crate::state::summaries;
use crate::{Records, Result};

/// Of each group of imports, at least one gave values in those bundles.
pub type Groups = BTreeMap<BTreeSet<TableId>, BundleSet>;

/// Those of one version of a table.
pub struct Givers(Vec<Made>);

/// The rows that one run made, or an import's.
struct Made {
    imports: BTreeSet<TableId>,
    givers: Vec<Giver>,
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
            return Ok(Self(vec![Made { imports, givers: Vec::new(), bundles }]));
        }
        let held = summaries::at(records, &table, version, bundles)?;
        let made = summaries::by_maker(&held).into_iter().map(|(maker, bundles)| {
            let behind = Provenance::of_run(records, maker)?;
            Ok(Made { imports: imports(&behind), givers: behind.givers, bundles })
        });
        made.try_collect().map(Self)
    }

    /// Constants, and the nulls of rows that are older than their column, are of all the rows' imports.
    pub fn of(&self, part: &Part) -> Groups {
        let mut all = Groups::new();
        for Made { imports, givers, bundles } in &self.0 {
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

/// Of a run with this `flow`, and this provenance `behind` it. None are needed for one import.
pub fn of_run(
    records: &dyn Records,
    (sources, target): (&[(TableId, TableVersion)], TableId),
    (flow, behind): (&Flow, &Provenance),
    bundles: &BundleSet,
) -> Result<Vec<Giver>> {
    if imports(behind).len() < 2 {
        return Ok(Vec::new());
    }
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
                if sources[*source].0 == target {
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
    Ok(givers)
}

fn imports(behind: &Provenance) -> BTreeSet<TableId> {
    behind.imports().map(|it| it.0).collect()
}

fn add(all: &mut Groups, imports: BTreeSet<TableId>, bundles: &BundleSet) {
    if !bundles.is_empty() {
        let known = all.entry(imports).or_default();
        *known = known.union(bundles);
    }
}
