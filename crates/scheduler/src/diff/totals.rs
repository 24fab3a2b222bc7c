//! Adds up the differences of a diff's bundles, in whatever order they come.

use std::collections::BTreeSet;

use rebundle_model::BundleId;
use rebundle_model::api::diff::{Change, Diff, SAMPLES, Sample};
use rebundle_model::comparison::{DiffPlan, Difference};
use rebundle_model::schema::Columns;

pub struct Totals {
    diff: Diff,
    changed: Vec<BundleId>,
    columns: BTreeSet<String>,
    /// Each side's, from the lowest bundles.
    samples: [Vec<Sample>; 2],
}

impl Totals {
    pub fn new(DiffPlan { tables, skipped, bundles }: &DiffPlan) -> Self {
        let [old, new] = tables.each_ref().map(|table| typed(&table.columns));
        let only = |own: &[(String, String)], other: &[(String, String)]| -> Vec<_> {
            let names = own.iter().map(|(name, _)| name.clone());
            names.filter(|name| other.iter().all(|it| it.0 != *name)).collect()
        };
        // An import and a target name the same type differently.
        let is_comparable = matches!(
            tables.each_ref().map(|table| &table.columns),
            [Columns::Target(_), Columns::Target(_)] | [Columns::Imported(_), Columns::Imported(_)]
        );
        let is_retyped = |(name, ty): &&(String, String)| {
            is_comparable && new.iter().any(|it| it.0 == *name && it.1 != *ty)
        };
        let diff = Diff {
            bundles: skipped + bundles.len() as u64,
            bundles_skipped: *skipped,
            bundles_pending: bundles.len() as u64,
            columns: [only(&old, &[]), only(&new, &old)].concat(),
            columns_added: only(&new, &old),
            columns_removed: only(&old, &new),
            columns_retyped: old.iter().filter(is_retyped).map(|it| it.0.clone()).collect(),
            ..Diff::default()
        };
        Self { diff, changed: Vec::new(), columns: BTreeSet::new(), samples: Default::default() }
    }

    /// How many samples of each side this bundle could still add.
    pub fn room_for(&self, bundle: BundleId) -> [usize; 2] {
        let earlier = |it: &&Sample| it.block < bundle.first_block();
        self.samples.each_ref().map(|side| SAMPLES - side.iter().filter(earlier).count())
    }

    pub fn add(&mut self, bundle: BundleId, Difference { rows, columns, samples }: Difference) {
        self.diff.bundles_pending -= 1;
        self.diff.rows_removed += rows[0];
        self.diff.rows_added += rows[1];
        self.changed.extend((rows != [0; 2]).then_some(bundle));
        self.columns.extend(columns);
        for (kept, change) in self.samples.iter_mut().zip(Change::BY_SIDE) {
            kept.extend(samples.iter().filter(|it| it.change == change).cloned());
            kept.sort_by_key(|it| it.block);
            kept.truncate(SAMPLES);
        }
    }

    pub fn so_far(&self) -> Diff {
        let mut samples = self.samples.concat();
        samples.sort_by_key(|it| (it.block, it.change));
        let changed = self.diff.columns.iter().filter(|name| self.columns.contains(*name));
        Diff {
            done: self.diff.bundles_pending == 0,
            bundles_changed: self.changed.len() as u64,
            blocks: self.changed.iter().copied().collect(),
            columns_changed: changed.cloned().collect(),
            samples,
            ..self.diff.clone()
        }
    }
}

/// Each column's name and type.
fn typed(columns: &Columns) -> Vec<(String, String)> {
    match columns {
        Columns::Imported(all) => all.iter().map(|it| (it.name.clone(), it.ty.clone())).collect(),
        Columns::Target(all) => all.iter().map(|it| (it.name.clone(), it.ty.to_string())).collect(),
    }
}
