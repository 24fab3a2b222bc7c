// The users' API, called with this browser's session. A token is never kept.

const SESSION = "rebundle-session";
const PATIENCE_MILLIS = 15_000;
// Less than it takes for a view to be called out of date.
const ASIDE_MILLIS = 4000;
// For an answer that may go through every table. Giving up wastes what the cluster has done for it.
const COSTLY_MILLIS = 60_000;
// A scheduler gives each node 3 s to answer, so one that takes much longer is frozen itself.
const HEALTH_MILLIS = 5000;

export class Problem extends Error {
  constructor({ kind, message, hint, isUnanswered }) {
    super(hint ? `${message} (${hint})` : message);
    Object.assign(this, { kind, isUnanswered });
  }
}

async function request(method, path, authorization, query = "", patience = PATIENCE_MILLIS, unwanted) {
  const url = `/api/v1/${path.map(encodeURIComponent).join("/")}${query}`;
  const headers = { authorization };
  // A late copy of a request that was refused then gets the same answer.
  if (method === "POST") headers["idempotency-key"] = crypto.getRandomValues(new BigUint64Array(2)).join("-");
  const late = AbortSignal.timeout(patience);
  const signal = unwanted ? AbortSignal.any([late, unwanted]) : late;
  let response, body;
  try {
    // A sign-out must go through even if its tab is closed at once.
    response = await fetch(url, { method, headers, signal, keepalive: method === "DELETE" });
    body = await response.json();
  } catch {
    throw new Problem({ kind: "unavailable", message: "the scheduler does not answer", isUnanswered: true });
  }
  // It has expired, or its user was revoked, so nothing is asked with it again.
  if (body?.kind === "unauthenticated" && authorization === session()) forgetSession();
  if (!response.ok) throw new Problem(body);
  return body;
}

const session = (id = localStorage.getItem(SESSION)) => `Session ${id}`;

export const hasSession = () => localStorage.getItem(SESSION) != null;

export const get = (...path) => request("GET", path, session());

export const getCostly = (path, unwanted) => request("GET", path, session(), "", COSTLY_MILLIS, unwanted);

// For what a view can do without. Undefined if there is no answer soon.
export const aside = (path, query) => request("GET", path, session(), query, ASIDE_MILLIS).catch(() => undefined);

export const getHealth = (id) => request("GET", ["health"], session(id), "", HEALTH_MILLIS);

export const newestRuns = (count) => request("GET", ["runs"], session(), `?newest=${count}`);

const post = (collection, id, verb, query) =>
  request("POST", [collection, id, verb], session(), query).catch((problem) => {
    if (problem.kind !== "unavailable") throw problem;
    const message = `It is not known whether the ${verb} of ${id} took effect: ${problem.message}`;
    throw new Problem({ message, hint: "its state will tell, and it is safe to ask again" });
  });

export const cancelRefresh = (id) => post("refreshes", id, "cancel");

// The revision keeps a request that arrives late from undoing a later one.
export async function order({ run, revision }, verb) {
  const { state, restores, counts } = await post("runs", run, verb, `?revision=${revision}`);
  if (verb === "cancel" && ["done", "failed"].includes(state)) {
    throw new Problem({ message: `The cancel came too late: ${run} ${state === "done" ? "was done" : "had failed"} already.` });
  }
  if (verb === "cancel" && restores && counts.pending === 0) {
    throw new Problem({ message: `The cancel came too late: all commits of ${run} are on their way, so it goes on to its end.` });
  }
}

// Other tabs share the storage, so a link's session is tried before it replaces theirs.
export async function adoptSession(id) {
  await request("GET", ["whoami"], session(id.replace(/\W/g, "-")));
  localStorage.setItem(SESSION, id);
}

// Opens this view at another scheduler, which has storage of its own.
export const linkTo = (scheduler) =>
  new URL(`/#session=${localStorage.getItem(SESSION)}${location.hash.slice(1)}`, scheduler).href;

export async function signIn(token) {
  // A browser refuses to send some of these, which would look like an outage.
  const [stray] = token.match(/[^!-~]/u) ?? [];
  if (stray) throw new Problem({ message: `That is not a whole token, since it has "${stray}" in it.` });
  localStorage.setItem(SESSION, (await request("POST", ["sessions"], `Bearer ${token}`)).session);
}

// Takes a session out of this browser, by default the one in use, and returns it.
export function forgetSession(id = localStorage.getItem(SESSION)) {
  if (id === localStorage.getItem(SESSION)) localStorage.removeItem(SESSION);
  return id;
}

export const endSession = (id) => request("DELETE", ["sessions"], session(id), "", HEALTH_MILLIS);
