//! `stages`, and what `publish`, `restore` and `drop` do with `--stage`.

use rebundle_model::api::apply::ApplyStatus;
use rebundle_model::api::runs::RunState;
use rebundle_model::api::stages::{StageState, StageSummary, SwitchRequest};
use rebundle_model::{RunId, StageName};
use tokio::signal::unix::{SignalKind, signal};

use super::follow::FollowArgs;
use super::refresh;
use super::submit::new_id;
use crate::exit::{Code, Exit};
use crate::global::Global;
use crate::output::{self, counted, note};

pub async fn list(global: &Global) -> anyhow::Result<()> {
    let row = |StageSummary { stage, state, user, tables }: &StageSummary| {
        [
            stage.to_string(),
            state.to_string(),
            user.to_string(),
            output::number(tables.len() as u64),
        ]
    };
    let stages = global.client()?.stages().await?;
    global.show(&stages, |all| {
        output::table(["STAGE", "STATE", "USER", "TABLES"], all.iter().map(row))
    })
}

pub async fn drop(global: &Global, stage: &StageName) -> anyhow::Result<()> {
    let dropped = global.client()?.drop_stage(stage).await;
    let dropped = dropped.map_err(|error| Exit::asking(error, "rebundle stages"))?;
    global.show(&dropped, |it| {
        format!("Dropped the stage {stage}: {}", counted(it.tables.len() as u64, "table"))
    })
}

pub async fn switch(
    global: &Global,
    request: SwitchRequest,
    args: &FollowArgs,
) -> anyhow::Result<()> {
    let id = new_id(&format!("{}-{}", verb(request.to), request.stage));
    let (client, mut ctrl_c) = (global.client()?, signal(SignalKind::interrupt())?);
    let settle =
        format!("repeat the command to see it through, or stop it with `rebundle cancel {id}`");
    let failed = |error| match error {
        rebundle_client::Error::Refused(problem) => Exit::from(&problem),
        _ => Exit::new(Code::Unknown, error.to_string(), &settle),
    };
    tokio::select! {
        accepted = client.switch(&id, &request) => accepted.map_err(failed)?,
        _ = ctrl_c.recv() => {
            let message = format!("Interrupted. {id} may or may not have been accepted.");
            return Err(Exit::new(Code::Interrupted, message, &settle).into());
        }
    };
    note(format_args!("Switch {id}"));
    let unknown =
        |error: rebundle_client::Error| Exit::new(Code::Unknown, error.to_string(), &settle);
    let status = client.refresh_status(&id, 0).await.map_err(unknown)?;
    refresh::to_the_end(global, client, status, args, ctrl_c).await
}

/// For one that has ended. A refusal has changed no table of production, but may have come after the catch-up.
pub fn report(
    global: &Global,
    status: &ApplyStatus,
    request: &SwitchRequest,
) -> anyhow::Result<()> {
    let (ApplyStatus { run, state, error, .. }, SwitchRequest { stage, to, .. }) =
        (status, request);
    if *state == RunState::Done {
        return global.show(status, |_| match to {
            StageState::Published => format!(
                "Published the stage {stage}. `rebundle restore --stage {stage}` undoes that"
            ),
            StageState::Staged => {
                format!("Restored the tables that {stage} replaced, which is a stage again")
            }
        });
    }
    let exit = match error.as_ref().filter(|_| *state == RunState::Failed) {
        Some(refusal) if status.tables.iter().any(|it| !it.runs.is_empty()) => {
            Exit::from(refusal).after("the stage was caught up, and production is as it was")
        }
        Some(refusal) => Exit::from(refusal),
        None => stopped(run, status),
    };
    if global.json && exit.code == Code::Failed {
        output::print_json(status)?;
    }
    Err(exit.into())
}

fn stopped(run: &RunId, status: &ApplyStatus) -> Exit {
    let causes = status
        .tables
        .iter()
        .filter_map(|it| Some(format!("\n  {}: {}", it.table, it.error.as_ref()?)));
    let what = if status.state == RunState::Cancelled {
        "was cancelled"
    } else {
        "could not catch its stage up:"
    };
    Exit::new(
        Code::Failed,
        format!("{run} {what}{}", String::from_iter(causes)),
        "production is as it was",
    )
}

fn verb(to: StageState) -> &'static str {
    match to {
        StageState::Published => "publish",
        StageState::Staged => "restore",
    }
}
