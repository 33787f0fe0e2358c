"""A store is proved current, or it counts as lost."""

import asyncio
import shutil
from pathlib import Path

from cases import QUIET_S, logged_case
from site_under_test import Site


def computer(site: Site, switch: str) -> list[Path]:
    return [site.folder / f"{switch}.state", site.folder / "fleet/controllers" / switch / "disk"]


async def power_off(site: Site) -> None:
    for service in [*site.nodes.values(), *site.drivers.values()]:
        await service.stop()
    for switch in site.relays:
        (site.folder / f"{switch}.page").unlink()


async def power_on(site: Site) -> None:
    for service in [*site.drivers.values(), *site.nodes.values()]:
        service.wanted = True
    await site.all_ready()


async def tags(site: Site) -> set[tuple[str, str]]:
    return {(tag["section"], tag["holder"] or tag["whose"]) for tag in (await site.ask("tags"))["tags"]}


def unmap_counter(site: Site) -> None:
    del site.map["points"]["store_count"], site.map["points"]["count_store"]


@logged_case
async def a_loss_of_power_to_every_computer_hangs_no_tag_and_loses_none(site: Site) -> None:
    await site.up()
    assert await site.order("open N1") == await site.order("tag n2 --holder Ana") == "done"
    await power_off(site)
    await power_on(site)
    await asyncio.sleep(2)
    assert await tags(site) == {("n2", "Ana")}, await tags(site)
    assert await site.order("untag n2 --holder Ana") == await site.order("close N1") == "done"


def take_images(site: Site) -> list[Path]:
    folders = [folder for switch in site.relays for folder in computer(site, switch)]
    for number, folder in enumerate(folders):
        shutil.copytree(folder, site.folder / f"image-{number}")
    return folders


def restore_images(site: Site, folders: list[Path]) -> None:
    for number, folder in enumerate(folders):
        shutil.rmtree(folder)
        shutil.copytree(site.folder / f"image-{number}", folder)


async def old_images_feed_no_tagged_section(site: Site, stops_counting: bool = False) -> None:
    assert await site.order("open N1") == "done"
    await power_off(site)
    folders = take_images(site)
    for relay in site.relays.values():
        relay.ignores_counts = stops_counting
    await power_on(site)
    assert await site.order("tag n2 --holder Ana") == "done"
    versions = [(await site.ask(f"switch {switch}"))["version"] for switch in site.relays]
    await power_off(site)
    restore_images(site, folders)
    await power_on(site)
    assert await site.order("close N1") != "done" and await site.order("close T") != "done"
    await asyncio.sleep(QUIET_S)
    assert "n2" not in site.circuit.paths and ("n2", "unknown") in await tags(site), await tags(site)
    if "store_count" in site.map["points"] and not stops_counting:
        for switch, version in zip(site.relays, versions, strict=True):
            assert (await site.ask(f"switch {switch}"))["version"] > version, switch


@logged_case
async def the_relays_show_old_images_of_every_computer_to_be_old(site: Site) -> None:
    await site.up()
    await old_images_feed_no_tagged_section(site)
    assert "an old copy" in site.drivers["N1"].log.read_text()


@logged_case
async def with_no_counter_a_running_neighbour_vouches_and_otherwise_the_sections_are_tagged(site: Site) -> None:
    unmap_counter(site)
    await site.up()
    await site.change_map("N1")
    await asyncio.sleep(2)
    assert await tags(site) == set()
    await old_images_feed_no_tagged_section(site)


@logged_case
async def a_counter_that_has_stopped_proves_nothing_and_is_reported(site: Site) -> None:
    await site.up()
    await old_images_feed_no_tagged_section(site, stops_counting=True)
    assert "has stopped counting" in str(await site.ask("status"))


@logged_case
async def a_counter_that_was_reset_is_pulsed_past_every_old_copy(site: Site) -> None:
    await site.up()
    relay = site.relays["N1"]
    await site.drivers["N1"].stop()
    relay.store_count += 20
    site.drivers["N1"].wanted = True
    await site.until(lambda: site.drivers["N1"].log.read_text().count("Connected") > 1, "the driver is back")
    await site.drivers["N1"].stop()
    reached, relay.store_count = relay.store_count, 0
    site.drivers["N1"].wanted = True
    await site.until(lambda: relay.store_count >= reached, "the count is back")


@logged_case
async def a_tag_that_was_hung_in_local_mode_outlasts_old_images_of_every_computer(site: Site) -> None:
    await site.up()
    await asyncio.sleep(2)
    folders = take_images(site)
    members = [site.relays["N1"], site.relays["T"]]
    for relay in members:
        relay.set_local(True)
    site.relays["N1"].open_at_panel()
    await site.answers("switch N1", "position", "open")
    assert await site.order("tag n2 --holder Ana") == "done"
    await power_off(site)
    for relay in members:
        relay.set_local(False)
    restore_images(site, folders)
    await power_on(site)
    await asyncio.sleep(4)
    assert ("n2", "unknown") in await tags(site), await tags(site)
