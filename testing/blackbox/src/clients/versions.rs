//! The client that appends to, replaces, drops, publishes and restores names of its own.
//!
//! A change whose answer is lost may act later, and a `restore` cannot be repeated. So an episode
//! ends there, after one more look.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::Clients;
use crate::record::{Change, DONE, Mode, Request, UNKNOWN, Work, draft};
use crate::source::{CHURN_SOURCE, file_name};

impl Clients<'_> {
    pub(super) fn renamer(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..1000)) {
            match rng.random_bool(0.7) {
                true => self.change_a_source(rng),
                false => self.change_a_target(rng),
            }
        }
    }

    pub(super) fn change_a_source(&self, rng: &mut ChaCha8Rng) {
        use Change::{Drop, Restore};
        let name = self.recorder.fresh_name("grows");
        let import = |letters: &str, mode| Change::Import { letters: letters.into(), mode };
        let losses = [Drop, import("_e_", Mode::Replace), import("fgh", Mode::Replace)];
        let changes = [
            import("a__", Mode::Plain),
            import(["_b_", "ab_", "__b"].choose(rng).unwrap(), Mode::Append),
            import("d__", Mode::Plain),
            losses.choose(rng).unwrap().clone(),
            Restore,
            Restore,
            import("_cc", Mode::Append),
            Restore,
        ];
        self.tell(&name, &changes);
        // A new version ends the hold of any import that was refused, or never finished.
        self.write_files(&name, "xyz");
        self.recorder
            .until_known(&Request::Import { source: name.clone(), label: format!("{name}-xyz") });
        self.recorder.until_known(&Request::Drop(name));
    }

    pub(super) fn change_a_target(&self, rng: &mut ChaCha8Rng) {
        use Change::{Drop, Publish, Restore};
        let Some(name) = self.fill_with_a_draft(rng) else { return };
        let stories: [&[_]; 2] =
            [&[Publish, Drop, Restore, Restore], &[Drop, Restore, Publish, Restore]];
        self.tell(&name, stories.choose(rng).unwrap());
    }

    /// The name of a new table, which has a [`draft`].
    pub(super) fn fill_with_a_draft(&self, rng: &mut ChaCha8Rng) -> Option<String> {
        let name = self.recorder.fresh_name("moves");
        let is_filled = [name.clone(), draft(&name)].into_iter().all(|table| {
            self.insist(Work::Function(self.function(rng, &table)));
            self.recorder.until_known(&Request::Export(table)).code == DONE
        });
        is_filled.then_some(name)
    }

    fn tell(&self, name: &str, changes: &[Change]) {
        for change in changes {
            if let Change::Import { letters, .. } = change {
                self.write_files(name, letters);
            }
            let call =
                self.recorder.send(Request::Change { name: name.into(), change: change.clone() });
            for table in [name.into(), draft(name)] {
                self.recorder.send(Request::Look(table));
            }
            // The rest of a story rests on its restores.
            if call.code == UNKNOWN || call.code != DONE && matches!(change, Change::Restore) {
                return;
            }
        }
    }

    fn write_files(&self, name: &str, letters: &str) {
        let folder = self.recorder.cluster.path(format!("{name}-{letters}"));
        CHURN_SOURCE.write(&folder, |file| &letters[file..=file]);
        for (file, _) in (0..).zip(letters.chars()).filter(|(_, letter)| *letter == '_') {
            std::fs::remove_file(folder.join(file_name(2 * file..2 * file + 2))).unwrap();
        }
    }
}
