//! One process's view of an in-memory store, with faults that a test can switch on.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::StreamExt;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    Attributes, CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult,
    MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions,
    PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use tokio::sync::watch;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Fault {
    #[default]
    None,
    /// Requests hang, except on paths that contain this.
    HangExcept(&'static str),
    Down,
    /// Reads work and writes fail.
    Full,
    /// Every third PUT is stored and answered with an error.
    LoseReplies,
    /// Every PUT is sent twice, as by a client that missed the first reply.
    Resend,
    /// Likewise, but only those that replace an object, as a lease's renewals do.
    ResendUpdates,
    /// The first creation of a path that contains this is cut off, and then one in about this many.
    /// It can be read for now. The client's second try is refused.
    HalfKeeps(&'static str, u64),
    /// The process dies in the PUT with this number. That half keeps a new object, and destroys an
    /// old one.
    KillsAt(u64),
    /// Likewise, after this many more PUTs of a path that contains this. Then every request hangs.
    KillsIn(&'static str, u64),
    /// Reads of a path that contains this get a 404, though it is listed.
    Denies(&'static str),
    /// The next PUT is answered 409 and stores nothing.
    ConflictOnce,
    /// Reading a table of the state gets a 404, though the table is there.
    HideTables,
    /// A table of the state arrives with wrong bytes.
    GarbleTables,
    IgnoreIfAbsent,
    IgnoreIfMatch,
    DropMetadata,
    /// The PUT with this number is let through, whatever its condition.
    IgnoresConditionAt(u64),
    /// The next PUT is refused, as by a machine that has yet to load its keys.
    RefusesOnce,
}

impl Fault {
    pub const HANG: Self = Self::HangExcept("no such path");
}

#[derive(Debug)]
pub struct Faulty {
    inner: Arc<InMemory>,
    fault: watch::Sender<Fault>,
    puts: AtomicU64,
    table_bytes_read: AtomicU64,
    hang_after: AtomicU64,
    creations: AtomicU64,
    half_kept: Mutex<Vec<Path>>,
    replacing: Mutex<Vec<Path>>,
}

fn broken() -> Error {
    Error::Generic { store: "faulty", source: "injected".into() }
}

impl Faulty {
    pub fn over(inner: &Arc<InMemory>, fault: Fault) -> Arc<Self> {
        Arc::new(Self {
            inner: inner.clone(),
            fault: watch::Sender::new(fault),
            puts: 0.into(),
            table_bytes_read: 0.into(),
            hang_after: u64::MAX.into(),
            creations: 0.into(),
            half_kept: Mutex::default(),
            replacing: Mutex::default(),
        })
    }

    pub fn set(&self, fault: Fault) {
        self.fault.send_replace(fault);
    }

    pub fn hang_after_puts(&self, puts: u64) {
        self.hang_after.store(puts, Ordering::Relaxed);
    }

    pub fn puts(&self) -> u64 {
        self.puts.load(Ordering::Relaxed)
    }

    pub fn table_bytes_read(&self) -> u64 {
        self.table_bytes_read.load(Ordering::Relaxed)
    }

    /// As when one of the store's machines goes down. Returns how many objects that loses.
    pub async fn lose_what_was_half_kept(&self) -> usize {
        let paths = std::mem::take(&mut *self.half_kept.lock());
        for path in &paths {
            self.inner.delete(path).await.unwrap();
        }
        paths.len()
    }

    /// The path of each write whose late copy could replace an object or a part.
    pub fn replacing_writes(&self) -> Vec<Path> {
        self.replacing.lock().clone()
    }

    fn admit(&self, path: Option<&Path>) -> impl Future<Output = Result<Fault>> + use<> {
        let (mut faults, path) = (self.fault.subscribe(), path.map_or("".into(), Path::to_string));
        async move {
            let passes =
                |it: &Fault| !matches!(it, Fault::HangExcept(part) if !path.contains(part));
            match *faults.wait_for(passes).await.map_err(|_| broken())? {
                Fault::Down => Err(broken()),
                fault => Ok(fault),
            }
        }
    }
}

impl fmt::Display for Faulty {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("faulty")
    }
}

#[async_trait::async_trait]
impl ObjectStore for Faulty {
    async fn put_opts(
        &self,
        path: &Path,
        body: PutPayload,
        mut opts: PutOptions,
    ) -> Result<PutResult> {
        let fault = self.admit(Some(path)).await?;
        let serial = self.puts.fetch_add(1, Ordering::Relaxed);
        if serial + 1 == self.hang_after.load(Ordering::Relaxed) {
            self.set(Fault::HANG);
        }
        if opts.mode != PutMode::Create {
            self.replacing.lock().push(path.clone());
        }
        // Lets racing writers interleave.
        tokio::task::yield_now().await;
        match (fault, &opts.mode) {
            (Fault::HalfKeeps(part, one_in), PutMode::Create) if path.as_ref().contains(part) => {
                let stored = self.inner.put_opts(path, body.clone(), opts.clone()).await?;
                let number = self.creations.fetch_add(1, Ordering::Relaxed);
                if !(number.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 40).is_multiple_of(one_in) {
                    return Ok(stored);
                }
                self.half_kept.lock().push(path.clone());
            }
            (Fault::KillsAt(fatal), _) if serial == fatal => {
                self.inner.put_opts(path, body, opts).await?;
                self.half_kept.lock().push(path.clone());
                return std::future::pending().await;
            }
            (Fault::KillsIn(part, left), _) if path.as_ref().contains(part) => {
                self.set(
                    left.checked_sub(1).map_or(Fault::HANG, |left| Fault::KillsIn(part, left)),
                );
                if left == 0 {
                    self.inner.put_opts(path, body, opts).await?;
                    self.half_kept.lock().push(path.clone());
                    return std::future::pending().await;
                }
            }
            (Fault::Full, _) => return Err(broken()),
            (Fault::LoseReplies, _) if serial.is_multiple_of(3) => {
                return self.inner.put_opts(path, body, opts).await.and(Err(broken()));
            }
            (Fault::Resend, _) | (Fault::ResendUpdates, PutMode::Update(_)) => {
                drop(self.inner.put_opts(path, body.clone(), opts.clone()).await);
            }
            (Fault::ConflictOnce, _) => {
                self.set(Fault::None);
                return Err(Error::AlreadyExists { path: path.to_string(), source: "409".into() });
            }
            (Fault::IgnoreIfAbsent, PutMode::Create)
            | (Fault::IgnoreIfMatch, PutMode::Update(_)) => {
                opts.mode = PutMode::Overwrite;
            }
            (Fault::IgnoresConditionAt(lax), _) if serial == lax => opts.mode = PutMode::Overwrite,
            (Fault::RefusesOnce, _) => {
                self.set(Fault::None);
                return Err(Error::PermissionDenied {
                    path: path.to_string(),
                    source: "403".into(),
                });
            }
            (Fault::DropMetadata, _) => opts.attributes = Attributes::new(),
            _ => {}
        }
        self.inner.put_opts(path, body, opts).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        opts: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.admit(Some(path)).await?;
        self.replacing.lock().push(path.clone());
        self.inner.put_multipart_opts(path, opts).await
    }

    async fn get_opts(&self, path: &Path, opts: GetOptions) -> Result<GetResult> {
        let is_table = path.as_ref().contains("/compacted/");
        match self.admit(Some(path)).await? {
            Fault::HideTables if is_table => {
                Err(Error::NotFound { path: path.to_string(), source: "404".into() })
            }
            Fault::Denies(part) if path.as_ref().contains(part) => {
                Err(Error::NotFound { path: path.to_string(), source: "404".into() })
            }
            Fault::GarbleTables if is_table => {
                let found = self.inner.get_opts(path, opts).await?;
                let wrong = vec![7; (found.range.end - found.range.start) as usize];
                let body = futures::stream::iter([Ok(wrong.into())]).boxed();
                Ok(GetResult { payload: GetResultPayload::Stream(body), ..found })
            }
            _ if is_table => {
                self.inner.get_opts(path, opts).await.inspect(|GetResult { range, .. }| {
                    self.table_bytes_read.fetch_add(range.end - range.start, Ordering::Relaxed);
                })
            }
            _ => self.inner.get_opts(path, opts).await,
        }
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.inner.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (admitted, inner, prefix) = (self.admit(prefix), self.inner.clone(), prefix.cloned());
        let listing = async move { admitted.await.map(|_| inner.list(prefix.as_ref())) };
        futures::TryFutureExt::try_flatten_stream(listing).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.admit(prefix).await?;
        self.inner.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, opts: CopyOptions) -> Result<()> {
        self.admit(Some(to)).await?;
        self.inner.copy_opts(from, to, opts).await
    }
}
