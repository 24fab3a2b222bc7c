"""Prints every run, and then the ratios of the medians, as Markdown."""

import math
from collections.abc import Callable, Iterator
from statistics import median

from work import Timing

OURS, BASELINE = "rebundle", "baseline"
SUMMARY_CHARS = 1800

Results = dict[str, dict[str, list[Timing]]]
"""The timings of each work, by engine."""


def wall(timing: Timing) -> float:
    return timing.wall_s


def cpu(timing: Timing) -> float:
    return timing.cpu_s


def output(timing: Timing) -> float:
    return timing.output_bytes


def middle(timings: list[Timing], value: Callable[[Timing], float | None]) -> float:
    return median(value(timing) or 0 for timing in timings)


def show(results: Results) -> None:
    print(
        "\n| Work | Engine | Wall s, every run | Median | CPU s | CPU ms a bundle | Rows "
        "| Output MB | Read MB | Times the source | Times the columns named |"
    )
    print("|---" * 11 + "|")
    for work, engines in results.items():
        for engine, runs in engines.items():
            walls = " ".join(f"{run.wall_s:.2f}" for run in runs)
            first, read = runs[0], middle(runs, lambda run: run.read_bytes)
            multiples = f"{read / first.source_bytes:.2f} | {read / first.column_bytes:.2f}"
            print(
                f"| {work} | {engine} | {walls} | {middle(runs, wall):.2f} "
                f"| {middle(runs, cpu):.1f} | {middle(runs, cpu) * 1000 / first.bundles:,.0f} "
                f"| {first.rows:,} | {middle(runs, output) / 1e6:,.0f} "
                f"| {f'{read / 1e6:,.0f} | {multiples}' if read else '| |'} |"
            )
    print()
    for work, engines in results.items():
        for ours, theirs in rivals(engines):
            compare(f"{work}, {ours} against {theirs}", engines[ours], engines[theirs])
    one, dozen = (results.get(work, {}).get(OURS) for work in ("A", "dozen"))
    if one and dozen:
        reads = [middle(runs, lambda run: run.read_bytes) for runs in (dozen, one)]
        print(f"- The dozen reads {reads[0] / reads[1]:.2f} times what job A reads.")


def rivals(engines: dict[str, list[Timing]]) -> Iterator[tuple[str, str]]:
    """Each of our ways, with each peer and with the baseline in the same way."""
    for ours in engines:
        name, _, way = ours.partition(" ")
        if name == OURS:
            peers = [e for e in engines if not e.startswith((OURS, BASELINE))]
            same_way = f"{BASELINE} {way}".strip()
            yield from ((ours, theirs) for theirs in [*peers, same_way] if theirs in engines)


def ratio(above: list[Timing], below: list[Timing], value: Callable[[Timing], float]) -> float:
    return middle(above, value) / (middle(below, value) or math.nan)


def compare(title: str, ours: list[Timing], theirs: list[Timing]) -> None:
    pairs = [their.wall_s / our.wall_s for our, their in zip(ours, theirs, strict=True)]
    print(
        f"- {title}: {ratio(theirs, ours, wall):.2f} times as fast "
        f"(pairs from {min(pairs):.2f} to {max(pairs):.2f}), {ratio(theirs, ours, cpu):.2f} by CPU "
        f"time, with {ratio(ours, theirs, output):.2f} times the output."
    )


def one_line(results: Results) -> str:
    """`xN NAME` is how many times as fast as NAME, by wall time."""
    parts: list[str] = []
    alone: dict[str, list[tuple[float, str]]] = {}
    for work, engines in results.items():
        peer = next((theirs for _, theirs in rivals(engines)), None)
        if peer and work.count("/") == 2 and "+" not in work:
            group, _, name = work.rpartition("/")
            speed = ratio(engines[peer], engines[OURS], wall)
            alone.setdefault(f"{group} alone, against {peer}", []).append((speed, name))
            continue
        ways = []
        for ours, runs in engines.items():
            if ours.startswith(OURS):
                read = middle(runs, lambda run: run.read_bytes) / runs[0].source_bytes
                speeds = (
                    f" x{ratio(engines[theirs], runs, wall):.2f} {theirs}"
                    for way, theirs in rivals(engines)
                    if way == ours
                )
                ways.append(
                    f"{ours.partition(' ')[2] or 'first'} {middle(runs, wall):.2f} s "
                    f"{middle(runs, cpu):.1f} CPU s read {read:.2f}{''.join(speeds)}"
                )
        size = f", output {ratio(engines[OURS], engines[peer], output):.2f}" if peer else ""
        parts.append(f"{work}: {', '.join(ways)}{size}")
    for title, each in alone.items():
        (least, name), centre = min(each), median(speed for speed, _ in each)
        parts.append(f"{title}: median x{centre:.2f}, least x{least:.2f} ({name})")
    return "; ".join(parts)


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
        speeds = f"x{ratio(runs, ours, wall):.2f}/{ratio(runs, ours, cpu):.2f}"
        return f"{times} {speeds}" if detail else speeds

    yield "wall/CPU s, median(range); x: their medians over ours"
    heading = ""
    for work, engines in results.items():
        group, _, name = work.rpartition("/")
        if heading != (heading := f"[{group or 'works'}] {' | '.join(engines)}"):
            yield heading
        yield f"{name} {' | '.join(cell(runs, engines[OURS]) for runs in engines.values())}"
