//! Parquet's runs of repeated and bit-packed numbers, which hold levels and dictionary codes.
//!
//! The `parquet` crate's decoder unpacks every number. This one passes over whole runs, and
//! copies levels of one bit as they are.

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use parquet::errors::Result;
use parquet::util::bit_util::BitPacking;

use super::page::invalid;

#[derive(Clone)]
pub(super) struct Runs {
    bytes: Bytes,
    width: usize,
    /// Where the next run's header is.
    next: usize,
    run: Run,
    /// The ordinals of the current run's numbers.
    start: usize,
    end: usize,
}

#[derive(Clone, Copy)]
enum Run {
    Repeated(u32),
    Packed { first_bit: usize },
}

impl Runs {
    pub fn new(bytes: Bytes, width: u8) -> Result<Self> {
        if width > 32 {
            return Err(invalid("a page's codes are too wide"));
        }
        Ok(Self { bytes, width: width.into(), next: 0, run: Run::Repeated(0), start: 0, end: 0 })
    }

    /// A repeated number has whole bytes, whatever its width.
    pub fn may_hold(&self, number: u32) -> bool {
        u64::from(number) >> self.width.next_multiple_of(8) == 0
    }

    /// Moves on to the run that holds the number at `ordinal`, which must not be in an earlier one.
    fn seek(&mut self, ordinal: usize) -> Result<()> {
        while ordinal >= self.end {
            self.advance()?;
        }
        Ok(())
    }

    /// Fills `numbers` with those from `ordinal` on.
    pub fn read(&mut self, mut ordinal: usize, mut numbers: &mut [u32]) -> Result<()> {
        while !numbers.is_empty() {
            self.seek(ordinal)?;
            let (these, rest) = numbers.split_at_mut(numbers.len().min(self.end - ordinal));
            match self.run {
                Run::Repeated(number) => these.fill(number),
                Run::Packed { first_bit } => {
                    let bit = first_bit + (ordinal - self.start) * self.width;
                    unpack_all(&self.bytes, bit, self.width, these);
                }
            }
            (ordinal, numbers) = (ordinal + these.len(), rest);
        }
        Ok(())
    }

    /// The first `count` numbers, which must be one bit wide.
    pub fn into_bits(mut self, count: usize) -> Result<BooleanBuffer> {
        assert_eq!(self.width, 1);
        let mut bits = BooleanBufferBuilder::new(count);
        loop {
            let length = self.end.min(count) - self.start;
            match self.run {
                Run::Repeated(bit) => bits.append_n(length, bit != 0),
                Run::Packed { first_bit } => {
                    bits.append_packed_range(first_bit..first_bit + length, &self.bytes);
                }
            }
            if self.end >= count {
                return Ok(bits.finish());
            }
            self.advance()?;
        }
    }

    /// How many of the first `count` numbers are zero.
    pub fn count_zeros(mut self, count: u32) -> Result<usize> {
        let zeros = |start: u32| {
            let mut numbers = vec![0; (count - start).min(1024) as usize];
            self.read(start as usize, &mut numbers)?;
            Ok(numbers.iter().filter(|number| **number == 0).count())
        };
        (0..count).step_by(1024).map(zeros).sum()
    }

    fn advance(&mut self) -> Result<()> {
        let too_few = || invalid("a page has too few levels or codes");
        let header = &self.bytes[self.next..];
        let last = header.iter().take(5).position(|byte| *byte < 0x80).ok_or_else(too_few)?;
        let add = |header, byte: &u8| header << 7 | usize::from(byte & 0x7f);
        let header = header[..=last].iter().rfold(0, add);
        (self.next, self.start) = (self.next + last + 1, self.end);
        if header & 1 == 1 {
            self.start_packed((header >> 1) * 8);
            return Ok(());
        }
        let number = self.bytes.get(self.next..self.next + self.width.div_ceil(8));
        let number = number.ok_or_else(too_few)?;
        self.run = Run::Repeated(number.iter().rfold(0, |all, byte| all << 8 | u32::from(*byte)));
        (self.next, self.end) = (self.next + number.len(), self.end + (header >> 1));
        Ok(())
    }

    /// Some writers leave out the padding of a page's last run.
    fn start_packed(&mut self, count: usize) {
        let bytes = (count * self.width).div_ceil(8).min(self.bytes.len() - self.next);
        self.run = Run::Packed { first_bit: self.next * 8 };
        self.end += (bytes * 8).checked_div(self.width).unwrap_or(count);
        self.next += bytes;
    }
}

fn unpack_all(bytes: &[u8], mut bit: usize, width: usize, mut numbers: &mut [u32]) {
    while !numbers.is_empty() {
        let count = if bit.is_multiple_of(8) && numbers.len() >= u32::BATCH_SIZE {
            u32::unpack_batch(&bytes[bit / 8..], numbers, width);
            u32::BATCH_SIZE
        } else {
            numbers[0] = unpack(bytes, bit, width);
            1
        };
        (bit, numbers) = (bit + count * width, &mut numbers[count..]);
    }
}

#[inline]
fn unpack(bytes: &[u8], bit: usize, width: usize) -> u32 {
    let rest = &bytes[bit / 8..];
    let word = match rest.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => rest.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)),
    };
    (word >> (bit % 8) & ((1 << width) - 1)) as u32
}
