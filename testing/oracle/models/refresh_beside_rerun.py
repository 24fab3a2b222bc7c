"""Every order of appends, two refreshes and a rerun on one small table.

It checks the rule of journal/refresh-beside-a-rerun.md, and shows how each simpler rule fails.
"""

import sys
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import NamedTuple

OLD, FIX = 1, 2
# For each version of the import, what its bundles have. 0 is nothing.
IMPORT = [(1, 1, 0), (1, 2, 0), (1, 3, 1), (1, 3, 2)]


@dataclass(frozen=True)
class Rule:
    goes_beside: bool = True
    # What the rerun's job does where a refresh has been: cede, fail or overwrite.
    last_bundle: str = "cede"
    fences_by_bundle: bool = True
    fences_at_the_end: bool = True
    keeps_the_fix: bool = True
    ceding_counts: bool = True


class Held(NamedTuple):
    function: int = 0
    input: int = 0
    is_made_beside: bool = False


class Rerun(NamedTuple):
    pin: int
    left: frozenset[int]
    stands: bool = False
    has_failed: bool = False


class Job(NamedTuple):
    bundle: int
    rows: Held
    # The bundle has been swapped since the plan, or the rerun has begun or ended.
    is_swapped: bool = False
    is_of_another_turn: bool = False


class State(NamedTuple):
    version: int
    table: tuple[Held, ...]
    rerun: Rerun | None
    refreshes: tuple[frozenset[Job], ...]


def is_at_work(state: State) -> bool:
    return state.rerun is not None and bool(state.rerun.left)


def plan(rule: Rule, state: State) -> frozenset[Job]:
    beside = is_at_work(state)
    if beside and not rule.goes_beside:
        return frozenset()
    jobs = set()
    for bundle, (held, due) in enumerate(zip(state.table, IMPORT[state.version], strict=True)):
        if beside:
            function = max(held.function, OLD) if rule.keeps_the_fix else OLD
        else:
            function = FIX if state.rerun and state.rerun.stands else OLD
        if due and (held.input < due or not beside and held.function != function):
            jobs.add(Job(bundle, Held(function, due, beside)))
    return frozenset(jobs)


def swap(state: State, bundle: int, rows: Held) -> State:
    def note(jobs: frozenset[Job]) -> frozenset[Job]:
        return frozenset(
            it._replace(is_swapped=it.is_swapped or it.bundle == bundle) for it in jobs
        )

    table = (*state.table[:bundle], rows, *state.table[bundle + 1 :])
    return state._replace(table=table, refreshes=tuple(map(note, state.refreshes)))


def next_turn(state: State) -> State:
    each = (
        frozenset(it._replace(is_of_another_turn=True) for it in own) for own in state.refreshes
    )
    return state._replace(refreshes=tuple(each))


def settle(rule: Rule, state: State, rerun: Rerun, bundle: int) -> State:
    held, rows = state.table[bundle], Held(FIX, IMPORT[rerun.pin][bundle])
    rerun = rerun._replace(left=rerun.left - {bundle})
    if not held.is_made_beside or rule.last_bundle == "overwrite":
        state, rerun = swap(state, bundle, rows), rerun._replace(stands=True)
    elif rule.last_bundle == "cede":
        rerun = rerun._replace(stands=rerun.stands or rule.ceding_counts)
    else:
        rerun = rerun._replace(has_failed=True)
    state = state._replace(rerun=rerun)
    return next_turn(state) if not rerun.left and rule.fences_at_the_end else state


def with_jobs(state: State, refresh: int, jobs: frozenset[Job]) -> State:
    return state._replace(
        refreshes=(*state.refreshes[:refresh], jobs, *state.refreshes[refresh + 1 :])
    )


def commit(rule: Rule, state: State, refresh: int, job: Job) -> State:
    state = with_jobs(state, refresh, state.refreshes[refresh] - {job})
    if job.is_of_another_turn or job.is_swapped and rule.fences_by_bundle:
        return state
    return swap(state, job.bundle, job.rows)


def steps(rule: Rule, state: State) -> Iterator[tuple[str, State]]:
    if state.version + 1 < len(IMPORT):
        yield "append", state._replace(version=state.version + 1)
    if state.rerun is None:
        bundles = [at for at, it in enumerate(IMPORT[state.version]) if it]
        # From each bundle on, as on a table that begins there.
        for first in bundles:
            rerun = Rerun(state.version, frozenset(bundles[first:]))
            table = tuple(
                Held(FIX, IMPORT[-1][at]) if at < first else it._replace(is_made_beside=False)
                for at, it in enumerate(state.table)
            )
            yield f"rerun from {first}", next_turn(state._replace(rerun=rerun, table=table))
    else:
        for bundle in state.rerun.left:
            yield f"rerun commits {bundle}", settle(rule, state, state.rerun, bundle)
    for refresh, jobs in enumerate(state.refreshes):
        if not jobs:
            yield f"refresh {refresh} plans", with_jobs(state, refresh, plan(rule, state))
        for job in jobs:
            yield f"refresh {refresh} commits {job.bundle}", commit(rule, state, refresh, job)


def refreshed(rule: Rule, state: State) -> State:
    """After one more refresh, during which nothing else moves."""
    state = with_jobs(state, 0, plan(rule, state))
    while state.refreshes[0]:
        state = commit(rule, state, 0, min(state.refreshes[0]))
    return state


def flaw(rule: Rule, before: State, after: State) -> str | None:
    for old, new in zip(before.table, after.table, strict=True):
        if new.input < old.input:
            return "a bundle went back to older input"
        if new.function < old.function:
            return "a bundle went back to the older function"
        if before.rerun and not is_at_work(before) and new != old and new.function == OLD:
            return "the older function landed after the rerun was done"
    if after.rerun and after.rerun.has_failed:
        return "the rerun failed"
    table = refreshed(rule, after).table
    if any(it.input < due for it, due in zip(table, IMPORT[after.version], strict=True)):
        return "new blocks wait for the rerun"
    if after.rerun and not is_at_work(after) and any(it.function == OLD for it in table):
        return "the fix was lost"
    return None


def check(rule: Rule) -> tuple[int, str | None]:
    """The number of states, and the shortest history with a flaw."""
    table = tuple(Held(OLD if it else 0, it) for it in IMPORT[0])
    start = State(0, table, None, (frozenset(), frozenset()))
    paths: dict[State, tuple[str, ...]] = {start: ()}
    pending = deque([start])
    while pending:
        state = pending.popleft()
        for step, after in steps(rule, state):
            path = (*paths[state], step)
            if found := flaw(rule, state, after):
                return len(paths), f"{found}: {', '.join(path)}"
            if after not in paths:
                paths[after] = path
                pending.append(after)
    return len(paths), None


def main() -> None:
    rule = Rule()
    rivals = {
        "wait": replace(rule, goes_beside=False),
        "the rerun overwrites": replace(rule, last_bundle="overwrite"),
        "the rerun conflicts": replace(rule, last_bundle="fail"),
        "no fence by bundle": replace(rule, fences_by_bundle=False),
        "no fence at the end": replace(rule, fences_at_the_end=False),
        "always the standing function": replace(rule, keeps_the_fix=False),
        "only a swap makes a run stand": replace(rule, ceding_counts=False),
    }
    is_as_expected = True
    for name, each in {"the rule": rule, **rivals}.items():
        states, found = check(each)
        print(f"{name}: {found or f'no flaw in {states} states'}")
        is_as_expected &= (found is None) == (each is rule)
    sys.exit(not is_as_expected)


if __name__ == "__main__":
    main()
