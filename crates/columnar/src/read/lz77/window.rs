//! The output of a decompressor, and each processor's way to repeat a part of it.

use std::hint::select_unpredictable as pick;

use super::{Format, Stop, decode};

pub(super) const BLOCK: usize = 64;
pub(super) type Block = [u8; BLOCK];

/// `repeat` fills a block with the first so many bytes of another, over and over.
pub(super) struct Window<'a, Repeat> {
    /// With one block to spare.
    bytes: &'a mut [u8],
    end: usize,
    repeat: Repeat,
}

impl<'a, Repeat: Fn(&Block, usize) -> Block> Window<'a, Repeat> {
    /// The `bytes` before `end` are earlier output.
    #[inline(always)]
    pub fn new(bytes: &'a mut [u8], end: usize, repeat: Repeat) -> Option<Self> {
        (bytes.len() >= end + BLOCK).then_some(Self { bytes, end, repeat })
    }

    pub fn end(&self) -> usize {
        self.end
    }

    #[inline(always)]
    pub fn room(&self) -> usize {
        self.bytes.len() - BLOCK - self.end
    }

    /// Moves `length` bytes here from the start of `input`.
    #[inline(always)]
    pub fn literal(&mut self, input: &mut &[u8], length: usize) -> Option<()> {
        let (literal, rest) = input.split_at_checked(length)?;
        let to = self.bytes.get_mut(self.end..self.end + length + BLOCK)?;
        match input.first_chunk::<BLOCK>() {
            Some(block) if length <= BLOCK => to[..BLOCK].copy_from_slice(block),
            _ => to[..length].copy_from_slice(literal),
        }
        (*input, self.end) = (rest, self.end + length);
        Some(())
    }

    /// Adds `length` bytes, each equal to the one `offset` before it.
    #[inline(always)]
    pub fn copy(&mut self, offset: usize, length: usize) -> Option<()> {
        let start = self.end.checked_sub(offset).filter(|_| offset > 0)?;
        let mut bytes = self.bytes.get_mut(start..self.end + length + BLOCK)?;
        self.end += length;
        loop {
            let block = (self.repeat)(bytes.first_chunk()?, offset.min(BLOCK));
            *bytes.get_mut(offset..)?.first_chunk_mut()? = block;
            if bytes.len() <= offset + 2 * BLOCK {
                return Some(());
            }
            bytes = &mut bytes[BLOCK..];
        }
    }

    /// Either of those for at most a block, with no branch on which. A literal's offset is a block.
    #[inline(always)]
    pub fn short(
        &mut self,
        is_literal: bool,
        literal: &Block,
        offset: usize,
        length: usize,
    ) -> Option<()> {
        if offset.wrapping_sub(1) >= self.end || self.end + length + BLOCK > self.bytes.len() {
            return None;
        }
        let from = pick(is_literal, literal, self.bytes[self.end - offset..].first_chunk()?);
        *self.bytes[self.end..].first_chunk_mut()? = (self.repeat)(from, offset.min(BLOCK));
        self.end += length;
        Some(())
    }
}

/// Only made for a processor that has its instructions.
#[derive(Clone, Copy, Debug)]
pub(super) struct Kernel(Instructions);

#[derive(Clone, Copy, Debug)]
enum Instructions {
    #[cfg(target_arch = "x86_64")]
    Avx512,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    Portable,
}

impl Kernel {
    pub fn best() -> Self {
        Self::all().next().expect("one runs anywhere")
    }

    /// The fastest first.
    pub fn all() -> impl Iterator<Item = Self> {
        let all = [
            #[cfg(target_arch = "x86_64")]
            is_x86_feature_detected!("avx512vbmi").then_some(Instructions::Avx512),
            #[cfg(target_arch = "x86_64")]
            is_x86_feature_detected!("avx2").then_some(Instructions::Avx2),
            Some(Instructions::Portable),
        ];
        all.into_iter().flatten().map(Self)
    }

    #[cfg_attr(
        target_arch = "x86_64",
        expect(unsafe_code, reason = "not every processor has them")
    )]
    pub fn run(self, format: Format, input: &[u8], out: &mut [u8]) -> Option<Stop> {
        match self.0 {
            // SAFETY: `all` found that this processor has the instructions.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => unsafe { x86::avx512(format, input, out) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => unsafe { x86::avx2(format, input, out) },
            Instructions::Portable => decode(format, input, out, repeat),
        }
    }
}

#[inline(always)]
fn repeat(from: &Block, mut period: usize) -> Block {
    if period == BLOCK {
        return *from;
    }
    let mut blocks = [from[0]; 2 * BLOCK];
    if period > 1 {
        blocks[..BLOCK].copy_from_slice(from);
        while period < BLOCK {
            blocks.copy_within(..BLOCK, period);
            period *= 2;
        }
    }
    *blocks.first_chunk().expect("it has two")
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "it casts between bytes and vectors")]
mod x86 {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    use super::{BLOCK, Block, Format, Stop, decode};

    /// For each period, where each byte of a block comes from.
    #[repr(align(64))]
    struct Places([Block; BLOCK + 1]);

    static PLACES: Places = {
        let (mut places, mut at) = ([[0; BLOCK]; BLOCK + 1], BLOCK);
        while at < BLOCK * (BLOCK + 1) {
            places[at / BLOCK][at % BLOCK] = (at % BLOCK % (at / BLOCK)) as u8;
            at += 1;
        }
        Places(places)
    };

    #[target_feature(enable = "avx512vbmi")]
    pub fn avx512(format: Format, input: &[u8], out: &mut [u8]) -> Option<Stop> {
        decode(format, input, out, |from, period| {
            // SAFETY: any bytes are a vector, and any vector is bytes.
            unsafe {
                let [places, from] =
                    transmute::<[Block; 2], [__m512i; 2]>([PLACES.0[period], *from]);
                transmute::<__m512i, Block>(_mm512_permutexvar_epi8(places, from))
            }
        })
    }

    /// Its shuffle reaches only 16 bytes, so each quarter is shuffled and the results are blended.
    #[target_feature(enable = "avx2")]
    pub fn avx2(format: Format, input: &[u8], out: &mut [u8]) -> Option<Stop> {
        decode(format, input, out, |from, period| {
            // SAFETY: any bytes are vectors.
            let ([first, second], quarters) = unsafe {
                let places = transmute::<Block, [__m256i; 2]>(PLACES.0[period]);
                (places, transmute::<Block, [__m128i; 4]>(*from))
            };
            let of = |quarter: usize, places| {
                _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(quarters[quarter]), places)
            };
            let half = |at: usize, places| {
                _mm256_blendv_epi8(
                    of(at, places),
                    of(at + 1, places),
                    _mm256_slli_epi16::<3>(places),
                )
            };
            let later = _mm256_slli_epi16::<2>(second);
            let second = _mm256_blendv_epi8(half(0, second), half(2, second), later);
            // SAFETY: any vectors are bytes.
            unsafe { transmute::<[__m256i; 2], Block>([half(0, first), second]) }
        })
    }
}
