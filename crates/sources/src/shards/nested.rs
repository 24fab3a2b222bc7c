//! Finds exports that give each shard a numbered folder, such as `shard=3/`.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::folder::{self, Folder};
use super::parts::{self, Part};
use super::{Group, Shard, is_unsorted};
use crate::names::is_hidden;
use crate::steps::concurrently;

/// By the name of each shard's folder: the folder, name and size of each file below it.
type Others = BTreeMap<String, Vec<(String, String, u64)>>;

/// Folders side by side whose names differ in a number, and whose rows span the same blocks.
pub struct Nest<'a> {
    pub parent: &'a str,
    series: (&'a str, &'a str),
    /// The new files below each, by its name.
    pub imported: BTreeMap<&'a str, Shard<'a>>,
    /// Those whose files are all kept, empty or left out.
    pub others: Others,
}

impl Nest<'_> {
    pub fn parts(&self) -> Vec<Part<'_>> {
        let names = self.imported.keys().copied().chain(self.others.keys().map(String::as_str));
        names.flat_map(Part::all).filter(|part| part.series == self.series).collect()
    }

    /// Whether the numbers count shards, as opposed to kinds of row, as in `type=2/`.
    pub fn is_of_shards(&self) -> bool {
        let is_bare_zero = |part: &Part| part.series.0.is_empty() && part.number == 0;
        self.parts().iter().any(|part| part.is_called_a_shard() || is_bare_zero(part))
    }

    /// Whether it is partitioned by a column's value, of which any may have no rows.
    pub fn is_by_value(&self) -> bool {
        self.series.0.contains('=') && !self.is_of_shards()
    }

    /// Whether the numbers count anything. Those of `erc20/` and `erc721/` do not.
    fn is_counted(&self) -> bool {
        let numbers: BTreeSet<_> = self.parts().iter().map(|part| part.number).collect();
        let from_the_start =
            numbers.first() <= Some(&1) && numbers.last() <= Some(&(2 * numbers.len() as u64));
        from_the_start || self.is_of_shards()
    }
}

pub async fn find<'a>(groups: &[Group<'a>]) -> anyhow::Result<Vec<Nest<'a>>> {
    let mut children = BTreeMap::<_, BTreeMap<_, Shard>>::new();
    for Group { path, files, .. } in groups {
        for (slash, _) in path.match_indices('/') {
            let (parent, name) = folder::split(&path[..slash]);
            children.entry(parent).or_default().entry(name).or_default().extend(files.values());
        }
    }
    let mut nests = Vec::new();
    for (parent, children) in children.into_iter().filter(|it| it.1.len() > 1).collect_vec() {
        let parts = children.keys().flat_map(|name| Part::all(name));
        let all = parts.filter(|part| !part.is_of_a_chain()).into_group_map_by(|part| part.series);
        for (series, parts) in all.into_iter().sorted_by_key(|it| it.0) {
            let imported = parts.iter().map(|part| (part.name, children[part.name].clone()));
            let imported: BTreeMap<_, _> = imported.collect();
            if !parts.iter().map(|part| part.number).all_equal()
                && is_unsorted(&imported.values().cloned().collect_vec())
            {
                nests.push(Nest { parent, series, imported, others: BTreeMap::new() });
            }
        }
    }
    for nest in &mut nests {
        nest.others = others(nest).await?;
    }
    nests.retain(Nest::is_counted);
    Ok(nests)
}

/// A folder that has nothing like the imported files is as good as missing.
async fn others(nest: &Nest<'_>) -> anyhow::Result<Others> {
    let Some(file) = nest.imported.values().flatten().next().filter(|it| !super::is_upload(it))
    else {
        return Ok(BTreeMap::new());
    };
    let list = |path: String| Folder::list(path, file.input.store.clone());
    let mut names = list(nest.parent.into()).await?.folders;
    names.retain(|name| {
        !nest.imported.contains_key(&**name)
            && Part::all(name).iter().any(|part| part.series == nest.series)
    });
    let extension = parts::extension(folder::split(&file.name).1);
    let mut others = BTreeMap::<_, Vec<_>>::new();
    let mut next = names.into_iter().map(|it| (format!("{}{it}/", nest.parent), it)).collect_vec();
    while !next.is_empty() {
        let (paths, names): (Vec<_>, Vec<_>) = std::mem::take(&mut next).into_iter().unzip();
        let listed = concurrently(paths, || (), list).await?;
        for (Folder { path, files, folders, .. }, name) in listed.into_iter().zip(names) {
            let below = folders.iter().filter(|it| !is_hidden(it));
            next.extend(below.map(|it| (format!("{path}{it}/"), name.clone())));
            for (file, bytes) in files {
                if !is_hidden(&file) && parts::extension(&file) == extension {
                    others.entry(name.clone()).or_default().push((path.clone(), file, bytes));
                }
            }
        }
    }
    Ok(others)
}
