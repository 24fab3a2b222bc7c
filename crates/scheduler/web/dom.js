// Builds the page from nodes. Strings only ever become text, so users' text is never markup.

import { number } from "./format.js";

export function h(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

// What a function prints for a terminal, without its colours and other control sequences.
export const plain = (text) => text.replace(/\x1b(\[[0-?]*[ -/]*[@-~]|\][^\x07\x1b\n]*(\x07|\x1b\\))/g, "");

// A message, with what it has between backticks set as code.
export const prose = (text) =>
  plain(text)
    .split(/`([^`\n]+)`/)
    .map((part, place) => (place % 2 ? h("code", {}, part) : part));

export const faint = (text) => h("span", { className: "faint" }, text);

export const badge = (state, label = state) => h("span", { className: `state ${state}` }, label);

export const link = (text, ...path) =>
  h("a", { href: `#/${path.map(encodeURIComponent).join("/")}` }, String(text));

// `pairs` maps a name to its value. Those without a value are left out.
export function facts(pairs) {
  const known = Object.entries(pairs).filter(([, value]) => value != null);
  const fact = ([name, value]) => h("div", {}, h("dt", {}, name), h("dd", {}, value));
  return h("dl", {}, known.map(fact));
}

const ROWS_SHOWN = 500;

// `columns` maps a heading to a function from an item to its cell. `idOf` lets a row keep the focus
// as others come and go.
export function table(items, columns, whenEmpty, idOf) {
  if (items.length === 0) return h("p", {}, faint(prose(whenEmpty)));
  const headings = Object.keys(columns).map((name) => h("th", {}, name));
  const cells = (item) => Object.entries(columns).map(([abbr, cell]) => h("td", { abbr }, cell(item)));
  const row = (item) => h("tr", idOf ? { id: idOf(item) } : {}, cells(item));
  const rows = items.slice(0, ROWS_SHOWN).map(row);
  const hidden = items.length - rows.length;
  return h(
    "div",
    { className: "scroll" },
    h("table", {}, h("thead", {}, h("tr", {}, headings)), h("tbody", {}, rows)),
    hidden > 0 && h("p", {}, faint(`and ${number(hidden)} more`)),
  );
}

// A command to paste into a shell. Browsers offer the clipboard only over HTTPS and on loopback.
export const command = (text) =>
  h(
    "div",
    { className: "command" },
    h("pre", {}, text),
    navigator.clipboard && h("button", { onclick: () => navigator.clipboard.writeText(text) }, "Copy"),
  );

// Changes only what differs, so that a refresh keeps the focus, selections, scrolling and half-made clicks.
export function update(parent, children) {
  const focused = document.activeElement;
  patchChildren(parent, children);
  if (focused !== document.activeElement && focused.isConnected) focused.focus({ preventScroll: true });
}

// A child with an ID is matched by it, and any other by its place.
function patchChildren(parent, children) {
  const byId = new Map([...parent.children].map((old) => [old.id, old]));
  const wanted = new Set(children.map((child) => child.id));
  for (const [id, old] of byId) if (id && !wanted.has(id)) old.remove();
  children.forEach((child, place) => {
    const here = parent.childNodes[place] ?? null;
    const old = child.id ? byId.get(child.id) : !here?.id && here;
    if (old !== here || !old) parent.insertBefore(old || child, here);
    if (old) patch(old, child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function patch(old, fresh) {
  if (old instanceof HTMLDetailsElement) fresh.open = old.open;
  if (old instanceof HTMLDivElement && fresh instanceof HTMLDivElement) {
    if (old.className !== fresh.className) old.className = fresh.className;
    if (old.style.cssText !== fresh.style.cssText) old.style.cssText = fresh.style.cssText;
  }
  if (old instanceof HTMLCanvasElement) {
    fresh.drawOn(old);
  } else if (old instanceof Element && old.cloneNode().isEqualNode(fresh.cloneNode())) {
    Object.assign(old, { onclick: fresh.onclick, onkeydown: fresh.onkeydown });
    patchChildren(old, [...fresh.childNodes]);
  } else if (!old.isEqualNode(fresh)) {
    old.replaceWith(fresh);
  }
}
