//! Requests to a store that `object_store` has no call for.

use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::HttpRequest;
use rebundle_model::connection::StoreAccess;
use reqwest::Method;

/// Sends `form` to `path` at the store's endpoint, signed for `service`, and returns the answer.
pub fn signed_request(
    access: &StoreAccess,
    service: &str,
    method: Method,
    path: &str,
    form: &str,
) -> reqwest::Result<String> {
    let keys = AwsCredential {
        key_id: access.access_key.clone(),
        secret_key: access.secret_key.expose().into(),
        token: None,
    };
    let url = format!("{}/{path}", access.endpoint);
    let mut signed = HttpRequest::new(form.to_owned().into());
    (*signed.method_mut(), *signed.uri_mut()) = (method.clone(), url.parse().unwrap());
    let content_type = "application/x-www-form-urlencoded".parse().unwrap();
    signed.headers_mut().insert("content-type", content_type);
    AwsAuthorizer::new(&keys, service, &access.region).try_authorize(&mut signed, None).unwrap();

    let http = rebundle_client::http_client(&url, None).unwrap();
    let request = http.request(method, url).headers(signed.headers().clone()).body(form.to_owned());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { request.send().await?.error_for_status()?.text().await })
}
