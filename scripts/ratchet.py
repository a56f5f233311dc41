"""Counts the engine's branches and named constants, and fails if either is above its limit in ratchet.toml.

It reads every .h and .cpp file of the folders that ratchet.toml names, less the comments. A branch is an
`if`, `for`, `while` or `case`, an `&&` or `||`, or the ` ? ` of a conditional. A named constant is a
`constexpr` whose name is k and a capital. It goes by the text alone, so an rvalue reference counts as a
branch, and the `&` and `|` of branch-free code count as none.
"""
import argparse
import re
import sys
import tomllib
from collections import Counter
from pathlib import Path

HERE = Path(__file__).resolve().parent
PATTERNS = {
    "branches": re.compile(r"\b(?:if|for|while|case)\b|&&|\|\|| \? "),
    "constants": re.compile(r"constexpr[^=;(\n]*\bk[A-Z]\w*"),
}


def count(folder: Path) -> Counter[str]:
    files = [file for file in folder.rglob("*") if file.suffix in (".h", ".cpp")]
    code = re.sub(r"//.*", "", "".join(file.read_text() for file in files))
    return Counter({name: len(pattern.findall(code)) for name, pattern in PATTERNS.items()})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--source", type=Path, default=HERE.parent / "src/service")
    parser.add_argument("--limits", type=Path, default=HERE / "ratchet.toml")
    options = parser.parse_args()
    limits = tomllib.loads(options.limits.read_text())
    total: Counter[str] = Counter()
    for name in limits["folders"]:
        if not (options.source / name).is_dir():
            sys.exit(f"{options.limits} names {name}, which is no folder of {options.source}.")
        found = count(options.source / name)
        total += found
        print(f"{name:10} {found['branches']:5} branches {found['constants']:4} constants")
    for name in PATTERNS:
        verdict = "OVER" if total[name] > limits[name] else "within"
        print(f"{total[name]:,} {name}, {verdict} {limits[name]:,}")
    return int(any(total[name] > limits[name] for name in PATTERNS))


if __name__ == "__main__":
    sys.exit(main())
