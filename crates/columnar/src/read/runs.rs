//! Parquet's runs of repeated and bit-packed numbers, which hold levels and dictionary codes.
//!
//! The `parquet` crate's decoder unpacks every number. This one passes over whole runs, and
//! copies levels of one bit as they are.

use std::array;
use std::ops::Range;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use multiversion::multiversion;
use parquet::errors::Result;

use super::page::invalid;
use super::plain::NULL;

/// Numbers are packed in groups of this many.
const GROUP: usize = 8;
/// The bytes that are read to unpack one.
const WINDOW: usize = 36;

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

    /// Moves to the run that holds the number at `ordinal`. To go back, it starts again.
    #[inline(always)]
    pub fn seek(&mut self, ordinal: usize) -> Result<()> {
        if ordinal < self.start {
            (self.next, self.start, self.end) = (0, 0, 0);
        }
        while ordinal >= self.end {
            self.advance()?;
        }
        Ok(())
    }

    #[inline(always)]
    pub fn get(&mut self, ordinal: usize) -> Result<u32> {
        self.seek(ordinal)?;
        Ok(match self.run {
            Run::Repeated(number) => number,
            Run::Packed { first_bit } => {
                unpack(&self.bytes, first_bit + (ordinal - self.start) * self.width, self.width)
            }
        })
    }

    pub fn read(&mut self, ordinals: Range<usize>) -> Result<Vec<u32>> {
        read(self, ordinals)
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
            let numbers = self.read(start as usize..count.min(start + 1024) as usize)?;
            Ok(numbers.iter().filter(|number| **number == 0).count())
        };
        (0..count).step_by(1024).map(zeros).sum()
    }

    #[inline(always)]
    fn advance(&mut self) -> Result<()> {
        let too_few = || invalid("a page has too few levels or codes");
        let header = &self.bytes[self.next..];
        let last = header.iter().take(5).position(|byte| *byte < 0x80).ok_or_else(too_few)?;
        let add = |header, byte: &u8| header << 7 | usize::from(byte & 0x7f);
        let header = header[..=last].iter().rfold(0, add);
        (self.next, self.start) = (self.next + last + 1, self.end);
        if header & 1 == 1 {
            self.start_packed(header >> 1);
            return Ok(());
        }
        let bytes = self.width.div_ceil(8);
        if self.next + bytes > self.bytes.len() {
            return Err(too_few());
        }
        self.run = Run::Repeated(unpack(&self.bytes, self.next * 8, bytes * 8));
        (self.next, self.end) = (self.next + bytes, self.end + (header >> 1));
        Ok(())
    }

    /// Some writers leave out the padding of a page's last run.
    #[inline(always)]
    fn start_packed(&mut self, groups: usize) {
        let (bytes, left) = (groups * self.width, self.bytes.len() - self.next);
        self.run = Run::Packed { first_bit: self.next * 8 };
        self.end += if bytes <= left { groups * GROUP } else { left * 8 / self.width };
        self.next += bytes.min(left);
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2"))]
fn read(runs: &mut Runs, ordinals: Range<usize>) -> Result<Vec<u32>> {
    // Whole groups are written, and the next run overwrites the surplus.
    let (mut numbers, mut ordinal) = (vec![0; ordinals.len() + GROUP], ordinals.start);
    let width = runs.width;
    let mask = ((1_u64 << width) - 1) as u32;
    let places: [usize; GROUP] = array::from_fn(|lane| lane * width / 8);
    let shifts: [u32; GROUP] = array::from_fn(|lane| (lane * width % 8) as u32);
    while ordinal < ordinals.end {
        runs.seek(ordinal)?;
        let (count, before) = (runs.end.min(ordinals.end) - ordinal, ordinal - runs.start);
        let target = &mut numbers[ordinal - ordinals.start..];
        let groups = &mut target.as_chunks_mut::<GROUP>().0[..count.div_ceil(GROUP)];
        match runs.run {
            Run::Repeated(number) => groups.fill([number; GROUP]),
            Run::Packed { first_bit } => {
                let (bytes, mut at) = (&runs.bytes[..], (first_bit + before * width) / 8);
                // A group starts on a byte, and a word holds a narrow number wherever it starts.
                if before % GROUP != 0 || width > 25 || at + WINDOW > bytes.len() {
                    target[0] = unpack(bytes, first_bit + before * width, width);
                    ordinal += 1;
                    continue;
                }
                let mut done = 0;
                for group in groups {
                    let Some(window) = bytes[at..].first_chunk::<WINDOW>() else { break };
                    for lane in 0..GROUP {
                        let word = window[places[lane] % 32..].first_chunk().expect("it is within");
                        group[lane] = u32::from_le_bytes(*word) >> shifts[lane] & mask;
                    }
                    (at, done) = (at + width, done + GROUP);
                }
                ordinal += count.min(done);
                continue;
            }
        }
        ordinal += count;
    }
    numbers.truncate(ordinals.len());
    Ok(numbers)
}

/// No dictionary has 2^32 entries, so the highest number is lowered to keep [`NULL`] free.
#[inline(always)]
fn unpack(bytes: &[u8], bit: usize, width: usize) -> u32 {
    let rest = &bytes[bit / 8..];
    let word = match rest.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => rest.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)),
    };
    ((word >> (bit % 8) & ((1 << width) - 1)) as u32).min(NULL - 1)
}

#[cfg(test)]
mod tests {
    use parquet::encodings::rle::RleEncoder;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::Runs;

    #[test]
    fn gives_what_the_stock_encoder_took_at_every_width_and_in_any_order() {
        for seed in 0..330 {
            let (mut random, width) = (ChaCha8Rng::seed_from_u64(seed), (seed % 33) as u8);
            let (mut numbers, mut encoder) = (Vec::new(), RleEncoder::new(width, 1 << 16));
            for _ in 0..random.random_range(1..1500) {
                let repeats = if random.random_bool(0.03) { random.random_range(1..40) } else { 1 };
                let number = random.random_range(0..1_u64 << width);
                numbers.extend(std::iter::repeat_n(number as u32, repeats));
            }
            numbers.iter().for_each(|number| encoder.put((*number).into()));
            let mut runs = Runs::new(encoder.consume().into(), width).unwrap();
            for _ in 0..20 {
                let start = random.random_range(0..numbers.len());
                let end = numbers.len().min(start + random.random_range(0..1500));
                assert_eq!(runs.read(start..end).unwrap(), numbers[start..end], "seed {seed}");
                assert_eq!(runs.get(start).unwrap(), numbers[start], "seed {seed}");
            }
        }
    }
}
