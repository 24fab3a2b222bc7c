use parquet::basic::Compression;
use parquet::compression::{CodecOptions, create_codec};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const SEEDS: u64 = 600;

/// Noise, and copies of earlier bytes at every distance and of every length.
fn page(random: &mut ChaCha8Rng) -> Vec<u8> {
    let (mut page, size) = (vec![0], 1 << random.random_range(0..17));
    while page.len() < size {
        let [length, reach] = [10, 17].map(|bits| 1_usize << random.random_range(0..bits));
        let (length, offset) = (random.random_range(1..=length), random.random_range(1..=reach));
        let is_noise = random.random_bool(0.4) || offset > page.len();
        for _ in 0..length {
            page.push(if is_noise { random.random() } else { page[page.len() - offset] });
        }
    }
    page
}

#[test]
fn every_kernel_agrees_with_the_libraries_also_on_damaged_pages() {
    let (mut refused, mut altered) = (0, 0);
    for seed in 0..SEEDS {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (format, codec) =
            [(Format::Lz4, Compression::LZ4_RAW), (Format::Snappy, Compression::SNAPPY)]
                [seed as usize % 2];
        let mut library = create_codec(codec, &CodecOptions::default()).unwrap().unwrap();
        let (page, mut sound) = (page(&mut random), Vec::new());
        library.compress(&page, &mut sound).unwrap();
        for trial in 0..20 {
            let (mut input, mut size) = (sound.clone(), page.len());
            let at = random.random_range(0..input.len());
            match trial {
                0 => {}
                1 => size += 1,
                2 => size -= 1,
                3 | 4 => input.truncate(at),
                5 | 6 => input.insert(at, random.random()),
                7 | 8 => input[at] = 255,
                _ => input[at] = random.random(),
            }
            let mut expected = Vec::new();
            let written = library.decompress(&input, &mut expected, Some(size));
            let expected = (written.ok() == Some(size)).then_some(&expected[..]);
            refused += u64::from(expected.is_none());
            altered += u64::from(expected.is_some_and(|it| it != page));
            for kernel in Kernel::all() {
                let mut out = vec![0; size + SPARE_BYTES];
                let found = kernel.run(format, &input, &mut out).map(|_| &out[..size]);
                assert!(found == expected, "seed {seed}, trial {trial}, {kernel:?}");
            }
        }
    }
    assert!(refused > 3 * SEEDS && altered > 3 * SEEDS, "{refused} refused, {altered} altered");
}

/// The library's compressor writes neither.
#[test]
fn snappy_may_have_wide_offsets_and_wide_lengths() {
    let input = [[7, 63 << 2, 2, 0, 0, 0], *b"abc\x0f\x02\0", [0; 6]].concat();
    let mut out = [0; 7 + SPARE_BYTES];
    assert_eq!(decompress(Format::Snappy, &input[..14], &mut out), Some(()));
    assert_eq!(&out[..7], b"abcbcbc");
}
