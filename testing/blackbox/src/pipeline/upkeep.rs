//! A team's rarer work: repairs, and a change of analyst.

use std::thread::sleep;
use std::time::Duration;

use object_store::ObjectStoreExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rebundle_testkit::eventually;

use super::record::{Act, Reach, Step, Table};
use super::team::Team;
use crate::record::DONE;

/// The manual gives a revocation one second.
const REVOKED_AFTER: Duration = Duration::from_millis(1100);

impl Team<'_> {
    /// Spoils a file, and runs the commands that `verify` prints. Nothing may be writing the table.
    pub fn damage_and_repair(&self, rng: &mut ChaCha8Rng, table: Table) {
        let (cluster, name) = (self.recorder.cluster, self.name(table));
        let access = &cluster.client().connection().store;
        let listed = eventually("the files are listed", || {
            cluster.block_on(cluster.client().table_files(&name.parse().unwrap()))
        });
        let files = listed.content.source_files(&access.bucket);
        let (key, store) =
            (&*files.choose(rng).unwrap().key, rebundle_s3::connect(access).unwrap());
        eventually("a file is spoilt", || cluster.block_on(store.put(&key.into(), "junk".into())));
        let verify =
            |damaged| self.send(table, &format!("verify {name}"), |_| Act::Verify { damaged });
        // It says so if it lost the cluster after finding the damage.
        let mut verdicts = std::iter::repeat_with(|| verify(true).stderr);
        for line in verdicts.find(|it| !it.contains("verify it again")).unwrap().lines() {
            if let Some(redo) = line.trim().strip_prefix("rebundle ") {
                let line = format!("{redo} --id {}", self.recorder.fresh_name("repair"));
                self.send(table, &self.as_analyst(line), |_| Act::Repair);
            }
        }
        verify(false);
    }

    /// The analyst is revoked, and another takes over her tables. She tries to go on, and so does
    /// one of another team. Nobody else in the team may be at work.
    pub fn replace_the_analyst(&self) {
        let [successor, outsider] = [&*self.namespace, "others"].map(|it| self.add_analyst(it));
        let revoked = std::mem::replace(&mut self.memory.lock().analyst, successor);
        self.until_known(&format!("user revoke {revoked}"));
        sleep(REVOKED_AFTER);
        let name = self.name(Table::Totals);
        let (_, run) =
            self.run_line(Table::Totals, Step { reach: Reach::All, adds: 1, wide: true }, 1);
        for (user, line) in [
            (&outsider, &run),
            (&revoked, &run),
            (&revoked, &format!("refresh {name}")),
            (&revoked, &format!("query 'SELECT * FROM {name}'")),
        ] {
            self.send(Table::Totals, &format!("{line} --cluster {user}.json"), |_| Act::Forbidden);
        }
    }

    /// A token is shown only once, so a lost answer takes another name.
    pub fn add_analyst(&self, namespace: &str) -> String {
        eventually("an analyst is added", || {
            let name = self.recorder.fresh_name("analyst");
            let line = format!("user add {name} --write '{namespace}.*' --out {name}.json");
            let output = self.recorder.run(&line);
            if output.code == DONE { Ok(name) } else { Err(output) }
        })
    }
}
