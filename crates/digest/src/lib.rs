//! A keyed digest of rows, which adds up across splits and is the same in any layout.
//!
//! Each row is compressed to 128 bits by NH, the universal hash of UMAC and VMAC, one column at a
//! time. That is encrypted with AES, and the results are summed: MSet-Add-Hash, over a pseudorandom
//! function. For rows that were chosen without the key, two given rows collide with a chance of
//! about 2^-64. `journal/unchanged-bundles.md` has the argument.

mod column;
mod keys;
mod rows;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use aes::Aes128Enc;
use aes::cipher::BlockEncrypt;
use arrow::array::{AsArray, RecordBatch, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, SchemaRef};
use rebundle_columnar::{conform_keeping_layouts, target_schema};
use rebundle_model::Problem;
use rebundle_model::digest::{DigestKey, RowDigest};
use rebundle_model::layout::Digest;
use rebundle_model::schema::Column;

use self::column::ColumnHash;
use self::keys::Seed;
pub use self::rows::RowHasher;

/// The hashes of this many rows stay in the processor's nearest cache.
const TILE_ROWS: usize = 1024;

pub struct Digester {
    schema: SchemaRef,
    columns: Vec<ColumnHash>,
    cipher: Aes128Enc,
    order: Option<Order>,
    digest: RowDigest,
}

/// Tags each row with the highest block so far, and its place since that rose. The tags fix the
/// order of the rows, and are the same however rising blocks are cut into calls.
struct Order {
    /// Without one, all rows count as of one block.
    block_column: Option<usize>,
    keys: [u64; 2],
    cipher: Aes128Enc,
    highest: i64,
    place: u64,
}

impl Digester {
    /// With `ordered_by`, the block column's name, [`RowDigest::sum`] counts their order too.
    pub fn new(key: DigestKey, columns: &[Column], ordered_by: Option<&str>) -> Self {
        // A zero adds nothing to a row's hash under any key, so the cipher must tell schemas apart.
        let schema: BTreeMap<_, _> = columns.iter().map(|it| (&it.name, &it.ty)).collect();
        let seed = (schema.into_iter())
            .fold(Seed::new(key), |seed, (name, ty)| seed.derive(name).derive(&ty.to_string()));
        let order = ordered_by.map(|name| Order {
            block_column: columns.iter().position(|column| column.name == name),
            keys: seed.derive("order").words(),
            cipher: seed.derive("sequence").cipher(),
            highest: i64::MIN,
            place: 0,
        });
        Self {
            schema: target_schema(columns),
            columns: columns.iter().map(|it| ColumnHash::new(&seed, &it.name, &it.ty)).collect(),
            cipher: seed.derive("multiset").cipher(),
            order,
            digest: RowDigest::EMPTY,
        }
    }

    /// What follows is the output of another call of the function.
    pub fn begin_call(&mut self) {
        if let Some(order) = &mut self.order {
            (order.highest, order.place) = (i64::MIN, 0);
        }
    }

    /// Adds rows, as the target would store them. Returns them so cast, for the writer.
    pub fn add(&mut self, batch: &RecordBatch) -> Result<RecordBatch, Problem> {
        let batch = conform_keeping_layouts(batch, &self.schema)?;
        let mut hashes = [0; TILE_ROWS];
        let mut blocks = [aes::Block::default(); TILE_ROWS];
        for start in (0..batch.num_rows()).step_by(TILE_ROWS) {
            let hashes = &mut hashes[..TILE_ROWS.min(batch.num_rows() - start)];
            hashes.fill(0);
            for (hash, column) in self.columns.iter().zip(batch.columns()) {
                hash.add(column, start, hashes);
            }
            let blocks = &mut blocks[..hashes.len()];
            let unordered = sum_encrypted(&self.cipher, hashes, blocks);
            let mut tile = RowDigest::of_unordered(hashes.len() as u64, unordered);
            if let Some(order) = &mut self.order {
                order.add(&batch, start, hashes)?;
                tile.sum = sum_encrypted(&order.cipher, hashes, blocks);
            }
            self.digest = self.digest + tile;
        }
        Ok(batch)
    }

    /// The digest of the rows that were added since the last one was taken.
    pub fn take(&mut self) -> RowDigest {
        std::mem::replace(&mut self.digest, RowDigest::EMPTY)
    }
}

/// `blocks` is room for as many as there are hashes.
fn sum_encrypted(cipher: &Aes128Enc, hashes: &[u128], blocks: &mut [aes::Block]) -> Digest {
    blocks.iter_mut().zip(hashes).for_each(|(to, hash)| *to = hash.to_le_bytes().into());
    cipher.encrypt_blocks(blocks);
    let tags = blocks.iter().map(|block| u128::from_le_bytes((*block).into()));
    Digest(tags.fold(0, u128::wrapping_add))
}

impl Order {
    fn add(&mut self, batch: &RecordBatch, start: usize, to: &mut [u128]) -> Result<(), Problem> {
        let blocks = match self.block_column {
            Some(at) => batch.column(at).slice(start, to.len()),
            None => new_null_array(&DataType::Int64, to.len()),
        };
        let blocks = cast(&blocks, &DataType::Int64)
            .map_err(|error| Problem::invalid(format!("a block is no whole number: {error}")))?;
        for (hash, block) in to.iter_mut().zip(blocks.as_primitive::<Int64Type>()) {
            match block.filter(|block| *block > self.highest) {
                Some(block) => (self.highest, self.place) = (block, 0),
                None => self.place += 1,
            }
            let tag = column::pair([self.highest.cast_unsigned(), self.place], self.keys);
            *hash = hash.wrapping_add(tag);
        }
        Ok(())
    }
}
