//! How a slot's resident memory is shared out. Each stage keeps within its own share.

use rebundle_columnar::Limits;

const MIB: usize = 1 << 20;
/// The binary's touched pages, plans, connections, and what the allocator keeps.
const OVERHEAD: usize = 96 * MIB;
/// A writer gains nothing from more than this, and writes poor files with less than that.
const MAX_WRITER: usize = 32 * MIB;
const MIN_WRITER: usize = 4 * MIB;
/// What a sharer takes beside its writer: its plan, and its part of each step.
const SHARER: usize = MIB / 2;
/// The plans of so many are part of the overhead.
const FEW: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    usable: usize,
}

impl Budget {
    pub fn new(resident: u64) -> Self {
        let resident = usize::try_from(resident).unwrap_or(usize::MAX);
        Self { usable: resident.saturating_sub(OVERHEAD).max(32 * MIB) }
    }

    /// The running task's reads. The tasks that wait may fetch as much again.
    pub fn scan(self) -> usize {
        self.usable / 8
    }

    /// What a task of blocks may fetch besides, so that it holds ordinary row groups of all its
    /// sources whole. A shared task's steps give a function an eighth of the operators' share, and one
    /// that needs much more leaves the scan. A lone one may need it all, but has only one writer.
    /// A crowd's plans take their room from this.
    pub fn extra_fetch(self, consumers: usize) -> usize {
        match consumers {
            1 => self.writers(false) - self.writer(false, 1),
            _ => (self.operators() * 3 / 7).saturating_sub(consumers.saturating_sub(FEW) * SHARER),
        }
    }

    /// Whether a task of blocks leaves no room for the next one's first bytes. With more input than it
    /// can hold, its reads are still at their limit when its writers have grown to theirs.
    pub fn is_filled(self, input: usize, consumers: usize) -> bool {
        consumers > 1 && input > self.scan() + self.extra_fetch(consumers)
    }

    /// The pool of fetched input, open row groups and output on its way to the store.
    ///
    /// `streams` says that the running task needs no other memory: it is row-wise SQL.
    /// `writers` is what its writers may hold together.
    pub fn pool(self, streams: bool, writers: usize) -> Limits {
        if !streams {
            return Limits { total: self.scan() + writers + self.usable / 10, read_ahead: 0 };
        }
        let total = (self.usable * 2 / 5 + writers).min(self.usable * 5 / 9);
        // Writers that grow can wait for uploads, but not for input that they have yet to be fed.
        Limits { total, read_ahead: total.saturating_sub(writers).min(self.usable / 4) }
    }

    /// Input that is kept to be read again. The rest of it goes to scratch.
    pub fn spool(self) -> usize {
        self.usable / 10
    }

    /// The rows that wait for the Python functions of a shared scan, those of the latest step included.
    pub fn backlog(self) -> usize {
        self.usable / 4
    }

    /// Joins, sorts and aggregates. They use more than they count, hence the small share.
    pub fn operators(self) -> usize {
        self.usable / 3
    }

    /// The writers of one task together. Row-wise functions leave them the operators' share.
    pub fn writers(self, row_wise: bool) -> usize {
        if row_wise { self.usable / 2 } else { self.usable / 5 }
    }

    /// Those of a shared task, while the slot is close to its limit all the same.
    pub fn writers_when_short(self) -> usize {
        self.writers(false) / 2
    }

    /// The most that one may hold. Among many, few write much, so these may add up to more than there is.
    pub fn writer(self, row_wise: bool, consumers: usize) -> usize {
        (self.writers(row_wise) / consumers.max(1)).clamp(MIN_WRITER, MAX_WRITER)
    }

    /// How many functions can share a scan.
    pub fn consumers(self, row_wise: bool) -> usize {
        (self.writers(row_wise) / SHARER).max(1)
    }
}
