//! Huffman-coded literals of a zstd block (RFC 8878, 4.2). libzstd's stable API gives these only
//! after a search for matches, which on hex text, digits and lengths costs most and finds nothing.

pub(super) mod hex;
mod stream;

use parquet::util::bit_util::BitWriter;

use self::stream::{MAX_BITS, SPARE_BYTES, Table, put_stream};

const STREAMS: usize = 4;
const HEADER_BYTES: usize = 5;
/// From this size on, a sample is counted first.
const SAMPLED_BYTES: usize = 16 << 10;

/// Up to this many weights are stored as they are. More need FSE coding.
const MAX_PLAIN_WEIGHTS: usize = 128;
/// How many of FSE's 32 states each weight has, and the same as the format describes it.
const WEIGHT_STATES: [usize; 12] = [4, 4, 4, 4, 4, 2, 2, 2, 2, 2, 1, 1];
const WEIGHT_TABLE: &[u8] = &[0x50, 0x4A, 0x55, 0xCD, 0xB6, 0x39];
const STATE_BITS: usize = 5;

pub(super) type Histogram = [u32; 256];

pub(super) fn histogram<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Histogram {
    // With one table, each byte of a run would wait for the count of the one before.
    let mut tables = [[0; 256]; 4];
    for part in parts {
        let (words, rest) = part.as_chunks::<8>();
        for word in words {
            (0..8).for_each(|at| tables[at % 4][usize::from(word[at])] += 1);
        }
        rest.iter().for_each(|byte| tables[0][usize::from(*byte)] += 1);
    }
    std::array::from_fn(|byte| tables.iter().map(|table| table[byte]).sum())
}

/// About the mean length of a code. None is shorter than one bit.
pub(super) fn bits_per_byte(counts: &Histogram) -> f64 {
    let total = counts.iter().sum::<u32>().max(1) as f32;
    let most = counts.iter().max().map_or(0.0, |most| *most as f32);
    let used = counts.iter().filter(|count| **count > 0).map(|count| *count as f32);
    // A sample looks more uneven than its whole, by 1 / (2 ln 2) bits for each byte that occurs.
    let entropy = used.map(|count| count * (total / count).log2() + 0.72).sum::<f32>() / total;
    // A byte that makes up over half takes half of the codes, and the others get the rest.
    let (share, rest) = (most / total, (1.0 - most / total).max(f32::MIN_POSITIVE));
    let waste = if share > 0.5 { 1.0 + share * share.log2() + rest * rest.log2() } else { 0.0 };
    (entropy + waste).into()
}

/// Appends a literals section. If that would not be smaller than `bytes`, appends nothing.
pub(super) fn encode(bytes: &[u8], out: &mut Vec<u8>) -> bool {
    let mut attempt = |counts: &Histogram| try_encode(bytes, counts, out).is_some();
    // If no byte is rare in a sample, then it probably has them all.
    let sample = (bytes.len() >= SAMPLED_BYTES)
        .then(|| histogram(bytes.chunks_exact(bytes.len() / 16).map(|part| &part[..256])));
    sample.is_some_and(|counts| !counts.contains(&1) && attempt(&counts))
        || attempt(&histogram([bytes]))
}

/// Fails if a byte occurs that has no count.
fn try_encode(bytes: &[u8], counts: &Histogram, out: &mut Vec<u8>) -> Option<()> {
    let lengths = code_lengths(counts)?;
    let (table, longest) = (Table::new(&lengths), usize::from(*lengths.iter().max()?));
    section(bytes, &lengths, out, |bytes, out| {
        let start = out.len();
        out.resize(start + (bytes.len() * longest).div_ceil(8) + SPARE_BYTES, 0);
        put_stream(bytes, &table, &mut out[start..]).map(|size| out.truncate(start + size))
    })
}

/// Appends the tree and the streams, or on a failure nothing.
fn section(
    bytes: &[u8],
    lengths: &[u8; 256],
    out: &mut Vec<u8>,
    put_stream: impl Fn(&[u8], &mut Vec<u8>) -> Option<()>,
) -> Option<()> {
    let start = out.len();
    let mut append = || {
        out.extend([0; HEADER_BYTES]);
        describe(lengths, out)?;
        let sizes = out.len();
        out.extend([0; 2 * (STREAMS - 1)]);
        for (index, bytes) in bytes.chunks(bytes.len().div_ceil(STREAMS)).enumerate() {
            let start = out.len();
            put_stream(bytes, out)?;
            if index < STREAMS - 1 {
                let size = (out.len() - start) as u16;
                out[sizes + 2 * index..][..2].copy_from_slice(&size.to_le_bytes());
            }
        }
        Some(out.len() - start - HEADER_BYTES)
    };
    let size = if bytes.len() >= 16 * STREAMS { append() } else { None };
    let Some(size) = size.filter(|size| size + 2 * HEADER_BYTES < bytes.len()) else {
        out.truncate(start);
        return None;
    };
    // Compressed, in four streams, with sizes of 18 bits.
    let header = 0b1110 | (bytes.len() as u64) << 4 | (size as u64) << 22;
    out[start..][..HEADER_BYTES].copy_from_slice(&header.to_le_bytes()[..HEADER_BYTES]);
    Some(())
}

/// Zero for a byte that does not occur. `None` unless at least two do.
fn code_lengths(counts: &Histogram) -> Option<[u8; 256]> {
    let used = (0..256).filter(|byte| counts[*byte as usize] > 0);
    let mut sorted: Vec<u32> = used.map(|byte| counts[byte as usize] << 8 | byte).collect();
    sorted.sort_unstable();
    let leaves = Some(sorted.len()).filter(|leaves| *leaves >= 2)?;
    // Rare bytes are taken to be more common, until no code is too long.
    let mut floor = (counts.iter().sum::<u32>() >> MAX_BITS).max(1);
    loop {
        let (mut weights, mut parents, mut depths) = ([u32::MAX; 512], [0; 512], [0_u8; 512]);
        (0..leaves).for_each(|leaf| weights[leaf] = (sorted[leaf] >> 8).max(floor));
        // Inner nodes come in order of weight, so the lightest node is at the head of either kind.
        let (mut leaf, mut inner, root) = (0, leaves, 2 * leaves - 2);
        for node in leaves..=root {
            let mut sum = 0;
            for _ in 0..2 {
                let is_leaf = leaf < leaves && weights[leaf] <= weights[inner];
                let child = if is_leaf { leaf } else { inner };
                (leaf, inner) = (leaf + usize::from(is_leaf), inner + usize::from(!is_leaf));
                (parents[child], sum) = (node as u16, sum + weights[child]);
            }
            weights[node] = sum;
        }
        (0..root).rev().for_each(|node| depths[node] = depths[usize::from(parents[node])] + 1);
        if depths[..leaves].iter().all(|depth| *depth <= MAX_BITS) {
            let mut lengths = [0; 256];
            (0..leaves).for_each(|leaf| lengths[sorted[leaf] as usize % 256] = depths[leaf]);
            return Some(lengths);
        }
        floor *= 2;
    }
}

/// The tree, as the weight of each byte but the last that occurs.
fn describe(lengths: &[u8; 256], out: &mut Vec<u8>) -> Option<()> {
    let (longest, last) = (lengths.iter().max()?, lengths.iter().rposition(|length| *length > 0)?);
    let weights = lengths.map(|length| if length == 0 { 0 } else { longest + 1 - length });
    let weights = &weights[..last];
    if weights.len() <= MAX_PLAIN_WEIGHTS {
        out.push(127 + weights.len() as u8);
        out.extend(weights.chunks(2).map(|pair| pair[0] << 4 | pair.get(1).unwrap_or(&0)));
    } else {
        let coded = fse_coded(weights);
        out.push(u8::try_from(coded.len()).ok().filter(|size| *size < 128)?);
        out.extend(coded);
    }
    Some(())
}

/// Each weight has a power of two of states, so a state is the top bits of the one that follows it,
/// and the other bits are stored. Two states take turns.
fn fse_coded(weights: &[u8]) -> Vec<u8> {
    let (mut states_of, mut spread) = ([[0; 4]; 12], (0..).map(|step| step * 23 % 32));
    for (states, count) in states_of.iter_mut().zip(WEIGHT_STATES) {
        states[..count].fill_with(|| spread.next().expect("it has no end"));
        states[..count].sort_unstable();
    }
    let (mut out, mut states) = (BitWriter::new_from_buf(WEIGHT_TABLE.to_vec()), [0_u64; 2]);
    for (index, weight) in weights.iter().map(|weight| usize::from(*weight)).enumerate().rev() {
        let (next, bits) = (states[index % 2], STATE_BITS - WEIGHT_STATES[weight].ilog2() as usize);
        if index + 2 < weights.len() {
            out.put_value(next % (1 << bits), bits);
        }
        states[index % 2] = states_of[weight][next as usize >> bits];
    }
    out.put_value(states[1] | states[0] << STATE_BITS | 1 << (2 * STATE_BITS), 2 * STATE_BITS + 1);
    out.consume()
}
