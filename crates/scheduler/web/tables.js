// The list of tables, and which run wrote each range of one.

import { get } from "./api.js";
import { facts, faint, h, link, prose, table } from "./dom.js";
import { blocks, bundleOf, bundlesIn, number, size, typeName } from "./format.js";

function kind({ columns, block_column }) {
  if (columns.imported) return block_column ? "imported" : "lookup";
  return block_column ? "target" : "whole";
}

export async function tablesView() {
  const columns = {
    Table: ({ name }) => link(name, "tables", name),
    Kind: kind,
    Bundles: ({ bundles }) => number(bundles),
    Rows: ({ rows }) => number(rows),
    Size: ({ bytes }) => size(bytes),
  };
  const none = "No tables yet. `rebundle import` makes a source.";
  return h("div", { id: "tables" }, h("h1", {}, "Tables"), table(await get("tables"), columns, none, ({ name }) => `table-${name}`));
}

export async function tableView(name) {
  const detail = await get("tables", name);
  const writers = {
    Blocks: (written) => blocks(written.blocks),
    Bundles: (written) => number(bundlesIn(written.blocks)),
    Run: ({ run }) => link(run, "runs", run),
    Owner: ({ user }) => user,
    Function: ({ digest }) => h("code", { title: digest }, digest.slice(0, 12)),
    Inputs: ({ inputs }) => inputs.map(({ table, version }) => [link(table, "tables", table), faint(` version ${version} `)]),
    "": ({ restored_by }) => restored_by && [faint("put back by "), link(restored_by, "runs", restored_by)],
  };
  const columns = { Column: ({ name }) => name, Type: ({ type }) => h("code", {}, typeName(type)) };
  return h(
    "div",
    {},
    h("h1", {}, detail.name),
    facts({
      Kind: kind(detail),
      Bundles: number(detail.bundles),
      Rows: number(detail.rows),
      Size: size(detail.bytes),
      Files: number(detail.files),
      "Block column": detail.block_column,
    }),
    detail.columns.target && [h("h2", {}, "Written by"), table(detail.written, writers, "Nothing yet.")],
    detail.stale.length > 0 && [
      h("h2", {}, "Stale"),
      table(detail.stale, { Blocks: (stale) => blocks(stale.blocks), Because: ({ reason }) => prose(reason) }),
    ],
    detail.partial.length > 0 && [
      h("h2", {}, "Partial bundles"),
      table(detail.partial, { Bundle: ({ start }) => String(bundleOf(start)), "Has only blocks": blocks }),
    ],
    h("h2", {}, "Gaps"),
    table(detail.gaps, { Blocks: blocks, Bundles: (gap) => number(bundlesIn(gap)) }, "None."),
    h("h2", {}, "Columns"),
    table(detail.columns.imported ?? detail.columns.target, columns),
  );
}
