//! The serving end of a link.

use std::future::{pending, ready};
use std::sync::Arc;

use axum::extract::ws::Message;
use axum::extract::{FromRequestParts, WebSocketUpgrade};
use axum::http::HeaderValue;
use axum::http::request::Parts;
use axum::response::Response;
use futures::future::BoxFuture;
use futures::{FutureExt, SinkExt, StreamExt, TryStreamExt};
use rebundle_model::Problem;
use rebundle_model::release::{RELEASE, RELEASE_HEADER, require_same};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::pump::{self, CHUNK_BYTES, SOCKET_BUFFER_BYTES};
use super::{Link, SEEN_HEADER, STATE_HEADER, seen_header, told};
use crate::checks::json;
use crate::http::release;
use crate::witness::Witness;
use crate::{ApiError, Caller, Node, StatePlace, users};

/// A node's request for a link. The handler still has to check which role is asking.
pub struct Upgrade {
    socket: WebSocketUpgrade,
    witness: Arc<Witness>,
    revoked: BoxFuture<'static, ()>,
    state: Option<StatePlace>,
}

impl<S: Send + Sync> FromRequestParts<S> for Upgrade {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        // What a peer has seen can halt this node, so only nodes are listened to.
        Caller::from_request_parts(parts, state).await?.require_node()?;
        require_same("a node that asked for a link", release::named(&parts.headers))
            .inspect_err(|problem| tracing::warn!(hint = problem.hint, "{problem}"))?;
        let socket = WebSocketUpgrade::from_request_parts(parts, state)
            .await
            .map_err(|rejection| Problem::invalid(rejection.body_text()))?;
        let witness = Node::of(parts).witness().clone();
        witness.hear_from_dialer(told(&parts.headers)?).await.map_err(Problem::from)?;
        let revoked = Node::of(parts).directory().revoked(users::token(parts)?).boxed();
        Ok(Self { socket, witness, revoked, state: StatePlace::of(Node::of(parts).settings()) })
    }
}

impl Upgrade {
    /// The response that opens the link. `serve` then runs in a task of its own. The link
    /// closes if the token that opened it is revoked.
    pub fn accept<Out, In, F>(
        self,
        serve: impl FnOnce(Link<Out, In>) -> F + Send + 'static,
    ) -> Response
    where
        Out: Serialize + Send + 'static,
        In: DeserializeOwned + Send + 'static,
        F: Future<Output = ()> + Send + 'static,
    {
        let Self { socket, witness, revoked, state } = self;
        let seen = seen_header(&witness);
        let mut response = socket
            .read_buffer_size(SOCKET_BUFFER_BYTES)
            .write_buffer_size(SOCKET_BUFFER_BYTES)
            .max_message_size(CHUNK_BYTES)
            .max_frame_size(CHUNK_BYTES)
            .on_upgrade(|socket| {
                let bytes = socket
                    .take_until(revoked)
                    .try_filter(|message| ready(matches!(message, Message::Binary(_))))
                    .map_ok(Message::into_data)
                    .with(|chunk| ready(Ok::<_, axum::Error>(Message::Binary(chunk))));
                serve(pump::spawn(bytes, witness, || pending().boxed()))
            });
        response.headers_mut().insert(RELEASE_HEADER, HeaderValue::from_static(RELEASE));
        response.headers_mut().insert(SEEN_HEADER, seen);
        if let Some(Ok(state)) = state.map(|it| HeaderValue::from_maybe_shared(json(&it))) {
            response.headers_mut().insert(STATE_HEADER, state);
        }
        response
    }
}
