//! The form in which a page of digests travels. A rerun waits for each reply that its pages fill, so a
//! bundle takes about 30 bytes, where its fields by name would take 130.

use std::io::{self, Read};

use base64::prelude::{BASE64_STANDARD, Engine};
use integer_encoding::{VarIntReader, VarIntWriter};
use serde::{Deserialize, Deserializer, Serializer, de};

use super::HeldRows;
use crate::BundleId;
use crate::digest::RowDigest;
use crate::layout::Digest;

/// What a digest has as its `unordered`. Only another one is written out.
const NO_UNORDERED: u64 = 0;
const SAME_UNORDERED: u64 = 1;
const OTHER_UNORDERED: u64 = 2;

pub fn serialize<S: Serializer>(all: &[(BundleId, HeldRows)], to: S) -> Result<S::Ok, S::Error> {
    let (mut packed, mut last) = (Vec::new(), 0);
    for &(BundleId(bundle), HeldRows { digest, bytes }) in all {
        let (kind, other) = match digest.unordered {
            None => (NO_UNORDERED, None),
            Some(same) if same == digest.sum => (SAME_UNORDERED, None),
            other => (OTHER_UNORDERED, other),
        };
        for number in [bundle.wrapping_sub(last), bytes, digest.rows, kind] {
            packed.write_varint(number).expect("a vector takes any bytes");
        }
        packed.extend([digest.sum].into_iter().chain(other).flat_map(|it| it.0.to_le_bytes()));
        last = bundle;
    }
    to.serialize_str(&BASE64_STANDARD.encode(packed))
}

pub fn deserialize<'de, D: Deserializer<'de>>(
    from: D,
) -> Result<Vec<(BundleId, HeldRows)>, D::Error> {
    let packed = BASE64_STANDARD.decode(String::deserialize(from)?).map_err(de::Error::custom)?;
    unpack(&packed).map_err(de::Error::custom)
}

fn unpack(mut rest: &[u8]) -> io::Result<Vec<(BundleId, HeldRows)>> {
    let (mut all, mut bundle) = (Vec::new(), 0u64);
    while !rest.is_empty() {
        bundle = bundle.wrapping_add(rest.read_varint()?);
        let (bytes, rows, kind) = (rest.read_varint()?, rest.read_varint()?, rest.read_varint()?);
        let sum = read_digest(&mut rest)?;
        let unordered = match kind {
            NO_UNORDERED => None,
            SAME_UNORDERED => Some(sum),
            OTHER_UNORDERED => Some(read_digest(&mut rest)?),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        };
        all.push((
            BundleId(bundle),
            HeldRows { digest: RowDigest { rows, sum, unordered }, bytes },
        ));
    }
    Ok(all)
}

fn read_digest(rest: &mut &[u8]) -> io::Result<Digest> {
    let mut bytes = [0; 16];
    rest.read_exact(&mut bytes)?;
    Ok(Digest(u128::from_le_bytes(bytes)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog_link::DigestPage;

    const SUM: Digest = Digest(u128::MAX - 5);

    /// Of each bundle: its number, its unordered digest and its bytes.
    fn page(bundles: impl IntoIterator<Item = (u64, Option<Digest>, u64)>) -> DigestPage {
        let held = |(bundle, unordered, bytes): (u64, _, u64)| {
            let digest = RowDigest { rows: bytes / 50, sum: SUM, unordered };
            (BundleId(bundle), HeldRows { digest, bytes })
        };
        DigestPage { bundles: bundles.into_iter().map(held).collect(), ..DigestPage::default() }
    }

    #[test]
    fn every_kind_of_digest_arrives_as_it_was_and_a_cut_page_is_refused() {
        let page = page([(7, None, 0), (u64::MAX, Some(SUM), 900), (3, Some(Digest(1)), u64::MAX)]);
        let mut json = serde_json::to_value(&page).unwrap();
        assert_eq!(DigestPage::deserialize(&json).unwrap(), page);
        let text = json["bundles"].as_str().unwrap();
        json["bundles"] = text[..text.len() - 4].into();
        assert!(DigestPage::deserialize(&json).is_err());
    }

    #[test]
    fn a_bundle_of_megabytes_takes_a_few_dozen_bytes() {
        let page = page((18_000..19_000).map(|bundle| (bundle, Some(SUM), 5_000_000)));
        assert!(crate::size::bytes(&page) < 34_000);
    }
}
