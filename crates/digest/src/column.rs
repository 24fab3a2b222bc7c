//! Adds one column's terms to the hashes of its rows.
//!
//! Every word of every column has its own key. So if two rows differ anywhere, one product in their
//! difference is independent of all the others, and takes any given value with a chance of 2^-64.

use aes::Aes128Enc;
use arrow::array::{Array, AsArray, MAX_INLINE_VIEW_LEN};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use prefetch_index::prefetch_index;
use rebundle_kernels::even_width;
use rebundle_model::schema::ColumnType;

use crate::keys::{Seed, encrypt};

/// Bytes are hashed this many at a time, padded with zeros. Most values are one word of the EVM.
const STRIDE: usize = 32;
/// A longer value is hashed in chunks of this size, which are chained as in CBC-MAC.
const CHUNK: usize = 1024;
/// A step's rows have left the cache, and the processor does not fetch ahead across pages.
const AHEAD_BYTES: usize = 2048;

/// Any [`STRIDE`] bytes of this mask the end of a value.
const MASKS: [u8; 2 * STRIDE] =
    *[[u8::MAX; STRIDE], [0; STRIDE]].as_flattened().as_array().unwrap();

pub struct ColumnHash {
    /// The term of a null.
    null: u128,
    length: u64,
    words: [u64; CHUNK / 8],
    chain: Aes128Enc,
    children: Vec<ColumnHash>,
}

impl ColumnHash {
    /// The keys follow from the name and the type, and not from a column's place or field ID.
    pub fn new(parent: &Seed, name: &str, ty: &ColumnType) -> Self {
        let seed = parent.derive("column").derive(name).derive(&ty.to_string());
        let children = match ty {
            ColumnType::List(element) => vec![Self::new(&seed, "element", &element.ty)],
            ColumnType::Map { key, value } => {
                vec![Self::new(&seed, "key", &key.ty), Self::new(&seed, "value", &value.ty)]
            }
            ColumnType::Struct(fields) => {
                fields.iter().map(|field| Self::new(&seed, &field.name, &field.ty)).collect()
            }
            _ => Vec::new(),
        };
        let [low, high, length] = seed.derive("marks").words();
        let (words, chain) = (seed.derive("words").words(), seed.derive("chain").cipher());
        Self { null: u128::from(high) << 64 | u128::from(low), length, words, chain, children }
    }

    /// `array` has the target's type, and `to` is for its rows from `start` on.
    pub fn add(&self, array: &dyn Array, start: usize, to: &mut [u128]) {
        // Lists that are all empty or null have no items, and the fast paths look at the first.
        if to.is_empty() {
            return;
        }
        let rows = start..start + to.len();
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        let nulls = nulls.map(|nulls| nulls.slice(start, to.len()));
        let to = Terms { to, nulls: nulls.as_ref(), null: self.null };
        match array.data_type() {
            DataType::Boolean => {
                let (bits, key) = (array.as_boolean().values(), u128::from(self.words[0]));
                to.add(rows.map(|row| bits.value(row)), |bit| u128::from(bit) * key);
            }
            DataType::FixedSizeBinary(_) => {
                let array = array.as_fixed_size_binary();
                let width = array.value_length().as_usize();
                self.add_fixed(&array.value_data()[start * width..], width, to);
            }
            DataType::Binary => {
                let array = array.as_binary::<i32>();
                self.add_offsets(&array.offsets()[start..], array.values(), to);
            }
            DataType::Utf8 => {
                let array = array.as_string::<i32>();
                self.add_offsets(&array.offsets()[start..], array.values(), to);
            }
            DataType::BinaryView => {
                let array = array.as_binary_view();
                self.add_views(&array.views()[rows], array.data_buffers(), to);
            }
            DataType::Utf8View => {
                let array = array.as_string_view();
                self.add_views(&array.views()[rows], array.data_buffers(), to);
            }
            DataType::Struct(_) => {
                let hashes = self.hash_children(array.as_struct().columns(), start, rows.len());
                to.add(hashes.into_iter(), |hash| hash);
            }
            DataType::List(_) => {
                let list = array.as_list::<i32>();
                let items = std::slice::from_ref(list.values());
                self.add_lists(&list.offsets()[start..=rows.end], items, to);
            }
            DataType::Map(..) => {
                let map = array.as_map();
                self.add_lists(&map.offsets()[start..=rows.end], map.entries().columns(), to);
            }
            ty => {
                let (data, [k0, k1, ..]) = (array.to_data(), self.words);
                match ty.primitive_width() {
                    Some(4) => to.add(data.buffer::<u32>(0)[rows].iter(), |it| times(*it, k0)),
                    Some(8) => to.add(data.buffer::<u64>(0)[rows].iter(), |it| times(*it, k0)),
                    Some(16) => to.add(data.buffer::<u128>(0)[rows].iter(), |it| {
                        pair([*it as u64, (it >> 64) as u64], [k0, k1])
                    }),
                    _ => unreachable!("no target has a column of {ty}"),
                }
            }
        }
    }

    /// Words and addresses, as bytes and as hex, need no loop.
    fn add_fixed(&self, data: &[u8], width: usize, to: Terms) {
        let key = self.short_key();
        let at = |row: usize, width: usize| {
            prefetch_index(data, row * width + AHEAD_BYTES);
            &data[row * width..]
        };
        match width {
            32 => to.add(0.., |row: usize| key.hash_all(&at(row, 32)[..32])),
            20 => to.add(0.., |row: usize| key.hash_all(&at(row, 20)[..20])),
            42 => to.add(
                0..,
                #[inline(always)]
                |row: usize| self.long_bytes(at(row, 42), 42),
            ),
            66 => to.add(
                0..,
                #[inline(always)]
                |row: usize| self.long_bytes(at(row, 66), 66),
            ),
            _ => to.add(0.., |row: usize| self.bytes(key, &data[row * width..], width)),
        }
    }

    fn add_offsets(&self, offsets: &[i32], data: &[u8], to: Terms) {
        let (key, offsets) = (self.short_key(), &offsets[..=to.to.len()]);
        if let Some(width @ 1..) = even_width(offsets) {
            return self.add_fixed(&data[offsets[0].as_usize()..], width, to);
        }
        to.add(
            offsets.array_windows(),
            #[inline(always)]
            |[start, end]| self.bytes(key, &data[start.as_usize()..], (end - start).as_usize()),
        );
    }

    fn add_views(&self, views: &[u128], buffers: &[Buffer], to: Terms) {
        let key = self.short_key();
        // Most columns have values of one length in one buffer, and then no row needs a mask.
        let (first, shape) = (views[0], |view: u128| (view as u32, (view >> 64) as u32));
        let (length, buffer) = shape(first);
        if matches!(length, 20 | 32) && views.iter().all(|view| shape(*view) == shape(first)) {
            let data = buffers[buffer as usize].as_slice();
            let value = |view: &u128, length| &data[(view >> 96) as usize..][..length];
            return match length {
                20 => to.add(views.iter(), |view| key.hash_all(value(view, 20))),
                _ => to.add(views.iter(), |view| key.hash_all(value(view, 32))),
            };
        }
        to.add(
            views.iter(),
            #[inline(always)]
            |view| {
                let length = *view as u32;
                if length <= MAX_INLINE_VIEW_LEN {
                    let value = (view >> 32) & ((1 << (8 * length)) - 1);
                    key.hash_words([value as u64, (value >> 64) as u64, 0, 0], length as usize)
                } else {
                    let (buffer, offset) = ((view >> 64) as u32 as usize, (view >> 96) as usize);
                    self.bytes(key, &buffers[buffer][offset..], length as usize)
                }
            },
        );
    }

    /// A list is hashed as the bytes of its items' hashes.
    fn add_lists(&self, offsets: &[i32], items: &[impl Array], to: Terms) {
        let (first, last) = (offsets[0].as_usize(), offsets[offsets.len() - 1].as_usize());
        let hashes = Buffer::from_vec(self.hash_children(items, first, last - first));
        let key = self.short_key();
        to.add(offsets.array_windows(), |[start, end]| {
            let value = &hashes[(start.as_usize() - first) * size_of::<u128>()..];
            self.bytes(key, value, (end - start).as_usize() * size_of::<u128>())
        });
    }

    fn hash_children(&self, arrays: &[impl Array], start: usize, rows: usize) -> Vec<u128> {
        let mut hashes = vec![0; rows];
        for (child, array) in self.children.iter().zip(arrays) {
            child.add(array, start, &mut hashes);
        }
        hashes
    }

    fn short_key(&self) -> ShortKey {
        let [a, b, c, d, ..] = self.words;
        ShortKey { words: [a, b, c, d], length: self.length }
    }

    /// Of the first `length` bytes of `data`. Reading on, and masking, spares a branch on each length.
    #[inline(always)]
    fn bytes(&self, key: ShortKey, data: &[u8], length: usize) -> u128 {
        match data.first_chunk() {
            Some(stride) if length <= STRIDE => key.hash(stride, length),
            _ => self.long_bytes(data, length),
        }
    }

    #[inline(always)]
    fn long_bytes(&self, data: &[u8], length: usize) -> u128 {
        match data.as_chunks().0.get(..length.div_ceil(STRIDE)) {
            Some([whole @ .., last]) if length <= CHUNK => {
                let keys = self.words.as_chunks().0;
                let last = quad(masked(last, length - STRIDE * whole.len()), keys[whole.len()]);
                let mut sum = last.wrapping_add(times(length as u64, self.length));
                for (stride, key) in whole.iter().zip(keys) {
                    sum = sum.wrapping_add(quad(words(stride), *key));
                }
                sum
            }
            _ => self.any_bytes(&data[..length]),
        }
    }

    fn any_bytes(&self, value: &[u8]) -> u128 {
        if value.len() <= STRIDE {
            self.short_key().hash_all(value)
        } else if value.len() <= CHUNK {
            self.chunk(value).wrapping_add(times(value.len() as u64, self.length))
        } else {
            let first = encrypt(&self.chain, value.len() as u128);
            let chunks = value.chunks(CHUNK).map(|chunk| self.chunk(chunk));
            chunks.fold(first, |state, chunk| encrypt(&self.chain, state ^ chunk))
        }
    }

    fn chunk(&self, chunk: &[u8]) -> u128 {
        let ((strides, rest), keys) = (chunk.as_chunks(), self.words.as_chunks().0);
        let whole = strides.iter().zip(keys).map(|(stride, key)| quad(words(stride), *key));
        let last = (!rest.is_empty()).then(|| quad(words(&padded(rest)), keys[strides.len()]));
        whole.fold(last.unwrap_or(0), u128::wrapping_add)
    }
}

/// What a value of up to one [`STRIDE`] needs, small enough to stay in registers.
#[derive(Clone, Copy)]
struct ShortKey {
    words: [u64; 4],
    length: u64,
}

impl ShortKey {
    #[inline(always)]
    fn hash(self, stride: &[u8; STRIDE], length: usize) -> u128 {
        self.hash_words(masked(stride, length), length)
    }

    #[inline(always)]
    fn hash_all(self, value: &[u8]) -> u128 {
        self.hash_words(words(&padded(value)), value.len())
    }

    #[inline(always)]
    fn hash_words(self, words: [u64; 4], length: usize) -> u128 {
        quad(words, self.words).wrapping_add(times(length as u64, self.length))
    }
}

/// The hashes of some rows, and which of those rows are null in one column.
struct Terms<'a> {
    to: &'a mut [u128],
    nulls: Option<&'a NullBuffer>,
    null: u128,
}

impl Terms<'_> {
    /// `term` never sees what lies under a null.
    #[inline(always)]
    fn add<T>(self, values: impl Iterator<Item = T>, term: impl Fn(T) -> u128) {
        let rows = self.to.iter_mut().zip(values);
        match self.nulls {
            None => rows.for_each(|(hash, value)| *hash = hash.wrapping_add(term(value))),
            Some(nulls) => rows.zip(nulls).for_each(|((hash, value), is_valid)| {
                *hash = hash.wrapping_add(if is_valid { term(value) } else { self.null });
            }),
        }
    }
}

/// With zeros after the first `length` bytes.
#[inline(always)]
fn masked(stride: &[u8; STRIDE], length: usize) -> [u64; 4] {
    let mask = MASKS[STRIDE - length..].first_chunk().expect("the value is short");
    let (value, mask) = (words(stride), words(mask));
    std::array::from_fn(|at| value[at] & mask[at])
}

#[inline(always)]
fn padded(value: &[u8]) -> [u8; STRIDE] {
    let mut stride = [0; STRIDE];
    stride[..value.len()].copy_from_slice(value);
    stride
}

#[inline(always)]
fn words(stride: &[u8; STRIDE]) -> [u64; 4] {
    std::array::from_fn(|at| u64::from_le_bytes(stride.as_chunks().0[at]))
}

#[inline(always)]
fn times(value: impl Into<u128>, key: u64) -> u128 {
    value.into().wrapping_mul(key.into())
}

/// One step of NH.
#[inline(always)]
pub fn pair(words: [u64; 2], key: [u64; 2]) -> u128 {
    times(words[0].wrapping_add(key[0]), words[1].wrapping_add(key[1]))
}

#[inline(always)]
fn quad([a, b, c, d]: [u64; 4], [ka, kb, kc, kd]: [u64; 4]) -> u128 {
    pair([a, b], [ka, kb]).wrapping_add(pair([c, d], [kc, kd]))
}
