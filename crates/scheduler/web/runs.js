// The list of runs, one run, and one of its bundles.

import { get, newestRuns, order } from "./api.js";
import { badge, facts, faint, h, link, table } from "./dom.js";
import { blocks, duration, number, size, time } from "./format.js";
import { bundleMap } from "./map.js";

const STATES = ["committed", "superseded", "committing", "unresolved", "running", "failed", "pending"];
const LINKS_SHOWN = 20;
// The list is fetched every second, so it must not grow with the cluster's history.
const RUNS_SHOWN = 200;

const hasEnded = (run) => !["queued", "running"].includes(run.state);
const settled = ({ counts }) => `${number(counts.committed + counts.superseded)} of ${number(counts.total)}`;
const rate = (run) => (run.bundles_per_second == null ? null : `${number(run.bundles_per_second)}/s`);
const left = (run) => (run.seconds_left == null ? null : duration(run.seconds_left * 1000));
const took = (run) => (run.ended_at == null ? null : duration(run.ended_at - run.submitted_at));

function waiting(run) {
  if (run.stopping) return "stopping once its commits are settled";
  if (run.queue_position) return `place ${run.queue_position} in the queue`;
  return run.waiting_for && `waiting for ${run.waiting_for}`;
}

function progress({ counts }) {
  const part = (state) => {
    const span = h("span", { className: state, title: `${number(counts[state])} ${state}` });
    span.style.flexGrow = counts[state];
    return span;
  };
  return h("div", { className: "bar" }, STATES.filter((state) => counts[state] > 0).map(part));
}

function attention({ counts }) {
  const present = ["unresolved", "failed"].filter((state) => counts[state] > 0);
  return present.map((state) => [badge(state, `${number(counts[state])} ${state}`), " "]);
}

export async function runsView() {
  const runs = await newestRuns(RUNS_SHOWN);
  const columns = {
    Run: (run) => link(run.run, "runs", run.run),
    State: (run) => badge(run.state),
    Owner: (run) => run.user,
    Table: (run) => link(run.table, "tables", run.table),
    Progress: progress,
    Bundles: settled,
    Rate: rate,
    Time: (run) => took(run) ?? (left(run) && `${left(run)} left`),
    "": (run) => [attention(run), faint(waiting(run))],
  };
  // A long run must not slip off the list behind newer, finished ones.
  runs.sort((a, b) => hasEnded(a) - hasEnded(b));
  const older = runs.length >= RUNS_SHOWN && h("p", {}, faint("`rebundle runs --all` lists older ones too."));
  return h("div", {}, h("h1", {}, "Runs"), table(runs, columns, "No runs yet. `rebundle run` starts one."), older);
}

function bundleLinks(id, ranges) {
  const shown = ranges.slice(0, LINKS_SHOWN).map((range) => [link(blocks(range), "runs", id, range.start), " "]);
  return [shown, ranges.length > LINKS_SHOWN && faint(`and ${number(ranges.length - LINKS_SHOWN)} more`)];
}

const failure = ({ cause, detail }) => [h("strong", {}, cause), detail && h("pre", {}, detail)];

function bundlePanel(bundle) {
  return h(
    "section",
    { className: "panel", id: "bundle" },
    h("h2", {}, `Bundle at block ${bundle.first_block}`),
    facts({
      State: badge(bundle.state),
      Job: h("code", {}, bundle.job),
      Attempts: number(bundle.attempts),
      "Commits sent": number(bundle.commits_sent),
      "Asks sent": number(bundle.asks_sent),
      Rows: bundle.rows == null ? null : number(bundle.rows),
      "Replaced by": bundle.replaced_by && link(bundle.replaced_by, "runs", bundle.replaced_by),
    }),
    bundle.error && h("p", {}, failure(bundle.error)),
  );
}

function printed({ entries, dropped_bytes }) {
  const lines = entries.map(({ job, text }) => text.trimEnd().replace(/^/gm, `${job}  `));
  const dropped = dropped_bytes > 0 && h("p", {}, faint(`${size(dropped_bytes)} more was printed, and not kept.`));
  return [h("pre", {}, lines.join("\n")), dropped];
}

function control(run, act) {
  if (run.resumable || run.stopping) {
    return h("button", { onclick: () => act(order(run, "resume")) }, "Resume");
  }
  const question = `Cancel ${run.run}? What it has committed stays, and it can be resumed.`;
  const onclick = () => confirm(question) && act(order(run, "cancel"));
  return !hasEnded(run) && h("button", { onclick }, "Cancel");
}

export async function runView(id, block, act) {
  const [run, stretches, logs, bundle] = await Promise.all([
    get("runs", id),
    get("runs", id, "map"),
    get("runs", id, "logs"),
    block && get("runs", id, "bundles", block),
  ]);
  const choose = (block) => location.assign(link("", "runs", id, block).href);
  const unresolved = stretches.filter(({ state }) => state === "unresolved").map(({ blocks }) => blocks);
  const errorPanel = (group) =>
    h("section", { className: "panel failed" }, failure(group.failure), h("div", {}, bundleLinks(id, group.bundles)));
  return h(
    "div",
    {},
    h("div", { className: "title" }, h("h1", {}, id), badge(run.state), faint(waiting(run)), control(run, act)),
    facts({
      Owner: run.user,
      Table: link(run.table, "tables", run.table),
      Bundles: settled(run),
      Rows: number(run.rows),
      Rate: rate(run),
      Left: left(run),
      Took: took(run),
      Submitted: time(run.submitted_at),
      Written: size(run.work.bytes_written),
      "Work redone": duration(run.work.redone_ms),
      "Longest unresolved": duration(run.work.longest_unresolved_ms),
      Function: h("code", { title: run.digest }, run.digest.slice(0, 12)),
    }),
    h("h2", {}, "Bundles"),
    h("div", { className: "legend" }, STATES.map((state) => badge(state, `${number(run.counts[state])} ${state}`))),
    bundleMap(stretches, bundle?.first_block, choose),
    bundle ? bundlePanel(bundle) : h("p", {}, faint("Click a bundle for its job, attempts and error.")),
    unresolved.length > 0 && [h("h2", {}, "Unresolved"), h("div", { id: "unresolved" }, bundleLinks(id, unresolved))],
    run.errors.length > 0 && [h("h2", {}, "Errors"), run.errors.map(errorPanel)],
    logs.entries.length > 0 && [h("h2", {}, "Printed"), printed(logs)],
  );
}
