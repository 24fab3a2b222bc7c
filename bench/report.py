"""Prints every run, and then the ratios of the medians, as Markdown."""

import math
from collections.abc import Callable, Iterator
from statistics import median

from work import Timing

OURS = "rebundle"
SUMMARY_CHARS = 1800

Results = dict[str, dict[str, list[Timing]]]
"""The timings of each work, by engine."""


def middle(timings: list[Timing], value: Callable[[Timing], float | None]) -> float:
    return median(value(timing) or 0 for timing in timings)


def show(results: Results) -> None:
    print("\n| Work | Engine | Wall s, every run | Median | CPU s | Rows | Output MB | Read MB |")
    print("|---" * 8 + "|")
    for work, engines in results.items():
        for engine, runs in engines.items():
            walls = " ".join(f"{run.wall_s:.2f}" for run in runs)
            read = middle(runs, lambda run: run.read_bytes) / 1e6
            print(
                f"| {work} | {engine} | {walls} | {middle(runs, lambda run: run.wall_s):.2f} "
                f"| {middle(runs, lambda run: run.cpu_s):.1f} | {runs[0].rows:,} "
                f"| {middle(runs, lambda run: run.output_bytes) / 1e6:,.0f} "
                f"| {f'{read:,.0f}' if read else ''} |"
            )
    print()
    for work, engines in results.items():
        for engine, runs in engines.items():
            if engine != OURS and OURS in engines:
                compare(f"{work} against {engine}", engines[OURS], runs)
    one, dozen = (results.get(work, {}).get(OURS) for work in ("A", "dozen"))
    if one and dozen:
        reads = [middle(runs, lambda run: run.read_bytes) for runs in (dozen, one)]
        print(f"- The dozen reads {reads[0] / reads[1]:.2f} times what job A reads.")


def compare(title: str, ours: list[Timing], theirs: list[Timing]) -> None:
    def ratio(value: Callable[[Timing], float]) -> float:
        return middle(ours, value) / middle(theirs, value)

    pairs = [their.wall_s / our.wall_s for our, their in zip(ours, theirs, strict=True)]
    print(
        f"- {title}: {1 / ratio(lambda run: run.wall_s):.2f} times as fast "
        f"(pairs from {min(pairs):.2f} to {max(pairs):.2f}), "
        f"with {ratio(lambda run: run.output_bytes):.2f} times the output."
    )


def summary(results: Results) -> str:
    """For a log that keeps only its end. Gives up detail until it fits, and then the last works."""
    for detail in 3, 2, 1, 0:
        if len(text := "\n".join(summary_lines(results, detail))) <= SUMMARY_CHARS:
            return text
    cut = "\n(more works above)"
    return text[: SUMMARY_CHARS - len(cut)].rpartition("\n")[0] + cut


def summary_lines(results: Results, detail: int) -> Iterator[str]:
    """Detail 3 has ranges of wall and CPU time, 2 of wall time, 1 none, and 0 only our time."""

    def figure(values: list[float], ranged: bool) -> str:
        low, high = (f"{value:.{2 if value < 10 else 1}f}" for value in (min(values), max(values)))
        centre = f"{median(values):.{2 if median(values) < 10 else 1}f}"
        return f"{centre}({low}-{high})" if ranged else centre

    def cell(runs: list[Timing], ours: list[Timing]) -> str:
        walls, cpus = [run.wall_s for run in runs], [run.cpu_s for run in runs]
        times = f"{figure(walls, detail > 1)}/{figure(cpus, detail > 2)}"
        if runs is ours:
            return times
        wall = median(walls) / middle(ours, lambda run: run.wall_s)
        cpu = median(cpus) / (middle(ours, lambda run: run.cpu_s) or math.nan)
        return f"{times} x{wall:.2f}/{cpu:.2f}" if detail else f"x{wall:.2f}/{cpu:.2f}"

    yield "wall/CPU s, median(range); x: their medians over ours"
    heading = ""
    for work, engines in results.items():
        group, _, name = work.rpartition("/")
        if heading != (heading := f"[{group or 'works'}] {' | '.join(engines)}"):
            yield heading
        yield f"{name} {' | '.join(cell(runs, engines[OURS]) for runs in engines.values())}"
