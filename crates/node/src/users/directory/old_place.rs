//! The one object in which formats 1 and 2 kept the tokens. It stands until the register has an entry.
//!
//! Those releases left no trace of a revocation. So a catalog takes a census of the tokens that they
//! handed on, and an earlier backup of theirs loses all others.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use object_store::path::Path;
use object_store::{Error, GetOptions, Result, UpdateVersion};
use rebundle_model::{Problem, UnixMillis};
use tokio::time::timeout;

use super::{Directory, STORE_TIMEOUT, Stored, creations, id, unavailable};
use crate::users::traces::{CENSUS, REVOKED, trace};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Census {
    serial: u64,
    taken: u64,
    /// One that has fewer tokens is not all recorded yet.
    tokens: usize,
}

impl Census {
    fn name(&self, id: &str) -> String {
        format!("{}-{}-{}-{id}", self.serial, self.taken, self.tokens)
    }

    fn parse(name: &str) -> Option<(Self, String)> {
        let [serial, taken, tokens, id] = *Vec::from_iter(name.split('-')) else { return None };
        let (serial, taken) = (serial.parse().ok()?, taken.parse().ok()?);
        Some((Self { serial, taken, tokens: tokens.parse().ok()? }, id.to_owned()))
    }
}

impl Directory {
    fn old_place(&self) -> Path {
        self.folder.clone().join("tokens.json")
    }

    pub(super) async fn old_object(&self) -> Result<(Bytes, UpdateVersion)> {
        let found = rebundle_s3::get(&*self.store, &self.old_place(), GetOptions::new()).await?;
        let (e_tag, version) = (found.meta.e_tag.clone(), found.meta.version.clone());
        Ok((found.bytes().await?, UpdateVersion { e_tag, version }))
    }

    /// None in a cluster that never had the object.
    async fn old_tokens(&self) -> anyhow::Result<Option<Stored>> {
        match self.old_object().await {
            Ok((bytes, _)) => Ok(Some(serde_json::from_slice(&bytes)?)),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Whether they have no other place yet. A catalog of those formats may then be at work.
    pub async fn is_in_the_old_place(&self) -> Result<bool, Problem> {
        Ok(self.read().await?.seen.value.is_none())
    }

    /// Call it before the format is raised past theirs. Until then the object counts, though `up`
    /// of 0.3.0 or 0.4.0 may have begun the register for a token of its own.
    pub async fn catch_up_with_the_old_place(&self) -> Result<(), Problem> {
        if self.is_in_the_old_place().await? {
            return Ok(());
        }
        let Some(old) = self.old_tokens().await.map_err(unavailable)? else { return Ok(()) };
        let mut left = old.clone();
        self.hold_against_censuses(&mut left).await.map_err(|error| unavailable(error.into()))?;
        self.update(|Stored { accounts, .. }| {
            accounts.retain(|_, it| {
                it.user().is_none()
                    && creations(&old.accounts, &it.caller).all(|old| old < it.created)
            });
            accounts.extend(left.accounts.clone());
            Ok(())
        })
        .await
    }

    /// For a catalog that has taken over. One that fails leaves it to the next.
    pub async fn take_census(&self) {
        let take = async {
            let Some(old) = self.old_tokens().await? else { return Ok(()) };
            // Two backups may give one serial to different tokens.
            let revoked = self.traces.names(REVOKED).await?;
            let live =
                &old.accounts.keys().map(|hash| id(hash).to_owned()).collect::<BTreeSet<_>>()
                    - &revoked;
            let is_the_same = |(census, ids): (&Census, &BTreeSet<String>)| {
                census.serial == old.serial && ids - &revoked == live
            };
            if !self.censuses().await?.iter().any(is_the_same) {
                let (taken, tokens) = (crate::now().wall.0, old.accounts.len());
                let census = Census { serial: old.serial, taken, tokens };
                let traces = old.accounts.keys().map(|hash| trace(CENSUS, &census.name(id(hash))));
                let _or_else_later = self.traces.add(traces.collect()).await;
            }
            Ok(())
        };
        let taken: Result<anyhow::Result<()>, _> = timeout(STORE_TIMEOUT, take).await;
        if let Err(error) = taken.unwrap_or_else(|late| Err(late.into())) {
            tracing::warn!(%error, "cannot record which tokens an earlier release left");
        }
    }

    async fn censuses(&self) -> Result<BTreeMap<Census, BTreeSet<String>>> {
        let mut all = BTreeMap::<_, BTreeSet<_>>::new();
        for (census, id) in
            self.traces.names(CENSUS).await?.iter().filter_map(|it| Census::parse(it))
        {
            all.entry(census).or_default().insert(id);
        }
        all.retain(|census, ids| ids.len() == census.tokens);
        Ok(all)
    }

    /// Rids tokens from the old place of those that a later census lacks.
    pub(super) async fn hold_against_censuses(&self, old: &mut Stored) -> Result<()> {
        for (census, ids) in self.censuses().await? {
            old.accounts.retain(|hash, account| {
                let added_by = old.changed.get(&account.caller.name()).unwrap_or(&old.serial);
                // The older release may have been started on this backup since, and have made more.
                let is_newer =
                    *added_by > census.serial || account.created > UnixMillis(census.taken);
                is_newer || ids.contains(id(hash))
            });
        }
        Ok(())
    }
}
