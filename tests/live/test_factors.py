"""A flag's evidence names what weighed most."""

import json

from liars import catch


def test_an_operator_sees_what_weighed_most_towards_a_flag(trio):
    catch(trio, ["tanker"])
    factors = json.loads(trio.run("flags show", "tanker-1", "--json").stdout)["factors"]
    assert 3 <= len(factors) <= 4 and all(set(factor) == {"name", "value", "nats"} for factor in factors)
    _, table = trio.run("flags show", "tanker-1").stdout.split("What weighed most:")
    assert all(factor["name"] in table for factor in factors)
