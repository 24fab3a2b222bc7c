//! Lists the data bucket's unfinished multipart uploads, which `object_store` cannot.

use std::time::Duration;

use http::Method;
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use rebundle_catalog_core::Result;
use rebundle_model::Problem;
use rebundle_s3::{Answer, ErrorKind, Presigned};
use serde::Deserialize;

use crate::bucket::failed;

/// Allows for a clock that differs from the store's.
const URL_LIFE: Duration = Duration::from_secs(3600);

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Upload {
    pub key: String,
    pub upload_id: String,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Page {
    #[serde(default, rename = "Upload")]
    pub uploads: Vec<Upload>,
    #[serde(default)]
    is_truncated: bool,
    #[serde(default)]
    next_key_marker: String,
    #[serde(default)]
    next_upload_id_marker: String,
}

impl Page {
    /// What the next page starts after.
    pub fn next(&self) -> Option<Upload> {
        self.is_truncated.then(|| Upload {
            key: self.next_key_marker.clone(),
            upload_id: self.next_upload_id_marker.clone(),
        })
    }
}

/// The uploads of one `key`, or of all. Of all, MinIO lists only those begun through the node that
/// answers, and it takes no shorter prefix than a whole key.
pub async fn list(
    http: &Presigned,
    store: &AmazonS3,
    key: Option<&str>,
    after: Option<Upload>,
) -> Result<Page> {
    let mut query = vec![("uploads", String::new())];
    query.extend(key.map(|key| ("prefix", key.to_owned())));
    if let Some(Upload { key, upload_id }) = after {
        query.extend([("key-marker", key), ("upload-id-marker", upload_id)]);
    }
    let options = SignedUrlOptions::default().with_query(query);
    let url = store.signed_url_opts(Method::GET, &Path::default(), URL_LIFE, &options).await;
    let Answer { status, body, .. } =
        http.get(url.map_err(failed)?.as_str()).await.map_err(failed)?;
    if status != 200 {
        let cause = rebundle_s3::cause_of_answer(status, &body);
        let ErrorKind::Refused(refusal) = ErrorKind::of_answer(status, &body) else {
            return Err(failed(cause));
        };
        let message = format!("the store refused to list unfinished multipart uploads: {cause}");
        return Err(Problem::conflict(message).hint(refusal.hint()));
    }
    quick_xml::de::from_str(&body).map_err(failed)
}
