//! STS's `AssumeRole`, which `object_store` lacks.

use std::sync::Arc;
use std::time::Duration;

use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredential, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpConnector, HttpRequest, ReqwestConnector};
use rebundle_model::Problem;
use rebundle_model::connection::is_loopback;
use serde::Deserialize;
use url::{Url, form_urlencoded};

use super::renewal::{Failure, Source};
use crate::ErrorKind;

/// The most that AWS allows a role that another role assumes.
const LIFE: Duration = Duration::from_hours(1);
/// The least that AWS allows.
const BRIEF_LIFE: Duration = Duration::from_mins(15);
/// What is left of that, at least, when such keys are handed out.
pub const BRIEF_KEYS_LAST: Duration = BRIEF_LIFE.saturating_sub(Brief::GOOD_FOR);
const ANSWER_TIME: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub struct Sts {
    url: Url,
    pub http: HttpClient,
}

impl Sts {
    pub fn new(region: &str) -> Result<Self, Problem> {
        let text = super::variable("AWS_ENDPOINT_URL_STS")
            .unwrap_or_else(|| format!("https://sts.{region}.amazonaws.com"));
        let url = Url::parse(&text).ok().filter(|url| url.scheme() == "https" || is_loopback(url));
        let url = url.ok_or_else(|| {
            Problem::invalid(format!("the address of STS, {text:?}, is not an https URL"))
                .hint("correct AWS_ENDPOINT_URL_STS, or unset it")
        })?;
        let http = ReqwestConnector::default()
            .connect(&unpooled(crate::client_options(&url)?))
            .map_err(|error| Problem::invalid(format!("cannot set up STS's client: {error}")))?;
        Ok(Self { url, http })
    }
}

/// A process's runtimes share these clients, and a kept connection works only while its own runs.
pub fn unpooled(options: ClientOptions) -> ClientOptions {
    options.with_pool_max_idle_per_host(0).with_timeout(ANSWER_TIME)
}

#[derive(Debug)]
pub struct Role {
    caller: AwsCredentialProvider,
    arn: String,
    external_id: Option<String>,
    region: String,
    sts: Sts,
}

impl Role {
    pub fn new(
        caller: AwsCredentialProvider,
        arn: &str,
        external_id: Option<String>,
        region: &str,
    ) -> Result<Self, Problem> {
        if !arn.starts_with("arn:") {
            return Err(Problem::invalid(format!("`role_arn` is not an ARN: {arn:?}"))
                .hint("write it like `arn:aws:iam::111122223333:role/analysts`"));
        }
        Ok(Self {
            caller,
            arn: arn.into(),
            external_id,
            region: region.into(),
            sts: Sts::new(region)?,
        })
    }

    async fn ask(
        &self,
        caller: &AwsCredential,
        life: Duration,
    ) -> Result<(u16, String), Box<dyn std::error::Error + Send + Sync>> {
        let form = form_urlencoded::Serializer::new(String::new())
            .append_pair("Action", "AssumeRole")
            .append_pair("Version", "2011-06-15")
            .append_pair("RoleArn", &self.arn)
            .append_pair("RoleSessionName", "rebundle")
            .extend_pairs(self.external_id.iter().map(|id| ("ExternalId", id)))
            .append_pair("DurationSeconds", &life.as_secs().to_string())
            .finish();
        let mut request = HttpRequest::new(form.into());
        (*request.method_mut(), *request.uri_mut()) =
            ("POST".parse()?, self.sts.url.as_str().parse()?);
        request.headers_mut().insert("content-type", "application/x-www-form-urlencoded".parse()?);
        AwsAuthorizer::new(caller, "sts", &self.region).try_authorize(&mut request, None)?;
        let (head, body) = self.sts.http.execute(request).await?.into_parts();
        Ok((head.status.as_u16(), String::from_utf8_lossy(&body.bytes().await?).into()))
    }

    async fn assume(&self, life: Duration) -> Result<Arc<AwsCredential>, Failure> {
        let caller = self.caller.get_credential().await.map_err(Failure::of_provider)?;
        let passing = |cause: String| Failure::of(ErrorKind::Transient, &cause);
        let (status, body) =
            self.ask(&caller, life).await.map_err(|error| passing(error.to_string()))?;
        if status != 200 {
            let cause = crate::cause_of_answer(status, &body);
            return Err(match Failure::of(ErrorKind::of_answer(status, &body), &cause) {
                Failure::Refused(_) => {
                    Failure::Refused(format!("cannot assume the role {}: {cause}", self.arn))
                }
                other => other,
            });
        }
        // The parser's error could quote a key.
        let answer: Answer = quick_xml::de::from_str(&body)
            .map_err(|_| passing("the answer of STS holds no keys".into()))?;
        let Keys { access_key_id, secret_access_key, session_token } =
            answer.assume_role_result.credentials;
        let token = Some(session_token);
        Ok(Arc::new(AwsCredential { key_id: access_key_id, secret_key: secret_access_key, token }))
    }
}

#[async_trait::async_trait]
impl Source for Role {
    /// Half their life, so that a reader who is handed them has time to read.
    const FRESH_FOR: Duration = Duration::from_mins(30);
    const GOOD_FOR: Duration = Duration::from_mins(55);

    async fn fetch(&self) -> Result<Arc<AwsCredential>, Failure> {
        self.assume(LIFE).await
    }
}

/// A role whose keys go to readers who may be revoked.
#[derive(Debug)]
pub struct Brief(pub Role);

#[async_trait::async_trait]
impl Source for Brief {
    const FRESH_FOR: Duration = Duration::from_mins(1);
    const GOOD_FOR: Duration = Duration::from_mins(3);

    async fn fetch(&self) -> Result<Arc<AwsCredential>, Failure> {
        self.0.assume(BRIEF_LIFE).await
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Answer {
    assume_role_result: Session,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Session {
    credentials: Keys,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Keys {
    access_key_id: String,
    secret_access_key: String,
    session_token: String,
}
