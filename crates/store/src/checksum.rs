//! Refuses a body that differs from the checksum in its request, as S3 does.

use s3s::checksum::ChecksumHasher;
use s3s::dto::Checksum;
use s3s::{S3Result, s3_error};

pub struct Verifier {
    expected: Checksum,
    hasher: ChecksumHasher,
}

impl Verifier {
    pub fn new(expected: Checksum) -> Self {
        let hasher = ChecksumHasher {
            crc32: expected.checksum_crc32.as_ref().map(|_| Default::default()),
            crc32c: expected.checksum_crc32c.as_ref().map(|_| Default::default()),
            crc64nvme: expected.checksum_crc64nvme.as_ref().map(|_| Default::default()),
            sha1: expected.checksum_sha1.as_ref().map(|_| Default::default()),
            sha256: expected.checksum_sha256.as_ref().map(|_| Default::default()),
        };
        Self { expected, hasher }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.hasher.update(bytes);
    }

    pub fn finish(self) -> S3Result<()> {
        let is_sound = self.hasher.finalize() == self.expected;
        is_sound.then_some(()).ok_or_else(|| s3_error!(BadDigest, "the body fails its checksum"))
    }
}

/// The checksums in the headers of a PUT, of an object or of a part.
macro_rules! checksums_of {
    ($input:expr) => {
        Checksum {
            checksum_crc32: $input.checksum_crc32,
            checksum_crc32c: $input.checksum_crc32c,
            checksum_crc64nvme: $input.checksum_crc64nvme,
            checksum_sha1: $input.checksum_sha1,
            checksum_sha256: $input.checksum_sha256,
            ..Default::default()
        }
    };
}
pub(crate) use checksums_of;
