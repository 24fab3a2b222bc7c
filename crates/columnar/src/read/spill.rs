//! Decoded columns on scratch disk, for a row group with too many columns to keep a page and a
//! dictionary of each open at once. They are then decoded a few at a time, and read back in step.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;

use crate::scratch::{Frame, OpenScratch, ScratchFile};
use crate::weight::unpinned;

/// Deleted when its last array has been read back.
pub(super) struct SpillFile(OpenScratch);

pub(super) struct Spilled {
    file: Arc<SpillFile>,
    frame: Frame,
}

impl SpillFile {
    pub fn create() -> Result<Arc<Self>, ArrowError> {
        Ok(Arc::new(Self(ScratchFile::new_in(&std::env::temp_dir())?.open()?)))
    }

    pub fn push(self: &Arc<Self>, array: ArrayRef) -> Result<Spilled, ArrowError> {
        // Views would take their whole page along.
        let batch = RecordBatch::try_from_iter([("", unpinned(&array))])?;
        let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
        writer.write(&batch)?;
        Ok(Spilled { file: self.clone(), frame: self.0.append(&writer.into_inner()?)? })
    }
}

impl Spilled {
    pub fn read(self) -> Result<ArrayRef, ArrowError> {
        let encoded = self.file.0.read(self.frame)?;
        let batch = StreamReader::try_new(&encoded[..], None)?.next();
        Ok(batch.ok_or_else(|| ArrowError::IpcError("it is empty".into()))??.column(0).clone())
    }
}
