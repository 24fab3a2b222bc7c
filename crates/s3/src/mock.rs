//! A client whose store is a function, for tests on a virtual clock.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use object_store::ClientOptions;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};

#[derive(Clone)]
struct Store(Arc<dyn Fn(HttpRequest) -> BoxFuture<'static, HttpResponse> + Send + Sync>);

impl std::fmt::Debug for Store {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Store")
    }
}

#[async_trait::async_trait]
impl HttpService for Store {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        Ok(self.0(request).await)
    }
}

impl HttpConnector for Store {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(crate::transport::around(HttpClient::new(self.clone())))
    }
}

pub fn client<F: Future<Output = HttpResponse> + Send + 'static>(
    answer: impl Fn(HttpRequest) -> F + Send + Sync + 'static,
) -> AmazonS3 {
    let builder = (AmazonS3Builder::new().with_endpoint("https://store.test"))
        .with_bucket_name("bucket")
        .with_region("us-east-1")
        .with_access_key_id("key")
        .with_secret_access_key("secret")
        .with_unsigned_payload(true)
        .with_http_connector(Store(Arc::new(move |request| answer(request).boxed())));
    builder.build().unwrap()
}
