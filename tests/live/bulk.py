"""Keeps long recordings and logs off the disk that the nodes' stores are on.

Programs sync their outputs, and every node's next sync waits behind those hundreds of megabytes.
"""

import os
import shutil
import tempfile
from pathlib import Path

MEMORY = "/dev/shm"
LEAST_FREE_BYTES = 4 << 30

_links: list[tuple[Path, Path]] = []


def in_memory(path: Path) -> Path:
    """Makes the path of a file that is yet to be written lead to memory, while there is room."""
    is_freed_later = "PYTEST_CURRENT_TEST" in os.environ
    if is_freed_later and not os.path.lexists(path) and shutil.disk_usage(MEMORY).free > LEAST_FREE_BYTES:
        path.symlink_to(Path(tempfile.mkdtemp(prefix="harborline-", dir=MEMORY)) / path.name)
        _links.append((path, path.readlink()))
    return path


def release(folder: Path, keep: bool) -> None:
    """Frees the memory of a folder's files. Those to keep take their links' places."""
    for link, file in [pair for pair in _links if pair[0].is_relative_to(folder)]:
        _links.remove((link, file))
        if keep and link.is_symlink() and file.exists():
            link.unlink()
            shutil.copy(file, link)
        shutil.rmtree(file.parent)
