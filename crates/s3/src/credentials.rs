//! The keys that a client signs with: those in its settings, or on request the machine's own.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};
use object_store::{CredentialProvider, Error, RetryConfig, StaticCredentialProvider};
use rebundle_model::Problem;
use rebundle_model::connection::{Credentials, Secret, StoreAccess};

use crate::ErrorKind;

/// What the AWS chain reads. None of these can change the store's endpoint, region or bucket.
const AWS_VARIABLES: [(&str, AmazonS3ConfigKey); 11] = [
    ("AWS_ACCESS_KEY_ID", AmazonS3ConfigKey::AccessKeyId),
    ("AWS_SECRET_ACCESS_KEY", AmazonS3ConfigKey::SecretAccessKey),
    ("AWS_SESSION_TOKEN", AmazonS3ConfigKey::Token),
    ("AWS_WEB_IDENTITY_TOKEN_FILE", AmazonS3ConfigKey::WebIdentityTokenFile),
    ("AWS_ROLE_ARN", AmazonS3ConfigKey::RoleArn),
    ("AWS_ROLE_SESSION_NAME", AmazonS3ConfigKey::RoleSessionName),
    ("AWS_ENDPOINT_URL_STS", AmazonS3ConfigKey::StsEndpoint),
    ("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", AmazonS3ConfigKey::ContainerCredentialsRelativeUri),
    ("AWS_CONTAINER_CREDENTIALS_FULL_URI", AmazonS3ConfigKey::ContainerCredentialsFullUri),
    ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", AmazonS3ConfigKey::ContainerAuthorizationTokenFile),
    ("AWS_EC2_METADATA_SERVICE_ENDPOINT", AmazonS3ConfigKey::MetadataEndpoint),
];

pub fn provider(access: &StoreAccess) -> Result<AwsCredentialProvider, Problem> {
    let keys = [&*access.access_key, access.secret_key.expose()];
    match access.credentials {
        None if keys.contains(&"") => Err(Problem::invalid(format!(
            "`access_key` or `secret_key` is missing for bucket `{}`",
            access.bucket
        ))
        .hint("give both, or set `credentials = \"aws\"` to use this machine's AWS role")),
        None => fixed(access),
        Some(Credentials::Aws) if keys != ["", ""] || access.session_token.is_some() => {
            let message = format!("bucket `{}` has both keys and `credentials`", access.bucket);
            Err(Problem::invalid(message).hint("remove one or the other"))
        }
        Some(Credentials::Aws) => aws_chain(access),
    }
}

fn fixed(access: &StoreAccess) -> Result<AwsCredentialProvider, Problem> {
    let token = access.session_token.as_ref().map(Secret::expose);
    for (field, text) in
        [("access key", &*access.access_key), ("session token", token.unwrap_or(""))]
    {
        if !text.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(Problem::invalid(format!(
                "the store's {field} has a space or a line break in it"
            ))
            .hint("copy it again, with nothing around it"));
        }
    }
    Ok(Arc::new(StaticCredentialProvider::new(AwsCredential {
        key_id: access.access_key.clone(),
        secret_key: access.secret_key.expose().into(),
        token: token.map(str::to_owned),
    })))
}

/// The variables' keys, a web identity, a container's role or the instance's: the first that is
/// set up. All but the first are renewed before they expire.
fn aws_chain(access: &StoreAccess) -> Result<AwsCredentialProvider, Problem> {
    let variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
    let are_set = |names: &[&'static str]| names.iter().all(|name| variable(*name).is_some());
    let has_other_source = are_set(&["AWS_ACCESS_KEY_ID"])
        || are_set(&["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"])
        || are_set(&["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"])
        || are_set(&[
            "AWS_CONTAINER_CREDENTIALS_FULL_URI",
            "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
        ]);
    let is_disabled = variable("AWS_EC2_METADATA_DISABLED");
    if !has_other_source && is_disabled.is_some_and(|it| it.eq_ignore_ascii_case("true")) {
        return Err(Problem::invalid("`credentials = \"aws\"` finds no source of keys").hint(
            "unset AWS_EC2_METADATA_DISABLED, or export keys in AWS_ACCESS_KEY_ID and so on",
        ));
    }
    let retry = RetryConfig { retry_timeout: Duration::from_secs(10), ..crate::RETRY };
    let mut builder = (AmazonS3Builder::new().with_retry(retry))
        .with_region(&access.region)
        .with_bucket_name(&access.bucket);
    for (name, key) in AWS_VARIABLES {
        if let Some(value) = variable(name) {
            // AWS documents its addresses with a final slash, and paths are added to them as text.
            let is_address = key == AmazonS3ConfigKey::MetadataEndpoint;
            builder = builder
                .with_config(key, if is_address { value.trim_end_matches('/') } else { &value });
        }
    }
    let client = builder.build().map_err(|error| {
        Problem::invalid(format!("cannot use this machine's AWS credentials: {error}"))
    })?;
    Ok(Arc::new(Chain(client.credentials().clone())))
}

/// Keeps the answers of the service that gives out keys from being taken for the store's. Its 404
/// does not mean that a file is gone.
#[derive(Debug)]
struct Chain(AwsCredentialProvider);

#[async_trait::async_trait]
impl CredentialProvider for Chain {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        self.0.get_credential().await.map_err(|error| {
            let source = format!("cannot get AWS credentials: {}", crate::cause(&error)).into();
            match ErrorKind::of(&error) {
                ErrorKind::Throttled | ErrorKind::Transient => {
                    Error::Generic { store: "S3", source }
                }
                ErrorKind::Missing(_) | ErrorKind::Changed | ErrorKind::Refused(_) => {
                    Error::Unauthenticated { path: String::new(), source }
                }
            }
        })
    }
}
