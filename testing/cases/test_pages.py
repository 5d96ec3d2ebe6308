"""A device in a real browser. Each case is a script in pages/."""

from pytest import mark, param

from cases.rig import CONTROL, expect
from cases.sdk_apps import BROWSER, run_script

pytestmark = [mark.sdk, mark.needs(*BROWSER)]
NGINX, SMALL_DISK = mark.needs("nginx"), mark.needs("namespaces")
SCRIPTS = {
    "cleared_site_data": [mark.fixed("browser-1")],
    "enrolled_again": [mark.fixed("browser-1")],
    "full_disk_crash": [mark.fixed("browser-2"), SMALL_DISK],
    "reused_values": [mark.fixed("browser-3")],
    "tagged_values": [mark.fixed("browser-3")],
    "procedure_made_again": [mark.fixed("browser-4")],
    "live_query_skips": [mark.fixed("browser-5")],
    "followed_link": [mark.fixed("browser-6"), NGINX],
    "silent_server_firefox": [mark.bug("browser-7", race=True), NGINX, mark.needs("firefox-esr")],
    "silent_server_slow_link": [mark.bug("browser-7", race=True), NGINX],
    "full_disk_open": [mark.fixed("browser-8"), SMALL_DISK],
    "frozen_heir": [mark.fixed("browser-9")],
    "takeover_offline": [mark.fixed("browser-10")],
    "token_in_a_second_tab": [mark.fixed("browser-11")],
    "thin_link": [mark.bug("browser-12", race=True)],
}


@mark.parametrize("script", [param(name, marks=marks) for name, marks in SCRIPTS.items()])
def test_page(script):
    is_kept, said = run_script(script, *["--control"] * CONTROL)
    expect(is_kept, said.rpartition("\n")[2])
