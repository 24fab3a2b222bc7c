// The list of refreshes, and how far one has come in each table.

import { aside, cancelRefresh, get } from "./api.js";
import { applyView } from "./applies.js";
import { controls } from "./controls.js";
import { badge, facts, faint, h, link, table } from "./dom.js";
import { blocks, number, time } from "./format.js";
import { explained, tableLinks } from "./lineage.js";
import { attention, bar, elapsed, hasEnded, rate, settled, waiting } from "./progress.js";

const freshTables = ({ tables }) => `${number(tables.filter(({ state }) => state === "fresh").length)} of ${number(tables.length)}`;
const total = ({ tables }, field) => number(tables.reduce((sum, table) => sum + table[field], 0));

export async function refreshesView() {
  const columns = {
    Refresh: ({ run }) => link(run, "refreshes", run),
    State: ({ state }) => badge(state),
    // An apply's own page counts its models.
    "Fresh tables": (refresh) => (refresh.is_apply ? faint("an apply") : freshTables(refresh)),
    "Bundles made": (refresh) => total(refresh, "bundles"),
    Owner: ({ user }) => user,
    Submitted: ({ submitted_at }) => time(submitted_at),
    Took: elapsed,
  };
  const list = table(await get("refreshes"), columns, "No refreshes yet. `rebundle refresh` or `rebundle apply` starts one.", ({ run }) => `refresh-${run}`);
  return h("div", { id: "refreshes", className: "cards" }, h("h1", {}, "Refreshes"), list);
}

export async function refreshView(id, viewer) {
  const [refresh, unfinished = []] = await Promise.all([get("refreshes", id), aside(["runs"], "?newest=0")]);
  if (refresh.is_apply) return applyView(id, viewer);
  const runLine = (id) => {
    const run = unfinished.find(({ run }) => run === id);
    const progress = run && [h("div", { className: "progress" }, bar(run), h("span", {}, settled(run))), attention(run), faint(waiting(run) ?? rate(run))];
    return h("div", {}, link(id, "runs", id), progress);
  };
  const columns = {
    Table: ({ table }) => link(table, "tables", table),
    State: ({ state }) => badge(state, hasEnded(refresh) && ["waiting", "running"].includes(state) ? "not finished" : state),
    "Bundles made": ({ bundles }) => number(bundles),
    Unchanged: ({ unchanged }) => number(unchanged),
    Spared: ({ spared }) => number(spared),
    "Not in all sources yet": ({ later }) => later.map(blocks).join(", "),
    Runs: ({ runs }) => runs.map(runLine),
  };
  const panel = (subject, problem) => problem && h("p", { className: "panel failed" }, h("strong", {}, `${subject}: `), explained(problem));
  const question = `Cancel ${id}? What it has committed stays, and the next refresh finishes its work.`;
  const cancel = !hasEnded(refresh) && controls(refresh, viewer)("Cancel", () => cancelRefresh(id), question);
  return h(
    "div",
    { id: `refreshing-${id}`, className: "cards" },
    h("div", { className: "title" }, h("h1", {}, id), badge(refresh.state), cancel),
    facts({
      Owner: refresh.user,
      "Fresh tables": freshTables(refresh),
      "Bundles made": total(refresh, "bundles"),
      Unchanged: total(refresh, "unchanged"),
      Took: elapsed(refresh),
      Submitted: time(refresh.submitted_at),
    }),
    h("div", { id: "blocked" }, panel("It could not go on", refresh.error), refresh.tables.map(({ table, blocked_by }) => panel(table, blocked_by))),
    h("h2", {}, "Tables, sources first"),
    table(refresh.tables, columns, "None.", ({ table }) => `step-${table}`),
    refresh.left_out.length > 0 && h("p", {}, `Left out, since ${refresh.user} may not write them: `, tableLinks(refresh.left_out)),
  );
}
