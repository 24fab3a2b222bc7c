//! Decoded columns on scratch disk, for a row group with too many columns to keep a page and a
//! dictionary of each open at once. They are then decoded a few at a time, and read back in step.

use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use parking_lot::Mutex;
use tempfile::NamedTempFile;

/// Deleted when its last array has been read back.
pub(super) struct SpillFile {
    file: NamedTempFile,
    end: Mutex<u64>,
}

pub(super) struct Spilled {
    file: Arc<SpillFile>,
    bytes: Range<u64>,
}

impl SpillFile {
    pub fn create() -> Result<Arc<Self>, ArrowError> {
        Ok(Arc::new(Self { file: NamedTempFile::new()?, end: Mutex::new(0) }))
    }

    pub fn push(self: &Arc<Self>, array: ArrayRef) -> Result<Spilled, ArrowError> {
        // Views would take their whole page along.
        let array: ArrayRef = match array.data_type() {
            DataType::BinaryView => Arc::new(array.as_binary_view().gc()),
            DataType::Utf8View => Arc::new(array.as_string_view().gc()),
            _ => array,
        };
        let batch = RecordBatch::try_from_iter([("", array)])?;
        let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
        writer.write(&batch)?;
        let (encoded, mut end) = (writer.into_inner()?, self.end.lock());
        self.file.as_file().write_all(&encoded)?;
        let bytes = *end..*end + encoded.len() as u64;
        *end = bytes.end;
        Ok(Spilled { file: self.clone(), bytes })
    }
}

impl Spilled {
    pub fn read(self) -> Result<ArrayRef, ArrowError> {
        let mut encoded = vec![0; (self.bytes.end - self.bytes.start) as usize];
        self.file.file.as_file().read_exact_at(&mut encoded, self.bytes.start)?;
        let batch = StreamReader::try_new(&encoded[..], None)?.next();
        Ok(batch.ok_or_else(|| ArrowError::IpcError("it is empty".into()))??.column(0).clone())
    }
}
