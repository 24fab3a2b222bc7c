// The list of tables, and which run wrote each range of one.

import { get } from "./api.js";
import { facts, faint, h, link, table } from "./dom.js";
import { blocks, bundleOf, bundlesIn, number, size } from "./format.js";
import { family, freshness, lineages, staleRanges, stateSection, tableLinks } from "./lineage.js";

function kind({ columns, block_column }) {
  if (columns.imported) return block_column ? "imported" : "lookup";
  return block_column ? "target" : "whole";
}

export async function tablesView() {
  const [tables, all] = await Promise.all([get("tables"), lineages()]);
  const columns = {
    Table: ({ name }) => link(name, "tables", name),
    Kind: kind,
    Bundles: ({ bundles }) => number(bundles),
    Rows: ({ rows }) => number(rows),
    Size: ({ bytes }) => size(bytes),
    State: ({ name }) => all?.has(name) && freshness(all.get(name)),
    "Made from": ({ name }) => tableLinks(all?.get(name)?.sources ?? []),
  };
  const none = "No tables yet. `rebundle import` makes a source.";
  return h("div", { id: "tables", className: "cards" }, h("h1", {}, "Tables"), table(tables, columns, none, ({ name }) => `table-${name}`));
}

export async function tableView(name) {
  const [detail, all, due] = await Promise.all([get("tables", name), lineages(), staleRanges(name)]);
  const named = (range) => (detail.block_column ? blocks(range) : "all rows");
  const lineage = all?.get(detail.name);
  const by = (deed, run) => run && h("div", {}, faint(`${deed} by `), link(run, "runs", run));
  const writers = {
    Blocks: (written) => named(written.blocks),
    Bundles: (written) => number(bundlesIn(written.blocks)),
    Run: ({ run }) => link(run, "runs", run),
    Owner: ({ user }) => user,
    Function: ({ digest }) => h("code", { title: digest }, digest.slice(0, 12)),
    Inputs: ({ inputs }) => inputs.map(({ table, version }) => [link(table, "tables", table), faint(` version ${version} `)]),
    "": ({ restored_by, refreshed_by }) => [by("put back", restored_by), by("refreshed", refreshed_by)],
  };
  const typed = (detail.columns.imported ?? detail.columns.target).map(({ name }, place) => ({ name, type: detail.types[place] }));
  return h(
    "div",
    {},
    h("div", { className: "title" }, h("h1", {}, detail.name), lineage && freshness(lineage)),
    facts({
      Kind: kind(detail),
      Bundles: number(detail.bundles),
      Rows: number(detail.rows),
      Size: size(detail.bytes),
      Files: number(detail.files),
      "Block column": detail.block_column,
    }),
    all && family(all, detail.name),
    stateSection(lineage, due, named),
    detail.columns.target && [h("h2", {}, "Written by"), table(detail.written, writers, "Nothing yet.")],
    detail.partial.length > 0 && [
      h("h2", {}, "Partial bundles"),
      table(detail.partial, { Bundle: ({ start }) => String(bundleOf(start)), "Has only blocks": blocks }),
    ],
    h("h2", {}, "Gaps"),
    table(detail.gaps, { Blocks: blocks, Bundles: (gap) => number(bundlesIn(gap)) }, "None."),
    h("h2", {}, "Columns"),
    table(typed, { Column: ({ name }) => name, Type: ({ type }) => h("code", {}, type) }),
  );
}
