"""A real Home Assistant with three made-up meters.

`server.py FOLDER PORT` reads FOLDER/configuration.yaml, and writes FOLDER/token.
The meter `healthy` always works. The one named `hanging` stops while FOLDER/hang exists.
The one named `coarse` counts tenths of a kWh.
"""

import asyncio
import itertools
import sys
import time
from datetime import timedelta
from pathlib import Path

from homeassistant import auth, bootstrap, config_entries, core, loader
from homeassistant.setup import async_setup_component
from homeassistant.util.yaml import load_yaml

IMPORT_WH_PER_S, EXPORT_WH_PER_S = 107, 6


async def main(folder, port):
    hass = core.HomeAssistant(str(folder))
    hass.config.skip_pip = True
    loader.async_setup(hass)
    hass.config_entries = config_entries.ConfigEntries(hass, {})
    await bootstrap.async_load_base_functionality(hass)
    hass.auth = await auth.auth_manager_from_config(hass, [{"type": "homeassistant"}], [])
    config = load_yaml(folder / "configuration.yaml") | {"http": {"server_host": ["127.0.0.1"], "server_port": port}}
    for component in ("homeassistant", "http", "api", "command_line"):
        assert await async_setup_component(hass, component, config), component
    await hass.async_start()
    if not hass.http.site:
        await hass.http.start()

    # The first user is the owner, and the meter's must be no administrator.
    await hass.auth.async_create_user("owner")
    user = await hass.auth.async_create_user("gridsum", group_ids=["system-users"])
    assert not user.is_admin
    refresh = await hass.auth.async_create_refresh_token(
        user, client_name="gridsum", token_type="long_lived_access_token", access_token_expiration=timedelta(days=1)
    )
    (folder / "token").write_text(hass.auth.async_create_access_token(refresh) + "\n")

    start = time.monotonic()
    for update in itertools.count():
        seconds = time.monotonic() - start
        for meter, decimals in (("healthy", 3), ("hanging", 3), ("coarse", 1)):
            if meter == "hanging" and (folder / "hang").exists():
                continue
            for sensor, value, unit in (
                ("energy_import", round(1000 + IMPORT_WH_PER_S * seconds / 1000, decimals), "kWh"),
                ("energy_export", round(50 + EXPORT_WH_PER_S * seconds / 1000, decimals), "kWh"),
                ("power", (IMPORT_WH_PER_S - EXPORT_WH_PER_S) * 3600 + update % 7, "W"),
                ("timestamp", update // 2, None),
            ):
                hass.states.async_set(f"sensor.{meter}_{sensor}", str(value), {"unit_of_measurement": unit})
        await asyncio.sleep(0.25)


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), int(sys.argv[2])))
