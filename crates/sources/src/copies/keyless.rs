//! Refuses doubles among rows that no key tells apart.
//!
//! Their values cannot prove that they are different rows, so only the parts of one export may share
//! a block. Comparing the values refuses some of those too.

use std::collections::HashMap;

use itertools::Itertools;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockSet, Problem};

use super::stretch::Stretch;
use super::tallies::{NO_KEY, Row};
use super::{Comparison, Earlier};
use crate::identity::have_same_checksums;
use crate::passes::Entries;
use crate::shards::exports;
use crate::{File, outline};

impl Comparison<'_> {
    /// Refuses two exports that have rows of one block, unless the `key`, which several rows may
    /// share, shows that they have different transactions or logs of it.
    pub(super) async fn refuse_other_exports(
        &self,
        blocks: &BlockSet,
        key: &[SourceColumn],
        earlier: Earlier<'_>,
    ) -> anyhow::Result<()> {
        let places = exports::places(&self.files).await?;
        let before = earlier.files.iter().into_group_map_by(|file| outline(file));
        let is_earlier = |file: &&File| {
            let file = &file.input.file;
            let is_it = |it: &&SourceFile| have_same_checksums(it, file);
            before.get(&outline(file)).is_some_and(|alike| alike.iter().any(is_it))
        };
        let is_earlier = self.files.iter().map(is_earlier).collect_vec();
        let may_share = |a: usize, b: usize| match (is_earlier[a], is_earlier[b]) {
            (true, true) => true,
            (true, false) | (false, true) if earlier.is_appended_to => false,
            _ => places[a].is_with(&places[b]),
        };
        // Each file is compared with the first of all and of its partition, which are new if any is.
        let strangers = |rows: &[&Row]| {
            let files = rows.iter().map(|row| row.file as usize);
            let files = files.sorted_by_key(|file| is_earlier[*file]).collect_vec();
            let mut firsts = HashMap::new();
            files.iter().find_map(|&file| {
                let first = *firsts.entry(&places[file].partition).or_insert(file);
                let other = [files[0], first].into_iter().find(|it| !may_share(*it, file))?;
                Some([other.min(file), other.max(file)])
            })
        };
        let judge = |entries: &Entries<Row, u32>| {
            for (block, rows) in &entries.keys().chunk_by(|(block, _)| *block) {
                let rows = rows.map(|(_, row)| row).sorted_by_key(|row| row.content).collect_vec();
                for chain in rows.chunk_by(|a, b| a.content == b.content) {
                    // A null may stand for any key.
                    let alike = chain.chunk_by(|a, b| a.key == b.key || chain[0].key == NO_KEY);
                    if let Some(pair) = alike.filter(|rows| rows.len() > 1).find_map(strangers) {
                        return Err(refusal(pair.map(|it| &*self.files[it].name), block));
                    }
                }
            }
            Ok(())
        };
        let chain = self.without_nulls(blocks, self.chain()).await?;
        self.tally(blocks, (key, &chain), judge).await
    }

    /// Refuses a file if others have half of its rows, in the blocks that others have rows of.
    /// Also refuses a [`Stretch`] in which two unsorted exports meet. Shards of a table without a
    /// key have some equal rows by chance.
    pub(super) async fn refuse_rows(&self, blocks: &BlockSet) -> anyhow::Result<()> {
        let mut tallies = vec![(0_u64, 0_u64, None); self.files.len()];
        let mut stretch = Stretch::default();
        let as_copies = |(a, b, block)| self.refusal(a, b, "rows", block);
        let count = |block, rows: &[(Row, u32)]| {
            // A file that has all of its rows twice is a copy all the same.
            let counts = rows.iter().map(|(row, count)| (row.file, *count)).into_group_map();
            if counts.len() == 1 {
                return stretch.end().map_err(as_copies);
            }
            let least = counts.into_iter().map(|(file, counts)| match counts[..] {
                [_] => (file, 1),
                _ => (file, counts.into_iter().min().unwrap_or(1)),
            });
            let least: HashMap<_, _> = least.collect();
            let are_twins = |(a, m): &(Row, u32), (b, n): &(Row, u32)| {
                let [m, n, p, q] = [*m, *n, least[&a.file], least[&b.file]].map(u64::from);
                self.are_rivals(a.file, b.file) && (m == n || m * q == n * p)
            };
            let (mut is_copied, mut distinct, mut pair) = (true, 0, None);
            for equal in rows.chunk_by(|a, b| a.0.content == b.0.content) {
                let mut have_twins = true;
                for row in equal {
                    let (twins, rows, example) = &mut tallies[row.0.file as usize];
                    *rows += 1;
                    let twin = equal.iter().find(|other| are_twins(row, other));
                    have_twins &= twin.is_some();
                    if let Some((other, _)) = twin {
                        *twins += 1;
                        example.get_or_insert((row.0.file, other.file, block));
                    }
                }
                // Each export deals a row that repeats to its shards in its own way.
                let counts = || equal.iter().map(|(_, count)| u64::from(*count));
                let total: u64 = counts().sum();
                let halves = total.is_multiple_of(2) && counts().all(|count| 2 * count <= total);
                let mut files = equal.iter().map(|(row, _)| row.file).tuple_windows();
                pair = files.find(|(a, b)| self.are_rivals(*a, *b));
                is_copied &= pair.is_some() && (have_twins || halves);
                distinct += 1;
            }
            let bounds = least.keys().map(|file| self.files[*file as usize].input.file.blocks);
            match pair.filter(|_| is_copied) {
                Some((a, b)) => stretch.add((a, b, block), distinct, bounds).map_err(as_copies),
                None => stretch.end().map_err(as_copies),
            }
        };
        self.each_key(blocks, (&[], &self.without_stamps(blocks).await?), count).await?;
        stretch.end().map_err(as_copies)?;
        let mut copies = tallies.into_iter().filter(|(twins, rows, _)| 2 * twins >= *rows);
        match copies.find_map(|(.., example)| example) {
            Some(example) => Err(as_copies(example).into()),
            None => Ok(()),
        }
    }
}

fn refusal([a, b]: [&str; 2], block: u64) -> Problem {
    Problem::invalid(format!(
        "{a} and {b} both have rows of block {block}, and may be two copies: they are not parts of \
         one export, and no column such as `log_index` tells their rows apart"
    ))
    .hint(
        "export them with such a column, or so that they share no block. Import the numbered parts \
         of one export together, without `--append`. If they hold different rows, pass \
         `--allow-duplicates`; nothing was imported",
    )
}
