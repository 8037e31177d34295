"""The outcome of one check."""

from dataclasses import dataclass, field


@dataclass
class Verdict:
    checked: int = 0
    violations: list[str] = field(default_factory=list)

    def expect(self, held: object, *otherwise: object) -> bool:
        """Counts one assertion. The words that describe its failure are joined only if it fails."""
        self.checked += 1
        if not held:
            self.violations.append(" ".join(map(str, otherwise)))
        return bool(held)
