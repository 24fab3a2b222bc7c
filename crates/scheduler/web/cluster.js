// Each node's state, and how the catalog is keeping up.

import { get } from "./api.js";
import { badge, facts, faint, h, table } from "./dom.js";
import { duration, number } from "./format.js";
import { health, isActive } from "./health.js";

const JOBS_SHOWN = 3;

export async function clusterView() {
  // A scheduler answers nothing else without its store, which is when this view matters most.
  const load = isActive("store") && (await Promise.all([get("workers"), get("pressure")]));
  const columns = {
    Role: ({ role }) => role,
    State: ({ state }) => badge(state, state === "silent" ? "does not answer" : state),
    Address: ({ url }) => h("code", {}, url),
    Process: ({ host, pid, cause }) => cause ?? (host && `${pid} on ${host}`),
  };
  return h(
    "div",
    { className: "cards" },
    h("h1", {}, "Cluster"),
    table(health?.servers ?? [], columns, "Asking the nodes."),
    load && [catalog(load[1]), fleet(load[0])],
  );
}

function pace({ requests_per_minute, jobs_per_minute }) {
  if (!isActive("catalog")) return "stopped: no catalog is active";
  const limits = Object.entries({ bundles: jobs_per_minute, requests: requests_per_minute })
    .filter(([, rate]) => rate != null)
    .map(([unit, rate]) => `${number(Math.round(rate))} ${unit}`);
  return limits.length > 0 ? `limited by the catalog, at about ${limits.join(" and ")} a minute` : "not limited";
}

const catalog = (pressure) => [
  h("h2", {}, "Catalog"),
  facts({
    Pace: pace(pressure),
    "Requests sent": number(pressure.requests_sent),
    Refused: number(pressure.requests_refused),
    "Waiting to commit": number(pressure.backlog),
    Unresolved: number(pressure.unresolved),
    "Oldest unresolved": duration(pressure.oldest_unresolved_ms),
  }),
];

function fleet(workers) {
  const answering = workers.filter(({ silent }) => !silent);
  const sum = (field) => number(answering.reduce((sum, worker) => sum + worker[field], 0));
  const columns = {
    Host: ({ host }) => host,
    PID: ({ pid }) => String(pid),
    State: ({ active, silent }) =>
      silent ? badge("silent", "does not answer") : active ? badge("active") : badge("unresolved", "draining or reconnecting"),
    "Busy slots": ({ busy_slots, slots }) => `${busy_slots} of ${slots}`,
    Jobs: ({ jobs }) => [
      h("code", {}, jobs.slice(0, JOBS_SHOWN).join(" ")),
      jobs.length > JOBS_SHOWN && faint(` and ${jobs.length - JOBS_SHOWN} more`),
    ],
  };
  return [
    h("h2", {}, `Workers: ${number(answering.length)}, with ${sum("busy_slots")} of ${sum("slots")} slots busy`),
    table(workers, columns, "No worker is connected."),
  ];
}
