//! Compresses a page only as far as that pays.
//!
//! Hashes and addresses are random, and zstd takes longer to find that out than everything else
//! takes to encode them. So it is tried on samples of each page's values, and if it gains little
//! there, and the page does not repeat itself from afar, the values go into the frame as they are.

use std::cell::RefCell;
use std::io;

use bytes::Bytes;
use zstd::stream::raw::{Encoder, InBuffer, Operation, OutBuffer};
use zstd::zstd_safe::compress_bound;

use super::blocks::{self, MAX_BLOCK_BYTES};
use super::ledger::Ledger;
use super::values::{ANY, Values};

const LEVEL: i32 = 1;
const SAMPLES: usize = 4;
const SAMPLE_BYTES: usize = 1024;
/// No block that zstd makes of fewer bytes is much smaller.
const FEW_BYTES: usize = 64;
/// Suffixes and their lengths already take more than padded words do under zstd, as other writers
/// store them. So the bytes lost on them count for more.
const SUFFIX_WEIGHT: f64 = 1.5;

/// One zstd frame, in pieces.
pub(super) type Frame = Vec<Bytes>;

/// Compresses `head`, which is levels and lengths, followed by `values`.
pub(super) fn page(head: &[u8], values: &[u8], ledger: &mut Ledger) -> io::Result<Frame> {
    with_compressor(|zstd| {
        let bytes = head.len() + values.len();
        let has_head = head.len() >= FEW_BYTES;
        let weight = if has_head { SUFFIX_WEIGHT } else { 1.0 };
        let compress_values = zstd.is_worth(values, weight, ledger)?;
        if !compress_values && (!has_head || !zstd.is_worth(head, 1.0, ledger)?) {
            let blocks = blocks::raw(head, false).chain(blocks::raw(values, true));
            return Ok([blocks::start(bytes)].into_iter().chain(blocks).collect());
        }
        zstd.begin(bytes)?;
        zstd.push(head)?;
        // The head keeps its own blocks, so that the values get codes that suit them.
        zstd.flush()?;
        if !compress_values {
            return Ok(zstd.take().into_iter().chain(blocks::raw(values, true)).collect());
        }
        zstd.push(values)?;
        zstd.finish()
    })
}

/// Compresses binary values, each after its length.
pub(super) fn with_lengths(values: &Values, ledger: &mut Ledger) -> io::Result<Frame> {
    with_compressor(|zstd| {
        if let Some(width) = values.width().filter(|width| blocks::WIDTHS.contains(width))
            && !zstd.is_worth(values.bytes(), 1.0, ledger)?
        {
            return Ok(blocks::with_lengths(values.bytes(), width));
        }
        zstd.begin(values.bytes().len() + 4 * values.len())?;
        let mut plain = Vec::new();
        for value in values.iter::<ANY>() {
            plain.extend((value.len() as u32).to_le_bytes());
            if plain.len() + value.len() < MAX_BLOCK_BYTES {
                plain.extend_from_slice(value);
            } else {
                zstd.push(&plain)?;
                zstd.push(value)?;
                plain.clear();
            }
        }
        zstd.push(&plain)?;
        zstd.finish()
    })
}

/// The size of `sample` once compressed, over its own.
pub(super) fn share_left(sample: &[u8]) -> io::Result<f64> {
    with_compressor(|zstd| zstd.share_left(&[sample], sample.len()))
}

struct Compressor {
    zstd: Encoder<'static>,
    /// What is not yet in `frame`.
    output: Vec<u8>,
    frame: Frame,
}

fn with_compressor<T>(work: impl FnOnce(&mut Compressor) -> io::Result<T>) -> io::Result<T> {
    thread_local! {
        /// One for all the writers of a thread, so that it stays in the cache.
        static COMPRESSOR: RefCell<Option<Compressor>> = const { RefCell::new(None) };
    }
    COMPRESSOR.with_borrow_mut(|slot| match slot {
        Some(compressor) => work(compressor),
        None => {
            let (zstd, output) = (Encoder::new(LEVEL)?, Vec::new());
            work(slot.insert(Compressor { zstd, output, frame: Frame::new() }))
        }
    })
}

impl Compressor {
    /// The ledger is charged `weight` times what leaving the values as they are would lose.
    fn is_worth(&mut self, values: &[u8], weight: f64, ledger: &mut Ledger) -> io::Result<bool> {
        if values.len() <= SAMPLES * SAMPLE_BYTES {
            return Ok(true);
        }
        let parts = values.chunks_exact(values.len() / SAMPLES);
        let samples: Vec<_> =
            parts.map(|part| &part[(part.len() - SAMPLE_BYTES) / 2..][..SAMPLE_BYTES]).collect();
        let left = self.share_left(&samples, values.len())? * (1.0 - repeated_share(values));
        Ok(!ledger.passes_up((weight * values.len() as f64) as usize, 1.0 - left))
    }

    /// zstd takes its settings from the size of the `whole` that the samples are from.
    fn share_left(&mut self, samples: &[&[u8]], whole: usize) -> io::Result<f64> {
        self.begin(whole)?;
        samples.iter().try_for_each(|sample| self.push(sample))?;
        self.flush()?;
        let compressed: usize = self.take().iter().map(Bytes::len).sum();
        let bytes: usize = samples.iter().map(|sample| sample.len()).sum();
        Ok((compressed as f64 / bytes as f64).min(1.0))
    }

    fn begin(&mut self, bytes: usize) -> io::Result<()> {
        self.output.clear();
        self.frame.clear();
        self.zstd.reinit()?;
        self.zstd.set_pledged_src_size(Some(bytes as u64))
    }

    fn push(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut input = InBuffer::around(bytes);
        while input.pos() < bytes.len() {
            self.zstd.run(&mut input, &mut room(&mut self.output, &mut self.frame))?;
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.zstd.flush(&mut room(&mut self.output, &mut self.frame))? > 0 {}
        Ok(())
    }

    fn finish(&mut self) -> io::Result<Frame> {
        while self.zstd.finish(&mut room(&mut self.output, &mut self.frame), true)? > 0 {}
        Ok(self.take())
    }

    fn take(&mut self) -> Frame {
        self.frame.push(Bytes::copy_from_slice(&self.output));
        std::mem::take(&mut self.frame)
    }
}

/// Space for a whole block, which spares zstd a copy.
fn room<'a>(output: &'a mut Vec<u8>, frame: &mut Frame) -> OutBuffer<'a, Vec<u8>> {
    if output.len() >= MAX_BLOCK_BYTES {
        frame.push(Bytes::copy_from_slice(output));
        output.clear();
    }
    let end = output.len();
    output.reserve_exact(MAX_BLOCK_BYTES + compress_bound(MAX_BLOCK_BYTES) - end);
    OutBuffer::around_pos(output, end)
}

/// About the share of `bytes` that repeats a long stretch before it, which no sample could show.
///
/// Every `STRIDE`th place is noted, and at a few spots `STRIDE` places in a row are looked up. If
/// the spot is in a repeat, one of those lines up with a noted place.
fn repeated_share(bytes: &[u8]) -> f64 {
    const STRIDE: usize = 64;
    const SPOTS: usize = 16;
    const STRETCH: usize = 32;
    let mut noted = vec![0_u32; (bytes.len() / STRIDE).next_power_of_two()];
    let shift = u64::BITS - noted.len().ilog2();
    let stretch = |at: usize| bytes[at..].first_chunk::<STRETCH>().expect("spots end early");
    let cell = |at: usize| {
        let word = u64::from_le_bytes(stretch(at).as_chunks().0[0]);
        (word.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> shift) as usize
    };
    let (gap, mut repeats) = ((bytes.len() - STRIDE - STRETCH) / SPOTS / STRIDE * STRIDE, 0);
    for spot in (1..=SPOTS).map(|number| number * gap) {
        (spot - gap..spot).step_by(STRIDE).for_each(|at| noted[cell(at)] = at as u32);
        let is_repeat = |at| stretch(noted[cell(at)] as usize) == stretch(at);
        repeats += usize::from((spot..spot + STRIDE).any(is_repeat));
    }
    repeats as f64 / SPOTS as f64
}
