//! The generation that this catalog last wrote or read of each table, for when the store's reads are slow.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use rebundle_model::TableId;
use rebundle_model::table::TableVersion;

use crate::folder::{Generation, Stored};
use crate::history::{History, Need};

#[derive(Default)]
pub struct Published(Mutex<BTreeMap<TableId, Known>>);

struct Known {
    generation: Generation,
    url: String,
    version: TableVersion,
    /// The digest of a history that it tells to the last commit.
    tells: Option<u128>,
}

impl Published {
    pub fn note(&self, Stored { url, generation, document }: &Stored, history: &History) {
        let tells = history.is_told_by(Some(document), Need::EveryCommit).then(|| history.digest());
        let (mut all, version) = (self.0.lock(), document.last_sequence_number);
        if all.get(&history.table.id).is_none_or(|known| known.generation <= *generation) {
            let known = Known { generation: *generation, url: url.clone(), version, tells };
            all.insert(history.table.id, known);
        }
    }

    /// The URL of a `metadata.json` that tells the history with this `digest`.
    pub fn url_for(&self, table: TableId, digest: u128) -> Option<String> {
        self.0.lock().get(&table).filter(|it| it.tells == Some(digest)).map(|it| it.url.clone())
    }

    pub fn is_behind(&self, wanted: &History, need: Need) -> bool {
        self.0.lock().get(&wanted.table.id).is_some_and(|it| it.version < wanted.version_for(need))
    }

    pub fn keep_only(&self, tables: &BTreeSet<TableId>) {
        self.0.lock().retain(|table, _| tables.contains(table));
    }
}
