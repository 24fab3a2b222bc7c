//! Decompresses Snappy a megabyte at a time.
//!
//! Nearly all compressors repeat nothing from further back than 64 KiB, so only that much is kept. The
//! format allows any distance, and such input is decompressed whole after all.

use std::io::{self, Read};

use super::window::Kernel;
use super::{Format, SPARE_BYTES, decompress, snappy_size};

const HISTORY_BYTES: usize = 64 << 10;
const OUTPUT_BYTES: usize = 1 << 20;
/// Several of the longest literals that such compressors write.
const INPUT_BYTES: usize = 256 << 10;

pub(in crate::read) struct SnappyReader<R, Open> {
    /// Gives the input from its start.
    open: Open,
    source: R,
    input: Vec<u8>,
    /// The bytes up to `start` have been given, and those up to `end` are next.
    output: Vec<u8>,
    start: usize,
    end: usize,
    size: usize,
    decompressed: usize,
}

impl<R: Read, Open: Fn() -> io::Result<R>> SnappyReader<R, Open> {
    /// Of input that must give exactly `size` bytes.
    pub fn new(open: Open, size: usize) -> io::Result<Self> {
        let (mut source, mut input) = (open()?, Vec::with_capacity(INPUT_BYTES));
        source.by_ref().take(INPUT_BYTES as u64).read_to_end(&mut input)?;
        let mut elements = &input[..];
        snappy_size(&mut elements).filter(|it| *it == size).ok_or_else(damaged)?;
        input.drain(..input.len() - elements.len());
        let output = vec![0; HISTORY_BYTES + OUTPUT_BYTES + SPARE_BYTES];
        Ok(Self { open, source, input, output, start: 0, end: 0, size, decompressed: 0 })
    }

    /// It leaves no output only at the end of the input.
    fn advance(&mut self) -> io::Result<()> {
        let wanted = INPUT_BYTES - self.input.len();
        self.source.by_ref().take(wanted as u64).read_to_end(&mut self.input)?;
        if self.decompressed >= self.size {
            return self.input.is_empty().then_some(()).ok_or_else(damaged);
        }
        let after = self.end.min(HISTORY_BYTES);
        self.output.copy_within(self.end - after..self.end, 0);
        let format = Format::SnappyElements { after };
        let stop = Kernel::best().run(format, &self.input, &mut self.output).ok_or_else(damaged)?;
        if stop.end == after {
            return self.decompress_whole();
        }
        self.input.drain(..self.input.len() - stop.unread);
        (self.start, self.end) = (after, stop.end);
        self.decompressed += stop.end - after;
        Ok(())
    }

    fn decompress_whole(&mut self) -> io::Result<()> {
        let mut all = Vec::new();
        (self.open)()?.read_to_end(&mut all)?;
        self.output = vec![0; self.size + SPARE_BYTES];
        decompress(Format::Snappy, &all, &mut self.output).ok_or_else(damaged)?;
        io::copy(&mut self.source, &mut io::sink())?;
        self.input.clear();
        (self.start, self.end, self.decompressed) = (self.decompressed, self.size, self.size);
        Ok(())
    }
}

impl<R: Read, Open: Fn() -> io::Result<R>> Read for SnappyReader<R, Open> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.start == self.end {
            self.advance()?;
        }
        let count = (&self.output[self.start..self.end]).read(out)?;
        self.start += count;
        Ok(count)
    }
}

fn damaged() -> io::Error {
    io::Error::other("a page cannot be decompressed")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(input: &[u8], size: usize) -> Option<Vec<u8>> {
        let mut out = Vec::new();
        SnappyReader::new(|| Ok(input), size).ok()?.read_to_end(&mut out).ok().map(|_| out)
    }

    #[test]
    fn a_repeat_from_far_back_is_read_all_the_same() {
        // 3 MiB in literals of 64 KiB, and then its first 64 bytes again.
        let page = Vec::from_iter((0..3_u32 << 20).map(|it| (it ^ it >> 11) as u8));
        let mut input = vec![0xc0, 0x80, 0xc0, 0x01];
        page.chunks(1 << 16).for_each(|it| input.extend([61 << 2, 0xff, 0xff].iter().chain(it)));
        input.extend([63 << 2 | 3].into_iter().chain((3_u32 << 20).to_le_bytes()));
        let size = page.len() + 64;
        assert!(read(&input, size) == Some([&page[..], &page[..64]].concat()));
        assert!(read(&input, size + 1).is_none());
        assert!(read(&input[..input.len() - 1], size).is_none());
        assert!(read(&[&input[..], &[0, 0]].concat(), size).is_none());
    }
}
