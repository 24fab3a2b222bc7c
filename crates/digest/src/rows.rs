//! A hash of each row by itself, to find the rows or keys that are equal.

use arrow::array::ArrayRef;
use rebundle_model::digest::DigestKey;
use rebundle_model::schema::Column;

use crate::TILE_ROWS;
use crate::column::ColumnHash;
use crate::keys::Seed;

/// Equal values have equal hashes in any layout. The hashes give the key away, so it must be its own.
pub struct RowHasher(Vec<ColumnHash>);

impl RowHasher {
    pub fn new(key: DigestKey, columns: &[Column]) -> Self {
        let seed = Seed::new(key);
        Self(columns.iter().map(|it| ColumnHash::new(&seed, &it.name, &it.ty)).collect())
    }

    /// Takes the values of at least one column, in the target's types or as a scan gives them.
    pub fn hash(&self, columns: &[ArrayRef]) -> Vec<u128> {
        let mut hashes = vec![0; columns[0].len()];
        for (tile, hashes) in hashes.chunks_mut(TILE_ROWS).enumerate() {
            for (hash, column) in self.0.iter().zip(columns) {
                hash.add(column, tile * TILE_ROWS, hashes);
            }
        }
        hashes
    }
}
