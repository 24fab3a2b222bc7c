//! Which line each request's reads of the state wait in.
//!
//! Open web pages ask without end, so what they ask for has lines apart from what commands need. The
//! places together leave most of the runtime's 512 blocking threads to commits, which are in no line.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use rebundle_node::link::{REFRESHES_PATH, SURVEYS_PATH, TABLE_ENDS_PATH};
use rebundle_node::reads::Line;
use rebundle_node::{ApiError, Caller};

pub struct Lines {
    /// Each may go through the history of every table.
    surveys: Arc<Line>,
    views: Arc<Line>,
    iceberg: Arc<Line>,
    commands: Arc<Line>,
    /// These three are the scheduler's.
    freshness: Arc<Line>,
    plans: Arc<Line>,
    submits: Arc<Line>,
}

impl Lines {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            surveys: Line::for_users("stale blocks", 2, 1),
            views: Line::for_users("tables and runs", 8, 4),
            iceberg: Line::for_users("Iceberg tables", 32, 16),
            commands: Line::for_users("the catalog's records", 64, 32),
            freshness: Line::for_a_node(3),
            plans: Line::for_a_node(32),
            submits: Line::for_a_node(64),
        })
    }

    fn of(&self, caller: &Caller, method: &Method, path: &str) -> &Arc<Line> {
        if caller.require_scheduler().is_ok() {
            return match path {
                SURVEYS_PATH | TABLE_ENDS_PATH => &self.freshness,
                REFRESHES_PATH => &self.plans,
                _ => &self.submits,
            };
        }
        let Some(path) = path.strip_prefix("/api/v1/") else { return &self.iceberg };
        match Vec::from_iter(path.split('/')).as_slice() {
            _ if method != Method::GET => &self.commands,
            ["lineage"] | ["tables", _, "stale"] => &self.surveys,
            ["tables" | "stages" | "fates"] | ["tables" | "stages" | "remains" | "replaced", _] => {
                &self.views
            }
            _ => &self.commands,
        }
    }
}

/// The middleware. A handler refuses an unknown caller itself, before it reads anything.
pub async fn serve(
    State(lines): State<Arc<Lines>>,
    caller: Result<Caller, ApiError>,
    request: Request,
    next: Next,
) -> Response {
    let Ok(caller) = caller else { return next.run(request).await };
    let line = lines.of(&caller, request.method(), request.uri().path()).clone();
    line.serve(caller.name(), next.run(request)).await
}
