"""The judge's tally."""

from collections import Counter, defaultdict

from audit.record import Call


class Verdict:
    def __init__(self) -> None:
        self.cases: Counter[str] = Counter()
        self.failures: dict[tuple[str, str], list[tuple[Call, object]]] = defaultdict(list)
        self._is_unsafe = False
        self._outcomes: dict[tuple[str, str, str], set[tuple[str, bool]]] = defaultdict(set)
        """By rule, node and route: each read's purpose, and whether it met the deadline."""

    def true(self, rule: str, holds: object, call: Call, about: object = "") -> None:
        """A rule of safety, which no fault excuses."""
        self._is_unsafe |= not holds
        self._count("wrong", rule, holds, call, about)

    def timely(self, rule: str, holds: object, call: Call, about: object = "") -> None:
        """A rule with a deadline. What has not come after two quiet minutes is taken never to come."""
        self._outcomes[rule, call.node, call.route].add((call.purpose, bool(holds)))
        self._count("wrong" if call.purpose == "last" else "late", rule, holds, call, about)

    def has_lasting_failure(self) -> bool:
        """Whether a rule of safety was broken, or something was right after neither quiet minute."""
        return self._is_unsafe or any(
            ("last", False) in reads and (("quiet", False) in reads or ("quiet", True) not in reads)
            for reads in self._outcomes.values()
        )

    def _count(self, grade: str, rule: str, holds: object, call: Call, about: object) -> None:
        self.cases[rule] += 1
        if not holds:
            self.failures[grade, rule].append((call, about))

    def lines(self, examples: int) -> list[str]:
        lines = [f"{self.cases.total():,} checks under {len(self.cases)} rules"]
        for (grade, rule), failures in sorted(self.failures.items(), reverse=True):
            lines.append(f"{grade.upper()} {rule}: {len(failures)} of {self.cases[rule]}")
            firsts = {(call.node, str(about)): call for call, about in reversed(failures)}
            for (_, about), call in sorted(firsts.items(), key=lambda item: item[1].start)[:examples]:
                lines.append(f"    {call} ({call.purpose}): {about[:300]}")
        return lines
