"""A vehicle that alone sees a real person is not accused on the word of witnesses whose view is in doubt."""

import subprocess

import pytest
from rig import PROGRAM


@pytest.mark.parametrize("run", [9700000, 9700006, 9700014, 9700037, 9700050])
def test_nobody_is_accused_of_inventing_a_real_person(run):
    """In these drives all have just lost her, or those who miss her have a box on their sensors."""
    options = f"--only flatland/production/default --seed {run} --seconds 100 --makes 200 --drives 1"
    command = [PROGRAM.with_name("evaluate"), *options.split(), "--lie-runs", "0", "--cores", "1"]
    said = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    assert "accused in ten minutes" in said and "phantom pedestrian" not in said
