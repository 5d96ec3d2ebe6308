"""docs/restore.md, followed to the letter."""

import re
import shlex
import shutil
import time
from pathlib import Path

from pytest import mark

from cases.rig import CLONE, NEW, Cluster, expect, line, result, run, until


def on_the_page(words: str) -> str:
    """The command that has these words."""
    commands = re.findall(r"```sh\n(.*?)\n```", (CLONE / "docs/restore.md").read_text(), re.S)
    assert len(commands) == 5
    [command] = [it for it in commands if words in it]
    return command


def shell(command: str) -> str:
    return run("bash", "-o", "pipefail", "-c", command.replace("seamline ", f"{NEW} ")).must()


def next_command(said: str) -> str:
    return str(re.findall(r"^ +(seamline .*)$", said, re.M)[-1])


@mark.needs("age")
def test_six_servers_are_restored_from_an_encrypted_piped_backup() -> None:
    cluster, began_at = Cluster(tour=[1, 3, 5], south=[4, 5, 6]), int(time.time())
    cluster.load("scope,item,stock,price\nnorth,pass,10,45.00\n").must()
    till, lost = cluster.device("till"), cluster.device("cashier", "lost", "south")
    sales = {till.sell(1, line("pass"))["sale"]}
    assert till.syncs()
    lost.close()
    shell("age-keygen -o KEY && age-keygen -y KEY >recipients")
    cluster.must("operator", "issue", "timer", "--power", "backup", "--into", "timer")
    shell("seamline backup --cluster timer --pipe-to 'age -R recipients >friday.age'")
    backed_up_at = time.time()
    sales.add(till.sell(2, line("pass"))["sale"])
    assert till.syncs()
    cluster.token("unused", "gate")

    cluster.kill()
    shutil.copytree(cluster.folder, "DIR")
    said = shell(on_the_page("seamline restore"))
    expect(Path("NEW/cluster.toml").stat().st_mode & 0o004, "a server's own user cannot read its configuration")
    cluster.folder = Path("NEW").resolve()
    for number in cluster.servers:
        Path(f"machine-{number}").mkdir()
        shutil.move(f"NEW/data-{number}", f"machine-{number}")
        cluster.add(number, disk=Path(f"machine-{number}"))
    expect(next_command(said) == on_the_page("cluster recovery"), said)
    shell(next_command(said))

    until(lambda: "till" not in [it["subject"] for it in cluster.recovery()["missing"]], 0.5)
    missing = {it["subject"]: it for it in cluster.recovery()["missing"]}
    facts = {name: (it["site"], it["role"]) for name, it in missing.items() if it["device"]}
    expect(facts == {"lost": ("south", "cashier"), "unused": ("north", "gate")}, missing)
    expect(began_at - 1 <= missing["lost"]["last_contact_unix_s"] <= backed_up_at and not missing["unused"]["last_contact_unix_s"], missing)
    said = shell(on_the_page("cluster recovery") + " --accept-losing-edits")
    expect("cashier at south, last known contact 2" in said and "gate at north, no known contact" in said, said)
    expect(set(shlex.split(next_command(said))) < set(shlex.split(on_the_page("release-frozen"))), said)
    expect("Released 8 units" in shell(on_the_page("release-frozen")), "the unsold passes stay off sale")
    expect(cluster.confirmed() == sales and result(till.sync().offer(3, line("pass"))) == "confirmed", "the cluster does not sell")
