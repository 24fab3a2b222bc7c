// What to do about a run that failed or was cancelled.
//
// A command names only blocks that the catalog has just said no newer run has taken. Without that
// answer there is no command.

import { aside, get } from "./api.js";
import { command, h, prose } from "./dom.js";
import { blocks, counted, number } from "./format.js";
import { isActive } from "./health.js";
import { hasStopped } from "./progress.js";

const p = (text) => h("p", {}, prose(text));

// A name may begin with `-`, and an ABI file's may hold anything.
const quoted = (text) => (/^[\w.:-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`);
const option = (name, value) => `--${name}${value.startsWith("-") ? "=" : " "}${quoted(value)}`;
const over = (ranges) => ranges.map((range) => option("blocks", blocks(range)));

function onRun(verb, { run }, ...options) {
  const words = run.startsWith("-") ? [...options, "--", run] : [run, ...options];
  return command(["rebundle", verb, words].flat(Infinity).filter(Boolean).join(" "));
}

const evolving = (remains) => remains.adds_columns && "--evolve-schema";

const allowed = (request) => [request.allow_shrink && "--allow-shrink", request.allow_other_chain && "--allow-other-chain"];

// A table without a block column is replaced whole.
const within = (request, ranges) => request.blocks.length > 0 && over(ranges);

const redo = (run, { remains, request }, ranges = remains.left) =>
  onRun("redo", run, "--spare-newer", within(request, ranges), evolving(remains), allowed(request));

// A table grows only into blocks that a run has asked for.
const asAsked = (ranges, { awaited }) => ranges.map(({ start, end }) => {
  const [before, after] = [awaited.find((it) => it.end === start), awaited.find((it) => it.start === end)];
  return { start: before ? before.start ?? "" : start, end: after ? after.end ?? "" : end };
});

function mended({ remains, request }, ranges) {
  if (!remains.has_its_sources) {
    return p("A table that it read has since been renamed, replaced or dropped, so choose its sources with care.");
  }
  const { language, abis = {}, params = {}, namespace } = request.function;
  const inFull = (table) => (namespace && !table.includes(".") ? `default.${table}` : table);
  const options = [
    option("into", inFull(remains.table)),
    language === "python" && request.from.map((source) => option("from", inFull(source))),
    namespace && option("namespace", namespace),
    Object.entries(params).map(([name, value]) => option("param", `${name}=${value}`)),
    Object.keys(abis).map((name) => option("abi", `${name}.json`)),
    remains.awaited.some((it) => it.start != null && it.end != null) && "--skip-gaps",
    request.per_bundle && "--per-bundle",
    evolving(remains),
    allowed(request),
    remains.drops_checks && "--drop-checks",
    request.unique?.map((key) => option("unique", key.join(","))),
    request.check?.map((condition) => option("check", condition)),
    option("task-timeout", request.task_timeout.replaceAll(" ", "")),
    within(request, asAsked(ranges, remains)),
  ];
  return command(["rebundle run FILE", options].flat(Infinity).filter(Boolean).join(" "));
}

function afterFailure(run, known) {
  const { is_update, left, own, table } = known.remains;
  const committed = counted(run.counts.committed, "committed bundle");
  if (is_update && run.counts.committed > 0) {
    return [
      p(`It updates ${table} in place, so a fixed function would change its ${committed} a second time.`),
      p("If the function is at fault, roll this run back first. This page then gives the next command."),
      onRun("rollback", run),
    ];
  }
  return [
    p("If the function is at fault, fix it, and run it on the blocks that remain:"),
    mended(known, left),
    run.counts.committed > 0 && [
      p(`If the fix also changes the ${committed}, use this command instead:`),
      mended(known, own),
      p("Or put the old rows back:"),
      onRun("rollback", run),
    ],
  ];
}

const isOutdated = (run) => run.errors.some(({ failure }) => failure.cause.startsWith("an earlier release accepted this run"));

function afterUpgrade(run, known) {
  const cause = p("Its function may give other rows since the upgrade, so all of its blocks have to be made again.");
  if (known.remains.is_update && run.counts.committed > 0) {
    return [cause, p("Roll it back first. This page then gives the next command."), onRun("rollback", run)];
  }
  return [cause, redo(run, known, known.remains.own)];
}

function steps(run, known) {
  if (run.added != null) return p("It was a diff, so it has changed nothing. Run it again to compare every bundle.");
  if (!known) return p("The catalog does not answer, so it is not known what other runs have done since, nor what is safe to do.");
  const { remains } = known;
  if (!remains && run.is_gone) return p("Nothing: its table has been dropped or replaced.");
  if (!remains) {
    const mend = run.state === "failed" && p(`If the function is at fault, every refresh fails until you run a fixed one into ${run.table}.`);
    return [mend, p("A refresh started it, and the next refresh finishes its work.")];
  }
  if (remains.is_undone) {
    const isToMend = run.state === "failed" && !run.restores && !remains.is_repair && remains.own.length > 0;
    return isToMend ? [p("To run a fixed function in its place:"), mended(known, remains.own)] : p("Nothing: it has been undone.");
  }
  const closed = p("It was closed or has expired, so it cannot be resumed.");
  const resume = p("Resume goes on with the bundles that are not committed.");
  if (remains.is_repair) {
    return [run.resumable && resume, p(`\`rebundle verify ${remains.table}\` says what is still damaged, and what repairs it.`)];
  }
  if (run.restores) {
    return [run.resumable ? resume : closed, p(`\`rebundle table ${remains.table}\` says which blocks are left, and what mends them.`)];
  }
  if (remains.left.length === 0) {
    return p(`Nothing remains: newer runs have taken over the blocks that it left. \`rebundle table ${remains.table}\` says if they have left any.`);
  }
  if (run.rows_refused != null) {
    return [
      p(`It would have left ${number(run.rows_refused)} of the ${counted(run.rows_before, "row")} in its blocks, so it has not changed ${remains.table}.`),
      p("Check the function's filters and signatures. If the loss is meant:"),
      redo(run, { remains, request: { ...known.request, allow_shrink: true } }),
    ];
  }
  if (isOutdated(run)) return afterUpgrade(run, known);
  if (run.state === "cancelled") {
    return run.resumable ? resume : [closed, p("To run its function on the blocks that remain:"), redo(run, known)];
  }
  return [
    run.resumable
      ? p("Resume tries the same function on the same sources. That helps only if the cause lay elsewhere, as with the store, and has been put right.")
      : closed,
    afterFailure(run, known),
  ];
}

// A function never changes, and may have megabytes.
let last;

async function requestOf({ run, seq, digest, restores, repairs }) {
  const key = `${run} ${seq} ${digest}`;
  if (last?.key !== key) last = { key, request: !restores && !repairs && (await get("runs", run, "function")) };
  return last.request;
}

// False if the run has not stopped, or the catalog does not answer.
export async function whatRemains(run) {
  if (!hasStopped(run)) return false;
  const [remains, request] = await Promise.all([isActive("catalog") ? aside(["remains", run.run]) : undefined, requestOf(run)]);
  return remains !== undefined && { remains, request };
}

export const advice = (run, known) => h("section", { id: "advice", className: "panel" }, h("h2", {}, "What to do"), steps(run, known));
