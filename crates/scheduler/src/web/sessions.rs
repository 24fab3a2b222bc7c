//! Lets a browser act for a user without holding the user's token.
//!
//! A session can look, cancel and resume, and nothing else. It is the token that made it, sealed
//! with a key that only schedulers have. So only sign-outs are stored, and any scheduler can open it.
//! The token is checked on every request as usual, so revoking the user ends the session too.

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderValue, Method};
use axum::middleware::Next;
use axum::response::Response;
use rebundle_model::connection::Secret;
use rebundle_model::{Problem, ProblemKind, UnixMillis};
use rebundle_node::{ApiError, now};
use sha2::{Digest, Sha256};

const SCHEME: &[u8] = b"Session ";
const LIFETIME: Duration = Duration::from_hours(12);

#[derive(Clone)]
pub struct Sessions(Arc<RandomizedNonceKey>);

/// Marks a request that came with a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionEnd(pub UnixMillis);

pub fn has_ended() -> Problem {
    Problem::new(ProblemKind::Unauthenticated, "this session has ended")
        .hint("`rebundle web` prints a new link")
}

impl Sessions {
    /// Replacing the schedulers' token therefore ends every session.
    pub fn new(schedulers_token: &Secret) -> Self {
        // The store holds the token's plain hash, which must not be the key.
        let key = Sha256::digest(format!("the key to web sessions: {}", schedulers_token.expose()));
        Self(Arc::new(RandomizedNonceKey::new(&AES_256_GCM, &key).expect("it has 256 bits")))
    }

    pub fn begin(&self, authorization: &HeaderValue, now: UnixMillis) -> Secret {
        let mut sealed = [&(now + LIFETIME).0.to_be_bytes(), authorization.as_bytes()].concat();
        let nonce = self.0.seal_in_place_append_tag(Aad::empty(), &mut sealed);
        sealed.extend(nonce.expect("a header is short enough to seal").as_ref());
        const_hex::encode(sealed).into()
    }

    /// None if the session has run out, or no scheduler of this cluster began it.
    fn open(&self, session: &[u8], now: UnixMillis) -> Option<(HeaderValue, SessionEnd)> {
        let mut session = const_hex::decode(session).ok()?;
        let (sealed, nonce) = session.split_last_chunk_mut::<NONCE_LEN>()?;
        let opened = self.0.open_in_place(Nonce::from(&*nonce), Aad::empty(), sealed).ok()?;
        let (end, authorization) = opened.split_first_chunk()?;
        let end = UnixMillis(u64::from_be_bytes(*end));
        HeaderValue::from_bytes(authorization).ok().zip((now < end).then_some(SessionEnd(end)))
    }
}

/// Replaces a request's session with the token that it stands for.
pub async fn resolve(
    State(sessions): State<Sessions>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let given = request.headers().get(AUTHORIZATION).map(HeaderValue::as_bytes);
    if let Some(session) = given.and_then(|given| given.strip_prefix(SCHEME)) {
        let (authorization, end) = sessions.open(session, now().wall).ok_or_else(has_ended)?;
        let path: Vec<_> = request.uri().path().split('/').collect();
        let allowed = request.method() == Method::GET
            || (request.method() == Method::DELETE && path == ["", "api", "v1", "sessions"])
            || matches!(
                path[..],
                ["", "api", "v1", "runs", _, "cancel" | "resume"]
                    | ["", "api", "v1", "refreshes", _, "cancel"]
            );
        if !allowed {
            let refusal = "a session can only look, cancel and resume";
            return Err(Problem::new(ProblemKind::Forbidden, refusal).hint("use a token").into());
        }
        request.headers_mut().insert(AUTHORIZATION, authorization);
        request.extensions_mut().insert(end);
    }
    Ok(next.run(request).await)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_opens_only_whole_in_time_and_under_the_same_schedulers_token() {
        let scheduler = |token: &str| Sessions::new(&token.to_owned().into());
        let (bearer, began) = (HeaderValue::from_static("Bearer rb_analyst"), UnixMillis(1));
        let session = scheduler("rb_ours").begin(&bearer, began);
        let session = session.expose();
        assert!(!session.contains(&const_hex::encode("rb_analyst")));
        let open = |token, text: &str, now| scheduler(token).open(text.as_bytes(), now);

        let end = SessionEnd(began + LIFETIME);
        assert_eq!(open("rb_ours", session, began + LIFETIME / 2), Some((bearer, end)));
        assert_eq!(open("rb_ours", session, began + LIFETIME), None);
        assert_eq!(open("rb_theirs", session, began), None);
        for length in 0..session.len() {
            assert_eq!(open("rb_ours", &session[..length], began), None);
        }
    }
}
