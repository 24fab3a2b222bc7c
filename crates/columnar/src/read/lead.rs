//! Lets one scan take its bytes from the requests that another has made for the same files.

use std::ops::Range;
use std::pin::pin;

use futures::future::WeakShared;
use tokio::sync::watch;

use super::chunk::{Fetch, Requested};
use super::requests::holds;

/// The first requests of a scan. It keeps none of their bytes alive.
#[derive(Default)]
pub(super) struct Trail {
    /// The position up to which no more will be added.
    until: u64,
    requests: Vec<Request>,
}

struct Request {
    /// The position of its file's first row.
    file: u64,
    range: Range<u64>,
    fetch: WeakShared<Fetch>,
}

pub(super) enum Role {
    Alone,
    Leader(watch::Sender<Trail>),
    Follower(watch::Receiver<Trail>),
}

impl Role {
    /// A leader and its follower.
    pub fn pair() -> (Self, Self) {
        let (sender, receiver) = watch::channel(Trail::default());
        (Self::Leader(sender), Self::Follower(receiver))
    }

    /// Notes a leader's last requests for the rows before `until`.
    pub fn note(&self, file: u64, requested: &[Requested], until: u64) {
        let Self::Leader(trail) = self else { return };
        let weak = |it: &Requested| {
            Some(Request { file, range: it.range.clone(), fetch: it.fetch.downgrade()? })
        };
        trail.send_modify(|trail| {
            if trail.until < until {
                trail.until = until;
                trail.requests.extend(requested.iter().filter_map(weak));
            }
        });
    }

    /// Ends the trail, so that the follower waits for it no more.
    pub fn release(&self) {
        self.note(0, &[], u64::MAX);
    }

    /// A leader's memory may come back only once its follower has been read to the end.
    pub async fn wait_for_memory<T>(&self, memory: impl Future<Output = T>) -> T {
        let mut memory = pin!(memory);
        if let std::task::Poll::Ready(held) = futures::poll!(&mut memory) {
            return held;
        }
        self.release();
        memory.await
    }

    /// A follower's way to all that is `wanted` of the rows before `until`, if its leader has asked for that.
    pub async fn follow(
        &self,
        file: u64,
        wanted: &[Range<u64>],
        until: u64,
    ) -> Option<Vec<Requested>> {
        let Self::Follower(trail) = self else { return None };
        let mut trail = trail.clone();
        if !wanted.is_empty() {
            let _leader_may_have_ended = trail.wait_for(|it| it.until >= until).await.map(drop);
        }
        let trail = trail.borrow();
        let find = |wanted: &Range<u64>| {
            let has = |it: &&Request| it.file == file && holds(&it.range, wanted);
            let Request { range, fetch, .. } = trail.requests.iter().find(has)?;
            Some(Requested { range: range.clone(), fetch: fetch.upgrade()? })
        };
        wanted.iter().map(find).collect()
    }
}
