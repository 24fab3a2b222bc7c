// The list of runs, one run, and one of its bundles.

import { advice, adviceOn } from "./advice.js";
import { get, newestRuns, order } from "./api.js";
import { controls } from "./controls.js";
import { badge, facts, faint, h, link, plain, prose, table } from "./dom.js";
import { addFates } from "./fates.js";
import { blocks, bundleOf, counted, duration, number, size, time } from "./format.js";
import { bundleMap } from "./map.js";
import { STATES, attention, bar, elapsed, hasEnded, hasStopped, isUnstoppable, left, nameOf, onSilentWorkers, rate, rowChange, settled, stageOf, stateOf, waiting } from "./progress.js";

const LINKS_SHOWN = 20;
// The list is fetched every second, so it must not grow with the cluster's history.
const RUNS_SHOWN = 200;

const lines = (...each) => each.map((line) => h("div", { className: "line" }, line));
const named = (name, section) => Object.assign(link(name, section, name), { title: name });
const tableOf = (run) => (run.is_gone ? run.table : named(run.table, "tables"));
const unknown = (what) => h("p", { id: "unknown" }, faint(`The catalog does not answer, so it is not known ${what}.`));

export async function runsView() {
  const runs = await newestRuns(RUNS_SHOWN);
  const isKnown = await addFates(runs);
  const timing = (run) => elapsed(run) ?? (left(run) && `${left(run)} left`);
  const columns = {
    Run: (run) => lines(named(run.run, "runs"), faint(run.user)),
    State: (run) => lines(stateOf(run), faint(timing(run))),
    Table: (run) => lines(tableOf(run), faint(rowChange(run))),
    Progress: (run) =>
      lines(
        h("div", { className: "progress" }, bar(run), h("span", {}, settled(run))),
        [attention(run), faint(waiting(run) ?? rate(run))],
      ),
  };
  // A long run must not slip off the list behind newer, finished ones.
  runs.sort((a, b) => hasEnded(a) - hasEnded(b));
  const older = runs.length >= RUNS_SHOWN && h("p", {}, faint(prose("`rebundle runs --all` lists older ones too.")));
  const list = table(runs, columns, "No runs yet. `rebundle run` starts one.", ({ run }) => `run-${run}`);
  return h("div", { id: "runs" }, h("h1", {}, "Runs"), list, older, !isKnown && unknown("which runs have just been rolled back"));
}

function bundleLinks(id, ranges) {
  const links = ranges.map((range) => [link(blocks(range), "runs", id, range.start), " "]);
  const rest = links.splice(LINKS_SHOWN);
  return [links, rest.length > 0 && h("details", {}, h("summary", {}, `and ${number(rest.length)} more`), rest)];
}

const failure = ({ cause, detail }) => [h("strong", {}, prose(cause)), detail && h("pre", {}, plain(detail))];

function bundlePanel(run, bundle) {
  if (bundle.refusal) return h("p", { id: "bundle", role: "alert" }, prose(bundle.refusal));
  return h(
    "section",
    { className: "panel", id: "bundle", ariaLive: "polite" },
    h("h2", {}, `Bundle at block ${bundle.first_block}`),
    facts({
      State: badge(bundle.state, nameOf(run, bundle.state)),
      Job: h("code", {}, bundle.job),
      Attempts: number(bundle.attempts),
      "Commits sent": number(bundle.commits_sent),
      "Asks sent": number(bundle.asks_sent),
      Rows: bundle.rows == null ? null : number(bundle.rows),
      "Replaced by": bundle.replaced_by_unknown
        ? "not known, since the catalog does not answer"
        : bundle.replaced_by && link(bundle.replaced_by, "runs", bundle.replaced_by),
    }),
    bundle.error && h("p", {}, failure(bundle.error)),
  );
}

function printed({ entries, dropped_bytes }) {
  const lines = entries.map(({ job, text }) => plain(text).trimEnd().replace(/^/gm, `${job}  `));
  const dropped = dropped_bytes > 0 && h("p", {}, faint(`${size(dropped_bytes)} more was printed, and not kept.`));
  return [h("pre", {}, lines.join("\n")), dropped];
}

function control(run, known, viewer) {
  const button = controls(run, viewer);
  if (isUnstoppable(run)) return faint("All of its commits are on their way, so it is too late to cancel.");
  if (run.undone || known?.is_mended) return null;
  if (run.resumable || run.stopping) return button("Resume", () => order(run, "resume"));
  const question = `Cancel ${run.run}? ${run.added == null ? "What it has committed stays." : "A diff cannot be resumed."}`;
  return !hasEnded(run) && button("Cancel", () => order(run, "cancel"), question);
}

function undonePanel({ undone, undo }) {
  const panel = (heading, ...text) => h("p", { id: "undone", className: "panel" }, h("strong", {}, `${heading}: `), text);
  if (!undone.unfinished_undo) return panel("Undone", prose(undone.reason));
  const progress = undo ? `has put back ${settled(undo)} bundles. The others keep this run's rows` : "has begun";
  return panel(undo && hasStopped(undo) ? "Partly undone" : "Being undone", "run ", named(undone.unfinished_undo, "runs"), ` ${progress}.`);
}

// A bundle that the run lacks is told in the bundle's place, and the rest of the page stays.
async function bundleWith(id, block) {
  const digits = block.replace(/[_, ]/g, "");
  if (!/^\d{1,15}$/.test(digits)) return { refusal: `"${block}" is not a block number.` };
  return get("runs", id, "bundles", bundleOf(Number(digits))).catch((problem) => {
    if (problem.kind !== "not_found" && problem.kind !== "invalid") throw problem;
    return { refusal: problem.message };
  });
}

export async function runView(id, block, viewer) {
  const [run, stretches, logs, bundle] = await Promise.all([
    get("runs", id),
    get("runs", id, "map"),
    get("runs", id, "logs"),
    block && bundleWith(id, block),
  ]);
  const [isKnown, known] = await Promise.all([addFates([run]), adviceOn(run)]);
  const choose = (block) => location.replace(link("", "runs", id, block).href);
  const seek = h("input", { id: "seek", placeholder: "Open a block's bundle", ariaLabel: "Block", inputMode: "numeric" });
  seek.onkeydown = ({ key, target }) => {
    if (key === "Enter") choose(target.value.trim());
  };
  const unresolved = stretches.filter(({ state }) => state === "unresolved").map(({ blocks }) => blocks);
  const errorPanel = (group) =>
    h("section", { className: "panel failed" }, failure(group.failure), h("div", {}, bundleLinks(id, group.bundles)));
  const section = (id, heading, content) => h("section", { id }, h("h2", {}, heading), content);
  const ifAny = (count, text) => (count > 0 ? `${counted(count, "bundle")} ${text}` : null);
  const makesRows = !run.restores;
  return h(
    "div",
    { id: `page-${id}` },
    h("div", { className: "title" }, h("h1", {}, id), stateOf(run), stageOf(run), onSilentWorkers(run), faint(waiting(run)), control(run, known, viewer)),
    facts({
      Owner: run.user,
      Table: tableOf(run),
      Bundles: settled(run),
      Rows: rowChange(run),
      "Rolls back": run.undoing?.rolls_back && named(run.undoing.rolls_back, "runs"),
      "Goes back to": run.undoing?.restores_to && named(run.undoing.restores_to, "runs"),
      Unchanged: ifAny(run.unchanged, "kept the old files"),
      Skipped: ifAny(run.skipped, "with gaps"),
      "Held back": ifAny(run.held_back, "until it is known to keep the old rows"),
      Rate: rate(run),
      Left: left(run),
      // Each restore of the state moves revisions up by 1e11.
      [run.revision % 1e11 > 0 ? "Submit to end, with stops" : "Took"]: elapsed(run),
      Submitted: time(run.submitted_at),
      Written: makesRows ? size(run.work.bytes_written) : null,
      "Work redone": makesRows ? duration(run.work.redone_ms) : null,
      "Longest unresolved": duration(run.work.longest_unresolved_ms),
      Function: makesRows ? h("code", { title: run.digest }, run.digest.slice(0, 12)) : null,
    }),
    run.undone && undonePanel(run),
    !isKnown && unknown("whether this run still stands"),
    run.failed_check &&
      section("failed-check", `It would fail in ${counted(run.bundles_failing_checks, "bundle")}`, h("section", { className: "panel failed" }, failure(run.failed_check))),
    run.errors.length > 0 && section("errors", "Errors", run.errors.map(errorPanel)),
    hasStopped(run) && advice(known),
    section("bundles", "Bundles", [
      h("div", { className: "legend" }, STATES.map((state) => badge(state, `${number(run.counts[state])} ${nameOf(run, state)}`))),
      bundleMap(stretches, bundle?.first_block, choose, (state) => nameOf(run, state)),
      h("p", {}, seek, faint("Or click a bundle, or use the arrow keys on the map.")),
      bundle ? bundlePanel(run, bundle) : null,
    ]),
    unresolved.length > 0 && section("unresolved", "Unresolved", bundleLinks(id, unresolved)),
    logs.entries.length > 0 && section("printed", "Printed", printed(logs)),
  );
}
