//! A slot has no role of its own. It asks its parent for the keys that the parent has now.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use object_store::aws::AwsCredential;
use parking_lot::Mutex;
use rebundle_model::Problem;
use rebundle_model::connection::{Credentials, KeyPair, KeysLent, KeysWanted, StoreAccess};

use super::renewal::{Failure, Source};

pub trait Lender: Debug + Send + Sync {
    fn ask(&self, wanted: KeysWanted) -> BoxFuture<'static, Result<KeyPair, Problem>>;
}

static PARENT: Mutex<Option<Arc<dyn Lender>>> = Mutex::new(None);

/// From now on, this process's clients get any role's keys from `parent`.
pub fn borrow_keys(parent: Arc<dyn Lender>) {
    *PARENT.lock() = Some(parent);
}

pub(super) fn parent() -> Option<Arc<dyn Lender>> {
    PARENT.lock().clone()
}

/// `access`, without the keys that are there only to assume its role.
pub fn for_borrower(access: &StoreAccess) -> StoreAccess {
    let borrowed = KeyPair { credentials: Some(Credentials::Aws), ..KeyPair::default() };
    if access.role_arn.is_some() { borrowed.to(access) } else { access.clone() }
}

pub async fn lend_keys(access: &StoreAccess, KeysWanted { keys_for }: KeysWanted) -> KeysLent {
    KeysLent { keys: super::current_keys(access, &keys_for).await, keys_for }
}

/// The lender, and the bucket.
#[derive(Debug)]
pub struct Borrowed(pub Arc<dyn Lender>, pub String);

#[async_trait::async_trait]
impl Source for Borrowed {
    /// The parent lends none with less than a minute left.
    const FRESH_FOR: Duration = Duration::from_secs(10);
    const GOOD_FOR: Duration = Duration::ZERO;

    async fn fetch(&self) -> Result<Arc<AwsCredential>, Failure> {
        let keys = self.0.ask(KeysWanted { keys_for: self.1.clone() }).await?;
        Ok(Arc::new(super::signing_keys(keys)))
    }
}
