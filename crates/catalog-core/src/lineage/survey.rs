//! Takes the [`Survey`] of a run: where its derived sources are older than their imports, and which of the
//! imports that it reads whole are vouched for.

use std::collections::BTreeSet;
use std::iter::zip;

use itertools::{Itertools, izip};
use rebundle_model::census::Census;
use rebundle_model::{BlockRange, BlockSet, BundleSet, TableId};
use xxhash_rust::xxh3::xxh3_128;

use crate::lineage::counted::Counted;
use crate::lineage::coverage;
use crate::lineage::making::{Making, Source};
use crate::lineage::pinned::Pinned;
use crate::lineage::provenance::followed;
use crate::lineage::sets::{pages, united};
use crate::state::censuses::{Stamps, Trust};
use crate::state::long_reads::long_read;
use crate::state::provenance::{Imports, Provenance, State};
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::state::survey::{Lag, Survey};
use crate::state::{imports, keys, load};
use crate::{Records, Result};

/// Their censuses are in memory together.
pub const BUNDLES_PER_READ: usize = 500;

/// Of a run over these `bundles`. It will lack the `missing` blocks, whatever its imports have there.
pub fn of_sources(
    records: &dyn Records,
    making: &Making,
    bundles: &BundleSet,
    missing: &BlockSet,
    survey: &mut Survey,
) -> Result<()> {
    for (&Source { id, is_whole }, &version) in &making.sources {
        let table = Pinned::load(records, (id, version))?;
        if table.table.is_import() {
            continue;
        }
        let read = if is_whole { every_bundle() } else { bundles.clone() };
        let source = Derived {
            its: table.provenance(&read)?,
            followed: followed::by_any(records, &[id])?,
            table,
            read,
        };
        let missing = if is_whole { &BlockSet::default() } else { missing };
        source.survey(Way::Own { is_whole }, missing, survey)?;
        source.survey(Way::Spanned, &BlockSet::default(), survey)?;
    }
    Ok(())
}

/// For [`ShortExport::blocks`](crate::state::survey::ShortExport). Both imports count as they are now, but one that
/// is gone as it was `read`. Blocks that the `new` one does not cover are gaps, whatever is declared.
pub fn first_shortfall(
    records: &dyn Records,
    new: TableId,
    (old, read): State,
) -> Result<Option<BlockRange>> {
    let Some(table) = load::whole_table(records, new)? else { return Ok(None) };
    let (has, covered) =
        (Stamps::load(records, new, table.version)?, coverage::of(records, &table)?.blocks);
    let had = match load::whole_table(records, old)? {
        Some(it) => Stamps::load(records, old, it.version)?,
        None => read.clone(),
    };
    let bundles = has.bundles().intersection(&had.bundles());
    let subject = ("shortfall", new, old, xxh3_128(format!("{has:?} {had:?}").as_bytes()));
    long_read(records, 2 * bundles.len(), subject, move |records| {
        for page in pages(&bundles, BUNDLES_PER_READ) {
            let [own, its] = [(new, &has), (old, &had)].map(|it| censuses(records, it, &page));
            let first = izip!(page.iter(), own?, its?).find_map(|(bundle, own, its)| {
                own?.fewer_than(bundle, &its?).intersection(&covered).hull()
            });
            if first.is_some() {
                return Ok(first);
            }
        }
        Ok(None)
    })
}

/// Those of the imports that are read `whole` whose files vouch for all of them. It skips the declared ones.
pub fn vouched(records: &dyn Records, whole: &Imports) -> Result<BTreeSet<TableId>> {
    let mut all = BTreeSet::new();
    for import in whole.ids() {
        if !load::declarations(records, import)?.complete && is_vouched(records, import, whole)? {
            all.insert(import);
        }
    }
    Ok(all)
}

/// A target, with the provenance of the bundles that are `read`.
struct Derived<'a> {
    table: Pinned<'a>,
    its: Provenance,
    read: BundleSet,
    /// The imports that a refresh of it would read.
    followed: BTreeSet<TableId>,
}

/// How an import is behind a derived source.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    /// Bundle by bundle, though the run may read the source whole.
    Own { is_whole: bool },
    /// It was read whole for the source.
    Spanned,
}

impl Derived<'_> {
    fn survey(&self, way: Way, missing: &BlockSet, survey: &mut Survey) -> Result<()> {
        let (records, is_whole) = (self.table.records, way != Way::Own { is_whole: false });
        let all = if way == Way::Spanned { &self.its.spanned } else { &self.its.kept };
        for (import, stamps) in all.states() {
            let replacer = self.replacer(import)?;
            survey.replacers.extend(replacer.iter().map(|it| (import, it.id)));
            let lag = |bundles: BundleSet| Lag {
                source: self.table.id(),
                source_name: self.table.name.clone(),
                import,
                is_whole,
                stamps: stamps.within(&bundles),
                bundles,
                present: None,
                is_followed: false,
                outdated: BundleSet::default(),
            };
            let Some(now) = replacer.or(load::whole_table(records, import)?) else {
                survey.lags.push(lag(if is_whole { every_bundle() } else { stamps.bundles() }));
                continue;
            };
            let present = Stamps::load(records, now.id, now.version)?;
            let has = all.bundles_of(import).union(&all.bundles_of(now.id));
            let absent =
                if is_whole { present.bundles().difference(&has) } else { Default::default() };
            let changed = stamps.bundles().intersection(&present.bundles());
            let changed = changed.difference(&stamps.shared_with(&present));
            let mut stale = changed.union(&absent);
            if !stale.is_empty() {
                stale = stale.difference(&self.fresh(way, &stale, &present)?);
            }
            let changed = changed.intersection(&stale);
            let [amid, beyond] = match now.id == import {
                true => {
                    gains(records, import, [stamps.within(&changed), present.clone()], missing)?
                }
                // Counts show nothing of another import's rows.
                false => [changed, BundleSet::default()],
            };
            // Where it is fresh and was made from other imports, its function does without this one. One that was read
            // whole shows that only if it is nowhere beside this one.
            let others = all.ids().into_iter().map(|it| all.bundles_of(it));
            let moved = united(others.filter(|it| way != Way::Spanned || !it.intersects(&has)));
            let absent = absent.difference(&moved.difference(&stale));
            let bundles = amid.union(&beyond).union(&absent);
            let outdated = match is_whole && !amid.is_empty() {
                true => every_bundle(),
                false => bundles.intersection(&stale),
            };
            if !bundles.is_empty() {
                let present = Some((now.id, present.within(&bundles)));
                // A source that only ends early is common, and is seldom to blame.
                let is_followed = match outdated.is_empty() {
                    true => now.retired.is_none(),
                    false => self.followed.contains(&now.id),
                };
                survey.lags.push(Lag { present, is_followed, outdated, ..lag(bundles) });
            }
        }
        Ok(())
    }

    /// Of an `import` that the table no longer follows. A declaration by a user who may not write that import holds
    /// only for the tables that follow hers.
    fn replacer(&self, import: TableId) -> Result<Option<Table>> {
        let records = self.table.records;
        if self.followed.contains(&import) {
            return Ok(None);
        } else if let Some(it) = imports::replacer(records, import)? {
            return Ok(Some(it));
        }
        for &id in &self.followed {
            if imports::replaced_by(records, id)?.contains(&import) {
                return Ok(load::table_with_id(records, id)?.filter(|it| it.retired.is_none()));
            }
        }
        Ok(None)
    }

    /// Those of an import's `bundles` of which the table has what a refresh would give it.
    fn fresh(&self, way: Way, bundles: &BundleSet, present: &Stamps) -> Result<BundleSet> {
        if way != Way::Spanned {
            return self.table.fresh(bundles, present);
        }
        let Pinned { records, table, version, .. } = &self.table;
        let held = coverage::at(*records, table, *version, &self.read)?.blocks.bundles();
        let is_fresh = self.table.fresh(&held, present)? == held;
        Ok(if is_fresh { bundles.clone() } else { BundleSet::default() })
    }
}

/// The bundles in which the second state of an import may have rows that the first lacks: among the blocks that
/// the first was sure of or spanned, and only beyond them.
pub fn gains(
    records: &dyn Records,
    import: TableId,
    sides: [Stamps; 2],
    missing: &BlockSet,
) -> Result<[BundleSet; 2]> {
    let (bundles, missing) = (sides[0].bundles(), missing.clone());
    let subject = ("gains", import, xxh3_128(format!("{sides:?} {missing:?}").as_bytes()));
    long_read(records, 2 * bundles.len(), subject, move |records| {
        let (mut amid, mut beyond) = (Vec::new(), Vec::new());
        for page in pages(&bundles, BUNDLES_PER_READ) {
            let [was, is] = sides.each_ref().map(|it| Counted::load(records, (import, it), &page));
            for (bundle, was, is) in izip!(page.iter(), was?, is?) {
                let Some((was, is)) = was.zip(is) else {
                    // Files that were never counted may have had any rows.
                    amid.push(bundle);
                    continue;
                };
                let gained = was.gained_by(bundle, &is).difference(&missing);
                let sure = BlockSet::from(bundle.blocks()).difference(&was.census.unsure);
                match gained.hull() {
                    Some(it) if it.start < sure.end() => amid.push(bundle),
                    Some(_) => beyond.push(bundle),
                    None => {}
                }
            }
        }
        Ok([amid, beyond].map(BundleSet::from_iter))
    })
}

/// In all its states among these `imports`.
fn is_vouched(records: &dyn Records, import: TableId, imports: &Imports) -> Result<bool> {
    let all = imports.bundles_of(import);
    for (_, stamps) in imports.states_of(import) {
        let mut rest = stamps.bundles().difference(&stamps.with_trust(Trust::Vouched));
        let (open, ends, size) = (stamps.within(&rest), coverage::ends(&all), rest.len());
        let subject = ("vouched", import, xxh3_128(format!("{open:?} {all:?}").as_bytes()));
        let are_complete = move |records: &dyn Records, page: BundleSet| {
            Result::Ok(zip(page.iter(), censuses(records, (import, &open), &page)?).all(
                |(bundle, census)| {
                    // Only where the import begins or ends may it lack blocks.
                    let lacking =
                        BlockSet::from_iter(ends.contains(bundle).then(|| bundle.blocks()));
                    census.is_some_and(|it| it.is_complete(bundle, &lacking))
                },
            ))
        };
        // An export that nothing vouches for shows that at once, and needs no long read.
        let is_vouched = are_complete(records, rest.take_first(2))?
            && long_read(records, size, subject, move |records| {
                let each = pages(&rest, BUNDLES_PER_READ).map(|it| are_complete(records, it));
                each.process_results(|mut all| all.all(|it| it))
            })?;
        if !is_vouched {
            return Ok(false);
        }
    }
    Ok(true)
}

/// One for each of these `bundles`, which all have a stamp.
fn censuses(
    records: &dyn Records,
    read: State,
    bundles: &BundleSet,
) -> Result<Vec<Option<Census>>> {
    let key = |it| keys::census(read.0, read.1.at(it).expect("it has one").census, it);
    records.find_many(bundles.iter().map(key))
}
