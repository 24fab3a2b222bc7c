//! Bounds the threads with which requests read a node's state.
//!
//! A request is [served](Line::serve) in a line, where each of its reads then waits for a place. So no
//! handler can forget the bound. The node's own work, such as a commit, is in no line and never waits.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use rebundle_model::{Problem, UserName};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::FairSemaphore;

/// The further threads that the reads of one line share. Each waits for a dozen reads of a table, one
/// after another.
const HELPERS: usize = 63;

tokio::task_local! {
    static ASKER: (Arc<Line>, UserName);
}

pub struct Line {
    places: Places,
    helpers: Arc<Semaphore>,
}

enum Places {
    ByUser(FairSemaphore),
    InOrder(Arc<Semaphore>),
}

impl Line {
    /// `what` it is for follows "requests for".
    pub fn for_users(what: &'static str, places: u32, share: u32) -> Arc<Self> {
        Self::new(Places::ByUser(FairSemaphore::new(what, places, share)))
    }

    /// For a node that bounds its own requests, none of which is ever refused.
    pub fn for_a_node(places: usize) -> Arc<Self> {
        Self::new(Places::InOrder(Arc::new(Semaphore::new(places))))
    }

    fn new(places: Places) -> Arc<Self> {
        Arc::new(Self { places, helpers: Arc::new(Semaphore::new(HELPERS)) })
    }

    pub async fn serve<T>(self: Arc<Self>, user: UserName, request: impl Future<Output = T>) -> T {
        ASKER.scope((self, user), request).await
    }

    async fn place(&self, user: &UserName) -> Result<Box<dyn Send>, Problem> {
        Ok(match &self.places {
            Places::ByUser(places) => Box::new(places.acquire(user, 1).await?),
            Places::InOrder(places) => {
                Box::new(places.clone().acquire_owned().await.expect("it never closes"))
            }
        })
    }
}

/// A read that has its place.
pub struct Reader {
    helpers: Arc<Semaphore>,
    asker_has_gone: CancellationToken,
}

/// One of the node's own.
impl Default for Reader {
    fn default() -> Self {
        let helpers = Arc::new(Semaphore::new(HELPERS));
        Self { helpers, asker_has_gone: CancellationToken::new() }
    }
}

/// Calls `read` on a thread that may block. It keeps its place until it returns, even if this is dropped.
pub async fn in_turn<T: Send + 'static>(
    read: impl FnOnce(&Reader) -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let (mut reader, mut place) = (Reader::default(), None);
    if let Ok((line, user)) = ASKER.try_with(Clone::clone) {
        (place, reader.helpers) = (Some(line.place(&user).await?), line.helpers.clone());
    }
    let _waiting = reader.asker_has_gone.clone().drop_guard();
    let answer = tokio::task::spawn_blocking(move || {
        let _place = place;
        read(&reader)
    });
    answer.await.map_err(|it| Problem::unavailable(format!("the state could not be read: {it}")))?
}

impl Reader {
    /// A long read asks this between its steps.
    pub fn require_asker(&self) -> Result<(), Problem> {
        if self.asker_has_gone.is_cancelled() {
            return Err(Problem::unavailable("nobody waits for this answer"));
        }
        Ok(())
    }

    /// Calls `read` for each number below `count`, on this thread and on the helpers that are free.
    pub fn fan_out(&self, count: usize, read: impl Fn(usize) + Sync) {
        let (runtime, next) = (Handle::current(), AtomicUsize::new(0));
        let work = || {
            let _entered = runtime.enter();
            let numbers = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            numbers.take_while(|it| *it < count).for_each(&read);
        };
        thread::scope(|scope| {
            for helper in (1..count).map_while(|_| self.helpers.try_acquire().ok()) {
                // If no thread can be had, the others do its part.
                drop(thread::Builder::new().spawn_scoped(scope, move || {
                    let _helper = helper;
                    work();
                }));
            }
            work();
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::sync::mpsc;

    use super::*;

    fn ask<T: Send + 'static>(
        line: &Arc<Line>,
        user: &str,
        read: impl FnOnce(&Reader) -> Result<T, Problem> + Send + 'static,
    ) -> std::pin::Pin<Box<impl Future<Output = Result<T, Problem>>>> {
        Box::pin(line.clone().serve(user.parse().unwrap(), in_turn(read)))
    }

    fn until_left(reader: &Reader) -> Result<(), Problem> {
        loop {
            reader.require_asker()?;
            thread::yield_now();
        }
    }

    #[tokio::test]
    async fn a_read_waits_for_its_users_share_and_ends_with_its_asker() {
        let line = Line::for_users("x", 2, 1);
        let mut endless = ask(&line, "ada", until_left);
        assert!((&mut endless).now_or_never().is_none());
        let has_begun = CancellationToken::new();
        let begin = has_begun.clone();
        let mut next = ask(&line, "ada", move |_| {
            begin.cancel();
            Ok(())
        });
        assert!((&mut next).now_or_never().is_none());

        ask(&line, "bo", |_| Ok(())).await.unwrap();
        in_turn(|_| Ok(())).await.unwrap();
        assert!(!has_begun.is_cancelled());
        drop(endless);
        next.await.unwrap();
    }

    #[tokio::test]
    async fn the_reads_of_a_line_share_its_helpers() {
        let (line, (begun, mut threads)) = (Line::for_a_node(2), mpsc::unbounded_channel());
        let mut wide = ask(&line, "scheduler", move |reader| {
            reader.fan_out(1000, |_| {
                let _ = begun.send(());
                Handle::current().block_on(reader.asker_has_gone.cancelled());
            });
            Ok(())
        });
        assert!((&mut wide).now_or_never().is_none());
        for _ in 0..=HELPERS {
            threads.recv().await.unwrap();
        }
        let alone = ask(&line, "scheduler", |reader| {
            let (own, done) = (thread::current().id(), AtomicUsize::new(0));
            reader.fan_out(1000, |_| {
                done.fetch_add(usize::from(thread::current().id() == own), Ordering::Relaxed);
            });
            Ok(done.into_inner())
        });
        assert_eq!(alone.await.unwrap(), 1000);
    }
}
