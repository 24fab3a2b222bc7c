//! Whether putting one content in the place of another loses a row.
//!
//! It does if the rule for replacing is broken. But the rule itself is on trial too: a row of the chain is
//! *lost* if the bundle had it and lacks it now, though whole exports would have kept it. Only the product's stated
//! assumptions excuse that:
//!
//! - The user's word is true: a declaration, a range in a name, a manifest, or an option of `import` or `publish`.
//!   A declaration that a refusal has offered against its own counts is not the user's word.
//! - An export is whole when a bundle first reads it.

use std::iter::successors;

use itertools::Itertools;

use super::content::{Content, Making};
use super::declarations::Offer;
use super::replacing::Swap;
use super::version::Version;
use crate::Scene;
use crate::script::chain::{Row, has_all, in_blocks, in_bundle};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Loss {
    None,
    /// With the assumption that was false.
    Excused(Scene),
    /// With what shows it.
    Evident(String),
}

/// How often a trace has a row of the chain.
fn counter(trace: &[Row]) -> impl Fn(&Row) -> usize + use<> {
    let values = trace.iter().map(|row| row.value).sorted_unstable().collect_vec();
    move |row| {
        let from = values.partition_point(|it| *it < row.value);
        values[from..].iter().take_while(|it| **it == row.value).count()
    }
}

impl Swap<'_> {
    pub fn loss(&self) -> Loss {
        if self.keeps_rows_before(u32::MAX) {
            return Loss::None;
        }
        if !self.may_pass() {
            return Loss::Evident("the replacement is not free, and an old row is gone".into());
        }
        if let Some(Row { block, .. }) = self.row_beyond_the_end() {
            return Loss::Evident(format!("the table is cut short of block {block}"));
        }
        if let Some(Row { value, .. }) = self.row_cut_off() {
            return Loss::Evident(format!("the table is cut short of row {value}"));
        }
        if let Some(Row { value, .. }) = self.row_lost_to_an_offer() {
            return Loss::Evident(format!(
                "a declaration that a refusal offered has cost row {value}"
            ));
        }
        let whole = |it: &Version| self.true_rows(it).to_vec();
        if self.lost_row(&whole).is_none() {
            return Loss::None;
        }
        if let Some(Row { block, value, .. }) = self.lost_row(&|it| self.due_rows(it)) {
            return Loss::Evident(format!("a short export has cost row {value} in block {block}"));
        }
        let if_first_exports_are_whole = |it: &Version| match self.had_read(it) {
            true => whole(it),
            false => self.due_rows(it),
        };
        Loss::Excused(match self.lost_row(&if_first_exports_are_whole) {
            Some(_) => Scene::LossByAnExportThatWasReadBefore,
            None => Scene::LossByTheUsersWord,
        })
    }

    /// One that the new rows lack because their sources were read to their lowest end.
    fn row_beyond_the_end(&self) -> Option<&Row> {
        let end = self.new.making.as_ref()?.end;
        in_blocks(&self.old.rows, end..self.first_retracted().max(end)).first()
    }

    /// One of the chain's that the new rows would have kept, had their sources been read up to the first retracted block.
    /// A total hides it from [`Self::row_beyond_the_end`].
    fn row_cut_off(&self) -> Option<Row> {
        let (making, end) = (self.new.making.as_ref()?, self.first_retracted());
        let uncut = (making.end < end).then(|| Content::made(Making { end, ..making.clone() }))?;
        self.lacking_from(&uncut.trace)
    }

    /// One of a block in which the counts spoke against a `--replaces` when a refusal offered it.
    fn row_lost_to_an_offer(&self) -> Option<Row> {
        let mut offers = self.judge.offers.iter().filter(|it| self.had_read(&it.old));
        offers.find_map(|Offer { new, old }| {
            let is_short = |it: &&Row| new.block(it.block).rows < old.block(it.block).rows;
            let short = self.rows(old).iter().filter(is_short);
            let missing = short.filter(|it| !self.is_retracted(it)).copied().collect_vec();
            self.lost_row(&|it| {
                let missing = missing.iter().filter(|_| std::ptr::eq(it, &**new));
                self.rows(it).iter().merge(missing).dedup().copied().collect()
            })
        })
    }

    /// One that the new rows would have kept, had each import had `its_rows`.
    fn lost_row(&self, its_rows: &dyn Fn(&Version) -> Vec<Row>) -> Option<Row> {
        let Self { old, new, .. } = *self;
        if new.reads.iter().all(|it| has_all(self.rows(it), &its_rows(it))) {
            return None;
        }
        self.lacking_from(&new.trace_with(old, its_rows))
    }

    /// One of a `whole` trace that the old rows had, and the new ones lack.
    fn lacking_from(&self, whole: &[Row]) -> Option<Row> {
        let [had, has, due] = [&self.old.trace[..], &self.new.trace[..], whole].map(counter);
        whole.iter().find(|row| has(row) < had(row).min(due(row))).copied()
    }

    /// Whether each import that gave the bundle this row has taken it back with `--from-block`.
    fn is_retracted(&self, row: &Row) -> bool {
        let has_it = |it: &Version| it.rows.binary_search(row).is_ok();
        row.block >= self.first_retracted()
            && self.old.reads.iter().all(|it| !has_it(self.present(it)))
    }

    /// Whether the bundle had it from a table that lost it by `publish --allow-shrink`, and the new rows are the
    /// first to read a `version` through the published one.
    fn is_given_up(&self, version: &Version, row: &Row) -> bool {
        let was_read = |table: usize| self.old.ancestors.iter().any(|it| it.0 == table);
        self.new.ancestors.iter().any(|(published, content)| {
            let mut given_up = self.judge.tables[*published].given_up.iter();
            given_up.any(|(replaced, values)| values.contains(&row.value) && was_read(*replaced))
                && !was_read(*published)
                && content.imports().contains(&version.table)
        })
    }

    /// Whether a table between, or one in whose place that was published, had it from this import before a `--replace`.
    fn is_replaced_away(&self, version: &Version, row: &Row) -> bool {
        let is_between = |table: usize| {
            let mut line = successors(Some(table), |it| self.judge.tables[*it].replaced_by);
            line.any(|table| self.new.ancestors.iter().any(|it| it.0 == table))
        };
        let runs = self.judge.runs.values().filter(|it| is_between(it.table));
        let mut reads = runs.flat_map(|it| &it.written[self.bundle]).flat_map(|it| &it.reads);
        version.has_given_up(row)
            && reads.any(|it| it.table == version.table && it.rows.binary_search(row).is_ok())
    }

    fn true_rows(&self, version: &Version) -> &[Row] {
        in_bundle(self.judge.chain.rows(version.dataset), self.bundle)
    }

    fn had_read(&self, version: &Version) -> bool {
        self.old.reads.iter().any(|it| it.table == version.table)
    }

    /// The rows that a version would have if the assumptions held, and it were not out of date.
    fn due_rows(&self, version: &Version) -> Vec<Row> {
        let present = self.present(version);
        let missing = match self.had_read(version) {
            true => self.still_had(version),
            false => {
                let is_declared = self.judge.tables[version.table].declared.is_complete;
                let replacers = self.replacers(version).collect_vec();
                // A source may have moved to it, and lost rows on the user's word.
                let is_old = self.old_imports().iter().any(|it| it.contains(&version.table));
                let is_denied = |row: &Row| {
                    let has_word = |it: &Version| it.block(row.block).has_users_word();
                    let lacks_it = |it: &Version| it.rows.binary_search(row).is_err();
                    (is_declared || has_word(version) || has_word(present)) && lacks_it(present)
                        || is_old && self.is_replaced_away(version, row)
                        || is_old && self.is_given_up(version, row)
                        || replacers.iter().any(|it| lacks_it(it))
                };
                self.true_rows(version)
                    .iter()
                    .filter(|it| !is_denied(it) && !self.is_retracted(it))
                    .copied()
                    .collect()
            }
        };
        self.rows(version).iter().copied().merge(missing).dedup().collect()
    }
}
