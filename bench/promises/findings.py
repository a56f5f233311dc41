"""What the verdicts come to."""

from collections import Counter, defaultdict

MOST_SHOWN = 3


class Findings:
    def __init__(self) -> None:
        self.cases: Counter[str] = Counter()
        self.breaches: defaultdict[str, list[str]] = defaultdict(list)

    def hold(self, promise: str, is_kept: object, t: float, *about: object) -> None:
        """One case to which the promise applied."""
        self.cases[promise] += 1
        if not is_kept:
            self.breaches[promise].append(f"at {t:.2f} s: " + " ".join(map(str, about)))

    def text(self) -> str:
        lines = []
        for promise, cases in sorted(self.cases.items()):
            breaches = self.breaches.get(promise, [])
            lines.append(f"  {promise:<24}{cases:>9} cases" + f", {len(breaches)} BROKEN" * bool(breaches))
            lines += [f"      {breach[:400]}" for breach in breaches[:MOST_SHOWN]]
        return "\n".join(lines)
