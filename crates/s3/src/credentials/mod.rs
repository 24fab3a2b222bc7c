//! The keys that a client signs with: those in its settings, or on request a role's.
//!
//! A process gets each role's keys once, however many clients it has, and a slot borrows its
//! parent's. So a worker asks AWS as often with 100 slots as with one.

mod assume;
mod lending;
mod machine;
mod renewal;

use std::collections::BTreeMap;
use std::sync::Arc;

use object_store::StaticCredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;
use rebundle_model::Problem;
use rebundle_model::connection::{Credentials, KeyPair, Secret, StoreAccess};

pub use self::assume::BRIEF_KEYS_LAST;
pub use self::lending::{Lender, borrow_keys, for_borrower, lend_keys};
pub(crate) use self::renewal::problem_of;
use self::renewal::{Renewing, Source};

/// By whose keys they are. Only settings name roles, so there are few.
static RENEWING: Mutex<BTreeMap<Vec<String>, AwsCredentialProvider>> = Mutex::new(BTreeMap::new());

/// The keys with which `access` reaches `bucket`.
pub fn provider(access: &StoreAccess, bucket: &str) -> Result<AwsCredentialProvider, Problem> {
    let source = access.source_buckets.get(bucket);
    let sources_role = source.and_then(|it| Some((it.role_arn.as_ref()?, &it.external_id)));
    let own_role = access.role_arn.as_ref().map(|role| (role, &access.external_id));
    let roles: Vec<_> = own_role.into_iter().chain(sources_role).collect();
    let keys = [&*access.access_key, access.secret_key.expose()];
    let token = access.session_token.as_ref().map_or("", Secret::expose);
    let mut whose = [&*access.region, keys[0], keys[1], token].map(String::from).to_vec();
    if let Some(parent) = lending::parent()
        && (access.credentials.is_some() || !roles.is_empty())
    {
        let bucket = if sources_role.is_some() { bucket } else { &access.bucket };
        return shared(&[bucket.into()], || Ok(lending::Borrowed(parent, bucket.into())));
    }
    let mut provider = match access.credentials {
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
        Some(Credentials::Aws) => shared(&whose, || machine::Machine::new(access)),
    }?;
    for (role, external_id) in roles {
        whose.extend([role.clone(), external_id.clone().unwrap_or_default()]);
        let source = || assume::Role::new(provider, role, external_id.clone(), &access.region);
        provider = shared(&whose, source)?;
    }
    Ok(provider)
}

/// The keys that sign for `bucket` now. A role's will expire.
pub async fn current_keys(access: &StoreAccess, bucket: &str) -> Result<KeyPair, Problem> {
    keys_of(provider(access, bucket)?).await
}

/// Keys of the role that `access` names, if any, which end within a quarter of an hour.
pub async fn brief_keys(access: &StoreAccess) -> Result<Option<KeyPair>, Problem> {
    let Some(role) = &access.role_arn else { return Ok(None) };
    let caller = provider(&StoreAccess { role_arn: None, ..access.clone() }, &access.bucket)?;
    let whose = ["brief", &access.access_key, role].map(String::from);
    let source = || {
        assume::Role::new(caller, role, access.external_id.clone(), &access.region)
            .map(assume::Brief)
    };
    keys_of(shared(&whose, source)?).await.map(Some)
}

async fn keys_of(provider: AwsCredentialProvider) -> Result<KeyPair, Problem> {
    let keys = provider.get_credential().await.map_err(problem_of)?;
    Ok(KeyPair {
        access_key: keys.key_id.clone(),
        secret_key: keys.secret_key.clone().into(),
        session_token: keys.token.clone().map(Secret::from),
        ..KeyPair::default()
    })
}

fn shared<S: Source>(
    whose: &[String],
    source: impl FnOnce() -> Result<S, Problem>,
) -> Result<AwsCredentialProvider, Problem> {
    let mut all = RENEWING.lock();
    if !all.contains_key(whose) {
        all.insert(whose.to_vec(), Arc::new(Renewing::new(source()?)));
    }
    Ok(all[whose].clone())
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
    Ok(Arc::new(StaticCredentialProvider::new(signing_keys(access.clone().into()))))
}

fn signing_keys(keys: KeyPair) -> AwsCredential {
    AwsCredential {
        key_id: keys.access_key,
        secret_key: keys.secret_key.expose().into(),
        token: keys.session_token.map(|token| token.expose().into()),
    }
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}
