//! The openings of all sides in a slot share one part of its memory. Those that do not fit wait on the
//! scratch disk, since to make one again may take the whole table before it.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use arrow::array::{ArrayRef, RecordBatch};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use itertools::Itertools;
use parking_lot::Mutex;
use rebundle_columnar::{Frame, ScratchFile};

use super::Sides;
use super::flat::{Flat, Layout};
use super::part::Charged;
use crate::Fault;

/// Those in memory. The one that was used last comes last.
#[derive(Default)]
pub struct Resident(Mutex<VecDeque<Weak<Opening>>>);

/// The latest row of every key before some period.
pub struct Opening {
    /// The bytes that it takes while it is in memory.
    pub memory: usize,
    rows: Mutex<Option<Arc<Charged>>>,
    /// Written when it first leaves memory.
    copy: Mutex<Option<OnDisk>>,
}

struct OnDisk {
    layout: Arc<Layout>,
    file: ScratchFile,
    arrays: Vec<Frame>,
}

impl Opening {
    pub fn new(rows: Charged) -> Arc<Self> {
        let memory = rows.flat.memory();
        Arc::new(Self { memory, rows: Mutex::new(Some(rows.into())), copy: Mutex::default() })
    }

    /// Those that have been unused for longest make room for them.
    pub fn rows(self: &Arc<Self>, sides: &Sides) -> Result<Arc<Charged>, Fault> {
        let mut resident = sides.lookups.openings.0.lock();
        resident.retain(|it| it.strong_count() > 0 && it.as_ptr() != Arc::as_ptr(self));
        let others = resident.iter().filter_map(Weak::upgrade);
        let mut taken = self.memory + others.map(|it| it.memory).sum::<usize>();
        while taken > sides.memory() / 4
            && let Some(oldest) = resident.pop_front()
        {
            if let Some(oldest) = oldest.upgrade() {
                oldest.leave_memory(sides).map_err(Fault::scratch)?;
                taken -= oldest.memory;
            }
        }
        resident.push_back(Arc::downgrade(self));
        let mut rows = self.rows.lock();
        if let Some(rows) = &*rows {
            return Ok(Arc::clone(rows));
        }
        let flat = self.copy.lock().as_ref().expect("it has left memory").read();
        let read = Charged::of(flat.map_err(Fault::scratch)?, self.memory, sides);
        Ok(Arc::clone(rows.insert(read.into())))
    }

    fn leave_memory(&self, sides: &Sides) -> Result<(), ArrowError> {
        let (mut rows, mut copy) = (self.rows.lock(), self.copy.lock());
        if let Some(rows) = rows.as_ref().filter(|_| copy.is_none()) {
            *copy = Some(OnDisk::write(&rows.flat, sides)?);
        }
        *rows = None;
        Ok(())
    }
}

impl OnDisk {
    fn write(flat: &Flat, sides: &Sides) -> Result<Self, ArrowError> {
        let ((layout, arrays), file) = (flat.to_arrays(), ScratchFile::new_in(&sides.scratch)?);
        let open = file.open()?;
        let write = |array: ArrayRef| {
            let batch = RecordBatch::try_from_iter([("", array)])?;
            let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
            writer.write(&batch)?;
            Ok::<_, ArrowError>(open.append(&writer.into_inner()?)?)
        };
        Ok(Self { layout, arrays: arrays.into_iter().map(write).try_collect()?, file })
    }

    fn read(&self) -> Result<Flat, ArrowError> {
        let open = self.file.open()?;
        let read = |frame: &Frame| {
            let bytes = open.read(*frame)?;
            let batch = StreamReader::try_new(&*bytes, None)?.next().expect("one was written")?;
            Ok::<_, ArrowError>(Arc::clone(batch.column(0)))
        };
        Ok(Flat::from_arrays(&self.layout, self.arrays.iter().map(read).try_collect()?))
    }
}
