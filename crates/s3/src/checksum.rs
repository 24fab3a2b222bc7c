//! The checksum that every upload carries, for the store to verify: CRC-64/NVME, or else MD5.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use crc_fast::{CrcAlgorithm, Digest};
use futures::TryStreamExt;
use md5::{Digest as _, Md5};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};
use object_store::path::Path;
use object_store::signer::{HeaderMap, HeaderName};
use object_store::{ClientOptions, Error, ObjectStore, PutOptions};
use rebundle_model::Problem;
use rebundle_model::connection::{StoreAccess, UploadChecksum};

use crate::transport::{self, DamageBody};
use crate::{ErrorKind, Refusal, encryption};

/// Computes the checksum of a body that the client does not send itself.
#[derive(Clone, Debug)]
pub enum Checksummer {
    Crc64Nvme(Box<Digest>),
    Md5(Md5),
}

impl Default for Checksummer {
    fn default() -> Self {
        Self::new(UploadChecksum::default())
    }
}

impl Checksummer {
    pub fn new(kind: UploadChecksum) -> Self {
        match kind {
            UploadChecksum::Crc64Nvme => {
                Self::Crc64Nvme(Digest::new(CrcAlgorithm::Crc64Nvme).into())
            }
            UploadChecksum::Md5 => Self::Md5(Md5::new()),
        }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        match self {
            Self::Crc64Nvme(digest) => Digest::update(digest, bytes),
            Self::Md5(digest) => digest.update(bytes),
        }
    }

    /// As S3 spells it.
    pub fn finish(&self) -> String {
        match self {
            Self::Crc64Nvme(digest) => {
                BASE64_STANDARD.encode(Digest::finalize(digest).to_be_bytes())
            }
            Self::Md5(digest) => BASE64_STANDARD.encode(digest.clone().finalize()),
        }
    }
}

/// The headers of a PUT that replaces no object, and stores only a body with this checksum.
pub fn create_headers(access: &StoreAccess, checksum: Option<&str>) -> Result<HeaderMap, Problem> {
    let (header, name, bytes) = match access.upload_checksum {
        UploadChecksum::Crc64Nvme => ("x-amz-checksum-crc64nvme", "a CRC-64/NVME", 8),
        UploadChecksum::Md5 => ("content-md5", "an MD5", 16),
    };
    if checksum.is_some_and(|it| !BASE64_STANDARD.decode(it).is_ok_and(|it| it.len() == bytes)) {
        let message = format!("each checksum must be {name}: {bytes} bytes, in Base64");
        return Err(Problem::invalid(message)
            .hint("`store.upload_checksum` must be the same in your connection file as in the catalog's settings"));
    }
    let encryption = encryption::headers(access)?.into_iter().map(|[name, _, value]| (name, value));
    let all = encryption.chain([("if-none-match", "*")]).chain(checksum.map(|it| (header, it)));
    let parse =
        |(name, value): (&str, &str)| Some((name.parse::<HeaderName>().ok()?, value.parse().ok()?));
    let headers = all.map(parse).collect::<Option<_>>();
    headers.ok_or_else(|| Problem::invalid("`kms_key` has a character that no header can hold"))
}

/// Adds `Content-MD5` to each PUT, which `object_store` cannot. A signature need not cover it.
#[derive(Debug)]
pub(crate) struct Md5Connector(pub transport::Connector);

impl HttpConnector for Md5Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(WithMd5(self.0.connect(options)?)))
    }
}

#[derive(Debug)]
struct WithMd5(HttpClient);

#[async_trait::async_trait]
impl HttpService for WithMd5 {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() == "PUT" {
            let mut md5 = Checksummer::new(UploadChecksum::Md5);
            let mut pieces = HttpResponseBody::new(request.body().clone()).bytes_stream();
            while let Some(piece) = pieces.try_next().await? {
                md5.update(&piece);
            }
            request
                .headers_mut()
                .insert("content-md5", md5.finish().parse().expect("it is Base64"));
        }
        self.0.execute(request).await
    }
}

/// Whether the store refuses a body that differs from its checksum. One that does not know the
/// algorithm ignores it, and then `path` is left behind.
pub async fn verifies_checksums(store: &dyn ObjectStore, path: &Path) -> Result<bool, Error> {
    let mut options = PutOptions::default();
    options.extensions.insert(DamageBody);
    match store.put_opts(path, "sound".into(), options).await {
        Ok(_) => Ok(false),
        Err(error) if crate::cause(&error).starts_with("400") => match ErrorKind::of(&error) {
            ErrorKind::Transient | ErrorKind::Refused(Refusal::Request) => Ok(true),
            _ => Err(error),
        },
        Err(error) => Err(error),
    }
}
