"""What a program makes of a case, remembered under the hash of the program."""

import re
import shutil
import subprocess
import tempfile
from itertools import zip_longest
from pathlib import Path
from typing import Sequence

from .corpus import Case, Corpus, digest, write_whole

PROGRESS = re.compile(rb"^replayed \d+ s, .*\n", re.MULTILINE)  # It goes by the machine's speed.
SHOWN_AROUND = 150  # Bytes either side of a difference.


class Program:
    """It runs a copy, so that a build may replace the original meanwhile."""

    def __init__(self, path: Path, corpus: Corpus, scratch: Path, without: Sequence[str] = ()) -> None:
        content = path.read_bytes()
        self.path = Path(tempfile.mkdtemp(dir=scratch), path.name)
        self.path.write_bytes(content)
        shutil.copymode(path, self.path)
        self.corpus, self.scratch = corpus, scratch
        self.ignored = [re.compile(rb',"%s":[^,}]*' % re.escape(field).encode()) for field in without]
        self.memory = corpus.folder / "outcomes" / "-".join([digest(content), *without])

    def output(self, work: Case | str) -> bytes:
        """The log of a case, or the fault simulator's summary for some options, with messages and status."""
        with tempfile.TemporaryDirectory(dir=self.scratch) as folder:
            if isinstance(work, Case):
                arguments = ["replay", *self.corpus.unpack(work, Path(folder)), "--out", "-"]
            else:
                arguments = work.split()
            done = subprocess.run([str(self.path), *arguments], cwd=folder, capture_output=True)
        log = done.stdout
        for field in self.ignored:
            log = field.sub(b"", log)
        return log + PROGRESS.sub(b"", done.stderr) + f"status {done.returncode}\n".encode()

    def outcome(self, work: Case | str) -> str:
        known = self.memory / (work.key if isinstance(work, Case) else digest(work.encode()))
        if not known.exists():
            write_whole(known, digest(self.output(work)).encode())
        return known.read_text()


def first_difference(old: bytes, new: bytes) -> str:
    for number, lines in enumerate(zip_longest(old.splitlines(), new.splitlines(), fillvalue=b""), 1):
        if lines[0] != lines[1]:
            column = next(index for index, (one, other) in enumerate(zip_longest(*lines)) if one != other)
            around = slice(max(column - SHOWN_AROUND, 0), column + SHOWN_AROUND)
            return f"  line {number}: {lines[0][:90]!r}\n  - {lines[0][around]!r}\n  + {lines[1][around]!r}"
    return "  A second run gave the same output, so one of the programs is not repeatable."
