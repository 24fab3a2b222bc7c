// Draws cards in columns, each to the right of those that it reads, with a line from each of those.

import { h } from "./dom.js";

const [COLUMN_GAP, ROW_GAP] = [56, 12];

function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// The size that each card's text needs. The cards are off the page again before it is drawn.
function measure(cards) {
  const ruler = document.body.appendChild(h("div", { className: "ruler" }, cards));
  const sizes = cards.map((card) => card.getBoundingClientRect());
  ruler.remove();
  return sizes.map(({ width, height }) => ({ width: Math.ceil(width), height: Math.ceil(height) }));
}

// From each name to its card's box. A column is sorted by where its cards' inputs are, so that few lines cross.
function layOut(nodes, sizes) {
  const [levels, columns, places] = [new Map(), [], new Map()];
  nodes.forEach((node, at) => {
    const level = Math.max(-1, ...node.inputs.map((name) => levels.get(name) ?? -1)) + 1;
    levels.set(node.name, level);
    (columns[level] ??= []).push({ ...node, ...sizes[at] });
  });
  const pull = ({ inputs }) => inputs.reduce((sum, name) => sum + (places.get(name)?.top ?? 0), 0) / (inputs.length || 1);
  let left = 0;
  for (const column of columns) {
    const width = Math.max(...column.map((card) => card.width));
    let top = 0;
    for (const { name, height } of column.toSorted((a, b) => pull(a) - pull(b))) {
      places.set(name, { left, top, width, height });
      top += height + ROW_GAP;
    }
    left += width + COLUMN_GAP;
  }
  return places;
}

// Each of the `nodes` has a `name`, a `state`, its `content`, and the names of its `inputs`, which come before it.
export function graph(nodes) {
  const cards = nodes.map(({ name, state, content }) => h("div", { id: `node-${name}`, className: `node ${state}` }, content));
  const places = layOut(nodes, measure(cards));
  const extent = (start, size) => Math.max(0, ...[...places.values()].map((place) => place[start] + place[size]));
  const [width, height] = [extent("left", "width"), extent("top", "height")];
  const line = (input, name) => {
    const [from, to] = [places.get(input), places.get(name)];
    const [x, y, end] = [from.left + from.width, from.top + from.height / 2, to.top + to.height / 2];
    const d = `M${x} ${y} H${to.left - COLUMN_GAP} C${to.left - COLUMN_GAP / 2} ${y} ${to.left - COLUMN_GAP / 2} ${end} ${to.left} ${end}`;
    return svg("path", { d }, svg("title", {}, `${name} reads ${input}`));
  };
  const lines = nodes.flatMap(({ name, inputs }) => inputs.filter((input) => places.has(input)).map((input) => line(input, name)));
  const box = (element, sizes) => {
    for (const [name, pixels] of Object.entries(sizes)) element.style[name] = `${pixels}px`;
    return element;
  };
  const placed = cards.map((card, at) => box(card, places.get(nodes[at].name)));
  const sheet = h("div", { className: "graph" }, svg("svg", { width, height }, ...lines), placed);
  return h("div", { id: "graph", className: "scroll" }, box(sheet, { width, height }));
}
