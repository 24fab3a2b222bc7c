//! Whether putting one content in the place of another loses a row.
//!
//! It does if the rule for replacing is broken. But the rule itself is on trial too: a row of the chain is
//! *lost* if the bundle had it and lacks it now, though whole exports would have kept it. Only the product's stated
//! assumptions excuse that:
//!
//! - The user's word is true: a declaration, a range in a name, a manifest, or an option of `import` or `publish`.
//! - An export is whole when a bundle first reads it.

use itertools::Itertools;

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

    /// One that the new rows would have kept, had each import had `its_rows`.
    fn lost_row(&self, its_rows: &dyn Fn(&Version) -> Vec<Row>) -> Option<Row> {
        let Self { old, new, .. } = *self;
        if new.reads.iter().all(|it| has_all(self.rows(it), &its_rows(it))) {
            return None;
        }
        let whole = new.trace_with(old, its_rows);
        let [had, has, due] = [&old.trace, &new.trace, &whole].map(|it| counter(it));
        whole.iter().find(|row| has(row) < had(row).min(due(row))).copied()
    }

    /// Whether each import that gave the bundle this row has taken it back with `--from-block`.
    fn is_retracted(&self, row: &Row) -> bool {
        let has_it = |it: &Version| it.rows.binary_search(row).is_ok();
        row.block >= self.first_retracted()
            && self.old.reads.iter().all(|it| !has_it(self.present(it)))
    }

    /// Whether a table between has lost it by `publish --allow-shrink`.
    fn is_given_up(&self, row: &Row) -> bool {
        self.new.ancestors.iter().any(|it| self.judge.tables[it.0].given_up.contains(&row.value))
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
                        || is_old && version.has_given_up(row)
                        || is_old && self.is_given_up(row)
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
