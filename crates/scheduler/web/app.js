// Picks the view that the address names, and keeps it current.

import { Problem, adoptSession, aside, get, hasSession, linkTo, signIn } from "./api.js";
import { stageView, stagesView } from "./applies.js";
import { clusterView } from "./cluster.js";
import { h, link, prose, update } from "./dom.js";
import { alarms, isActive, isUnanswered, mayHaveSuccessor, otherSchedulers, watchHealth } from "./health.js";
import { refreshView, refreshesView } from "./refreshes.js";
import { runView, runsView } from "./runs.js";
import { signOut } from "./sign-out.js";
import { tableView, tablesView } from "./tables.js";

const REFRESH_MILLIS = 1000;
// An answer that takes longer may still come, but what is shown is no longer current.
const LATE_MILLIS = 5000;
const main = document.querySelector("main");

let latest = 0;
let timer;
// The address that `main` shows.
let shown;
let user;
// A link's session, until a scheduler has said whether it is good.
let offered;

function view(section, name, detail) {
  if (section === "cluster") return clusterView();
  if (section === "refreshes") return name ? refreshView(name, { user, act }) : refreshesView();
  if (section === "stages") return name ? stageView(name) : stagesView();
  if (section === "tables") return name ? tableView(name) : tablesView();
  return name ? runView(name, detail, { user, act }).catch((problem) => refreshInstead(name, problem)) : runsView();
}

// Runs and refreshes share their IDs, and the commands take either.
async function refreshInstead(id, problem) {
  if (problem.kind !== "not_found" || !(await aside(["refreshes", id]))) throw problem;
  location.replace(link("", "refreshes", id).href);
  return refreshView(id, { user, act });
}

// Fills one of the places around `main`, or hides it.
function show(id, ...content) {
  const place = document.getElementById(id);
  place.hidden = content.length === 0;
  update(place, [h("span", {}, content)]);
}

// Carries out what a button asks for. What went wrong stays until the next click or view.
async function act(request) {
  show("outcome");
  await request.catch((problem) => show("outcome", prose(problem.message)));
  refresh();
}

const showOutcome = (...content) => show("outcome", ...content);

function showUser(name) {
  user = name;
  const onclick = (event) => {
    // A change of address would clear what went wrong.
    event.preventDefault();
    history.replaceState(null, "", "#/runs");
    signOut(showOutcome);
    refresh();
  };
  show("user", ...(name ? [`${name} · `, h("a", { href: "#/runs", onclick }, "Sign out")] : []));
}

function signInView() {
  const token = h("input", { type: "password", ariaLabel: "Token", placeholder: "Token" });
  const onsubmit = (event) => {
    event.preventDefault();
    act(signIn(token.value.trim()));
  };
  return h(
    "form",
    { onsubmit },
    h("h1", {}, "Sign in"),
    h("p", {}, "Open the link that ", h("code", {}, "rebundle web"), " prints."),
    h("p", {}, "Or paste the token from your connection file. This page does not keep it."),
    h("p", {}, token, " ", h("button", {}, "Sign in")),
  );
}

function showOutOfDate({ message, isUnanswered }) {
  if (shown !== location.hash) main.replaceChildren();
  // It may no longer be safe.
  document.getElementById("advice")?.remove();
  const what = main.hasChildNodes() ? "is out of date" : "cannot be loaded";
  const links = otherSchedulers().map(({ url }) => [" ", h("a", { href: linkTo(url) }, url)]);
  const cause = isUnanswered && !isActive("store") ? "the store did not answer the scheduler" : message;
  const way = mayHaveSuccessor() && links.length > 0 && [" After a takeover, try", links];
  show("trouble", prose(`This page ${what}: ${cause}.`), way);
}

// Takes the session out of an address like `#session=ID/runs/fix`. A link that is bad signs nobody out.
async function openLink() {
  const [, ending] = location.hash.match(/^#sign-out=(\w+)$/) ?? [];
  if (ending) {
    history.replaceState(null, "", "#/runs");
    signOut(showOutcome, ending);
  }
  const [, session, place] = location.hash.match(/^#session=([^/]*)(.*)/) ?? [];
  if (session != null) {
    offered = session;
    history.replaceState(null, "", `#${place || "/runs"}`);
  }
  if (offered == null) return;
  await adoptSession(offered).catch((problem) => {
    if (problem.kind === "unavailable") throw problem;
    show("outcome", prose("This link does not work: it is cut short, has expired, or was signed out or revoked. `rebundle web` prints a new one."));
  });
  user = offered = undefined;
}

async function load() {
  await openLink();
  const [section = "runs", ...rest] = location.hash.split("/").slice(1);
  for (const tab of document.querySelectorAll("nav a")) {
    tab.ariaCurrent = String(tab.hash === `#/${section}`);
  }
  if (!hasSession()) throw new Problem({ kind: "unauthenticated" });
  if (!user) showUser((await get("whoami")).user);
  return view(section, ...rest.map(decodeURIComponent));
}

async function refresh() {
  clearTimeout(timer);
  const turn = ++latest;
  timer = setTimeout(showOutOfDate, LATE_MILLIS, { message: "the scheduler or its store is slow to answer", isUnanswered: true });
  let content, problem;
  try {
    content = await load();
  } catch (error) {
    problem = error;
  }
  if (turn !== latest) return;
  clearTimeout(timer);

  if (problem?.kind === "unavailable") {
    // During an outage the last answer stays, marked as old. With none to lose, go where there is one.
    const active = otherSchedulers().find(({ state }) => state === "active");
    if (active && user && !shown) return location.replace(linkTo(active.url));
    showOutOfDate(problem);
  } else if (problem?.kind === "unauthenticated") {
    show("trouble");
    showUser(undefined);
    if (!main.querySelector("form")) main.replaceChildren(signInView());
    return;
  } else {
    show("trouble");
    update(main, [content ?? h("p", { role: "alert" }, prose(problem.message))]);
    if (shown !== location.hash) document.getElementById("bundle")?.scrollIntoView({ block: "nearest" });
    shown = location.hash;
  }
  if (!document.hidden) timer = setTimeout(refresh, REFRESH_MILLIS);
}

addEventListener("hashchange", () => {
  show("outcome");
  refresh();
});
// Another tab has signed in or out.
addEventListener("storage", () => {
  user = undefined;
  refresh();
});
document.addEventListener("visibilitychange", refresh);
refresh();
watchHealth(() => {
  const lines = alarms().map((alarm) => h("div", {}, alarm, " ", link("See the nodes", "cluster")));
  show("health", ...lines);
  if (main.querySelector("form")) return;
  if (isUnanswered) showOutOfDate({ message: "the scheduler does not answer", isUnanswered });
  refresh();
});
