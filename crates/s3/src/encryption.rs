//! The headers that ask a store to encrypt, for a bucket whose policy demands them.

use object_store::aws::AmazonS3Builder;
use rebundle_model::Problem;
use rebundle_model::connection::{Encryption, StoreAccess};

/// Each header, with `object_store`'s name for the option that sends it, and its value.
pub(crate) fn headers(access: &StoreAccess) -> Result<Vec<[&str; 3]>, Problem> {
    let kind = match (access.encryption, &access.kms_key) {
        (None, None) => return Ok(Vec::new()),
        (Some(Encryption::S3), None) => "AES256",
        (None, Some(_)) | (Some(Encryption::Kms), _) => "aws:kms",
        (Some(Encryption::DualKms), _) => "aws:kms:dsse",
        (Some(Encryption::S3), Some(_)) => {
            return Err(Problem::invalid("`encryption = \"AES256\"` uses no `kms_key`")
                .hint("remove one or the other"));
        }
    };
    let mut headers = vec![["x-amz-server-side-encryption", "aws_server_side_encryption", kind]];
    let key_id = "x-amz-server-side-encryption-aws-kms-key-id";
    headers.extend(access.kms_key.as_deref().map(|key| [key_id, "aws_sse_kms_key_id", key]));
    Ok(headers)
}

pub(crate) fn apply(
    access: &StoreAccess,
    builder: AmazonS3Builder,
) -> Result<AmazonS3Builder, Problem> {
    Ok(headers(access)?.into_iter().fold(builder, |builder, [_, option, value]| {
        builder.with_config(option.parse().expect("`object_store` has this option"), value)
    }))
}
