//! Remembers the bundles of a source that cost far more than their size says, for later runs.

use std::collections::BTreeMap;

use rebundle_model::state::Change;
use rebundle_model::{BundleId, TableId};

use crate::outbox::Outbox;
use crate::stored::{self, HotBundlesRecord};

const MAX_SOURCES: usize = 64;
const MAX_HOT_BUNDLES: usize = 2048;

#[derive(Default)]
pub(crate) struct Heat(BTreeMap<TableId, HotBundles>);

struct HotBundles {
    table: TableId,
    /// Measured cost over expected cost.
    factors: BTreeMap<BundleId, u64>,
    changed: bool,
}

impl Heat {
    pub fn recover(stored: Vec<HotBundlesRecord>) -> Self {
        let hot = |HotBundlesRecord { table, factors }| {
            (table, HotBundles { table, factors, changed: false })
        };
        Self(stored.into_iter().map(hot).collect())
    }

    pub fn factor(&self, table: Option<TableId>, bundle: BundleId) -> u64 {
        table.and_then(|table| self.0.get(&table)?.factors.get(&bundle).copied()).unwrap_or(1)
    }

    pub fn note_hot(&mut self, table: TableId, bundle: BundleId, factor: u64) {
        let empty = || HotBundles { table, factors: BTreeMap::new(), changed: false };
        let hot = self.0.entry(table).or_insert_with(empty);
        if hot.factors.len() < MAX_HOT_BUNDLES {
            hot.factors.insert(bundle, factor);
            hot.changed = true;
        }
    }

    pub fn note_ordinary(&mut self, table: TableId, bundle: BundleId) {
        if let Some(hot) = self.0.get_mut(&table) {
            hot.changed |= hot.factors.remove(&bundle).is_some();
        }
    }

    pub fn save(&mut self, out: &mut Outbox) {
        while self.0.len() > MAX_SOURCES
            && let Some(least) = self.0.values().min_by_key(|hot| (hot.changed, hot.factors.len()))
        {
            let table = least.table;
            self.0.remove(&table);
            out.write(Change::delete(stored::heat_key(table)));
        }
        for hot in self.0.values_mut().filter(|hot| hot.changed) {
            hot.changed = false;
            let record = HotBundlesRecord { table: hot.table, factors: hot.factors.clone() };
            out.write(stored::put(stored::heat_key(hot.table), &record));
        }
    }
}
