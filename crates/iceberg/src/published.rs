//! The generation that this catalog last wrote or read of each table.
//!
//! It says which documents to ask the store for, and answers in its place while its reads are slow.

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

    pub fn generation(&self, table: TableId) -> Option<Generation> {
        self.0.lock().get(&table).map(|it| it.generation)
    }

    /// Unless it is too old for that `need`.
    pub fn generation_for(&self, wanted: &History, need: Need) -> Option<Generation> {
        let all = self.0.lock();
        let known = all.get(&wanted.table.id)?;
        (known.version >= wanted.version_for(need)).then_some(known.generation)
    }

    pub fn keep_only(&self, tables: &BTreeSet<TableId>) {
        self.0.lock().retain(|table, _| tables.contains(table));
    }
}
