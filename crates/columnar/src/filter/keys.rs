//! Which columns a filter has, and the key that stands for each value.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Field};
use rebundle_kernels::hex;
use xxhash_rust::xxh3::xxh3_64;

const SELECTOR: usize = 4;
const ADDRESS: usize = 20;
const WORD: usize = 32;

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
    /// The first four bytes.
    Selector,
}

/// A column that filters have.
#[derive(Clone, Copy)]
pub(super) struct Kind {
    /// Differs for text and bytes, so a file that stores the one says nothing of the other.
    pub tag: u32,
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

    /// None if nothing that can be sought is equal to it.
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
            Part::Whole => self.part.key(&bytes[..count]).map(Some).ok_or(Odd),
            Part::Selector => Ok(self.part.key(&bytes[..count])),
        }
    }
}

impl Part {
    fn key(self, bytes: &[u8]) -> Option<u32> {
        match self {
            Self::Selector => bytes.first_chunk().copied().map(u32::from_be_bytes),
            Self::Whole => {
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
    tag: u32,
    keys: Vec<u32>,
}

impl OneOf {
    /// `field` is as a scan gives it. None unless filters have that `part` of it, and could have all of these
    /// `values`, which are bytes even if it is text.
    pub fn new(field: &Field, part: Part, values: &[Vec<u8>]) -> Option<Self> {
        let kind = Kind::of(field).filter(|it| it.part == part)?;
        let is_whole = |it: &&Vec<u8>| part == Part::Whole || it.len() == SELECTOR;
        let keys = values.iter().map(|it| part.key(Some(it).filter(is_whole)?));
        Some(Self { tag: kind.tag, keys: keys.collect::<Option<_>>()? })
    }

    /// Given the sorted keys of each tag that is known.
    pub(super) fn may_be_in(&self, columns: &HashMap<u32, Vec<u32>>) -> bool {
        let has_any = |held: &Vec<u32>| self.keys.iter().any(|it| held.binary_search(it).is_ok());
        columns.get(&self.tag).is_none_or(has_any)
    }
}
