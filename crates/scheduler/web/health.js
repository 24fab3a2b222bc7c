// Which nodes answer. It is asked apart from the views, whose requests hang when a node is frozen.

import { get } from "./api.js";
import { counted } from "./format.js";

const REFRESH_MILLIS = 2000;

// The last answer. It outlasts the scheduler that gave it, and may tell why that one has gone.
export let health;

export async function watchHealth(onChange) {
  const before = JSON.stringify(health);
  if (!document.hidden || !health) {
    health = await get("health").catch(({ kind }) => (kind === "unavailable" ? health : undefined));
  }
  if (JSON.stringify(health) !== before) onChange();
  setTimeout(watchHealth, health ? REFRESH_MILLIS : REFRESH_MILLIS / 4, onChange);
}

const servers = (role) => health?.servers.filter((server) => server.role === role) ?? [];

// True until the opposite is known. One catalog or scheduler is enough, but every store is needed.
export function isActive(role) {
  const active = ({ state }) => state === "active";
  const all = servers(role);
  return role === "store" || all.length === 0 ? all.every(active) : all.some(active);
}

export const otherSchedulers = () => servers("scheduler").filter(({ url }) => new URL(url).origin !== location.origin);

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
  return [
    isActive("catalog") ? silent("catalog") : "No catalog is active, so nothing can be submitted or committed.",
    silent("scheduler"),
    health?.active_workers === 0 && "No worker is connected and taking work, so nothing can be computed.",
  ].filter(Boolean);
}
