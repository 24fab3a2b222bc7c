//! Publishing, dropping, and undoing either.

use std::collections::BTreeSet;
use std::rc::Rc;

use itertools::Itertools;

use super::content::Content;
use super::declarations::{Declared, has_way_on};
use super::losses::Loss;
use super::version::Version;
use super::{Broken, Judge, Verdict, ensure, refuse, shrinks};
use crate::Scene;
use crate::drivers::{End, Outcome};
use crate::script::Name;
use crate::script::chain::BUNDLES;

/// What `restore NAME` undoes.
pub enum Change {
    Import { table: usize, previous: Option<Rc<Version>> },
    Publish { table: usize, from: Name, replaced: Option<usize> },
    Declare { table: usize, before: Declared },
    Drop(usize),
}

impl Judge<'_> {
    pub(super) fn publish(
        &mut self,
        from: Name,
        name: Name,
        allow_shrink: bool,
        outcome: &Outcome,
    ) -> Verdict {
        let Some(&table) = self.names.get(&from) else { return refuse(outcome) };
        let replaced = self.names.get(&name).copied();
        let is_ready = self.is_ready_to_publish(table, name, replaced);
        let mut is_plain = is_ready;
        let olds = replaced.map(|it| self.tables[it].bundles.clone()).unwrap_or_default();
        for (bundle, (old, new)) in olds.iter().zip(self.tables[table].bundles.clone()).enumerate()
        {
            let Some((old, replaced)) = old.as_ref().zip(replaced) else { continue };
            let swap = new.as_ref().and_then(|new| self.swap(replaced, bundle, new));
            is_plain &= allow_shrink || swap.is_some_and(|it| it.must_pass().is_some());
            let loss = match swap {
                _ if allow_shrink => Loss::None,
                Some(swap) => swap.loss(),
                None if old.rows.is_empty() => Loss::None,
                None => Loss::Evident(format!("{from} lacks a bundle of {name}")),
            };
            let is_outdated = new.is_some_and(|new| is_of_other_rows(&new, replaced, old));
            if outcome.end == End::Done {
                self.allow(loss, Broken::PublishLostRows)?;
                ensure!(!is_outdated, ChangeDropped, "{from} was made from other rows of {name}");
            } else {
                self.scenes.count_if(matches!(loss, Loss::Evident(_)), Scene::LosingPublishRefused);
                self.scenes.count_if(is_outdated, Scene::OutdatedCopyRefused);
            }
        }
        if outcome.end != End::Done {
            ensure!(!is_plain, PlainPublishRefused, "{}", outcome.said);
            let is_damaged = replaced.is_some_and(|it| self.tables[it].is_damaged.contains(&true));
            ensure!(
                !is_ready || has_way_on(&outcome.said) || is_damaged,
                UselessHint,
                "{}",
                outcome.said
            );
            return Ok(());
        }
        self.scenes.count_if(is_plain && replaced.is_some(), Scene::PlainPublish);
        let [had, has] = [&olds, &self.tables[table].bundles].map(|all| {
            BTreeSet::from_iter(all.iter().flatten().flat_map(|it| &it.trace).map(|it| it.value))
        });
        let given_up = replaced.filter(|_| allow_shrink).map(|it| (it, &had - &has));
        self.tables[table].given_up.extend(given_up);
        self.names.remove(&from);
        self.name(table, name);
        replaced.into_iter().for_each(|it| self.tables[it].replaced_by = Some(table));
        self.changes.entry(name).or_default().push(Change::Publish { table, from, replaced });
        Ok(())
    }

    /// Whether nothing but the rule for replacing can be against it.
    fn is_ready_to_publish(&self, table: usize, name: Name, replaced: Option<usize>) -> bool {
        let new = &self.tables[table];
        // Of the tables that have had this name, it has read only what is there now.
        let is_current = |bundle: usize| {
            let mut ancestors = new.bundles[bundle].iter().flat_map(|it| &it.ancestors);
            ancestors.all(|(ancestor, read)| {
                let held = &self.tables[*ancestor].bundles[bundle];
                !self.tables[*ancestor].names.contains(&name)
                    || (replaced == Some(*ancestor)
                        && held.as_ref().is_some_and(|held| Rc::ptr_eq(held, read)))
            })
        };
        let replaces_plainly = |replaced: usize| {
            let old = &self.tables[replaced].bundles;
            let is_plain = |bundle: usize| match (&old[bundle], &new.bundles[bundle]) {
                (Some(_), Some(new)) => self.has_no_gap(replaced, bundle, new),
                (old, _) => old.is_none(),
            };
            self.is_settled(replaced) && !shrinks(old, &new.bundles) && (0..BUNDLES).all(is_plain)
        };
        self.is_settled(table)
            && !new.is_damaged.contains(&true)
            && (0..BUNDLES).all(is_current)
            && replaced.is_none_or(replaces_plainly)
    }

    pub(super) fn drop_name(&mut self, name: Name, outcome: &Outcome) -> Verdict {
        if outcome.end == End::Done {
            let Some(table) = self.names.remove(&name) else { return refuse(outcome) };
            self.changes.entry(name).or_default().push(Change::Drop(table));
        }
        Ok(())
    }

    pub(super) fn restore_name(&mut self, name: Name, outcome: &Outcome) -> Verdict {
        if outcome.end != End::Done {
            return Ok(());
        }
        let (is_free, changes) =
            (!self.names.contains_key(&name), self.changes.entry(name).or_default());
        // Nothing is left to undo of a publish that replaced no table, once its own has moved on.
        while changes
            .pop_if(|it| is_free && matches!(it, Change::Publish { replaced: None, .. }))
            .is_some()
        {}
        match changes.pop() {
            Some(Change::Import { table, previous: Some(version) }) => {
                self.set_version(table, version);
                self.scenes.count(Scene::ImportUndone);
            }
            // It had taken the name of a dropped table.
            Some(Change::Import { previous: None, .. }) => return self.restore_name(name, outcome),
            Some(Change::Publish { table, from, replaced }) => {
                if self.names.get(&name) == Some(&table) {
                    self.names.remove(&name);
                    self.name(table, from);
                }
                replaced.into_iter().for_each(|replaced| self.name(replaced, name));
                self.scenes.count(Scene::PublishUndone);
            }
            Some(Change::Declare { table, before }) => {
                self.tables[table].declared = before;
                self.scenes.count(Scene::DeclarationUndone);
            }
            Some(Change::Drop(table)) => self.name(table, name),
            None => return refuse(outcome),
        }
        Ok(())
    }
}

/// Whether `new` was made from that table, and not from the rows that it `holds`.
fn is_of_other_rows(new: &Content, table: usize, holds: &Content) -> bool {
    let read = new.ancestors.iter().filter(|(it, _)| *it == table).collect_vec();
    !read.is_empty() && read.iter().all(|(_, read)| read.rows != holds.rows)
}
