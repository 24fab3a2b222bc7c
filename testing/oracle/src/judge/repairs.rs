//! A repair changes files, and neither rows nor history. So the judge only notes what is damaged.

use super::content::Content;
use super::{Judge, Verdict, ensure, refuse};
use crate::Scene;
use crate::drivers::{End, Outcome};
use crate::script::Name;

impl Judge<'_> {
    pub(super) fn lose(&mut self, name: Name, bundle: usize, outcome: &Outcome) -> Verdict {
        let Some(&table) = self.names.get(&name) else { return refuse(outcome) };
        if outcome.end == End::Done {
            self.tables[table].is_damaged[bundle] = true;
            self.tables[table].was_damaged = true;
        }
        Ok(())
    }

    pub(super) fn repair(&mut self, name: Name, is_cancelled: bool, outcome: &Outcome) -> Verdict {
        let Some(&table) = self.names.get(&name) else { return refuse(outcome) };
        let mut is_plain = self.is_settled(table) && !is_cancelled;
        for (bundle, content) in self.tables[table].bundles.clone().into_iter().enumerate() {
            let Some(content) = content.filter(|_| self.tables[table].is_damaged[bundle]) else {
                continue;
            };
            let is_held = |source: usize, read: &Content| {
                let now =
                    self.successor(source).filter(|it| *it != table).map(|it| &self.tables[it]);
                let held = now
                    .filter(|it| !it.is_damaged[bundle])
                    .and_then(|it| it.bundles[bundle].as_ref());
                held.is_some_and(|it| it.rows == read.rows)
            };
            let others = || content.ancestors.iter().filter(|(source, _)| *source != table);
            let replaced = || others().filter(|(source, read)| !is_held(*source, read));
            let has_changed = replaced().next().is_some();
            let may_be_gone = replaced().any(|(source, _)| self.tables[*source].has_expired)
                || others().any(|(source, _)| self.tables[*source].was_damaged);
            is_plain &= !may_be_gone;
            if outcome.end == End::Done && !is_cancelled {
                let is_updated = content.ancestors.iter().any(|(source, _)| *source == table);
                self.scenes.count(Scene::Repaired);
                self.scenes.count_if(is_updated, Scene::UpdatesRepaired);
                self.scenes.count_if(has_changed, Scene::RepairedAfterItsSourceChanged);
                self.scenes.count_if(self.tables[table].has_expired, Scene::RepairedAfterExpiry);
                self.tables[table].is_damaged[bundle] = false;
            } else {
                self.scenes.count_if(may_be_gone && !is_cancelled, Scene::RepairWithoutInputFailed);
            }
        }
        ensure!(!is_plain || outcome.end == End::Done, PlainRepairRefused, "{}", outcome.said);
        Ok(())
    }
}
