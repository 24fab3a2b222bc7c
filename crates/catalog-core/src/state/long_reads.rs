//! Reads that take a record for each bundle, and so are made beside the loop, on a snapshot.
//!
//! A call that needs one changes nothing, and is answered "not yet". Each further try of it joins the
//! read that is under way, and the first one after its end takes what it found.

use std::any::Any;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use rebundle_model::state::Record;
use rebundle_model::{Problem, Tick};

use crate::state::paged::OpenPages;
use crate::state::txn::Txn;
use crate::{Decode, Decoded, Records, Result};

/// What the calls of one request may read in the loop instead. A full request of commits reads as many.
pub const RECORDS_PER_TURN: u64 = 2000;
/// For a call that nobody tries again.
const FINDINGS_KEPT: Duration = Duration::from_mins(10);

/// A `Result<T>`, for the `T` that its reader expects. After a panic it is `()`, which hands the
/// panic on to the call.
type Found = Arc<dyn Any + Send + Sync>;
type Reader = Arc<dyn Fn(Result<&dyn Records>) -> Found + Send + Sync>;

/// Gives what `read` finds in about `size` records.
///
/// It may have read them some time after the call's first try. So `subject` must name the read, its
/// arguments, and a count that rises with every change that would outdate it.
pub(crate) fn long_read<T: Clone + Send + Sync + 'static>(
    records: &dyn Records,
    size: u64,
    subject: impl fmt::Debug,
    read: impl Fn(&dyn Records) -> Result<T> + Send + Sync + 'static,
) -> Result<T> {
    let Some(LongReads(reads)) = records.long_reads() else { return read(records) };
    let (mut reads, subject) = (reads.borrow_mut(), format!("{subject:?}"));
    match reads.begun.get(&subject) {
        Some(Some((_, found))) => {
            let found =
                found.downcast_ref::<Result<T>>().expect("its one reader has not panicked").clone();
            reads.taken.push(subject);
            return found;
        }
        Some(None) => {}
        None if size <= reads.allowance => {
            reads.allowance -= size;
            return read(&View { records, long_reads: None });
        }
        None => {
            reads.begun.insert(subject.clone(), None);
            let reader: Reader = Arc::new(move |records| {
                match catch_unwind(AssertUnwindSafe(|| records.and_then(&read))) {
                    Ok(found) => Arc::new(found),
                    Err(_logged) => Arc::new(()),
                }
            });
            reads.due.push(About(subject, reader));
        }
    }
    reads.is_awaited = true;
    Err(Problem::unavailable("the catalog is still reading the table"))
}

/// It is shown and compared by its subject alone.
#[derive(Clone)]
pub struct About<T>(String, T);

pub type LongRead = About<Reader>;
pub type LongReadResult = About<Found>;

impl LongRead {
    /// `snapshot` must show every batch that was reported durable.
    pub fn run(self, snapshot: Result<&dyn Records>) -> LongReadResult {
        About(self.0, self.1(snapshot))
    }
}

impl<T> fmt::Debug for About<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl<T> PartialEq for About<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<T> Eq for About<T> {}

/// Those of one term.
#[derive(Default)]
pub struct LongReads(RefCell<Reads>);

#[derive(Default)]
struct Reads {
    /// By subject, each with its end and its findings once it has them.
    begun: BTreeMap<String, Option<(Tick, Found)>>,
    due: Vec<LongRead>,
    /// What is left of this turn's records.
    allowance: u64,
    /// The findings that the present call has used, and whether it lacks any.
    taken: Vec<String>,
    is_awaited: bool,
}

impl LongReads {
    pub(crate) fn begin_turn(&mut self, now: Tick, allowance: u64) {
        let reads = self.0.get_mut();
        reads.allowance = allowance;
        reads.begun.retain(|_, it| it.as_ref().is_none_or(|(at, _)| now - *at < FINDINGS_KEPT));
    }

    /// The inner error is a refusal, or says that the call waits. The outer one is a failed read.
    pub(crate) fn attempt<T>(
        &self,
        txn: &mut Txn,
        call: impl FnOnce(&mut Txn) -> Result<Result<T>>,
    ) -> Result<Result<T>> {
        // The call before may have panicked.
        self.0.borrow_mut().is_awaited = false;
        txn.close_pages();
        let (view, in_flight) = (View { records: txn, long_reads: Some(self) }, Default::default());
        let mut inner = Txn::new(txn.now, &view, &in_flight);
        let answer = call(&mut inner);
        let reads = &mut *self.0.borrow_mut();
        let taken = std::mem::take(&mut reads.taken);
        if std::mem::take(&mut reads.is_awaited) {
            return Ok(Err(answer.err().expect("a failed read ends its call")));
        }
        reads.begun.retain(|subject, _| !taken.contains(subject));
        let changes = inner.finish();
        txn.absorb(changes);
        answer
    }

    /// Those that have yet to be started.
    pub(crate) fn take_due(&mut self) -> Vec<LongRead> {
        std::mem::take(&mut self.0.get_mut().due)
    }

    pub(crate) fn finish(&mut self, now: Tick, About(subject, found): LongReadResult) {
        self.0.get_mut().begun.insert(subject, Some((now, found)));
    }
}

struct View<'a> {
    records: &'a dyn Records,
    long_reads: Option<&'a LongReads>,
}

impl Records for View<'_> {
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        self.records.get_many(keys)
    }

    fn get_decoded(&self, keys: &[String], decode: Decode) -> Result<Vec<Option<Decoded>>> {
        self.records.get_decoded(keys, decode)
    }

    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>> {
        self.records.scan(range, limit)
    }

    fn damaged(&self, evidence: String) -> Problem {
        self.records.damaged(evidence)
    }

    fn long_reads(&self) -> Option<&LongReads> {
        self.long_reads
    }

    fn open_pages(&self) -> Option<&OpenPages> {
        self.records.open_pages()
    }
}
