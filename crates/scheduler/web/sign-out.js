// Ends a session. The link and other schedulers' addresses hold copies, so the active scheduler must hear of it.

import { endSession, forgetSession, getHealth } from "./api.js";
import { h, prose } from "./dom.js";
import { otherSchedulers } from "./health.js";

const RETRY_MILLIS = 1000;

// Keeps trying for as long as the page is open, and lets `tell` know how things stand.
export async function signOut(tell, session) {
  const id = forgetSession(session);
  const at = ({ url }) => new URL(`/#sign-out=${id}`, url).href;
  let others = otherSchedulers();
  for (;;) {
    const problem = await endSession(id).catch((problem) => problem);
    if (!problem || problem.kind === "unauthenticated") return tell("The session has ended at every scheduler.");
    const links = others.map((other) => [" ", h("a", { href: at(other) }, other.url)]);
    tell(prose(`You are signed out at this address, but the link may still work: ${problem.message}. Keep this page open`), links.length > 0 ? [", or end it at", links] : ".");
    const health = await getHealth(id).catch(() => undefined);
    if (health) others = otherSchedulers(health);
    const active = health && others.find(({ state }) => state === "active");
    if (active) return location.replace(at(active));
    await new Promise((resolve) => setTimeout(resolve, RETRY_MILLIS));
  }
}
