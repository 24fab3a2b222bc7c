//! Clients that import the sources.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::Clients;
use crate::oracle::LOGS;
use crate::record::Request;
use crate::source::{CHURN, CHURN_SOURCE, GAP, SOURCE, SPARSE, STEADY, file_name};

impl Clients<'_> {
    pub(super) fn importer(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(10_000..30_000)) {
            self.import_everything();
        }
    }

    /// Imports files again just as collection may be deleting them, and reads them back. Sometimes
    /// the source is a new one, under the name of one that was dropped with the same files.
    pub(super) fn churner(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..600)) {
            let letters: String = (0..3).map(|_| rng.random_range('a'..='d')).collect();
            if rng.random_bool(0.2) {
                self.recorder.until_known(&Request::Drop(CHURN.into()));
            }
            self.import_churn(letters);
            self.recorder.send(Request::ExportChurn);
        }
    }

    pub fn import_everything(&self) {
        let label = self.recorder.fresh_name("import-");
        self.source.write(&self.recorder.cluster.path(&label), |_| &label);
        self.import(SOURCE, label.clone());
        std::fs::remove_file(self.recorder.cluster.path(&label).join(file_name(GAP))).unwrap();
        self.import(SPARSE, label);
        if let Some(oracle) = self.oracle {
            let label = self.recorder.fresh_name("edition-");
            oracle.write_edition(&self.recorder.cluster.path(&label));
            self.import(LOGS, label);
        }
    }

    /// Tables are rerun from either in turn. It comes before the faults, so it has a sure answer.
    pub(super) fn declare_equal_sources(&self) {
        for (new, old) in [(SPARSE, SOURCE), (SOURCE, SPARSE)] {
            self.recorder.cluster.ok(&format!("declare {new} --replaces {old}"));
        }
    }

    /// Each import of these has its own name in one column, and is otherwise the same.
    pub(super) fn declare_stamps(&self) {
        let logs = self.oracle.map(|_| (LOGS, "edition"));
        for (source, column) in [(SOURCE, "run"), (SPARSE, "run")].into_iter().chain(logs) {
            self.recorder.cluster.ok(&format!("declare {source} --stamps {column}"));
        }
    }

    pub fn import_steady(&self) {
        let label = self.recorder.fresh_name("import-");
        self.source.write(&self.recorder.cluster.path(&label), |_| &label);
        self.import(STEADY, label);
    }

    pub(super) fn import_churn(&self, letters: String) {
        CHURN_SOURCE.write(&self.recorder.cluster.path(&letters), |file| &letters[file..=file]);
        self.import(CHURN, letters);
    }

    /// Gives each source a new version, which ends the hold of any import that never finished.
    pub fn import_for_the_last_time(&self) {
        self.import_everything();
        self.import_churn("xyz".into());
        self.recorder.send(Request::ExportChurn);
    }

    fn import(&self, source: &str, label: String) {
        self.recorder.until_known(&Request::Import { source: source.into(), label });
    }
}
