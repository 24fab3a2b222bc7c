//! Passes over the files that a source already has, unless its copy of one is lost or damaged.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use rebundle_columnar::Input;
use rebundle_model::layout::UploadKey;
use rebundle_model::table::SourceFile;
use rebundle_model::{Problem, ProblemKind};

use super::Found;
use crate::names::{self, Named};
use crate::steps::{Progress, for_each_file};
use crate::stores::Content;
use crate::{File, Survey};

pub struct Sorted {
    pub new: Vec<Found>,
    /// Those that the source has, and of which no new one takes the place.
    pub kept: Vec<Input>,
    /// Those that are passed over, but come in an export that has yet to show that it is whole. Each has
    /// the key of the source's copy.
    pub again: Vec<(Found, String)>,
}

/// What becomes of one file.
enum Fate {
    /// With the bucket and key of the one that it replaces.
    New(Found, Option<(String, String)>),
    Known(Found, Box<Input>),
}

/// The `survey` learns the new name of a file that is passed over: a sparse source's longer export may
/// have the same bytes.
pub async fn only_new(
    mut found: Vec<Found>,
    mut listed: Vec<Input>,
    survey: &Survey,
    progress: &dyn Progress,
) -> anyhow::Result<Sorted> {
    let in_place = listed
        .iter()
        .map(|Input { file, .. }| (Some(&*file.bucket), &*file.key, Some(&*file.etag)));
    let in_place: HashSet<_> = in_place.collect();
    found.retain(|Found { bucket, meta, .. }| {
        !in_place.contains(&(bucket.as_deref(), meta.location.as_ref(), meta.e_tag.as_deref()))
    });
    let uploads =
        listed.iter().filter_map(|it| Some((UploadKey::parse(&it.file.key)?, it.clone())));
    let of_csv = uploads.clone().filter_map(|it| Some((it.1.file.origin.csv_digest.clone()?, it)));
    let uploads_by_csv: HashMap<_, _> = of_csv.collect();
    let uploads_by_size = Arc::new(uploads.into_group_map_by(|(_, it)| it.file.bytes));
    let fates = for_each_file("hashing", found, progress, |file| {
        let (uploads_by_size, survey) = (uploads_by_size.clone(), survey.clone());
        let converted = file.csv_digest.as_ref().and_then(|it| uploads_by_csv.get(it)).cloned();
        async move {
            let Found { bucket, store, meta, .. } = &file;
            let (key, etag) = (meta.location.as_ref(), meta.e_tag.as_deref());
            if let Some(bucket) = bucket.clone() {
                let place = (bucket, key.to_owned());
                return Ok(Fate::New(file, Some(place)));
            }
            let mut same = converted.as_ref();
            if let (None, Some(uploads)) = (same, uploads_by_size.get(&meta.size)) {
                let digest = Content::read(store, key, etag, |_| Ok(())).await?.hash.digest128();
                same = uploads.iter().find(|(it, _)| it.is_for(digest));
            }
            match same {
                Some((key, upload)) if is_intact(upload, key).await? => {
                    renamed(&file.name, upload).into_iter().for_each(|it| survey.add_empty(it));
                    Ok(Fate::Known(file, upload.clone().into()))
                }
                Some((_, it)) => {
                    Ok(Fate::New(file, Some((it.file.bucket.clone(), it.file.key.clone()))))
                }
                None => Ok(Fate::New(file, None)),
            }
        }
    });
    let (mut new, mut replaced, mut known) = (Vec::new(), HashSet::new(), Vec::new());
    for fate in fates.await? {
        match fate {
            Fate::New(file, place) => {
                new.push(file);
                replaced.insert(place);
            }
            Fate::Known(file, upload) => known.push((file, upload.file)),
        }
    }
    // Beside new files, an export under its old names may have been cleared away in part.
    known.retain(|(file, SourceFile { origin, .. })| {
        new.is_empty() && origin.is_counted
            || origin.name.as_ref().is_some_and(|it| !file.name.ends_with(it))
    });
    let again = known.into_iter().map(|(file, upload)| (file, upload.key)).collect();
    listed.retain(|it| !replaced.contains(&Some((it.file.bucket.clone(), it.file.key.clone()))));
    Ok(Sorted { new, kept: listed, again })
}

/// A source has a file's content once, so no option can add it again.
pub fn refuse_known_lookup(
    (new, again, kept): (&[Found], &[(Found, String)], &[Input]),
    allow_duplicates: bool,
) -> Result<(), Problem> {
    let name_of =
        |key: &str| kept.iter().find(|it| it.file.key == key)?.file.origin.name.as_deref();
    let is_renamed = |(file, key): &&(Found, String)| {
        name_of(key).is_some_and(|it| it.rsplit('/').next() != file.name.rsplit('/').next())
    };
    let message = match again.iter().find(is_renamed) {
        Some((file, _)) if allow_duplicates => {
            format!("the lookup has {} under another name", file.name)
        }
        _ if new.is_empty() && !allow_duplicates => "the lookup has these files already".into(),
        _ => return Ok(()),
    };
    Err(Problem::invalid(message).hint(
        "append only new rows. To have rows twice, put all rows in one file, and import that without `--append`",
    ))
}

/// A `name` that holds the rows of a `listed` file, and gives other blocks than its own did.
pub fn renamed<'a>(name: &'a str, listed: &Input) -> Option<Named<'a>> {
    let (named, rows) = (names::parse(name)?, listed.file.blocks);
    let before = names::parse(&File::kept(listed.clone()).name).map(|it| it.blocks);
    let holds_rows = named.blocks.start <= rows.start && rows.end <= named.blocks.end;
    Some(named).filter(|it| holds_rows && before != Some(it.blocks))
}

async fn is_intact(Input { store, file }: &Input, key: &UploadKey) -> anyhow::Result<bool> {
    let is_gone = |problem: &Problem| problem.kind == ProblemKind::Conflict;
    match Content::read(store, &file.key, Some(&file.etag), |_| Ok(())).await {
        Ok(content) => Ok(key.is_for(content.hash.digest128())),
        Err(error) if error.downcast_ref().is_some_and(is_gone) => Ok(false),
        Err(error) => Err(error),
    }
}
