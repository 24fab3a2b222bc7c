// A run's bundles as a grid of cells, in block order, coloured by state.

import { h } from "./dom.js";
import { BUNDLE_BLOCKS, bundlesIn } from "./format.js";

const ROOMY_HEIGHT = 420;
// A smaller cell is easy to miss, and has no room for a sign, so it gets a ring this far around it.
const SMALL_CELL = 10;
const RING_MARGIN = 4;
const SIGNS = { unresolved: "?", failed: "×" };

// The first block and state of the bundle at a place in the grid.
function bundleAt(stretches, place) {
  for (const { blocks, state } of stretches) {
    if (place < bundlesIn(blocks)) return { block: blocks.start + place * BUNDLE_BLOCKS, state };
    place -= bundlesIn(blocks);
  }
}

function gridFor(stretches) {
  const total = stretches.reduce((sum, { blocks }) => sum + bundlesIn(blocks), 0);
  const width = document.querySelector("main").clientWidth - 48;
  const cell = Math.min(Math.max(Math.floor(Math.sqrt((width * ROOMY_HEIGHT) / total)), 1), 24);
  const columns = Math.floor(width / cell);
  const corner = (place) => [(place % columns) * cell, Math.floor(place / columns) * cell];
  const side = cell > 4 ? cell - 1 : cell;
  return { total, width, height: Math.ceil(total / columns) * cell, cell, side, columns, corner };
}

// Returns the places that it ringed, and that of the chosen bundle.
function paint(canvas, { width, height, cell, side, corner }, stretches, chosen) {
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  canvas.style.width = `${width}px`;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(pen, { lineWidth: 2, font: `bold ${side}px sans-serif`, textAlign: "center", textBaseline: "middle" });
  const colours = getComputedStyle(document.body);

  const rings = [];
  let place = 0;
  let chosenPlace;
  for (const { blocks, state } of stretches) {
    const colour = colours.getPropertyValue(`--${state}`);
    if (SIGNS[state] && cell < SMALL_CELL) rings.push({ place, colour });
    pen.fillStyle = colour;
    for (let block = blocks.start; block < blocks.end; block += BUNDLE_BLOCKS, place++) {
      if (block === chosen) chosenPlace = place;
      const [x, y] = corner(place);
      pen.fillRect(x, y, side, side);
      if (SIGNS[state] && cell >= SMALL_CELL) {
        pen.fillStyle = "white";
        pen.fillText(SIGNS[state], x + side / 2, y + side / 2 + 1);
        pen.fillStyle = colour;
      }
    }
  }
  const margin = cell < SMALL_CELL ? RING_MARGIN : -1;
  const outlines = chosenPlace == null ? rings : [...rings, { place: chosenPlace, colour: colours.color }];
  for (const { place, colour } of outlines) {
    const [x, y] = corner(place);
    pen.strokeStyle = colour;
    pen.strokeRect(x - margin, y - margin, side + 2 * margin, side + 2 * margin);
  }
  return { ringed: rings.map(({ place }) => place), chosenPlace };
}

// Anywhere inside a ring is the ringed bundle, unless the one right there needs attention too.
function bundleUnder({ offsetX, offsetY }, { cell, side, columns, corner }, stretches, ringed) {
  const column = Math.floor(offsetX / cell);
  const exact = column < columns && bundleAt(stretches, Math.floor(offsetY / cell) * columns + column);
  if (SIGNS[exact?.state]) return exact;
  const distance = (place) => {
    const [x, y] = corner(place);
    return Math.max(Math.abs(x + side / 2 - offsetX), Math.abs(y + side / 2 - offsetY));
  };
  const around = ringed.filter((place) => distance(place) <= side / 2 + RING_MARGIN + 1);
  const [nearest] = around.sort((a, b) => distance(a) - distance(b));
  return nearest == null ? exact : bundleAt(stretches, nearest);
}

// `stretches` are consecutive bundles in one state. `choose` hears of a click or a key that picks one.
export function bundleMap(stretches, chosen, choose, nameOf) {
  const grid = gridFor(stretches);
  const drawOn = (canvas) => {
    let { ringed, chosenPlace } = paint(canvas, grid, stretches, chosen);
    const under = (event) => bundleUnder(event, grid, stretches, ringed);
    canvas.onmousemove = (event) => {
      const bundle = under(event);
      canvas.title = bundle ? `${bundle.block}: ${nameOf(bundle.state)}` : "";
    };
    canvas.onclick = (event) => {
      if (under(event)) choose(under(event).block);
    };
    canvas.onkeydown = (event) => {
      const { columns, total } = grid;
      const steps = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columns, ArrowDown: columns, Home: -total, End: total };
      if (!(event.key in steps) || event.altKey || event.metaKey) return;
      event.preventDefault();
      const from = chosenPlace ?? (event.key === "ArrowDown" ? -columns : -1);
      chosenPlace = Math.min(Math.max(from + steps[event.key], 0), total - 1);
      choose(bundleAt(stretches, chosenPlace).block);
    };
  };
  // A refresh draws on the canvas that is already there, which keeps its focus and a half-made click.
  const label = "Each bundle's state. The arrow keys open one.";
  const canvas = h("canvas", { id: "map", role: "application", ariaLabel: label, tabIndex: 0, drawOn });
  drawOn(canvas);
  return canvas;
}
