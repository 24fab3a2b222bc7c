//! Passes over the files that a source already has, unless its copy of one is lost or damaged.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use rebundle_columnar::Input;
use rebundle_model::layout::UploadKey;
use rebundle_model::{Problem, ProblemKind};

use super::Found;
use crate::names::{self, Named};
use crate::steps::{Progress, for_each_file};
use crate::stores::Content;
use crate::{File, Survey};

/// The files to add, and those `listed` ones of which none of them takes the place. The `survey` learns
/// the new name of a file that is passed over: a sparse source's longer export may have the same bytes.
pub async fn only_new(
    mut found: Vec<Found>,
    mut listed: Vec<Input>,
    survey: &Survey,
    progress: &dyn Progress,
) -> anyhow::Result<(Vec<Found>, Vec<Input>)> {
    let in_place = listed
        .iter()
        .map(|Input { file, .. }| (Some(&*file.bucket), &*file.key, Some(&*file.etag)));
    let in_place: HashSet<_> = in_place.collect();
    found.retain(|Found { bucket, meta, .. }| {
        !in_place.contains(&(bucket.as_deref(), meta.location.as_ref(), meta.e_tag.as_deref()))
    });
    let uploads = listed.iter().filter_map(|input| {
        Some((input.file.bytes, (UploadKey::parse(&input.file.key)?, input.clone())))
    });
    let uploads_by_size = Arc::new(uploads.into_group_map());
    let new = for_each_file("hashing", found, progress, |file| {
        let (uploads_by_size, survey) = (uploads_by_size.clone(), survey.clone());
        async move {
            let Found { bucket, store, meta, .. } = &file;
            let (key, etag) = (meta.location.as_ref(), meta.e_tag.as_deref());
            let Some(uploads) = uploads_by_size.get(&meta.size).filter(|_| bucket.is_none()) else {
                let place = bucket.clone().map(|bucket| (bucket, key.to_owned()));
                return Ok(Some((file, place)));
            };
            let digest = Content::read(store, key, etag, |_| Ok(())).await?.hash.digest128();
            match uploads.iter().find(|(it, _)| it.is_for(digest)) {
                Some((_, upload)) if is_intact(upload, digest).await? => {
                    renamed(&file.name, upload).into_iter().for_each(|it| survey.add_empty(it));
                    Ok(None)
                }
                Some((_, it)) => {
                    Ok(Some((file, Some((it.file.bucket.clone(), it.file.key.clone())))))
                }
                None => Ok(Some((file, None))),
            }
        }
    });
    let (new, replaced): (Vec<_>, HashSet<_>) = new.await?.into_iter().flatten().unzip();
    listed.retain(|it| !replaced.contains(&Some((it.file.bucket.clone(), it.file.key.clone()))));
    Ok((new, listed))
}

/// A `name` that holds the rows of a `listed` file, and gives other blocks than its own did.
fn renamed<'a>(name: &'a str, listed: &Input) -> Option<Named<'a>> {
    let (named, rows) = (names::parse(name)?, listed.file.blocks);
    let before = names::parse(&File::kept(listed.clone()).name).map(|it| it.blocks);
    let holds_rows = named.blocks.start <= rows.start && rows.end <= named.blocks.end;
    Some(named).filter(|it| holds_rows && before != Some(it.blocks))
}

async fn is_intact(Input { store, file }: &Input, digest: u128) -> anyhow::Result<bool> {
    let is_gone = |problem: &Problem| problem.kind == ProblemKind::Conflict;
    match Content::read(store, &file.key, Some(&file.etag), |_| Ok(())).await {
        Ok(content) => Ok(content.hash.digest128() == digest),
        Err(error) if error.downcast_ref().is_some_and(is_gone) => Ok(false),
        Err(error) => Err(error),
    }
}
