"""A gateway that only publishes, and whose time of day is wrong."""

import pytest
from exchange import BROKER, Exchange, page
from rig import BASE_PORT, eventually
from test_client_clock import SHIFTED_CLOCK, preloadable

PORT = BASE_PORT + 50


@pytest.mark.parametrize("trigger", [False, True])
def test_a_fast_gateway_with_no_senders_publishes_with_true_deadlines(trio, tmp_path, trigger):
    config = tmp_path / "gateway.toml"
    config.write_text(f'key = "city.key"\nmetrics = "127.0.0.1:{PORT}"\n[[scenes]]\nbroker = "{BROKER}"\n')
    clock = (f"LD_PRELOAD={preloadable(tmp_path, SHIFTED_CLOCK)}", f"SHIFT={int(trigger)}")
    with Exchange(trio) as exchange:
        exchange.broker()
        heard = exchange.subscribe("harborline/scenes/#")
        exchange.add_key("city", "--no-senders")
        exchange.start("env", *clock, trio.program, "gateway", "--config", config)
        eventually(lambda: len(heard()) > 60 and page(PORT)["troubles"] == [])
        assert all(scene["t"] < scene["late_after"] <= scene["heard"] + 0.15 for scene in heard())
