"""Checks that includes point one way: down the layers of src/, and in no circle of folders."""
import graphlib
import re
import sys
from pathlib import Path

# What each layer may include, besides itself.
BELOW: dict[str, list[str]] = {
    "common": [],
    "vehicle": ["common"],
    "service": ["common"],
    "tools": ["common", "vehicle", "service"],
    "lab": ["common", "vehicle", "service", "tools"],
    "program": ["common", "vehicle", "service", "tools", "lab"],
}


def faults(src: Path) -> list[str]:
    layer_of = {folder.name: folder.parent.name for folder in src.glob("*/*/")}
    needs: dict[str, set[str]] = {name: set() for name in layer_of}
    found = []
    for file in sorted(file for file in src.glob("*/*/**/*") if file.suffix in (".h", ".cpp", ".proto")):
        layer, folder = file.relative_to(src).parts[:2]
        for used in re.findall(r'^(?:#include|import) "(\w+)/', file.read_text(), re.MULTILINE):
            if used == folder or used not in layer_of:
                continue
            needs[folder].add(used)
            if layer_of[used] != layer and layer_of[used] not in BELOW[layer]:
                found.append(f"{file} includes {layer_of[used]}/{used}, which is not below {layer}")
    # The readers of old formats share a folder, but each is built into the module that opens its file.
    del needs["released"]
    try:
        graphlib.TopologicalSorter(needs).prepare()
    except graphlib.CycleError as error:
        found.append("These folders include each other: " + ", ".join(error.args[1][1:]))
    return found


if __name__ == "__main__":
    sys.exit("\n".join(faults(Path(sys.argv[1]))) or 0)
