// The users' API, called with this browser's session. A token is never kept.

const SESSION = "rebundle-session";

export class Problem extends Error {
  constructor({ kind, message, hint }) {
    super(hint ? `${message} (${hint})` : message);
    this.kind = kind;
  }
}

async function request(method, path, authorization, query = "") {
  const url = `/api/v1/${path.map(encodeURIComponent).join("/")}${query}`;
  const signal = AbortSignal.timeout(15_000);
  let response, body;
  try {
    response = await fetch(url, { method, headers: { authorization }, signal });
    body = await response.json();
  } catch {
    const problem = new Problem({ kind: "unavailable", message: "the scheduler does not answer" });
    throw Object.assign(problem, { isSilence: true });
  }
  if (!response.ok) throw new Problem(body);
  return body;
}

const session = (id = localStorage.getItem(SESSION)) => `Session ${id}`;

export const get = (...path) => request("GET", path, session());

export const newestRuns = (count) => request("GET", ["runs"], session(), `?newest=${count}`);

// The revision keeps a request that arrives late from undoing a later one.
export async function order({ run, revision }, verb) {
  try {
    await request("POST", ["runs", run, verb], session(), `?revision=${revision}`);
  } catch (problem) {
    if (problem.kind !== "unavailable") throw problem;
    const message = `It is not known whether the ${verb} of ${run} took effect: ${problem.message}`;
    throw new Problem({ message, hint: "the run's state will tell, and it is safe to ask again" });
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
  localStorage.setItem(SESSION, (await request("POST", ["sessions"], `Bearer ${token}`)).session);
}

export const signOut = () => localStorage.removeItem(SESSION);
