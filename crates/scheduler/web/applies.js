// An apply's tables as a graph, and the stages that applies have built.

import { aside, cancelRefresh, get } from "./api.js";
import { controls } from "./controls.js";
import { badge, facts, faint, h, link, prose, table } from "./dom.js";
import { counted, number, time } from "./format.js";
import { graph } from "./graph.js";
import { explained, lineages } from "./lineage.js";
import { bar, elapsed, hasEnded, settled, waiting } from "./progress.js";

// A larger graph leaves out the models with nothing to do, unless one with work reads them.
const ALL_SHOWN_UP_TO = 40;
const NODES_SHOWN = 500;
const FAILURES_ASKED_ABOUT = 20;

const line = (...content) => h("div", { className: "line" }, content);
const isIdle = ({ change, state, bundles, staged_as }) => change === "unchanged" && state === "done" && bundles === 0 && !staged_as;

function compared({ added, removed, columns_added, columns_removed }) {
  if (added == null) return null;
  const columns = [...columns_added.map((name) => `, +${name}`), ...columns_removed.map((name) => `, −${name}`)];
  return `+${number(added)} −${number(removed)} rows${columns.join("")}`;
}

// `isStaged` says whether its tables still have their names in the stage.
function modelNode(model, apply, unfinished, isStaged) {
  const run = unfinished.find(({ run }) => model.runs.includes(run));
  const isLeft = hasEnded(apply) && ["waiting", "running"].includes(model.state);
  const name = Object.assign(link(model.table, "tables", (isStaged && model.staged_as) || model.table), { title: model.file ?? "" });
  const made = model.runs.length > 0 && link(counted(model.bundles, "bundle"), "runs", model.runs.at(-1));
  const progress = run && h("div", { className: "progress", title: waiting(run) ?? "" }, bar(run), link(settled(run), "runs", run.run));
  const content = [
    line(name),
    line(badge(model.state, isLeft ? "not finished" : model.state), faint(` · ${model.change ?? "no file"}${model.staged_as ? ", staged" : ""}`)),
    progress ?? line(made, made && compared(model) && " · ", compared(model)),
  ];
  return { name: model.table, state: model.state, inputs: model.inputs, content };
}

// Adds what its status does not say: which models' runs were cancelled, and what the tables without a file read.
async function completed(apply) {
  const failed = apply.tables.filter(({ state, runs }) => state === "failed" && runs.length > 0).slice(0, FAILURES_ASKED_ABOUT);
  const fileless = apply.switch ? apply.tables : apply.others;
  const [all, ...runs] = await Promise.all([fileless.length > 0 && lineages(), ...failed.map(({ runs }) => aside(["runs", runs.at(-1)]))]);
  failed.filter((_, at) => runs[at]?.state === "cancelled").forEach((model) => (model.state = "cancelled"));
  const names = new Map(apply.tables.map(({ table, staged_as }) => [staged_as, table]));
  for (const model of fileless) {
    const { sources = [] } = (all && (all.get(model.staged_as) ?? all.get(model.table))) || {};
    model.inputs = sources.map((name) => names.get(name) ?? name);
  }
  return apply;
}

const panel = (subject, problem) => problem && h("p", { className: "panel failed" }, h("strong", {}, `${subject}: `), explained(problem));

function problems({ error, others, tables }) {
  const failed = tables.filter(({ state }) => state === "failed").map(({ file, table, error }) => panel(file || table, error));
  return [panel("It could not go on", error), others.map(({ table, blocked_by }) => panel(table, blocked_by)), failed];
}

function models(apply, unfinished = [], isStaged = true) {
  if (apply.tables.length === 0) return h("div", { id: "blocked" }, problems(apply));
  const busy = apply.tables.filter((model) => apply.tables.length <= ALL_SHOWN_UP_TO || !isIdle(model)).slice(0, NODES_SHOWN);
  const wanted = new Set(busy.flatMap(({ table, inputs }) => [table, ...inputs]));
  for (const { table, inputs } of apply.others.toReversed()) if (wanted.has(table)) inputs.forEach((name) => wanted.add(name));
  const all = [...apply.others, ...apply.tables];
  const known = new Set(all.map(({ table }) => table));
  const sources = [...wanted].filter((name) => !known.has(name));
  const source = (name) => ({ name, state: "pending", inputs: [], content: [line(link(name, "tables", name)), line(faint("source"))] });
  const shown = all.filter(({ table }) => wanted.has(table));
  const nodes = [...sources.map(source), ...shown.map((model) => modelNode(model, apply, unfinished, isStaged))];
  return [
    h("div", { id: "blocked" }, problems(apply)),
    h("h2", {}, "Tables"),
    graph(nodes),
    all.length > shown.length && h("p", {}, faint(prose(`Not shown: ${counted(all.length - shown.length, "table")}. \`rebundle status ${apply.run}\` lists all.`))),
  ];
}

const done = ({ tables }) =>
  tables.length > 0 ? `${number(tables.filter(({ state }) => ["done", "superseded"].includes(state)).length)} of ${number(tables.length)}` : null;
const unfinishedRuns = () => aside(["runs"], "?newest=0");
const stageLink = (name) => name && link(name, "stages", name);

export async function applyView(id, viewer) {
  const [apply, unfinished] = await Promise.all([get("applies", id).then(completed), unfinishedRuns()]);
  const stage = apply.switch?.stage ?? apply.tables.find(({ staged_as }) => staged_as)?.staged_as.split(".")[0];
  const isStaged = stage && (await aside(["stages", stage]))?.state === "staged";
  const question = `Cancel ${id}? What it has committed stays.`;
  const cancel = !hasEnded(apply) && controls(apply, viewer)("Cancel", () => cancelRefresh(id), question);
  return h(
    "div",
    { id: `applying-${id}` },
    h("div", { className: "title" }, h("h1", {}, id), badge(apply.state), cancel),
    facts({
      Owner: apply.user,
      [{ published: "Publishes the stage", staged: "Restores the stage" }[apply.switch?.to] ?? "Stage"]: stageLink(stage),
      "Models done": done(apply),
      Took: elapsed(apply),
      Submitted: time(apply.submitted_at),
    }),
    models(apply, unfinished, isStaged),
  );
}

const stateOf = ({ state }) => badge(state === "published" ? "done" : "waiting", state);

export async function stagesView() {
  const columns = { Stage: ({ stage }) => stageLink(stage), State: stateOf, Tables: ({ tables }) => number(tables.length), Owner: ({ user }) => user };
  const list = table(await get("stages"), columns, "No stages. `rebundle apply PATH --stage NAME` builds one.", ({ stage }) => `stage-${stage}`);
  return h("div", { id: "stages", className: "cards" }, h("h1", {}, "Stages"), list);
}

export async function stageView(name) {
  const [stage, unfinished] = await Promise.all([get("stages", name), unfinishedRuns()]);
  const apply = await get("applies", stage.apply).then(completed);
  const last = apply.last_switch && (await get("applies", apply.last_switch));
  const shown = ({ run, state }) => [link(run, "refreshes", run), " ", badge(state)];
  return h(
    "div",
    { id: `staging-${name}` },
    h("div", { className: "title" }, h("h1", {}, name), stateOf(stage)),
    facts({
      Owner: stage.user,
      "Last apply": shown(apply),
      "Models done": done(apply),
      [last?.switch.to === "staged" ? "Last restore" : "Last publish"]: last && shown(last),
    }),
    h("div", { id: "switch" }, last && problems(last)),
    models(apply, unfinished, stage.state === "staged"),
  );
}
