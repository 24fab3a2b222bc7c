//! Derives independent keys from the cluster's one.

use aes::Aes128Enc;
use aes::cipher::{BlockEncrypt, KeyInit};
use rebundle_model::digest::DigestKey;
use sha2::{Digest, Sha256};

pub struct Seed([u8; 32]);

impl Seed {
    pub fn new(key: DigestKey) -> Self {
        // A release that hashes otherwise, or must rewrite what this one wrote, changes the label.
        Self(Sha256::digest(key.0.0.to_le_bytes()).into()).derive("rebundle rows 1")
    }

    pub fn derive(&self, label: &str) -> Self {
        let length = (label.len() as u64).to_le_bytes();
        let hash = Sha256::new().chain_update(self.0).chain_update(length).chain_update(label);
        Self(hash.finalize().into())
    }

    pub fn cipher(&self) -> Aes128Enc {
        Aes128Enc::new_from_slice(&self.0[..16]).expect("that is the length of its key")
    }

    pub fn words<const N: usize>(&self) -> [u64; N] {
        let mut blocks: [_; N] = std::array::from_fn(|index| (index as u128).to_le_bytes().into());
        self.cipher().encrypt_blocks(&mut blocks);
        blocks.map(|block| u128::from_le_bytes(block.into()) as u64)
    }
}

pub fn encrypt(cipher: &Aes128Enc, value: u128) -> u128 {
    let mut block = value.to_le_bytes().into();
    cipher.encrypt_block(&mut block);
    u128::from_le_bytes(block.into())
}
