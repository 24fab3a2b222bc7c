"""Judges one seed's queries, and makes those that are answered wrongly as small as it can."""

import re
from collections import Counter
from dataclasses import dataclass, field

import chains
import data
from oracle import Expected, Oracle, Unanswered
from product import Outcome, Product
from scope import Relation
from tops import generate
from tree import Sql

# Queries that are asked together. Those of a chain fill a wide scan.
BATCH, CHAIN_BATCH = 25, 125
STAGED_CLUSTER = "cluster, where it may have stages"
MOST_SHRINKING_TRIES = 400
CRASH = re.compile("panicked|the driver (crashed|hung)")
# A bundle that passes alone must pass in these ways too.
DIVIDED = ["split", "shared", "mixed"]


@dataclass
class Tally:
    """How often each thing happened, by its heading and its cause."""

    counts: Counter[tuple[str, str]] = field(default_factory=Counter)
    examples: dict[tuple[str, str], str] = field(default_factory=dict)

    def add(self, heading: str, cause: str = "", example: str = "") -> None:
        # Names and values would make a cause of each query.
        key = heading, re.sub(r"`.*?`|\".*?\"|'.*?'|\(.*|\b\d+\b", "_", cause.split("\n")[0])[:110]
        self.merge(Tally(Counter([key]), {key: example}))

    def merge(self, other: "Tally") -> None:
        self.counts += other.counts
        for key, example in other.examples.items():
            self.examples[key] = min(example, self.examples.get(key, example), key=len)

    def total(self, heading: str) -> int:
        return sum(count for (its, _), count in self.counts.items() if its == heading)

    def show(self, headings: list[str], examples: bool) -> None:
        queries = self.total("queries")
        for heading in headings:
            total = self.total(heading)
            print(
                heading
                if heading in ("compared", "in play")
                else f"{heading}: {total} ({total / queries:.2%})"
            )
            for key, count in self.counts.most_common():
                if key[0] == heading:
                    print(f"{count:9} {key[1]}")
                    if examples and self.examples[key]:
                        print(f"{'':12}{self.examples[key]}")
        print(f"{self.total('wrong')} wrong of {queries} queries")


class Judge:
    def __init__(self, product: Product, seed: int, without: str | None, error: str | None) -> None:
        """A refusal or failure that matches `error` counts as wrong."""
        self.error = error
        is_chain = seed >= chains.FIRST_CHAIN_SEED
        tables = chains.make(seed) if is_chain else data.make(seed)
        self.batch = CHAIN_BATCH if is_chain else BATCH
        product.load(seed, tables)
        self.product, self.seed, self.oracle = product, seed, Oracle(tables)
        self.prefix = f"-- without: {without}\n" if without else ""
        self.tally = Tally()

    def judge(self, numbers: range, by_commands: int) -> None:
        """The first `by_commands` are also run as a user runs them."""
        for start in range(0, len(numbers), self.batch):
            batch = {it: generate(self.seed, it) for it in numbers[start : start + self.batch]}
            outcomes = self.product.answer([self.prefix + it.sql.text() for it in batch.values()])
            for (number, query), outcome in zip(batch.items(), outcomes, strict=True):
                if number in numbers[:by_commands]:
                    real = self.product.answer_by_commands(self.prefix + query.sql.text())
                    verdicts = [(bool(it["refused"]), it["per_bundle"]) for it in (real, outcome)]
                    has_stages = "stages" in outcome["answers"] and verdicts[0] == (False, False)
                    if has_stages:
                        real["answers"] = {STAGED_CLUSTER: real["answers"]["cluster"]}
                    elif verdicts[0] != verdicts[1]:
                        self.report(number, query, f"the cluster gives {real}, unlike the driver")
                    outcome["answers"] |= real["answers"]
                if wrong := self.difference(query, {}, outcome, self.tally):
                    self.report(number, query, wrong)

    def difference(
        self, query: Relation, swaps: dict[Sql, Sql], outcome: Outcome, tally: Tally
    ) -> str | None:
        text, duck = query.sql.text(False, swaps), query.sql.text(True, swaps)
        known: dict[tuple[bool, bool], Expected] = {}

        def differs(way: str, optimised: bool) -> str | None:
            key = (
                outcome["per_bundle"] and way not in ("query", "stages", STAGED_CLUSTER),
                optimised,
            )
            if key not in known:
                bundles = outcome["bundles"] if key[0] else None
                known[key] = self.oracle.answer(duck, bundles, optimised)
            ordered = query.ordered and way not in ("cluster", STAGED_CLUSTER)
            return known[key].difference(outcome["answers"][way]["Ok"], ordered)

        answers = outcome["answers"]
        failures = [it["Err"] for way, it in answers.items() if "Err" in it and way != "query"]
        tally.add("queries")
        if outcome["refused"]:
            tally.add("refused at submit", outcome["refused"]["message"], text)
        elif failures:
            tally.add("failed a bundle", failures[0], text)
        else:
            tally.add("ran", "with --per-bundle" if outcome["per_bundle"] else "as it is")
        for path in outcome.get("in_play", []):
            tally.add("in play", path)
        passes_alone = "Ok" in answers.get("alone", {})
        wrong = {
            way: it["Err"]
            for way, it in answers.items()
            if "Err" in it and (CRASH.search(it["Err"]) or (passes_alone and way in DIVIDED))
        }
        try:
            for cause in [outcome["refused"]["message"]] if outcome["refused"] else failures:
                if self.error and re.search(self.error, cause):
                    self.oracle.answer(duck, None, True)
                    wrong["run"] = cause
            for way in [way for way, it in answers.items() if "Ok" in it]:
                # DuckDB has faults too, nearly all of them in its optimiser.
                if (found := differs(way, True)) and differs(way, False):
                    wrong[way] = found
                elif found:
                    tally.add("DuckDB's optimiser is wrong", way, duck)
                tally.add("compared", way)
        except Unanswered as error:
            tally.add("DuckDB cannot answer", str(error), duck)
        if not wrong:
            return None
        flag = " with --per-bundle" * outcome["per_bundle"]
        return f"{', '.join(wrong)}{flag}: {next(iter(wrong.values()))}"

    def report(self, number: int, query: Relation, wrong: str) -> None:
        swaps: dict[Sql, Sql] = {}
        tried = {query.sql.text()}
        shrinking = True
        while shrinking and len(tried) < MOST_SHRINKING_TRIES:
            shrinking = False
            for node in list(query.sql.walk(swaps)):
                for simpler in node.simpler:
                    trial = {node: simpler} | swaps
                    text = query.sql.text(False, trial)
                    if text in tried:
                        continue
                    tried.add(text)
                    [outcome] = self.product.answer([self.prefix + text])
                    if still := self.difference(query, trial, outcome, Tally()):
                        swaps, wrong, shrinking = trial, still, True
        self.tally.add("wrong")
        print(
            f"WRONG --seed {self.seed} --only {number}: {wrong}\n"
            f"  shrunk: {query.sql.text(False, swaps)}\n   whole: {query.sql.text()}\n",
            flush=True,
        )
