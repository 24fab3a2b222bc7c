// Picks the view that the address names, and keeps it current.

import { get, keepSession, linkTo, signIn } from "./api.js";
import { clusterView } from "./cluster.js";
import { h, update } from "./dom.js";
import { runView, runsView } from "./runs.js";
import { tableView, tablesView } from "./tables.js";

const REFRESH_MILLIS = 1000;
const main = document.querySelector("main");
const trouble = document.querySelector("#trouble");

let latest = 0;
let timer;
// The address that `main` shows.
let shown;
// Learnt while this scheduler answers, for when it does not.
let schedulers;

function view(section, name, detail) {
  if (section === "cluster") return clusterView();
  if (section === "tables") return name ? tableView(name) : tablesView();
  return name ? runView(name, detail, act) : runsView();
}

// Carries out what a button asks for. A refusal must outlast the next refresh, so it is a dialog.
async function act(request) {
  await request.catch((problem) => alert(problem.message));
  refresh();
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

function outOfDate({ message }) {
  const others = (schedulers ?? []).filter((url) => new URL(url).origin !== location.origin);
  const links = others.map((url) => [" ", h("a", { href: linkTo(url) }, url)]);
  const what = main.hasChildNodes() ? "is out of date" : "cannot be loaded";
  return h("span", {}, `This page ${what}: ${message}.`, others.length > 0 && [" After a takeover, try", links]);
}

async function refresh() {
  clearTimeout(timer);
  const turn = ++latest;
  const [, session] = location.hash.match(/^#session=(\w+)$/) ?? [];
  if (session) {
    keepSession(session);
    history.replaceState(null, "", "#/runs");
  }
  const [section = "runs", ...rest] = location.hash.split("/").slice(1);
  for (const tab of document.querySelectorAll("nav a")) {
    tab.ariaCurrent = String(tab.hash === `#/${section}`);
  }

  let content, problem;
  try {
    schedulers ??= await get("schedulers");
    content = await view(section, ...rest.map(decodeURIComponent));
  } catch (error) {
    problem = error;
  }
  if (turn !== latest) return;

  // During an outage the last answer stays, marked as old.
  trouble.hidden = problem?.kind !== "unavailable";
  if (problem?.kind === "unauthenticated") {
    main.replaceChildren(signInView());
    return;
  } else if (!trouble.hidden) {
    if (shown !== location.hash) main.replaceChildren();
    update(trouble, [outOfDate(problem)]);
  } else {
    shown = location.hash;
    update(main, [content ?? h("p", { role: "alert" }, problem.message)]);
  }
  if (!document.hidden) timer = setTimeout(refresh, REFRESH_MILLIS);
}

addEventListener("hashchange", refresh);
// Someone who switches away to copy their token must find the form as they left it.
document.addEventListener("visibilitychange", () => main.querySelector("form") || refresh());
refresh();
