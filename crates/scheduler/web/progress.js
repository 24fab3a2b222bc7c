// How far a run has come, and what is in its way.

import { badge, h } from "./dom.js";
import { counted, duration, number } from "./format.js";
import { outage, silentWorkers } from "./health.js";

export const STATES = ["committed", "superseded", "committing", "unresolved", "running", "failed", "pending"];

const WAITS = {
  admission: "waiting for its turn",
  slots: "waiting for free slots",
  catalog: "waiting for the catalog",
  store: "waiting for the store",
  fit_worker: "waiting for a worker that can run it; its logs say why",
  worker: "waiting for a worker to check the files: none is connected",
  store_throttling: "waiting for the store, which is throttling requests",
};

export const hasEnded = (run) => !["queued", "running"].includes(run.state);

export const hasStopped = (run) => ["failed", "cancelled"].includes(run.state);

function stall({ state, stopping, restores, counts, held_back }) {
  const needsWorkers = !stopping && !restores && counts.pending + counts.running > held_back;
  return state === "running" && outage({ needsWorkers });
}

export function stateOf(run) {
  if (run.undone?.unfinished_undo) return badge("unresolved", run.undo && hasStopped(run.undo) ? "partly undone" : "rolling back");
  if (run.failed_check && run.state === "done") return badge("failed", "would fail a check");
  return badge(stall(run) ? "stalled" : run.undone ? "undone" : run.state);
}

// An undo computes nothing, so a cancel can stop only the commits that it has yet to decide on.
export const isUnstoppable = (run) => run.restores && run.state === "running" && run.counts.pending === 0;

export const settled = ({ counts }) => `${number(counts.committed + counts.superseded)} of ${number(counts.total)}`;

export const rate = (run) =>
  run.bundles_per_second == null || stall(run) ? null : `${number(run.bundles_per_second)} bundles/s`;

export const elapsed = (run) => (run.ended_at == null ? null : duration(run.ended_at - run.submitted_at));

export const left = (run) => (run.seconds_left == null || stall(run) ? null : duration(run.seconds_left * 1000));

export function waiting(run) {
  if (stall(run)) return stall(run);
  if (run.stopping && !isUnstoppable(run)) return "stopping once its commits are settled";
  if (run.queue_position) return `place ${run.queue_position} in the queue`;
  if (run.waiting_for === "slots" && run.counts.running > 0) return undefined;
  const silent = silentWorkers().length;
  if (run.waiting_for === "slots" && silent > 0) return `${WAITS.slots}, with ${counted(silent, "worker")} silent`;
  return WAITS[run.waiting_for];
}

export function rowChange({ state, undoing, restores, repairs, rows, rows_before, rows_refused, counts, added, removed }) {
  if (added != null && state !== "done") return hasStopped({ state }) ? "a diff that stopped, and has no result" : "a diff";
  if (added != null) return `a diff: would add ${counted(added, "row")}, and remove ${number(removed)}`;
  if (restores) return `puts earlier rows back${undoing ? `: ${undoing.rolls_back ? "undoes" : "as after"} ${Object.values(undoing)}` : ""}`;
  if (repairs) return `repairs the files of ${repairs}`;
  if (rows_before == null) return counted(rows, "row");
  const before = `${counted(rows_before, "row")} before`;
  if (rows_refused != null) return `${before}, would leave ${number(rows_refused)}`;
  return `${before}, ${number(rows)} ${counts.committed === counts.total ? "after" : "committed"}`;
}

// A diff commits nothing.
export const nameOf = (run, state) => (state === "committed" && run.added != null ? "compared" : state);

export function bar(run) {
  const { counts, undone } = run;
  const part = (state) => {
    const span = h("span", { className: undone && state === "committed" ? "undone" : state, title: `${number(counts[state])} ${nameOf(run, state)}` });
    span.style.flexGrow = counts[state];
    return span;
  };
  return h("div", { className: "bar" }, STATES.filter((state) => counts[state] > 0).map(part));
}

export function onSilentWorkers({ run }) {
  // A job's ID is its run's, then its block and its number.
  const jobs = new Set(silentWorkers().flatMap(({ jobs }) => jobs.filter((job) => job.replace(/\.\d+\.\d+$/, "") === run)));
  return jobs.size > 0 && badge("stalled", `${number(jobs.size)} on a silent worker`);
}

export const stageOf = ({ stage }) => stage && badge("running", `stage ${stage.number} of ${stage.stages}: ${stage.done} of ${counted(stage.tasks, "task")} done`);

export function attention(run) {
  const { counts, held_back, rows_refused } = run;
  const notes = [
    onSilentWorkers(run),
    stageOf(run),
    counts.unresolved > 0 && badge("unresolved", `${number(counts.unresolved)} unresolved`),
    counts.failed > 0 && badge("failed", `${number(counts.failed)} failed`),
    held_back > 0 && badge("pending", `${number(held_back)} held back`),
    rows_refused != null && badge("failed", "would lose nine tenths of the rows"),
  ];
  return notes.filter(Boolean).map((note) => [note, " "]);
}
