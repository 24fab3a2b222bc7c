//! Going through many files, several at a time.

use tokio::sync::Semaphore;

/// Enough to hide a remote store's latency.
pub const FILES_AT_ONCE: usize = 32;

/// Each scan takes tens of megabytes and a core.
pub(crate) static SCANS: Semaphore = Semaphore::const_new(8);

/// Hears how far a long command has come.
pub trait Progress: Sync {
    /// A step begins, such as "uploading", with this many files to go through.
    fn begin(&self, step: &'static str, files: usize);
    fn file_done(&self);
}

impl Progress for () {
    fn begin(&self, _: &'static str, _: usize) {}
    fn file_done(&self) {}
}

/// [`concurrently`], for work that decodes files, of which the whole process does few at once.
pub(crate) async fn scanning<T, U, F>(
    items: Vec<T>,
    after_each: impl Fn(),
    work: impl Fn(T) -> F,
) -> anyhow::Result<Vec<U>>
where
    F: Future<Output = anyhow::Result<U>> + Send + 'static,
    U: Send + 'static,
{
    let in_turn = |item| {
        let work = work(item);
        async {
            let _turn = SCANS.acquire().await?;
            work.await
        }
    };
    concurrently(items, after_each, in_turn).await
}

/// [`concurrently`], as one step of a command.
pub async fn for_each_file<T, U, F>(
    step: &'static str,
    items: Vec<T>,
    progress: &dyn Progress,
    work: impl Fn(T) -> F,
) -> anyhow::Result<Vec<U>>
where
    F: Future<Output = anyhow::Result<U>> + Send + 'static,
    U: Send + 'static,
{
    progress.begin(step, items.len());
    concurrently(items, || progress.file_done(), work).await
}

/// Runs `work` on every item, on all cores, and keeps their order. The first error stops the rest.
pub async fn concurrently<T, U, F>(
    items: Vec<T>,
    after_each: impl Fn(),
    work: impl Fn(T) -> F,
) -> anyhow::Result<Vec<U>>
where
    F: Future<Output = anyhow::Result<U>> + Send + 'static,
    U: Send + 'static,
{
    let mut done = Vec::with_capacity(items.len());
    let mut items = items.into_iter().enumerate();
    let mut running = tokio::task::JoinSet::new();
    loop {
        for (place, item) in items.by_ref().take(FILES_AT_ONCE - running.len()) {
            let work = work(item);
            running.spawn(async move { work.await.map(|result| (place, result)) });
        }
        let Some(finished) = running.join_next().await else { break };
        match finished? {
            Ok(result) => done.push(result),
            Err(error) => {
                // Callers clean up next, so no task may still be creating a file.
                running.shutdown().await;
                return Err(error);
            }
        }
        after_each();
    }
    done.sort_unstable_by_key(|(place, _)| *place);
    Ok(done.into_iter().map(|(_, result)| result).collect())
}
