// What to do about a run that failed or was cancelled.

import { command, h } from "./dom.js";
import { blocks, counted, number } from "./format.js";

const p = (...text) => h("p", {}, text);

// The `--blocks` of all that the run has not written, whether it failed there or never got there.
function remaining(stretches) {
  const ranges = [];
  for (const { blocks, state } of stretches) {
    if (state === "committed" || state === "superseded") continue;
    if (ranges.at(-1)?.end === blocks.start) ranges.at(-1).end = blocks.end;
    else ranges.push({ ...blocks });
  }
  return ranges.map((range) => `--blocks ${blocks(range)}`).join(" ");
}

function steps(run, stretches) {
  if (run.rows_refused != null) {
    return [
      p(`It would have left ${number(run.rows_refused)} of the ${counted(run.rows_before, "row")} in its blocks, so ${run.table} is as it was.`),
      p("Check the function's filters and signatures. If the loss is meant:"),
      command(`rebundle redo ${run.run} --allow-shrink`),
    ];
  }
  const closed = p("It was closed or has expired, so it cannot be resumed.");
  const resume = p("Resume goes on with the bundles that are not committed.");
  if (run.restores) {
    return [run.resumable ? resume : closed, p(`\`rebundle table ${run.table}\` says which blocks are left, and what mends them.`)];
  }
  if (run.state === "cancelled") {
    const redo = [p("To run its function on the blocks that remain:"), command(`rebundle redo ${run.run} --spare-newer ${remaining(stretches)}`)];
    return run.resumable ? resume : [closed, redo];
  }
  return [
    run.resumable
      ? p("Resume tries the same function on the same sources. That helps only if the cause lay elsewhere, as with the store, and has been put right.")
      : closed,
    p("If the function is at fault, fix it, and run it on the blocks that remain, with the options that you gave before:"),
    command(`rebundle run FILE --into ${run.table} ${remaining(stretches)}`),
    run.counts.committed > 0 && [
      p(`If the fix also changes the ${counted(run.counts.committed, "committed bundle")}, run it on all the blocks. Or put the old rows back:`),
      command(`rebundle rollback ${run.run}`),
    ],
  ];
}

export const advice = (run, stretches) =>
  ["failed", "cancelled"].includes(run.state) &&
  h("section", { id: "advice", className: "panel" }, h("h2", {}, "What to do"), steps(run, stretches));
