"""One command line for a server's whole life, and commands that are stopped as a supervisor stops them."""

import re
import shutil
import textwrap
import urllib.error
import urllib.request
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CLONE, NEW, Cluster, eventually, expect, run, spawn, until


def readiness(cluster: Cluster, number: int) -> str:
    try:
        with urllib.request.urlopen(f"http://{cluster.servers[number].admin}/readyz", timeout=5) as answer:
            return str(answer.read().decode())
    except urllib.error.HTTPError as error:
        return error.read().decode()
    except OSError:
        return ""


def start_in(cluster: Cluster, folder: str) -> None:
    """Starts every server on the data-N of a cluster's directory, with no flag."""
    cluster.folder = Path(folder).resolve()
    for number in cluster.servers:
        cluster.add(number, disk=cluster.folder)


@mark.fixed("user-7")
def test_a_cluster_is_founded_restarted_and_restored_with_one_command_line() -> None:
    cluster = Cluster()
    cluster.kill()
    run(NEW, "init", "new", "--config", "founding.toml").must()
    start_in(cluster, "new")
    expect(eventually(lambda: len(cluster.leaders()) == 2, 90), "a new cluster elects no leader")
    till = cluster.device("till")
    sale = till.sell(1, BEER)["sale"]
    assert till.syncs()
    cluster.restart()
    backup = cluster.backup()
    cluster.kill()
    Path("restored/lost+found").mkdir(parents=True)
    cluster.must("restore", backup, "--into", "restored")
    Path("restored/data-1/lost+found").mkdir()
    start_in(cluster, "restored")
    expect(eventually(lambda: len(cluster.leaders()) == 2, 90), "a restored cluster elects no leader")
    until(lambda: cluster.recovery()["stage"] == "whole", 0.5)
    expect(cluster.confirmed() == {sale}, "the sale is lost")


def test_the_compose_files_command_lines_found_a_cluster_once() -> None:
    """Folders stand in for its volumes."""
    cluster, compose = Cluster(), (CLONE / "deploy/compose.yml").read_text()
    cluster.kill()
    [script] = re.findall(r"- \|\n(.*?done\n)", compose, re.S)
    script = textwrap.dedent(script).replace("$$", "$").replace(" /", " ./").replace("seamline init", f"{NEW} init")
    for number in cluster.servers:
        Path(f"mnt/{number}/lost+found").mkdir(parents=True)
    run("sh", "-ec", script).must()
    servers = [
        spawn(NEW, *words.split(), cwd=f"mnt/{number}")
        for number, words in enumerate(re.findall(r"command: (server .*) --admin", compose), 1)
    ]
    expect(eventually(lambda: run(NEW, "cluster", "show").said.count("led by") == 2, 90, 0.5), "no leader is elected")
    for server in servers:
        server.terminate()
        expect(server.wait(60) == 0, "the signal killed a server")
    shutil.rmtree("mnt/1/data")
    run("sh", "-ec", script).must()
    expect(not Path("mnt/1/data").exists(), "an emptied volume is marked again")


def test_emptied_disks_found_nothing_and_say_so() -> None:
    cluster = Cluster()
    cluster.kill()
    run(NEW, "init", "new", "--config", "founding.toml").must()
    start_in(cluster, "new")
    cluster.wait_until_well()
    cluster.kill()
    for server in cluster.servers.values():
        for name in ("lanes", "seams", "state"):
            shutil.rmtree(server.data / name)
        (server.data / "stamp").unlink()
    cluster.start()
    for number in cluster.servers:
        expect(eventually(lambda number=number: "not founded" in readiness(cluster, number), 90), readiness(cluster, number))
    expect(not cluster.leaders() and "data-N" in cluster.must("cluster", "show"), "nothing names the cause")


def test_a_restored_server_refuses_a_directory_whose_rows_were_not_copied() -> None:
    cluster = Cluster()
    cluster.must("restore", cluster.backup(), "--into", "new")
    shutil.rmtree("new/data-1/state")
    files = ["--config", "new/cluster.toml", "--identity", "new/server-1.pem", "--data", "new/data-1"]
    worked, said = run(NEW, "server", "--supervised", *files)
    expect(not worked and "lacks the restored rows" in said, said)


@mark.fixed("field-7")
def test_a_till_that_is_terminated_hands_back_its_spare_stock() -> None:
    cluster = Cluster()
    office, till = cluster.office(mug=100), cluster.device("till")

    def held() -> int:
        return int(office.sync().ask("stock", item="mug")["items"][0]["held"])

    for number in range(8):
        till.sell(number, {"item": "mug", "price": 800})
    assert till.syncs()
    until(held)
    till.process.terminate()
    expect(till.process.wait(60) == 0, "the signal killed the till")
    expect(eventually(lambda: not held(), 60), "the till keeps mugs off sale")
