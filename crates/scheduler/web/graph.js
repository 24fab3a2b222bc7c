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

// From each name to its column, which is after those of its inputs.
function levelsOf(nodes) {
  const [inputs, levels] = [new Map(nodes.map(({ name, inputs }) => [name, inputs])), new Map()];
  const levelOf = (name) => {
    if (!levels.has(name) && inputs.has(name)) {
      // A circle ends here.
      levels.set(name, -1);
      levels.set(name, Math.max(-1, ...inputs.get(name).map(levelOf)) + 1);
    }
    return levels.get(name) ?? -1;
  };
  nodes.forEach(({ name }) => levelOf(name));
  return levels;
}

// The boxes that a line passes, from its input to its reader. In each column between them it has a lane, clear of the cards.
function route(input, name, levels) {
  const between = Array.from({ length: levels.get(name) - levels.get(input) - 1 }, (_, step) => `${input} ${step + 1}`);
  return [input, ...between, name];
}

// From each card's or lane's name to its box. A column is sorted by where its lines come from, so that few cross.
function layOut(nodes, sizes, levels, routes) {
  const [boxes, columns, places] = [new Map(), [], new Map()];
  const add = (name, level, size) => {
    boxes.set(name, { name, inputs: [], ...size });
    (columns[level] ??= []).push(boxes.get(name));
  };
  nodes.forEach(({ name }, at) => add(name, levels.get(name), sizes[at]));
  for (const [input, ...others] of routes) {
    others.forEach((name, step) => {
      if (!boxes.has(name)) add(name, levels.get(input) + step + 1, { width: 0, height: ROW_GAP });
      boxes.get(name).inputs.push(others[step - 1] ?? input);
    });
  }
  const pull = ({ inputs }) => inputs.reduce((sum, name) => sum + places.get(name).top, 0) / (inputs.length || 1);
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

// Each of the `nodes` has a `name`, a `state`, its `content`, and the names of its `inputs`.
export function graph(nodes) {
  const cards = nodes.map(({ name, state, content }) => h("div", { id: `node-${name}`, className: `node ${state}` }, content));
  const levels = levelsOf(nodes);
  const routes = nodes.flatMap(({ name, inputs }) =>
    inputs.filter((input) => levels.get(input) < levels.get(name)).map((input) => route(input, name, levels)),
  );
  const places = layOut(nodes, measure(cards), levels, routes);
  const extent = (start, size) => Math.max(0, ...[...places.values()].map((place) => place[start] + place[size]));
  const [width, height] = [extent("left", "width"), extent("top", "height")];
  const line = (names) => {
    const boxes = names.map((name) => places.get(name));
    const middle = ({ top, height }) => top + height / 2;
    const steps = boxes.slice(1).map((to, at) => {
      const bend = to.left - COLUMN_GAP / 2;
      return `H${to.left - COLUMN_GAP} C${bend} ${middle(boxes[at])} ${bend} ${middle(to)} ${to.left} ${middle(to)}`;
    });
    const d = `M${boxes[0].left + boxes[0].width} ${middle(boxes[0])} ${steps.join(" ")}`;
    return svg("path", { d }, svg("title", {}, `${names.at(-1)} reads ${names[0]}`));
  };
  const lines = routes.map(line);
  const box = (element, sizes) => {
    for (const [name, pixels] of Object.entries(sizes)) element.style[name] = `${pixels}px`;
    return element;
  };
  const placed = cards.map((card, at) => box(card, places.get(nodes[at].name)));
  const sheet = h("div", { className: "graph" }, svg("svg", { width, height }, ...lines), placed);
  return h("div", { id: "graph", className: "scroll" }, box(sheet, { width, height }));
}
