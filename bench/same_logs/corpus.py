"""A folder of frozen inputs to `replay`, each kept once under the hash of its content."""

import hashlib
import json
import os
import subprocess
import tempfile
from dataclasses import asdict, dataclass
from pathlib import Path


@dataclass(frozen=True)
class Case:
    key: str
    source: str  # The test or the scenario that made it.
    files: dict[str, str]  # For each option that names a file, that file's hash.
    switches: list[str]
    size: int  # Of the files, unpacked.


def digest(content: bytes) -> str:
    return hashlib.blake2b(content, digest_size=12).hexdigest()


def write_whole(path: Path, content: bytes) -> None:
    """Several processes may write one path at once, with the same content."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as draft:
        draft.write(content)
    os.replace(draft.name, path)


class Corpus:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def add(self, source: str, contents: dict[str, bytes], switches: list[str]) -> None:
        files = {option: self._keep(content) for option, content in contents.items()}
        key = digest(json.dumps([files, switches], sort_keys=True).encode())
        case = Case(key, source, files, switches, sum(map(len, contents.values())))
        write_whole(self.folder / "cases" / f"{key}.json", json.dumps(asdict(case)).encode())

    def cases(self) -> list[Case]:
        return [Case(**json.loads(path.read_text())) for path in sorted(self.folder.glob("cases/*.json"))]

    def unpack(self, case: Case, folder: Path) -> list[str]:
        """Returns the arguments for `replay`, when it runs in that folder."""
        arguments = list(case.switches)
        for option, name in case.files.items():
            file = option.removeprefix("--")
            subprocess.run(["zstd", "-qdf", self._packed(name), "-o", folder / file], check=True)
            arguments += [option, file]
        return arguments

    def _packed(self, name: str) -> Path:
        return self.folder / "files" / f"{name}.zst"

    def _keep(self, content: bytes) -> str:
        name = digest(content)
        if not self._packed(name).exists():
            packed = subprocess.run(["zstd", "-c"], input=content, capture_output=True, check=True)
            write_whole(self._packed(name), packed.stdout)
        return name
