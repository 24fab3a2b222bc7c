// What has become of runs since they ended. Only the catalog knows.

import { aside } from "./api.js";
import { isActive } from "./health.js";
import { hasEnded } from "./progress.js";

// The most that one request may name.
const RUNS_AT_ONCE = 50;

const FORGOTTEN = { reason: "the catalog has gone back to a state that lacks commits of it" };

// The last answers, so that an undone run does not look done again while the catalog is away.
const fates = new Map();

// Gives each ended run its `undone`, and its `table` under the name that it has now, or `is_gone`.
// False if the catalog did not answer.
export async function addFates(runs) {
  const ended = runs.filter(hasEnded);
  const [unasked, asked] = [ended.map(({ run }) => run), []];
  while (unasked.length > 0) {
    const query = `?runs=${unasked.splice(0, RUNS_AT_ONCE).join(",")}`;
    asked.push(isActive("catalog") && aside(["fates"], query));
  }
  const answers = await Promise.all(asked);
  ended.forEach(({ run, table, counts }, place) => {
    const answer = answers[Math.floor(place / RUNS_AT_ONCE)];
    if (!answer) return;
    const fate = Object.hasOwn(answer, run) ? answer[run] : { table, settled: 0 };
    fates.set(run, { ...fate, undone: fate.undone ?? (fate.settled < counts.committed + counts.superseded ? FORGOTTEN : null) });
  });
  for (const run of ended.filter(({ run }) => fates.has(run))) {
    const { table, undone } = fates.get(run.run);
    Object.assign(run, { undone, table: table ?? run.table, is_gone: !table });
  }
  return answers.every(Boolean);
}
