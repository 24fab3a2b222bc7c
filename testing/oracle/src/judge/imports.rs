//! An import doubles no row, keeps those that it had, and takes sound files.

use std::ops::Range;
use std::rc::Rc;

use super::content::Content;
use super::names::Change;
use super::version::{Version, stamped_rows};
use super::{Judge, Verdict, ensure};
use crate::Scene;
use crate::drivers::{End, Outcome};
use crate::script::chain::{BUNDLE_BLOCKS, has_all, in_bundle};
use crate::script::export::{Flaw, Folder, Layout, Tally};
use crate::script::{Import, Mode};

impl Judge<'_> {
    pub(super) fn import(&mut self, import: &Import, outcome: &Outcome) -> Verdict {
        let (Import { name, export, mode, .. }, chain) = (import, self.chain);
        let known = self.names.get(name).copied();
        let previous = known.and_then(|table| self.tables[table].version.clone());
        let Folder { files, lost, .. } = import.folder(chain);
        // A name with `part0` calls its file one of several.
        let may_be_shards = export.layout == Layout::BundleParts;
        let repeats_an_unreplaced_file = previous.iter().any(|it| {
            files.iter().any(|file| {
                it.has_retracted(file) && (may_be_shards || !it.passes_over(import, file))
            })
        });
        let has_rows = files.iter().any(|file| !file.rows.is_empty());
        let (declared, retractions) = known
            .map(|it| (self.tables[it].declared.clone(), self.tables[it].retractions.len()))
            .unwrap_or_default();
        let do_loads_count = !declared.stamps.contains(chain.columns(name.dataset()).stamp);
        let (brought, from) = (stamped_rows(&files, do_loads_count), import.retracts_from());
        let place = (known.unwrap_or(self.tables.len()), retractions + usize::from(from.is_some()));
        let version = Version::new(chain, place, (import, files), previous.clone());
        let held = previous.as_ref().map(|it| it.stamped_rows(do_loads_count)).unwrap_or_default();

        let doubled = version.rows.windows(2).find(|pair| pair[0].key() == pair[1].key());
        let lacks_a_counted_part = has_rows
            && export.tally() != Tally::Uncounted
            && !import.allow_missing_shards
            && lost.is_some_and(|file| !has_all(&version.rows, &file.rows));
        let has_fewer_rows = *mode == Mode::Plain && !has_all(&brought, &held);
        if outcome.end != End::Done {
            let names_its_blocks = import.declares_blocks || export.layout == Layout::Ranges;
            let reaches_each_bundle = (0..version.tip.div_ceil(BUNDLE_BLOCKS) as usize)
                .all(|bundle| !in_bundle(&version.rows, bundle).is_empty());
            let repeats_exactly = |blocks: Range<u32>| {
                let [held, brought] =
                    [&held, &brought].map(|it| it.iter().filter(|it| blocks.contains(&it.0.block)));
                held.eq(brought)
            };
            let fits = previous.map_or(from.is_none(), |previous| match mode {
                Mode::Append => {
                    let (start, end) = (export.blocks.start, previous.tip);
                    (end <= start || repeats_exactly(start..end))
                        && end <= export.blocks.end
                        && !repeats_an_unreplaced_file
                }
                Mode::FromBlock(from) => {
                    let has_later_rows = previous.rows.last().is_some_and(|it| it.block >= *from);
                    has_later_rows && repeats_exactly(export.blocks.start..*from)
                }
                Mode::Plain => {
                    previous.tip <= version.tip
                        && !has_fewer_rows
                        && (names_its_blocks || (reaches_each_bundle && !previous.names_blocks()))
                }
                Mode::Replace | Mode::Retract => true,
            });
            // No word calls them parts, and no key tells them from two extractions that disagree.
            let may_be_copies = export.layout == Layout::RangedShards("w#_") && !version.is_keyed;
            let is_plain = export.flaw.is_none() && has_rows && fits && !may_be_copies;
            ensure!(!is_plain, PlainImportRefused, "{}", outcome.said);
            let has_placeholders = matches!(export.flaw, Some(Flaw::Placeholders(_)));
            self.scenes.count_if(has_placeholders && has_fewer_rows, Scene::PlaceholdersRefused);
            self.scenes.count_if(doubled.is_some(), Scene::DoublingImportRefused);
            self.scenes.count_if(lacks_a_counted_part || has_fewer_rows, Scene::ShortImportRefused);
            return Ok(());
        }
        ensure!(doubled.is_none(), RowsDoubled, "{name} has {doubled:?}");
        ensure!(!lacks_a_counted_part, ImportLostRows, "a part that is counted is missing");
        ensure!(!has_fewer_rows, ImportLostRows, "the last version had a row that it lacks");

        let overlaps = brought.first().zip(held.last()).is_some_and(|(a, b)| a.0 <= b.0);
        self.scenes.count_if(*mode == Mode::Append && overlaps, Scene::OverlapTakenOnce);
        self.scenes.count_if(from.is_some(), Scene::Retracted);

        let table = known.unwrap_or_else(|| self.create(*name));
        self.tables[table].retractions.extend(from);
        if outcome.is_new_version {
            self.changes.entry(*name).or_default().push(Change::Import { table, previous });
        }
        self.set_version(table, Rc::new(version));
        Ok(())
    }

    pub(super) fn set_version(&mut self, table: usize, version: Rc<Version>) {
        let content = |bundle| Some(Rc::new(Content::imported(&version, bundle)));
        self.tables[table].bundles = std::array::from_fn(content);
        self.tables[table].version = Some(version);
    }
}
