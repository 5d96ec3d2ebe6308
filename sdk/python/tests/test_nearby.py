import os
import subprocess
import time
from pathlib import Path

import pytest
from conftest import DEADLINE, token

from seamline import Device, Need, errors, tickets
from seamline.tickets import Gate, Offer, Scanned, Till

LOOPBACK = "127.0.0.1:0"


def test_neighbours_find_each_other_and_a_duplicate_says_where_its_holder_came_in(tmp_path: Path, name: str) -> None:
    with Device(tmp_path / "a", token=token(), nearby=LOOPBACK) as one, Device(tmp_path / "b", token=token(), nearby=LOOPBACK):
        give_up_at = time.monotonic() + DEADLINE
        while one.status().neighbours == 0:
            assert time.monotonic() < give_up_at
            time.sleep(0.05)
        gate = Gate(one, name, DEADLINE)
        offer = Offer(need=Need(scope="north", item="pass", count=1), price=50, days=[name], unlimited=True)
        sold = Till(one).sell(f"north/{name}/box/1", [offer])
        assert isinstance(sold, tickets.Confirmed)
        gate.scan(sold.receipt.codes[0].text, id="first")
        second = gate.scan(sold.receipt.codes[0].text)
        assert isinstance(second, Scanned) and second.entered
        assert (second.entered.scan, second.entered.gate, second.hinted_by) == ("first", "python", [])

        unused_id = "00000000000000a1"
        command = [os.environ["SEAMLINE"], "cluster", "revoke", unused_id, "--on-site", "--cluster", os.environ["SEAMLINE_CLUSTER"]]
        assert one.revoke_on_site(subprocess.check_output(command, text=True)) == unused_id
        with pytest.raises(errors.InvalidArgument):
            one.revoke_on_site("SLR1:")
