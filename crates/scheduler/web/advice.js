// What the scheduler advises. The page works out no command of its own.

import { aside } from "./api.js";
import { command, h, prose } from "./dom.js";
import { isActive } from "./health.js";
import { hasStopped } from "./progress.js";

export const stepsOf = ({ steps }) => steps.map((step) => [h("p", {}, prose(step.text)), step.command && command(step.command)]);

// Nothing if the run has not stopped, or the catalog does not answer.
export const adviceOn = (run) => hasStopped(run) && isActive("catalog") && aside(["runs", run.run, "advice"]);

export function advice(given) {
  const unknown = h("p", {}, "The catalog does not answer, so it is not known what other runs have done since, nor what is safe to do.");
  return h("section", { id: "advice", className: "panel" }, h("h2", {}, "What to do"), given ? stepsOf(given) : unknown);
}
