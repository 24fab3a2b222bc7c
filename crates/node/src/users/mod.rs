//! Who is calling, and what they may do.

mod directory;
mod expiry;
mod gateway;
pub mod rotation;
mod routes;
mod traces;

use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use rebundle_model::api::users::TablePattern;
use rebundle_model::connection::{KeyPair, Secret, StoreAccess};
use rebundle_model::{Problem, ProblemKind, StageName, TableName, UnixMillis, UserName};
use serde::{Deserialize, Serialize};

use self::directory::Account;
pub(crate) use self::directory::{Directory, new_token};
pub use self::gateway::AnalystKeys;
pub(crate) use self::gateway::Gateway;
pub use self::routes::{Description, routes};
use crate::{ApiError, Node};

/// The owner of a request's bearer token. As an extractor, it answers 401 to anyone else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Caller {
    Operator,
    Analyst { name: UserName, writable: Vec<TablePattern> },
    Worker,
    Scheduler,
}

impl Caller {
    /// No analyst can have one of the other three's names.
    pub fn name(&self) -> UserName {
        let name = match self {
            Self::Analyst { name, .. } => return name.clone(),
            Self::Operator => UserName::OPERATOR,
            Self::Worker => "worker",
            Self::Scheduler => "scheduler",
        };
        name.parse().expect("these are valid names")
    }

    pub fn may_write(&self, table: &TableName) -> bool {
        match self {
            Self::Operator => true,
            Self::Analyst { writable, .. } => writable.iter().any(|it| it.matches(table)),
            Self::Worker | Self::Scheduler => false,
        }
    }

    pub fn require_write(&self, table: &TableName) -> Result<(), Problem> {
        if self.may_write(table) {
            return Ok(());
        }
        let message = format!("`{}` may not write the table `{table}`", self.name());
        let hint = match self {
            Self::Analyst { writable, .. } if !writable.is_empty() => {
                let patterns: Vec<_> = writable.iter().map(|it| format!("`{it}`")).collect();
                format!("you may write {}; the operator can allow more", patterns.join(", "))
            }
            _ => "the operator decides who may write which tables".into(),
        };
        Err(Problem::new(ProblemKind::Forbidden, message).hint(hint))
    }

    /// The right to write every table that a `stage` could have.
    pub fn require_stage(&self, stage: &StageName) -> Result<(), Problem> {
        match self {
            Self::Operator => Ok(()),
            Self::Analyst { writable, .. } if writable.iter().any(|it| it.covers(stage)) => Ok(()),
            _ => {
                let message = format!("`{}` may not write `{stage}.*`", self.name());
                Err(Problem::new(ProblemKind::Forbidden, message).hint(
                    "a stage needs the right to all of its namespace; ask the operator for it",
                ))
            }
        }
    }

    /// The operator or an analyst.
    pub fn require_user(&self) -> Result<(), Problem> {
        self.require(matches!(self, Self::Operator | Self::Analyst { .. }), "a user")
    }

    pub fn require_operator(&self) -> Result<(), Problem> {
        self.require(*self == Self::Operator, "the operator")
    }

    pub fn require_worker(&self) -> Result<(), Problem> {
        self.require(*self == Self::Worker, "a worker")
    }

    pub fn require_scheduler(&self) -> Result<(), Problem> {
        self.require(*self == Self::Scheduler, "the scheduler")
    }

    pub(crate) fn require_node(&self) -> Result<(), Problem> {
        self.require(matches!(self, Self::Worker | Self::Scheduler), "a node")
    }

    fn require(&self, allowed: bool, who: &str) -> Result<(), Problem> {
        if allowed {
            return Ok(());
        }
        let message = format!("only {who} may do this, and the token is `{}`'s", self.name());
        Err(Problem::new(ProblemKind::Forbidden, message))
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Ok(Bearer::from_request_parts(parts, &()).await?.caller().await?)
    }
}

impl Node {
    /// For work that goes on after its request. With the [time](Bearer::user_since) at which the analyst was
    /// added, a later one of that name does not count.
    pub async fn refuse_if_revoked(
        &self,
        user: &UserName,
        since: Option<UnixMillis>,
    ) -> Result<(), Problem> {
        if *user == Caller::Operator.name() || self.directory().has(user, since).await? {
            return Ok(());
        }
        Err(Problem::new(ProblemKind::Forbidden, format!("its user `{user}` has been revoked")))
    }
}

/// A request's token, to ask about again before it acts: its body or its check may have taken an hour.
pub struct Bearer(Node, Secret);

impl Bearer {
    pub async fn caller(&self) -> Result<Caller, Problem> {
        Ok(self.account().await?.caller)
    }

    pub async fn user_since(&self) -> Result<UnixMillis, Problem> {
        Ok(self.account().await?.created)
    }

    async fn account(&self) -> Result<directory::Account, Problem> {
        self.0.directory().account(self.1.expose()).await?.ok_or_else(unknown_token)
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Bearer {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Ok(Self(Node::of(parts).clone(), token(parts)?.to_owned().into()))
    }
}

/// How the caller may read the store. None if the node has no keys that only read.
pub struct ReadAccess(pub Option<StoreAccess>);

impl ReadAccess {
    async fn of(parts: &Parts, takes_vended_keys: bool) -> Result<Self, ApiError> {
        let (node, token) = (Node::of(parts), token(parts)?);
        let account = node.directory().account(token).await?.ok_or_else(unknown_token)?;
        account.caller.require_user()?;
        let own = account.own_keys(token).filter(|_| takes_vended_keys);
        if let Some(own) = own
            && let Some(access) = Self::vended(node, own).await?
        {
            return Ok(Self(Some(access)));
        }
        Ok(Self::new(node, node.url(), &account, token).await?)
    }

    /// With keys of their own, or else with the store's shared ones, as they are now.
    async fn new(
        node: &Node,
        catalog: &str,
        account: &Account,
        token: &str,
    ) -> Result<Self, Problem> {
        let Some(shared) = node.analysts_keys() else { return Ok(Self(None)) };
        let store = &node.settings().store;
        let keys = match account.own_keys(token) {
            Some(own) => own,
            None => rebundle_s3::current_keys(&shared.to(store), &store.bucket).await?,
        };
        let mut access = keys.to(store);
        if account.reads_through_catalog {
            access.endpoint = catalog.trim_end_matches('/').into();
            (access.addressing, access.source_buckets) = Default::default();
        }
        Ok(Self(Some(access)))
    }

    /// At the store itself, if that takes keys which a revocation ends: her own, or a role's brief ones.
    async fn vended(node: &Node, own: KeyPair) -> Result<Option<StoreAccess>, Problem> {
        let Some(shared) = node.analysts_keys() else { return Ok(None) };
        let store = &node.settings().store;
        if node.settings().store_knows_analysts {
            return Ok(Some(own.to(store)));
        }
        Ok(rebundle_s3::brief_keys(&shared.to(store)).await?.map(|keys| keys.to(store)))
    }
}

/// The access of a reader that takes vended keys, whether or not its request says so.
pub struct VendedAccess(pub ReadAccess);

impl<S: Send + Sync> FromRequestParts<S> for VendedAccess {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        ReadAccess::of(parts, true).await.map(Self)
    }
}

impl<S: Send + Sync> FromRequestParts<S> for ReadAccess {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Self::of(parts, accepts_vended_keys(parts)).await
    }
}

/// As the Iceberg REST API has a reader say so.
fn accepts_vended_keys(request: &Parts) -> bool {
    let lists = request.headers.get_all("x-iceberg-access-delegation").into_iter();
    let mut ways = lists.flat_map(|list| list.to_str().unwrap_or_default().split(','));
    ways.any(|way| way.trim() == "vended-credentials")
}

fn unknown_token() -> Problem {
    refusal("the token is unknown, or has been revoked")
}

pub(crate) fn token(request: &Parts) -> Result<&str, Problem> {
    (request.headers.get(AUTHORIZATION))
        .and_then(|header| header.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .map(|(_, token)| token.trim())
        .ok_or_else(|| refusal("the request has no `Authorization: Bearer` token"))
}

fn refusal(why: &str) -> Problem {
    Problem::new(ProblemKind::Unauthenticated, why)
        .hint("use a connection file from this cluster's operator")
}
