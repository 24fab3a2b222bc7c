// Draws cards in columns, each to the right of those that it reads, with a line from each of those.

import { h } from "./dom.js";

const [WIDTH, HEIGHT, COLUMN_GAP, ROW_GAP] = [232, 88, 56, 12];

function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// From each name to its card's corner. A column is sorted by where its cards' inputs are, so that few lines cross.
function layOut(nodes) {
  const [levels, columns, places] = [new Map(), [], new Map()];
  for (const node of nodes) {
    const level = Math.max(-1, ...node.inputs.map((name) => levels.get(name) ?? -1)) + 1;
    levels.set(node.name, level);
    (columns[level] ??= []).push(node);
  }
  const pull = ({ inputs }) => inputs.reduce((sum, name) => sum + (places.get(name)?.y ?? 0), 0) / (inputs.length || 1);
  columns.forEach((column, level) => {
    const sorted = column.toSorted((a, b) => pull(a) - pull(b));
    sorted.forEach(({ name }, row) => places.set(name, { x: level * (WIDTH + COLUMN_GAP), y: row * (HEIGHT + ROW_GAP) }));
  });
  return places;
}

// Each of the `nodes` has a `name`, a `state`, its `content`, and the names of its `inputs`, which come before it.
export function graph(nodes) {
  const places = layOut(nodes);
  const extent = (axis, size) => Math.max(0, ...[...places.values()].map((place) => place[axis] + size));
  const [width, height] = [extent("x", WIDTH), extent("y", HEIGHT)];
  const line = (input, name) => {
    const [from, to] = [places.get(input), places.get(name)];
    const [x, y, end] = [from.x + WIDTH, from.y + HEIGHT / 2, to.y + HEIGHT / 2];
    const d = `M${x} ${y} H${to.x - COLUMN_GAP} C${to.x - COLUMN_GAP / 2} ${y} ${to.x - COLUMN_GAP / 2} ${end} ${to.x} ${end}`;
    return svg("path", { d }, svg("title", {}, `${name} reads ${input}`));
  };
  const lines = nodes.flatMap(({ name, inputs }) => inputs.filter((input) => places.has(input)).map((input) => line(input, name)));
  const box = (element, sizes) => {
    for (const [name, pixels] of Object.entries(sizes)) element.style[name] = `${pixels}px`;
    return element;
  };
  const card = ({ name, state, content }) => {
    const { x: left, y: top } = places.get(name);
    return box(h("div", { id: `node-${name}`, className: `node ${state}` }, content), { left, top, width: WIDTH, height: HEIGHT });
  };
  const sheet = h("div", { className: "graph" }, svg("svg", { width, height }, ...lines), nodes.map(card));
  return h("div", { id: "graph", className: "scroll" }, box(sheet, { width, height }));
}
