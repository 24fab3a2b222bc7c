//! Empty objects that are stored in advance, so that a catalog can claim a full data bucket by deleting.
//!
//! A claim is four of them, picked at random, recorded in the state and then deleted. A state that lacks
//! the record of two missing ones is older, or another copy. Of two claims that race, the later to list
//! the folder sees the other. The nth claim is announced by the deletion of the nth knock, which a
//! catalog that is active answers with its own claim.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use rand::seq::IteratorRandom;
use rebundle_model::state::Change;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::anchor::{ANSWER_TIME, WATCH_EVERY, record};
use crate::checks::Bucket;
use crate::notes::names_in;
use crate::{Ended, State};

const FOLDER: &str = "anchor/catalog/reserve";
const USED_KEY: &str = "anchor/reserve";
/// How many takeovers the reserve lasts for.
const KNOCKS: usize = 16;
/// Enough that the last two claims that race are still unlikely to pick alike.
const LOTS: usize = 96;
const LOTS_PER_CLAIM: usize = 4;
/// One that is missing may have been lost by the store. Two claims that race differ in more.
const LOTS_THAT_SHOW: usize = 2;
const WRITES_AT_ONCE: usize = 32;

/// What this state's terms have used since the reserve was last whole. Without it there is none.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Used {
    claims: usize,
    lots: BTreeSet<String>,
}

#[derive(PartialEq, Eq)]
pub(crate) enum Claim {
    Won,
    /// Another state has the bucket.
    Lost,
    /// There is no reserve, or it is used up.
    Impossible,
}

pub(crate) struct Reserve<'a> {
    pub store: &'a dyn ObjectStore,
    pub bucket: Bucket<'a>,
    pub state: &'a State,
}

impl Reserve<'_> {
    /// For a state that the operator has accepted, whatever others have claimed.
    pub fn forget() -> Change {
        Change::delete(USED_KEY.into())
    }

    pub async fn is_claimed_by_another(&self) -> Result<bool, Ended> {
        let Some(used) = self.used().await? else { return Ok(false) };
        Ok(shows_another(&self.left().await?, &used))
    }

    /// Knocks, leaves an active catalog the time to answer, and claims the bucket.
    pub async fn take(&self) -> Result<Claim, Ended> {
        let Some(knock) = self.next_knock().await? else { return Ok(Claim::Impossible) };
        self.delete(&knock).await?;
        sleep(ANSWER_TIME).await;
        self.claim().await
    }

    pub async fn claim(&self) -> Result<Claim, Ended> {
        let (mut used, left) = (self.used().await?.unwrap_or_default(), self.left().await?);
        if shows_another(&left, &used) {
            return Ok(Claim::Lost);
        }
        let free = lots().filter(|it| left.contains(it) && !used.lots.contains(it));
        let picked = free.sample(&mut rand::rng(), LOTS_PER_CLAIM);
        used.claims += 1;
        used.lots.extend(picked.iter().cloned());
        self.state.commit(vec![Change::put(USED_KEY.into(), &used)]).await?;
        if picked.len() < LOTS_PER_CLAIM {
            return Ok(Claim::Impossible);
        }
        for lot in &picked {
            self.delete(lot).await?;
        }
        Ok(if shows_another(&self.left().await?, &used) { Claim::Lost } else { Claim::Won })
    }

    pub async fn until_a_knock(&self) -> Result<(), Ended> {
        let Some(knock) = self.next_knock().await? else { return std::future::pending().await };
        loop {
            sleep(WATCH_EVERY).await;
            // A store's machine may deny an object for a while after its restart.
            if matches!(self.store.head(&path(&knock)).await, Err(Error::NotFound { .. }))
                && !self.left().await?.contains(&knock)
            {
                return Ok(());
            }
        }
    }

    pub async fn is_unused(&self) -> Result<bool, Ended> {
        Ok(self.used().await? == Some(Used::default()))
    }

    /// Stores what is missing, unless another state has claimed the bucket. That erases this one's
    /// claims, so a mark or the register must stand for them. Follow it with [`Self::note_whole`].
    pub async fn refill(&self) -> Result<bool, Ended> {
        let left = self.left().await?;
        if self.used().await?.is_some_and(|used| shows_another(&left, &used)) {
            return Ok(false);
        }
        let missing = Vec::from_iter(knocks().chain(lots()).filter(|it| !left.contains(it)));
        let create = |name: String| async move {
            let path = path(&name);
            self.bucket.patiently(|| rebundle_s3::create(self.store, &path, "".into())).await
        };
        let created = stream::iter(missing).map(create).buffer_unordered(WRITES_AT_ONCE);
        created.try_collect::<Vec<_>>().await.map_err(Ended::Halted)?;
        Ok(true)
    }

    pub async fn note_whole(&self) -> Result<(), Ended> {
        if self.is_unused().await? {
            return Ok(());
        }
        self.state.commit(vec![Change::put(USED_KEY.into(), &Used::default())]).await
    }

    async fn used(&self) -> Result<Option<Used>, Ended> {
        record(self.state, USED_KEY).await
    }

    async fn next_knock(&self) -> Result<Option<String>, Ended> {
        Ok(self.used().await?.and_then(|used| knocks().nth(used.claims)))
    }

    async fn left(&self) -> Result<BTreeSet<String>, Ended> {
        let folder = FOLDER.into();
        self.bucket.patiently(|| names_in(self.store, &folder)).await.map_err(Ended::Halted)
    }

    async fn delete(&self, name: &str) -> Result<(), Ended> {
        let path = path(name);
        let delete = || async {
            match self.store.delete(&path).await {
                Err(Error::NotFound { .. }) => Ok(()),
                outcome => outcome,
            }
        };
        self.bucket.patiently(delete).await.map_err(Ended::Halted)
    }
}

/// A knock comes before any claim, and claims never use all. So neither an object that the store has
/// lost nor a bucket that was moved without the folder halts a catalog.
fn shows_another(left: &BTreeSet<String>, used: &Used) -> bool {
    !left.is_empty()
        && knocks().any(|it| !left.contains(&it))
        && lots().filter(|it| !left.contains(it) && !used.lots.contains(it)).count()
            >= LOTS_THAT_SHOW
}

fn knocks() -> impl Iterator<Item = String> {
    (0..KNOCKS).map(|number| format!("knock-{number:02}"))
}

fn lots() -> impl Iterator<Item = String> {
    (0..LOTS).map(|number| format!("lot-{number:02}"))
}

fn path(name: &str) -> Path {
    Path::from(FOLDER).join(name)
}
