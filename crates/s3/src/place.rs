//! Where a bucket is and how requests to it are signed, for the cluster's own and for a source's.

use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpRequest, HttpRequestBody};
use object_store::path::Path;
use object_store::signer::{HeaderMap, Method};
use rebundle_model::Problem;
use rebundle_model::connection::{Addressing, StoreAccess};
use url::Url;

use crate::{credentials, parse_endpoint};

pub struct Place {
    pub endpoint: Url,
    /// The bucket's own address, with no final slash.
    pub(crate) base: String,
    pub(crate) region: String,
    pub(crate) credentials: AwsCredentialProvider,
    pub anonymous: bool,
    pub(crate) requester_pays: bool,
}

impl Place {
    pub fn of(access: &StoreAccess, bucket: &str) -> Result<Self, Problem> {
        let source = access.source_buckets.get(bucket).cloned().unwrap_or_default();
        let endpoint = parse_endpoint(source.endpoint.as_ref().unwrap_or(&access.endpoint))?;
        let region = source.region.unwrap_or_else(|| access.region.clone());
        // These go into URLs and headers unescaped.
        let in_name = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        for (field, text) in [("bucket", bucket), ("region", &region), ("region", &access.region)] {
            if text.bytes().all(|byte| byte == b'.') || !text.bytes().all(in_name) {
                return Err(Problem::invalid(format!("{text:?} is not a valid {field}"))
                    .hint("use letters, digits, `-`, `.` and `_`"));
            }
        }
        let base = match source.addressing.unwrap_or(access.addressing) {
            Addressing::Path => format!("{}/{bucket}", endpoint.as_str().trim_end_matches('/')),
            Addressing::Host => with_bucket_in_host(&endpoint, bucket).ok_or_else(|| {
                Problem::invalid(format!("bucket `{bucket}` cannot be a host under {endpoint}"))
                    .hint("give the endpoint a DNS name, or remove `addressing = \"host\"`")
            })?,
        };
        let (anonymous, requester_pays) = (source.anonymous, source.requester_pays);
        let credentials = credentials::provider(access, bucket)?;
        Ok(Self { endpoint, base, region, credentials, anonymous, requester_pays })
    }

    /// `rest` is the escaped path and query that follow the bucket's name. It is refused if a URL or
    /// a store could resolve it to another key, as they do `..`.
    pub fn url(&self, rest: &str) -> Result<Url, Problem> {
        let key = |rest: &str| Path::from_url_path(rest.split('?').next()?).ok();
        let keeps_key = |url: &Url| {
            let resolved = url.as_str().strip_prefix(&self.base).and_then(key);
            resolved.is_some() && resolved == key(rest)
        };
        let url = Url::parse(&format!("{}{rest}", self.base)).ok().filter(keeps_key);
        url.ok_or_else(|| Problem::invalid(format!("{rest:.200} is not a plain key")))
    }

    /// The [address](Self::url) and headers of a request without a body.
    pub async fn request(&self, method: &Method, rest: &str) -> Result<(Url, HeaderMap), Problem> {
        let invalid = |error: &dyn std::error::Error| Problem::invalid(error.to_string());
        let url = self.url(rest)?;
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.method_mut() = method.clone();
        *request.uri_mut() = url.as_str().parse().map_err(|it| invalid(&it))?;
        if !self.anonymous {
            let keys = self.credentials.get_credential().await.map_err(credentials::problem_of)?;
            AwsAuthorizer::new(&keys, "s3", &self.region)
                .with_request_payer(self.requester_pays)
                .try_authorize(&mut request, None)
                .map_err(|it| invalid(&it))?;
        }
        Ok((url, request.into_parts().0.headers))
    }
}

fn with_bucket_in_host(endpoint: &Url, bucket: &str) -> Option<String> {
    let mut url = endpoint.clone();
    url.set_host(Some(&format!("{bucket}.{}", endpoint.domain()?))).ok()?;
    Some(url.as_str().trim_end_matches('/').into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_key_leads_out_of_its_bucket() {
        let access = StoreAccess {
            endpoint: "http://127.0.0.1:1".into(),
            region: "r".into(),
            access_key: "a".into(),
            secret_key: String::from("s").into(),
            ..StoreAccess::default()
        };
        let place = Place::of(&access, "lake").unwrap();
        let url = async |rest| place.request(&Method::GET, rest).await.map(|it| it.0.to_string());
        for rest in ["", "/", "?prefix=../a", "/?list-type=2", "/a..b/.c", "/day%3D1/a%20b%5C?x=1"]
        {
            assert_eq!(url(rest).await, Ok(format!("http://127.0.0.1:1/lake{rest}")));
        }
        let dots = ["/../pay/a", "/%2e%2E/pay/a", "/..%2Fpay/a", "/a\\..\\..\\pay", "/../lake2/a"];
        for rest in dots.into_iter().chain(["/..", "/../pay?list-type=2"]) {
            assert!(url(rest).await.is_err(), "{rest}");
        }
    }
}
