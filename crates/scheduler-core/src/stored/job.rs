//! The record of a job: what is left of a [`Job`] once its leases and clocks are forgotten.

use rebundle_model::digest::RowDigest;
use rebundle_model::job::{DataFile, Manifest};
use rebundle_model::worker_link::Failure;
use rebundle_model::{JobId, Span, TaskId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::job::{Accepted, Job, Sealed, Stage, Verdict, Working};

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct JobRecord {
    generation: u8,
    attempts: u32,
    commits_sent: u32,
    asks_sent: u32,
    was_unresolved: bool,
    stage: StageRecord,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum StageRecord {
    Working {
        accepted: Vec<ResultRecord>,
        failures: u32,
        last_failure: Option<FailureRecord>,
        alone: bool,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        by_blocks: bool,
    },
    Sealed {
        manifest: Manifest,
    },
    Settled(VerdictRecord),
}

#[derive(Serialize, Deserialize, ToSchema)]
struct ResultRecord {
    task: TaskId,
    span: Span,
    files: Vec<DataFile>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    digest: Option<RowDigest>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    keys_differ: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum VerdictRecord {
    Committed {
        rows: u64,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        unchanged: bool,
    },
    Superseded,
    GaveUp(FailureRecord),
    Unrestored(FailureRecord),
    Refused(FailureRecord),
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub(crate) struct FailureRecord {
    cause: String,
    detail: Option<String>,
}

/// What a job's function printed.
#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct LogRecord {
    pub job: JobId,
    pub text: String,
}

impl From<&Job> for JobRecord {
    fn from(job: &Job) -> Self {
        let result =
            |Accepted { task, span, files, digest, keys_differ }: &Accepted| ResultRecord {
                task: *task,
                span: *span,
                files: files.clone(),
                digest: *digest,
                keys_differ: *keys_differ,
            };
        let stage = match (&job.stage, job.verdict()) {
            (Stage::Working(working), None) => StageRecord::Working {
                accepted: working.accepted.iter().chain(&working.lost).map(result).collect(),
                failures: working.failures,
                last_failure: working.last_failure.as_ref().map(FailureRecord::from),
                alone: working.alone,
                by_blocks: working.by_blocks,
            },
            (Stage::Sealed(sealed), None) => {
                StageRecord::Sealed { manifest: sealed.manifest.clone() }
            }
            (Stage::Settled(verdict), _) | (_, Some(verdict)) => {
                StageRecord::Settled(match verdict {
                    &Verdict::Committed { rows, unchanged } => {
                        VerdictRecord::Committed { rows, unchanged }
                    }
                    Verdict::Superseded => VerdictRecord::Superseded,
                    Verdict::GaveUp(why) => VerdictRecord::GaveUp(why.as_ref().into()),
                    Verdict::Unswapped(why) => VerdictRecord::Unrestored(why.as_ref().into()),
                    Verdict::Refused(why) => VerdictRecord::Refused(why.as_ref().into()),
                })
            }
        };
        let &Job { generation, attempts, commits_sent, asks_sent, was_unresolved, .. } = job;
        Self { generation, attempts, commits_sent, asks_sent, was_unresolved, stage }
    }
}

impl From<JobRecord> for Job {
    fn from(record: JobRecord) -> Self {
        let JobRecord { generation, attempts, commits_sent, asks_sent, was_unresolved, stage } =
            record;
        let result = |ResultRecord { task, span, files, digest, keys_differ }| Accepted {
            task,
            span,
            files,
            digest,
            keys_differ,
        };
        let stage = match stage {
            StageRecord::Working { accepted, failures, last_failure, alone, by_blocks } => {
                Stage::Working(Box::new(Working {
                    accepted: accepted.into_iter().map(result).collect(),
                    failures,
                    last_failure: last_failure.map(Failure::from),
                    alone,
                    by_blocks,
                    ..Working::default()
                }))
            }
            StageRecord::Sealed { manifest } => Stage::Sealed(Box::new(Sealed { manifest })),
            StageRecord::Settled(verdict) => Stage::Settled(match verdict {
                VerdictRecord::Committed { rows, unchanged } => {
                    Verdict::Committed { rows, unchanged }
                }
                VerdictRecord::Superseded => Verdict::Superseded,
                VerdictRecord::GaveUp(why) => Verdict::GaveUp(Box::new(why.into())),
                VerdictRecord::Unrestored(why) => Verdict::Unswapped(Box::new(why.into())),
                VerdictRecord::Refused(why) => Verdict::Refused(Box::new(why.into())),
            }),
        };
        Self {
            generation,
            attempts,
            commits_sent,
            asks_sent,
            was_unresolved,
            stage,
            shown: None,
            has_record: true,
        }
    }
}

impl From<&Failure> for FailureRecord {
    fn from(Failure { cause, detail }: &Failure) -> Self {
        Self { cause: cause.clone(), detail: detail.clone() }
    }
}

impl From<FailureRecord> for Failure {
    fn from(FailureRecord { cause, detail }: FailureRecord) -> Self {
        Self { cause, detail }
    }
}
