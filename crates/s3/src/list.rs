//! A listing that goes on from its last key when a later page does not come.
//!
//! From the third page on, MinIO answers from a listing that one of its machines saves in the background.
//! So a copy of such a request waits as long as the first, whichever machine gets it.

use std::collections::HashSet;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, Result};
use tokio::time::Instant;

use crate::ErrorKind;
use crate::stall::{LEAST_PATIENCE, listen_for};

/// A later page is waited for this many times as long as the first took.
const TIMES_THE_FIRST: u32 = 2;

type Objects<'a> = BoxStream<'a, Result<ObjectMeta>>;

/// As [`ObjectStore::list`].
pub fn list<'a>(store: &'a dyn ObjectStore, prefix: &'a Path) -> Objects<'a> {
    resuming(move |after| match after {
        None => store.list(Some(prefix)),
        Some(after) => store.list_with_offset(Some(prefix), after),
    })
}

/// The objects whose keys start with `prefix`, which need not end at a `/`.
pub fn list_starting_with(store: AmazonS3, prefix: String) -> Objects<'static> {
    resuming(move |after| {
        let first = PaginatedListOptions { offset: after.map(Path::to_string), ..<_>::default() };
        let read =
            async |(store, prefix, page): (AmazonS3, String, Option<PaginatedListOptions>)| {
                let Some(page) = page else { return Result::<_>::Ok(None) };
                let listed = store.list_paginated(Some(&prefix), page.clone()).await?;
                let next = |it| PaginatedListOptions { page_token: Some(it), ..page };
                let objects = stream::iter(listed.result.objects).map(Ok);
                Ok(Some((objects, (store, prefix, listed.page_token.map(next)))))
            };
        stream::try_unfold((store.clone(), prefix.clone(), Some(first)), read).try_flatten().boxed()
    })
}

/// `begin` lists from the start, or after a key.
fn resuming<'a>(begin: impl Fn(Option<&Path>) -> Objects<'static> + Send + 'a) -> Objects<'a> {
    let (objects, began) = (begin(None), Instant::now());
    let (patience, after, empty) = Default::default();
    let listing = Listing { begin: Box::new(begin), objects, began, patience, after, empty };
    stream::try_unfold(listing, async |mut it| Ok(it.next().await?.map(|found| (found, it))))
        .boxed()
}

type Begin<'a> = Box<dyn Fn(Option<&Path>) -> Objects<'static> + Send + 'a>;

struct Listing<'a> {
    begin: Begin<'a>,
    objects: Objects<'static>,
    began: Instant,
    /// None until `objects` has moved `after`, since to begin again would gain nothing.
    patience: Option<Duration>,
    /// The last object that has bytes. An empty one may mark a folder, and its path then lacks its key's slash.
    after: Path,
    /// The empty ones that were given since, which a new beginning lists again.
    empty: HashSet<Path>,
}

impl Listing<'_> {
    async fn next(&mut self) -> Result<Option<ObjectMeta>> {
        loop {
            let patience = self.patience;
            let found = tokio::select! {
                biased;
                found = self.objects.next() => Some(found.transpose()),
                () = listen_for(patience.unwrap_or_default()), if patience.is_some() => None,
            };
            let may_pass =
                |error: &_| patience.is_some() && ErrorKind::of(error) == ErrorKind::Transient;
            match found {
                Some(Ok(Some(object))) if object.size == 0 => {
                    if self.empty.insert(object.location.clone()) {
                        return Ok(Some(object));
                    }
                }
                Some(Ok(Some(object))) => {
                    let first = || (TIMES_THE_FIRST * self.began.elapsed()).max(LEAST_PATIENCE);
                    self.patience = patience.or_else(|| Some(first()));
                    (self.after, self.empty) = (object.location.clone(), HashSet::new());
                    return Ok(Some(object));
                }
                Some(Ok(None)) => return Ok(None),
                Some(Err(error)) if !may_pass(&error) => return Err(error),
                Some(Err(_)) | None => {
                    self.objects = (self.begin)(Some(&self.after));
                    (self.began, self.patience) = (Instant::now(), None);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use itertools::{Itertools, iproduct};
    use object_store::client::{HttpRequest, HttpResponse};
    use tokio::time::sleep;

    use super::*;
    use crate::mock;

    /// Those without bytes are marks of folders.
    const KEYS: [&str; 9] = ["t/a", "t/b", "t/b.x", "t/b/", "t/c", "t/d.x", "t/d/", "t/e/", "t/f"];

    /// Pages of two keys, of which only the first two of a listing come at once.
    async fn answer(request: HttpRequest, later_pages_take: Duration) -> HttpResponse {
        let query = url::form_urlencoded::parse(request.uri().query().unwrap().as_bytes());
        let query: HashMap<_, _> = query.into_owned().collect();
        let start =
            query.get("start-after").map_or(0, |it| KEYS.partition_point(|key| key <= &&**it));
        let page = query.get("continuation-token").map_or(0, |it| it.parse().unwrap());
        sleep(if page < 2 { Duration::ZERO } else { later_pages_take }).await;
        let rest = &KEYS[start + 2 * page..];
        let object = |key: &&str| {
            let (size, time) = (u8::from(!key.ends_with('/')), "2020-01-01T00:00:00Z");
            format!(
                "<Contents><Key>{key}</Key><Size>{size}</Size><LastModified>{time}</LastModified></Contents>"
            )
        };
        let mut text = rest.iter().take(2).map(object).join("");
        if rest.len() > 2 {
            text += &format!("<NextContinuationToken>{}</NextContinuationToken>", page + 1);
        }
        HttpResponse::new(format!("<ListBucketResult>{text}</ListBucketResult>").into())
    }

    #[tokio::test(start_paused = true)]
    async fn each_key_is_listed_once_though_later_pages_never_come() {
        for (seconds, is_folder) in iproduct!([0, 3600], [true, false]) {
            let store = mock::client(move |request| answer(request, Duration::from_secs(seconds)));
            let (prefix, began) = (Path::from("t"), Instant::now());
            let listing = match is_folder {
                true => list(&store, &prefix),
                false => list_starting_with(store.clone(), "t".into()),
            };
            let found = listing.map_ok(|it| (it.location.to_string(), it.size));
            let expected =
                KEYS.map(|it| (it.trim_end_matches('/').to_owned(), u64::from(!it.ends_with('/'))));
            assert_eq!(found.try_collect::<Vec<_>>().await.unwrap(), expected);
            assert!(began.elapsed() < Duration::from_secs(10));
        }
    }
}
