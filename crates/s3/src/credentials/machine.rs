//! The variables' keys, a web identity, a container's role or the instance's: the first that is set up.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpConnector};
use object_store::{ClientOptions, RetryConfig};
use rebundle_model::Problem;
use rebundle_model::connection::StoreAccess;

use super::assume::Sts;
use super::renewal::{Failure, Source};
use super::variable;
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

#[derive(Debug)]
pub struct Machine(AwsCredentialProvider);

impl Machine {
    pub fn new(access: &StoreAccess) -> Result<Self, Problem> {
        let are_set = |names: &[&str]| names.iter().all(|name| variable(name).is_some());
        let has_web_identity = are_set(&["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"]);
        let has_other_source = are_set(&["AWS_ACCESS_KEY_ID"])
            || has_web_identity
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
        // Retries have one owner, `Renewing`, which has the last keys to use meanwhile.
        let retry = RetryConfig { max_retries: 0, ..crate::RETRY };
        let mut builder = (AmazonS3Builder::new().with_retry(retry))
            .with_client_options(super::assume::unpooled(ClientOptions::new()))
            .with_region(&access.region)
            .with_bucket_name(&access.bucket);
        if has_web_identity {
            builder = builder.with_http_connector(Sts::new(&access.region)?);
        }
        for (name, key) in AWS_VARIABLES {
            if let Some(value) = variable(name) {
                // AWS documents its addresses with a final slash, and paths are added to them as text.
                let is_address = key == AmazonS3ConfigKey::MetadataEndpoint;
                let value = if is_address { value.trim_end_matches('/') } else { &value };
                builder = builder.with_config(key, value);
            }
        }
        let client = builder.build().map_err(|error| {
            Problem::invalid(format!("cannot use this machine's AWS credentials: {error}"))
        })?;
        Ok(Self(client.credentials().clone()))
    }
}

#[async_trait::async_trait]
impl Source for Machine {
    /// `object_store` knows when they expire, and renews them five minutes before.
    const FRESH_FOR: Duration = Duration::from_millis(100);
    const GOOD_FOR: Duration = Duration::from_mins(4);

    async fn fetch(&self) -> Result<Arc<AwsCredential>, Failure> {
        let keys = self.0.get_credential().await;
        keys.map_err(|error| Failure::of(ErrorKind::of(&error), &crate::cause(&error)))
    }
}

impl HttpConnector for Sts {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.http.clone())
    }
}
