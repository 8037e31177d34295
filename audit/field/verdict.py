"""The judge's tally."""

from collections import Counter, defaultdict

from audit.record import Call


class Verdict:
    def __init__(self) -> None:
        self.cases: Counter[str] = Counter()
        self.failures: dict[tuple[str, str], list[tuple[Call, object]]] = defaultdict(list)

    def true(self, rule: str, holds: object, call: Call, about: object = "") -> None:
        """A rule of safety, which no fault excuses."""
        self._count("wrong", rule, holds, call, about)

    def timely(self, rule: str, holds: object, call: Call, about: object = "") -> None:
        """A rule with a deadline. What has not come after two quiet minutes is taken never to come."""
        self._count("wrong" if call.purpose == "last" else "late", rule, holds, call, about)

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
