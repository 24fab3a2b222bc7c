// Which nodes answer. It is asked apart from the views, whose requests hang when a node is frozen.

import { getHealth, hasSession } from "./api.js";
import { counted } from "./format.js";

const REFRESH_MILLIS = 2000;
const WORKERS_NAMED = 5;

// The last answer. It outlasts the scheduler that gave it, and may tell why that one has gone.
export let health;

export let isUnanswered = false;

export async function watchHealth(onChange) {
  const before = JSON.stringify([health, isUnanswered]);
  if (!hasSession()) health = undefined;
  if (hasSession() && (!document.hidden || !health)) {
    try {
      [health, isUnanswered] = [await getHealth(), false];
    } catch (problem) {
      isUnanswered = problem.isUnanswered;
      if (problem.kind !== "unavailable") health = undefined;
    }
  }
  if (JSON.stringify([health, isUnanswered]) !== before) onChange();
  setTimeout(watchHealth, health ? REFRESH_MILLIS : REFRESH_MILLIS / 4, onChange);
}

const servers = (role, known = health) => known?.servers.filter((server) => server.role === role) ?? [];

// True until the opposite is known. One catalog or scheduler is enough, but every store is needed.
export function isActive(role) {
  const active = ({ state }) => state === "active";
  const all = servers(role);
  return role === "store" || all.length === 0 ? all.every(active) : all.some(active);
}

export const otherSchedulers = (known) => servers("scheduler", known).filter(({ url }) => new URL(url).origin !== location.origin);

// Another scheduler is of no use while this one serves, or while none has a store.
export const mayHaveSuccessor = () => isActive("store") && (isUnanswered || health?.active_workers === null);

export const silentWorkers = () => health?.silent_workers ?? [];

// What keeps a run from going on, if anything does.
export function outage({ needsWorkers }) {
  if (!isActive("store")) return "the store does not answer";
  if (!isActive("catalog")) return "no catalog is active";
  if (needsWorkers && health?.active_workers === 0) return "no worker is connected";
}

// A sentence for each thing that is wrong.
export function alarms() {
  if (!isActive("store")) return ["The store does not answer, so nothing can be read, computed or committed."];
  const silent = (role) => {
    const count = servers(role).filter(({ state }) => state === "silent").length;
    return count > 0 && `${counted(count, role)} of ${servers(role).length} ${count === 1 ? "does" : "do"} not answer.`;
  };
  const names = silentWorkers().map(({ host, pid }) => `${pid} on ${host}`);
  const rest = names.splice(WORKERS_NAMED).length;
  return [
    isActive("catalog") ? silent("catalog") : "No catalog is active, so nothing can be submitted or committed.",
    silent("scheduler"),
    names.length > 0 && `${names.length === 1 ? "This worker does" : "These workers do"} not answer: ${names.join(", ")}${rest > 0 ? ` and ${rest} more` : ""}.`,
    health?.active_workers === 0 && "No worker is connected and taking work, so nothing can be computed.",
  ].filter(Boolean);
}
