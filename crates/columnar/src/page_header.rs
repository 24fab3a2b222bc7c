//! Page headers in Thrift's compact form. The `parquet` crate keeps its own private, and reads
//! them only from blocking sources.

use parquet::basic::Encoding;

// Thrift's codes for types.
const TRUE: u8 = 1;
const FALSE: u8 = 2;
const BYTE: u8 = 3;
const I16: u8 = 4;
const I32: u8 = 5;
const I64: u8 = 6;
const DOUBLE: u8 = 7;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const SET: u8 = 10;
const STRUCT: u8 = 12;

const MAX_DEPTH: u8 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PageHeader {
    pub kind: PageKind,
    pub encoding: Encoding,
    /// Nulls included.
    pub values: u32,
    pub compressed_bytes: u32,
    pub uncompressed_bytes: u32,
    pub crc: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PageKind {
    Dictionary,
    Data {
        definition: Encoding,
        repetition: Encoding,
    },
    DataV2 {
        nulls: u32,
        rows: u32,
        definition_bytes: u32,
        repetition_bytes: u32,
        compressed: bool,
    },
    /// Reserved by the format, and to be passed over.
    Index,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Unreadable {
    /// More bytes are needed.
    Short,
    Invalid,
}

impl PageHeader {
    /// Also returns the header's length.
    pub fn read(bytes: &[u8]) -> Result<(Self, usize), Unreadable> {
        let (mut input, mut outer, mut inner) =
            (Cursor(bytes), Numbers::default(), Numbers::default());
        input.fields(|input, id, ty| match (id, ty) {
            (5 | 7 | 8, STRUCT) => input.fields(|input, id, ty| inner.read(input, id, ty)),
            _ => outer.read(input, id, ty),
        })?;
        let (kind, encoding) = match outer.count(1)? {
            0 => {
                let (definition, repetition) = (inner.encoding(3)?, inner.encoding(4)?);
                (PageKind::Data { definition, repetition }, inner.encoding(2)?)
            }
            1 => (PageKind::Index, Encoding::PLAIN),
            2 => (PageKind::Dictionary, inner.encoding(2)?),
            3 => {
                let kind = PageKind::DataV2 {
                    nulls: inner.count(2)?,
                    rows: inner.count(3)?,
                    definition_bytes: inner.count(5)?,
                    repetition_bytes: inner.count(6)?,
                    compressed: inner.0[7] != Some(0),
                };
                (kind, inner.encoding(4)?)
            }
            _ => return Err(Unreadable::Invalid),
        };
        let header = Self {
            kind,
            encoding,
            values: if kind == PageKind::Index { 0 } else { inner.count(1)? },
            uncompressed_bytes: outer.count(2)?,
            compressed_bytes: outer.count(3)?,
            crc: outer.0[4].map(i32::cast_unsigned),
        };
        Ok((header, bytes.len() - input.0.len()))
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        let (values, encoding) = (self.values, self.encoding as u32);
        let (kind, inner_id, inner) = match self.kind {
            PageKind::Data { definition, repetition } => {
                (0, 5, &[values, encoding, definition as u32, repetition as u32][..])
            }
            PageKind::Dictionary => (2, 7, &[values, encoding][..]),
            PageKind::DataV2 { .. } | PageKind::Index => unreachable!("no such page is written"),
        };
        let integers = |out: &mut Vec<u8>, values: &[u32]| {
            for value in values.iter().map(|value| value.cast_signed()) {
                out.push(1 << 4 | I32);
                put_varint(out, ((value << 1) ^ (value >> 31)).cast_unsigned().into());
            }
        };
        integers(out, &[kind, self.uncompressed_bytes, self.compressed_bytes]);
        integers(out, self.crc.as_slice());
        out.push((inner_id - 3 - u8::from(self.crc.is_some())) << 4 | STRUCT);
        integers(out, inner);
        out.extend([0, 0]);
    }
}

/// How deeply a footer's schema is nested, which the `parquet` crate finds out by recursion.
pub(crate) fn schema_depth(footer: &[u8]) -> Result<usize, Unreadable> {
    const SCHEMA: i64 = 2;
    const CHILDREN: usize = 5;
    const ROW_GROUPS: i64 = 4;
    let (mut deepest, mut is_done) = (None, false);
    let read = Cursor(footer).fields(|input, id, ty| {
        if id == ROW_GROUPS && deepest.is_some() {
            is_done = true;
            return Err(Unreadable::Short);
        } else if id != SCHEMA {
            return input.skip(ty, 0);
        }
        // The children that each open group has yet to get.
        let (tag, mut open) = (input.take(1)?[0], Vec::new());
        for _ in 0..if tag >> 4 == 15 { input.varint()? } else { (tag >> 4).into() } {
            let mut element = Numbers::default();
            input.fields(|input, id, ty| element.read(input, id, ty))?;
            while open.pop_if(|left| *left <= 0).is_some() {}
            open.last_mut().into_iter().for_each(|left| *left -= 1);
            deepest = deepest.max(Some(open.len()));
            open.push(element.0[CHILDREN].unwrap_or(0));
        }
        Ok(())
    });
    if !is_done {
        read?;
    }
    deepest.ok_or(Unreadable::Invalid)
}

/// A struct's integers and booleans, by field ID.
#[derive(Default)]
struct Numbers([Option<i32>; 8]);

impl Numbers {
    fn read(&mut self, input: &mut Cursor, id: i64, ty: u8) -> Result<(), Unreadable> {
        let number = match ty {
            TRUE | FALSE => (ty == TRUE).into(),
            I32 => input.signed()?.try_into().map_err(|_| Unreadable::Invalid)?,
            _ => return input.skip(ty, 0),
        };
        if let Some(field) = usize::try_from(id).ok().and_then(|id| self.0.get_mut(id)) {
            *field = Some(number);
        }
        Ok(())
    }

    fn count(&self, id: usize) -> Result<u32, Unreadable> {
        self.0[id].and_then(|number| number.try_into().ok()).ok_or(Unreadable::Invalid)
    }

    fn encoding(&self, id: usize) -> Result<Encoding, Unreadable> {
        let known = Encoding::VARIANTS.iter().find(|known| Some(**known as i32) == self.0[id]);
        known.copied().ok_or(Unreadable::Invalid)
    }
}

/// The bytes that have yet to be read.
struct Cursor<'a>(&'a [u8]);

impl<'a> Cursor<'a> {
    fn take(&mut self, count: u64) -> Result<&'a [u8], Unreadable> {
        self.0.split_off(..count as usize).ok_or(Unreadable::Short)
    }

    fn varint(&mut self) -> Result<u64, Unreadable> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.take(1)?[0];
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Unreadable::Invalid)
    }

    fn signed(&mut self) -> Result<i64, Unreadable> {
        self.varint().map(|zigzag| (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed())
    }

    /// Calls `read` with each field's ID and type, up to the end of a struct.
    fn fields(
        &mut self,
        mut read: impl FnMut(&mut Self, i64, u8) -> Result<(), Unreadable>,
    ) -> Result<(), Unreadable> {
        let mut id = 0_i64;
        loop {
            let tag = self.take(1)?[0];
            id = match tag {
                0 => return Ok(()),
                1..16 => self.signed()?,
                _ => id.saturating_add((tag >> 4).into()),
            };
            read(self, id, tag & 15)?;
        }
    }

    fn skip(&mut self, ty: u8, depth: u8) -> Result<(), Unreadable> {
        let bytes = match ty {
            _ if depth > MAX_DEPTH => return Err(Unreadable::Invalid),
            TRUE | FALSE => 0,
            BYTE => 1,
            DOUBLE => 8,
            BINARY => self.varint()?,
            I16 | I32 | I64 => return self.varint().map(drop),
            STRUCT => return self.fields(|input, _, ty| input.skip(ty, depth + 1)),
            LIST | SET => {
                let tag = self.take(1)?[0];
                let count = if tag >> 4 == 15 { self.varint()? } else { (tag >> 4).into() };
                let item = if matches!(tag & 15, TRUE | FALSE) { BYTE } else { tag & 15 };
                return (0..count).try_for_each(|_| self.skip(item, depth + 1));
            }
            _ => return Err(Unreadable::Invalid),
        };
        self.take(bytes).map(drop)
    }
}

pub(crate) fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}
