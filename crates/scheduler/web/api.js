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
    throw new Problem({ kind: "unavailable", message: "the scheduler does not answer" });
  }
  if (!response.ok) throw new Problem(body);
  return body;
}

const session = () => `Session ${localStorage.getItem(SESSION)}`;

export const get = (...path) => request("GET", path, session());

export const newestRuns = (count) => request("GET", ["runs"], session(), `?newest=${count}`);

// The revision keeps a request that arrives late from undoing a later one.
export const order = ({ run, revision }, verb) =>
  request("POST", ["runs", run, verb], session(), `?revision=${revision}`);

export const keepSession = (id) => localStorage.setItem(SESSION, id);

// Opens this page at another scheduler, which has storage of its own.
export const linkTo = (scheduler) => new URL(`/#session=${localStorage.getItem(SESSION)}`, scheduler).href;

export async function signIn(token) {
  keepSession((await request("POST", ["sessions"], `Bearer ${token}`)).session);
}
