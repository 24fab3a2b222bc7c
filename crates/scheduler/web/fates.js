// What has become of runs since they ended. The scheduler has to ask the catalog.

import { aside } from "./api.js";
import { isActive } from "./health.js";
import { hasEnded } from "./progress.js";

// The most that one request may name.
const RUNS_AT_ONCE = 50;

// The last answers, so that an undone run does not look done again while the catalog is away.
const fates = new Map();

// Gives each undo its `undoing`, each ended run its `undone`, and its `table` under the name that it has now, or `is_gone`.
// While a rollback of it is unfinished, `undo` is that one's status. False if the catalog did not answer.
export async function addFates(runs) {
  const ended = runs.filter((run) => hasEnded(run) || run.restores);
  const [unasked, asked] = [ended.map(({ run }) => run), []];
  while (unasked.length > 0) {
    const query = `?runs=${unasked.splice(0, RUNS_AT_ONCE).join(",")}`;
    asked.push(isActive("catalog") && aside(["fates"], query));
  }
  const answers = await Promise.all(asked);
  for (const [run, fate] of answers.flatMap((answer) => Object.entries(answer || {}))) fates.set(run, fate);
  for (const run of ended.filter(({ run }) => fates.has(run))) {
    const { table, undone, undoing } = fates.get(run.run);
    Object.assign(run, { undone, undoing, table: table ?? run.table, is_gone: !table });
  }
  const undos = new Set(ended.map(({ undone }) => undone?.unfinished_undo).filter(Boolean));
  const statuses = new Map(await Promise.all([...undos].map(async (id) => [id, await aside(["runs", id])])));
  for (const run of ended) run.undo = statuses.get(run.undone?.unfinished_undo);
  return answers.every(Boolean);
}
