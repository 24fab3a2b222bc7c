//! Finds the exports that show that they are whole.

use std::collections::HashSet;

use itertools::Itertools;

use super::parts::{Part, Writer};
use super::{exports, folder, folders_of, manifests};
use crate::File;

/// Marks the new `files` that a manifest lists, or whose names count their parts, if all the others
/// are among them or the `empty` ones. What counts one partition does not show that others are there.
pub async fn mark_counted(files: &mut [File], empty: &[File]) -> anyhow::Result<()> {
    let all = files.iter().chain(empty).collect_vec();
    let names: HashSet<_> = all.iter().map(|file| &*file.name).collect();
    let mut counted = HashSet::new();
    for folder in folders_of(&all).await? {
        if exports::is_in_a_partition(&folder.path) {
            continue;
        }
        for (_, listed) in manifests::read(&folder).await? {
            let listed = listed.iter().map(|name| format!("{}{name}", folder.path)).collect_vec();
            if listed.iter().all(|name| names.contains(&**name)) {
                counted.extend(listed);
            }
        }
    }
    let parts = names.iter().filter_map(|path| {
        let (folder, name) = folder::split(path);
        let part = Part::parse(name).filter(|_| !exports::is_in_a_partition(folder))?;
        let Writer::Counted(total) = part.writer else { return None };
        Some(((folder, part.series, total), (part.number, *path)))
    });
    for ((.., total), parts) in parts.into_group_map() {
        if parts.iter().unique_by(|(number, _)| number).count() as u64 == total {
            counted.extend(parts.into_iter().map(|(_, path)| path.to_owned()));
        }
    }
    for file in files.iter_mut().filter(|file| file.schema.is_some()) {
        file.input.file.origin.is_counted |= counted.contains(&file.name);
    }
    Ok(())
}
