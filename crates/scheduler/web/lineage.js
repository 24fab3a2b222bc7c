// What tables are made from, and what is stale in them.

import { get } from "./api.js";
import { badge, command, faint, h, link, prose, table } from "./dom.js";
import { blocks, counted } from "./format.js";
import { hasEnded } from "./progress.js";

// These answers can cost the catalog seconds, so one is kept this many times as long as it took.
const KEPT_TIMES = 10;
// A view is shown without an answer that takes longer, and gets it on a later turn.
const WAIT_MILLIS = 500;

const kept = new Map();
addEventListener("hashchange", () => kept.clear());

// Undefined while there is no answer.
async function costly(...path) {
  const key = path.join("/");
  const entry = kept.get(key) ?? { until: 0 };
  kept.set(key, entry);
  const now = performance.now();
  if (now < entry.until) return entry.answer;
  entry.until = Infinity;
  const keep = (answer) => Object.assign(entry, { answer, until: answer ? now + (performance.now() - now) * KEPT_TIMES : 0 });
  await Promise.race([get(...path).then(keep, () => keep()), new Promise((resolve) => setTimeout(resolve, WAIT_MILLIS))]);
  return entry.answer;
}

// From each table that runs have written to its lineage.
export async function lineages() {
  const all = await costly("lineage");
  return all && new Map(all.map((lineage) => [lineage.table, lineage]));
}

export const staleRanges = (name) => costly("tables", name, "stale");

export const tableLinks = (names) => names.map((name, place) => [place > 0 && ", ", link(name, "tables", name)]);

export const explained = ({ message, hint }) => prose(hint ? `${message} (${hint})` : message);

export function freshness({ stale, half_rewritten, blocked_by }) {
  if (blocked_by) return badge("blocked");
  if (half_rewritten > 0) return badge("stale", "half rewritten");
  return stale > 0 ? badge("stale", counted(stale, "stale bundle")) : badge("fresh");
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

function remedy({ table: name, stale, is_writable, blocked_by }, refreshes) {
  if (blocked_by) return h("p", { className: "panel failed" }, h("strong", {}, "A refresh would stop here: "), explained(blocked_by));
  if (stale === 0) return null;
  const { run } = refreshes.find((refresh) => !hasEnded(refresh) && refresh.tables.some(({ table }) => table === name)) ?? {};
  if (run) return h("p", {}, "The refresh ", link(run, "refreshes", run), " is under way.");
  return is_writable ? command(`rebundle refresh ${name}`) : h("p", {}, "Somebody who may write it can refresh it.");
}

// `due` goes through any number of tables. The table's own list adds what a run left half rewritten.
export function staleSection(detail, lineage, due = [], refreshes = []) {
  const causes = new Set(due.map(({ cause }) => cause));
  const own = detail.stale.filter(({ reason }) => !causes.has(reason)).map(({ blocks, reason }) => ({ ...blocks, cause: reason }));
  const ranges = [...due, ...own].sort((a, b) => a.start - b.start);
  const content = [ranges.length > 0 && table(ranges, { Blocks: blocks, Because: ({ cause }) => prose(cause) }), lineage && remedy(lineage, refreshes)];
  return content.some(Boolean) && h("section", { id: "stale" }, h("h2", {}, "Stale"), content);
}
