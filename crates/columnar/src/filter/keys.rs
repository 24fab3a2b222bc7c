//! Which columns a filter has, and the key that stands for each value.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Field};
use rebundle_kernels::hex;
use xxhash_rust::xxh3::xxh3_64;

const SELECTOR: usize = 4;
const ADDRESS: usize = 20;
const WORD: usize = 32;
/// Added to a binary column's tag in a row group where it has only addresses and words.
const ONLY_WHOLE: u32 = 1 << 30;

/// As cryo, BigQuery and Dune name them. A column's place here is part of its tag.
const COLUMNS: [(&str, Part); 10] = [
    ("address", Part::Whole),
    ("contract_address", Part::Whole),
    ("topic0", Part::Whole),
    ("topic_0", Part::Whole),
    ("to", Part::Whole),
    ("to_address", Part::Whole),
    ("action_to", Part::Whole),
    ("input", Part::Selector),
    ("action_input", Part::Selector),
    ("calldata", Part::Selector),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// An address or a word. An address is the same in a word as alone.
    Whole,
    /// Likewise, in a spelling that values of other widths may share, as that of `hex` is.
    Respelt,
    /// The first four bytes.
    Selector,
}

/// A column that filters have.
#[derive(Clone, Copy)]
pub(super) struct Kind {
    /// Differs for text and bytes, so a file that stores the one says nothing of the other.
    tag: u32,
    part: Part,
    is_text: bool,
}

/// Text that is not plain hex. SQL may take it for any other.
pub(super) struct Odd;

impl Kind {
    pub fn of(field: &Field) -> Option<Self> {
        let at = COLUMNS.iter().position(|it| it.0 == field.name())?;
        let is_text = *field.data_type() == DataType::Utf8View;
        let tag = 2 * at as u32 + u32::from(is_text);
        let is_flat = is_text || *field.data_type() == DataType::BinaryView;
        is_flat.then_some(Self { tag, part: COLUMNS[at].1, is_text })
    }

    /// All that a column of this name may have.
    pub fn tags(column: &str) -> impl Iterator<Item = u32> {
        let at = COLUMNS.iter().position(|it| it.0 == column);
        at.into_iter().flat_map(|at| [0, 1, ONLY_WHOLE].map(|more| 2 * at as u32 + more))
    }

    /// That of a row group's keys, given whether any value there [has another width](Self::has_other_width).
    pub fn tag(self, has_other_widths: bool) -> u32 {
        let is_only_whole = self.part == Part::Whole && !self.is_text && !has_other_widths;
        self.tag + if is_only_whole { ONLY_WHOLE } else { 0 }
    }

    /// Such bytes have no key, though their hex may spell the same number as an address.
    pub fn has_other_width(stored: &[u8]) -> bool {
        !matches!(stored.len(), 0 | ADDRESS | WORD)
    }

    /// None if no value that can be sought has the same bytes.
    pub fn key(self, stored: &[u8]) -> Result<Option<u32>, Odd> {
        if !self.is_text {
            return Ok(self.part.key(stored));
        }
        let mut bytes = [0; WORD];
        let text = match (self.part, stored) {
            (_, b"" | b"0x") => return Ok(None),
            (Part::Whole, _) if stored.len() <= 2 + 2 * WORD => stored,
            (Part::Selector, [b'0', b'x', ..]) => &stored[..stored.len().min(2 + 2 * SELECTOR)],
            _ => return Err(Odd),
        };
        let fits = text.len() <= 2 * WORD || text.starts_with(b"0x");
        let count = fits.then(|| hex::parse(text, &mut bytes)).flatten().ok_or(Odd)?;
        match self.part {
            Part::Whole | Part::Respelt => self.part.key(&bytes[..count]).map(Some).ok_or(Odd),
            Part::Selector => Ok(self.part.key(&bytes[..count])),
        }
    }
}

impl Part {
    fn key(self, bytes: &[u8]) -> Option<u32> {
        match self {
            Self::Selector => bytes.first_chunk().copied().map(u32::from_be_bytes),
            Self::Whole | Self::Respelt => {
                let address = bytes.strip_prefix(&[0; WORD - ADDRESS]);
                let short = address.filter(|it| it.len() == ADDRESS).unwrap_or(bytes);
                matches!(bytes.len(), ADDRESS | WORD).then(|| xxh3_64(short) as u32)
            }
        }
    }
}

/// The values that a test of one column asks for.
#[derive(Debug)]
pub struct OneOf {
    /// A row group's keys under either are all of its values that could pass.
    tags: [u32; 2],
    keys: Vec<u32>,
}

impl OneOf {
    /// `field` is as a scan gives it. None unless filters have that `part` of it, and could have all of these
    /// `values`, which are bytes even if it is text.
    pub fn new(field: &Field, part: Part, values: &[Vec<u8>]) -> Option<Self> {
        let (kind, is_respelt) = (Kind::of(field)?, part == Part::Respelt);
        let part =
            Some(if is_respelt { Part::Whole } else { part }).filter(|it| *it == kind.part)?;
        let is_whole = |it: &&Vec<u8>| part == Part::Whole || it.len() == SELECTOR;
        let keys = values.iter().map(|it| part.key(Some(it).filter(is_whole)?));
        Some(Self {
            tags: [kind.tag(false), kind.tag(!is_respelt)],
            keys: keys.collect::<Option<_>>()?,
        })
    }

    /// Given the sorted keys of each tag that is known.
    pub(super) fn may_be_in(&self, columns: &HashMap<u32, Vec<u32>>) -> bool {
        let has_any = |held: &Vec<u32>| self.keys.iter().any(|it| held.binary_search(it).is_ok());
        self.tags.iter().find_map(|it| columns.get(it)).is_none_or(has_any)
    }
}
