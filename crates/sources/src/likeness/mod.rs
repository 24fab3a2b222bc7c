//! Reads the values of exports, to sum them and to compare two.
//!
//! The sums pair the columns. Files are read again only for what those leave open.

mod blanks;
pub(crate) mod hashes;
mod rows;
mod shared_values;
mod sums;

use std::collections::BTreeMap;
use std::iter::once;

use itertools::Itertools;
use rebundle_model::likeness::{CompareExports, Excerpt, Likeness, Measure, Pairing, ValueSums};
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BundleId, BundleSet};

pub use self::shared_values::first_mismatch;
pub use self::sums::sums;
use self::sums::value_columns;
use crate::columns::find;
use crate::stores::Buckets;

pub async fn compare(
    access: &(impl Buckets + Clone + Send + 'static),
    question: CompareExports,
) -> anyhow::Result<BTreeMap<BundleId, Likeness>> {
    let CompareExports { old, new, uses, bundles } = &question;
    let (had, has) = (sums(access, old.clone()).await?, sums(access, new.clone()).await?);
    let mut groups = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (&bundle, measure) in bundles {
        let summed = had.of(bundle).filter(|_| !old.columns.is_empty());
        let is_readable = summed.is_some();
        let had = if let Measure::Recorded(it) = measure { Some(it.clone()) } else { summed };
        let Some((had, has)) = had.zip(has.of(bundle)) else { continue };
        let kind = (has.pairing(&had, uses), is_readable, *measure == Measure::Rows);
        groups.entry(kind).or_default().insert(bundle, [had, has]);
    }
    let mut all = BTreeMap::new();
    for ((pairing, is_readable, is_fuller), sums) in &groups {
        let blocks = (&BundleSet::from_iter(sums.keys().copied())).into();
        let [old, new] =
            &[old, new].map(|it| Excerpt { blocks: it.blocks.intersection(&blocks), ..it.clone() });
        let group = Group { access, old, new, pairing, sums, is_readable: *is_readable };
        let mut found =
            if *is_fuller { group.of_fuller().await? } else { group.of_equal().await? };
        found.push((group.holed().await?, Likeness::Holed));
        for bundle in sums.keys() {
            let own = found.iter().filter(|it| it.0.contains(*bundle)).map(|it| it.1);
            all.insert(*bundle, own.min().unwrap_or(Likeness::Wholly));
        }
    }
    Ok(all)
}

/// Bundles whose sums leave the same things open.
struct Group<'a, A> {
    access: &'a A,
    old: &'a Excerpt,
    new: &'a Excerpt,
    pairing: &'a Pairing,
    sums: &'a BTreeMap<BundleId, [ValueSums; 2]>,
    /// The old files are still there.
    is_readable: bool,
}

/// Bundles, with the most that they can have.
type Bounds = Vec<(BundleSet, Likeness)>;

impl<A: Buckets + Clone + Send + 'static> Group<'_, A> {
    /// Where both have as many rows in each block.
    async fn of_equal(&self) -> anyhow::Result<Bounds> {
        let Pairing { same, changed, lost, .. } = self.pairing;
        let lacking = self.lacking_values().await?;
        let mut other =
            if lost.is_empty() { self.shuffled().await?.union(&lacking) } else { self.all() };
        // A column's sum differs too where the new export only fills nulls.
        for name in changed {
            let open = self.those(|it, [had, _]| had.0[name].values != 0 && !other.contains(it));
            let columns = self.old_columns(once(name).chain(same.iter().map(|it| &it[0])));
            other = other.union(&self.lacking_rows((columns, true), open).await?);
        }
        Ok(vec![
            (lacking, Likeness::Differs),
            (other, Likeness::Corrected),
            (self.all(), self.pairing.at_best()),
        ])
    }

    async fn of_fuller(&self) -> anyhow::Result<Bounds> {
        let Pairing { same, changed, lost, stamps, .. } = self.pairing;
        let all =
            value_columns(self.old).filter(|it| !stamps.contains(&it.name)).cloned().collect_vec();
        let read = self.old_columns(same.iter().map(|it| &it[0]).chain(changed).chain(lost));
        let may_have_filled = read.len() == 1;
        let (mut found, mut left) = (Vec::new(), self.all());
        for (columns, otherwise) in [(all, Likeness::WhereRead), (read, Likeness::Corrected)] {
            let may_fill = columns.len() == 1;
            left = self.lacking_rows((columns, may_fill), left).await?;
            found.push((left.clone(), otherwise));
        }
        let left = if may_have_filled { self.all() } else { left };
        if !left.is_empty() {
            found.push((self.lacking_values().await?.intersection(&left), Likeness::Differs));
        }
        Ok(found)
    }

    async fn lacking_rows(
        &self,
        columns: (Vec<SourceColumn>, bool),
        among: BundleSet,
    ) -> anyhow::Result<BundleSet> {
        if !self.is_readable {
            return Ok(among);
        }
        rows::lacking(self.access, [self.old, self.new], columns, &among).await
    }

    /// Those in which nulls or placeholders may stand for the old export's values.
    async fn lacking_values(&self) -> anyhow::Result<BundleSet> {
        let Pairing { changed, lost, added, .. } = self.pairing;
        // Any further column may be a lost one under a new name.
        let mut found = self.those(|_, [had, has]| {
            let is_full =
                |new: &String| lost.iter().any(|old| has.0[new].gains_no_blanks(had.0[old]));
            !lost.is_empty() && !added.iter().all(is_full)
        });
        for name in changed {
            let news = blanks::count(self.access, self.new, name).await?;
            let olds = match self.is_readable {
                true => blanks::count(self.access, self.old, name).await?,
                false => BTreeMap::new(),
            };
            found =
                found.union(&self.those(|it, [had, has]| match (olds.get(&it), news.get(&it)) {
                    (Some(old), Some(new)) => blanks::may_lack_values(old, new),
                    (None, Some(new)) if had.0[name].values == 0 => blanks::may_lack_values(
                        &new.iter().map(|it| it.as_nulls()).collect_vec(),
                        new,
                    ),
                    _ => !has.0[name].gains_no_blanks(had.0[name]),
                }));
        }
        Ok(found)
    }

    /// Those in which equal columns are not shown to have their values in the same rows.
    async fn shuffled(&self) -> anyhow::Result<BundleSet> {
        let Pairing { same, may_be_shuffled: true, .. } = self.pairing else {
            return Ok(BundleSet::default());
        };
        let names = |side: usize| same.iter().map(|it| it[side].clone()).collect_vec();
        let sum = |side: usize, key: Vec<String>| {
            let mut excerpt = [self.old, self.new][side].clone();
            let read = [names(side), key.clone(), vec![excerpt.block_column.clone()]].concat();
            excerpt.columns.retain(|it| read.contains(&it.name));
            sums::with_key(self.access, excerpt, key)
        };
        let differ = |had: Option<&ValueSums>, has: Option<ValueSums>| {
            had.zip(has).is_none_or(|(had, has)| {
                same.iter().any(|[old, new]| had.0[old].in_rows != has.0[new].in_rows)
            })
        };
        if self.is_readable {
            let (had, has) = (sum(0, names(0)).await?, sum(1, names(1)).await?);
            return Ok(self.those(|it, _| differ(had.of(it).as_ref(), has.of(it))));
        }
        let has = sum(1, self.old_key()).await?;
        let cells = blanks::count(self.access, self.new, &same[0][1]).await?;
        let has_choice = |it| cells.get(&it).into_iter().flatten().any(|it| it.rows() > 1);
        Ok(self.those(|it, [had, _]| has_choice(it) && differ(Some(had), has.of(it))))
    }

    /// The new export's columns that have the values of the key with which the old one was summed.
    fn old_key(&self) -> Vec<String> {
        let [had, has] = [0, 1].map(|side| {
            self.sums
                .values()
                .map(|it| it[side].clone())
                .fold(ValueSums::default(), ValueSums::plus)
        });
        let kept = had.0.keys().filter_map(|name| {
            let new = find(&self.new.columns, has.successor(&had, name)?)?;
            Some(SourceColumn { name: name.clone(), ..new.clone() })
        });
        sums::key(&kept.collect_vec())
            .iter()
            .filter_map(|it| has.successor(&had, it))
            .cloned()
            .collect()
    }

    async fn holed(&self) -> anyhow::Result<BundleSet> {
        let mut found = Vec::new();
        for name in &self.pairing.added_with_blanks {
            let cells = blanks::count(self.access, self.new, name).await?;
            found.extend(cells.into_iter().filter(|it| blanks::has_hole(&it.1)).map(|it| it.0));
        }
        Ok(found.into_iter().collect())
    }

    fn old_columns<'a>(&self, names: impl Iterator<Item = &'a String>) -> Vec<SourceColumn> {
        names.filter_map(|it| find(&self.old.columns, it)).cloned().collect()
    }

    fn those(&self, holds: impl Fn(BundleId, &[ValueSums; 2]) -> bool) -> BundleSet {
        self.sums.iter().filter(|it| holds(*it.0, it.1)).map(|it| *it.0).collect()
    }

    fn all(&self) -> BundleSet {
        self.those(|_, _| true)
    }
}
