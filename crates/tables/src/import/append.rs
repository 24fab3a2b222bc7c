//! Passes over the files that a source already has, so that appending a folder again costs little.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use rebundle_model::layout::{Digest, UploadKey};
use rebundle_model::table::SourceFile;

use super::find::Found;
use super::upload::PLACES;
use crate::steps::{Progress, for_each_file};
use crate::stores::Content;

pub async fn only_new(
    mut found: Vec<Found>,
    listed: &[SourceFile],
    progress: &dyn Progress,
) -> anyhow::Result<Vec<Found>> {
    let in_place: HashSet<_> =
        listed.iter().map(|file| (Some(&*file.bucket), &*file.key, Some(&*file.etag))).collect();
    found.retain(|Found { bucket, meta, .. }| {
        !in_place.contains(&(bucket.as_deref(), meta.location.as_ref(), meta.e_tag.as_deref()))
    });
    let uploads =
        listed.iter().filter_map(|it| Some((it.bytes, UploadKey::parse(&it.key)?.digest)));
    let digests_by_size = Arc::new(uploads.into_group_map());
    let new = for_each_file("hashing", found, progress, |file| {
        let digests_by_size = digests_by_size.clone();
        async move {
            let Found { bucket, store, meta, .. } = &file;
            let Some(digests) = digests_by_size.get(&meta.size).filter(|_| bucket.is_none()) else {
                return Ok(Some(file));
            };
            let (key, etag) = (meta.location.as_ref(), meta.e_tag.as_deref());
            let content = Content::read(store, key, etag, |_| Ok(())).await?;
            let is_its_place = |it: &Digest| it.0.wrapping_sub(content.hash.digest128()) < PLACES;
            Ok((!digests.iter().any(is_its_place)).then_some(file))
        }
    });
    Ok(new.await?.into_iter().flatten().collect())
}
