// What tables are made from, and what is stale in them.

import { stepsOf } from "./advice.js";
import { getCostly } from "./api.js";
import { badge, faint, h, link, prose, table } from "./dom.js";
import { counted } from "./format.js";

// These answers can cost the catalog seconds, so one is kept this many times as long as it took.
const KEPT_TIMES = 10;
// After a failure, the next try waits as long as this one took, up to this.
const LONGEST_PAUSE_MILLIS = 30_000;
// A view is shown without an answer that takes longer, and gets it on a later turn.
const WAIT_MILLIS = 500;

const kept = new Map();
// A browser has only six connections to a scheduler, so a view that is left gives its own back.
let view = new AbortController();
addEventListener("hashchange", () => {
  kept.clear();
  view.abort();
  view = new AbortController();
});

// Undefined while there is no answer.
async function costly(...path) {
  const key = path.join("/");
  const entry = kept.get(key) ?? { until: 0 };
  kept.set(key, entry);
  const now = performance.now();
  if (now < entry.until) return entry.answer;
  entry.until = Infinity;
  const keep = (answer) => {
    const took = performance.now() - now;
    Object.assign(entry, { answer, until: now + (answer ? took * KEPT_TIMES : took + Math.min(took, LONGEST_PAUSE_MILLIS)) });
  };
  await Promise.race([getCostly(path, view.signal).then(keep, () => keep()), new Promise((resolve) => setTimeout(resolve, WAIT_MILLIS))]);
  return entry.answer;
}

// From each table that runs have written to its sources and its state.
export async function lineages() {
  const all = await costly("freshness");
  return all && new Map(all.map((lineage) => [lineage.table, lineage]));
}

export const staleRanges = (name) => costly("tables", name, "stale");

export const tableLinks = (names) => names.map((name, place) => [place > 0 && ", ", link(name, "tables", name)]);

export const explained = ({ message, hint }) => prose(hint ? `${message} (${hint})` : message);

export function freshness({ state, stale }) {
  if (state === "half_rewritten") return badge("stale", "half rewritten");
  return badge(state, state === "stale" ? counted(stale, "stale bundle") : state);
}

// A table that is reached in several ways is opened only the first time.
function tree(all, name, next, seen = new Set()) {
  if (seen.has(name)) return null;
  seen.add(name);
  const item = (other) =>
    h("li", {}, link(other, "tables", other), " ", all.has(other) ? freshness(all.get(other)) : faint("imported"), tree(all, other, next, seen));
  const items = next(name).map(item);
  return items.length > 0 ? h("ul", { className: "tree" }, items) : null;
}

export function family(all, name) {
  const section = (id, heading, next) => {
    const list = tree(all, name, next);
    return list && h("section", { id }, h("h2", {}, heading), list);
  };
  const readers = (of) => [...all.values()].filter(({ sources }) => sources.includes(of)).map(({ table }) => table);
  return h("div", { id: "family" }, section("sources", "Made from", (of) => all.get(of)?.sources ?? []), section("readers", "Read by", readers));
}

// `due` goes through any number of tables. `named` gives the text for a range of blocks.
export function stateSection(known, due = [], named) {
  if (!known || known.state === "fresh") return null;
  const left = known.half_rewritten.flatMap(({ run, bundles }) => bundles.map((range) => ({ ...range, run })));
  const list = (id, heading, ranges, columns) => ranges.length > 0 && h("div", { id }, h("h2", {}, heading), table(ranges, { Blocks: named, ...columns }));
  const underWay = known.refresh && h("p", {}, "The refresh ", link(known.refresh, "refreshes", known.refresh), " is under way.");
  return h(
    "section",
    { id: "stale" },
    list("stale-blocks", "Stale", due, { Because: ({ cause }) => prose(cause) }),
    list("half-rewritten", "Half rewritten", left, { By: ({ run }) => link(run, "runs", run) }),
    (underWay || known.steps.length > 0) && h("div", { id: "advice", className: `panel ${known.state === "blocked" ? "failed" : ""}` }, underWay, stepsOf(known)),
  );
}
