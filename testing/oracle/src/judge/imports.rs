//! An import doubles no row, loses none that it can know of, and takes sound files.

use std::rc::Rc;

use super::content::Content;
use super::names::Change;
use super::version::Version;
use super::{Judge, Verdict, ensure};
use crate::Scene;
use crate::drivers::{End, Outcome};
use crate::script::chain::{BUNDLE_BLOCKS, in_bundle};
use crate::script::export::{Folder, Layout, Tally};
use crate::script::{Import, Mode};

impl Judge<'_> {
    pub(super) fn import(&mut self, import: &Import, outcome: &Outcome) -> Verdict {
        let (Import { name, export, mode, .. }, chain) = (import, self.chain);
        let known = self.names.get(name).copied();
        let previous = known.and_then(|table| self.tables[table].version.clone());
        let Folder { files, lost, .. } = import.folder(chain);
        let has_rows = files.iter().any(|file| !file.rows.is_empty());
        let table = known.unwrap_or(self.tables.len());
        let version = Version::new(chain, table, (import, files), previous.as_deref());

        let doubled = version.rows.windows(2).find(|pair| pair[0] == pair[1]);
        let lacks_a_counted_part = has_rows
            && export.tally() != Tally::Uncounted
            && !import.allow_missing_shards
            && lost.is_some_and(|file| !file.rows.is_empty());
        let falls_short_of = |previous: &Version| {
            previous.rows.iter().any(|row| version.rows.binary_search(row).is_err())
        };
        let has_fewer_rows =
            *mode != Mode::Replace && previous.as_deref().is_some_and(falls_short_of);
        if outcome.end != End::Done {
            let names_its_blocks = import.declares_blocks || export.layout == Layout::Ranges;
            let reaches_each_bundle = (0..version.tip.div_ceil(BUNDLE_BLOCKS) as usize)
                .all(|bundle| !in_bundle(&version.rows, bundle).is_empty());
            let fits = previous.is_none_or(|previous| match mode {
                Mode::Append => previous.tip <= export.blocks.start,
                Mode::Plain => {
                    previous.tip <= version.tip
                        && (names_its_blocks || (reaches_each_bundle && !previous.names_blocks()))
                }
                Mode::Replace | Mode::Retract => true,
            });
            // No word calls them parts, and no key tells them from two extractions that disagree.
            let may_be_copies = export.layout == Layout::RangedShards("w#_") && !version.is_keyed;
            let is_plain = export.flaw.is_none() && has_rows && fits && !may_be_copies;
            ensure!(!is_plain, PlainImportRefused, "{}", outcome.said);
            self.scenes.count_if(doubled.is_some(), Scene::DoublingImportRefused);
            self.scenes.count_if(lacks_a_counted_part || has_fewer_rows, Scene::ShortImportRefused);
            return Ok(());
        }
        ensure!(doubled.is_none(), RowsDoubled, "{name} has {doubled:?}");
        ensure!(!lacks_a_counted_part, ImportLostRows, "a part that is counted is missing");
        ensure!(!has_fewer_rows, ImportLostRows, "the last version had a row that it lacks");

        let table = known.unwrap_or_else(|| self.create(*name));
        if outcome.is_new_version {
            self.changes.entry(*name).or_default().push(Change::Import { table, previous });
        }
        self.set_version(table, Rc::new(version));
        Ok(())
    }

    pub(super) fn set_version(&mut self, table: usize, version: Rc<Version>) {
        let content = |bundle| Some(Rc::new(Content::imported(self.chain, &version, bundle)));
        self.tables[table].bundles = std::array::from_fn(content);
        self.tables[table].version = Some(version);
    }
}
