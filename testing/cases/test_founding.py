"""Who founds a cluster, and who does not."""

import shutil
import subprocess
from pathlib import Path

from cases.rig import CONTROL, NEW, Cluster, eventually, expect, run, seat, until
from cases.rig.processes import adopt
from pytest import mark


@mark.bug("oncall-3")
def test_a_site_that_gets_its_restored_files_after_the_first_look_at_the_recovery_elects_a_leader():
    cluster = Cluster(south=[4, 5, 6])
    # Any revocation or change of a role gives the restored cluster a second placement from its start.
    cluster.device("till", "lost").close()
    cluster.must("cluster", "revoke", "north/lost")
    backup = cluster.backup()
    cluster.kill()
    cluster.must("restore", backup, "--into", "new")
    cluster.folder = Path("new").resolve()
    for number in (1, 2, 3):
        cluster.add(number, disk=cluster.folder)
    until(lambda: "tour" in cluster.leaders(1, 2, 3))
    if not CONTROL:
        cluster.recovery()
    for number in (4, 5, 6):
        cluster.add(number, disk=cluster.folder)
    until(cluster.serves)

    has_leader = eventually(lambda: "south" in cluster.leaders(), 60)
    expect(has_leader, "every server serves on its restored data, and south's seam has no leader")


@mark.fixed("oncall-5")
def test_up_does_not_found_a_cluster_again_that_init_made():
    cluster = Cluster()
    cluster.kill()
    # Commands look in `.seamline` unless they are told otherwise, and deploy/compose.yml keeps its cluster there.
    cluster.folder = Path("directory" if CONTROL else ".seamline").resolve()
    run(NEW, "init", cluster.folder, "--config", "founding.toml").must()
    for number in cluster.servers:
        disk = Path(f"disk-{number}")
        disk.mkdir()
        shutil.move(cluster.folder / f"data-{number}", disk)
        cluster.add(number, disk=disk)
    cluster.wait_until_well()
    cluster.office(arena=["A1", "A2"]).close()
    till = cluster.device("till")
    till.sell(1, seat("A1"))
    till.hold("arena", seats=["A2"])
    till.sync()
    cluster.kill()

    up = adopt(subprocess.Popen([NEW, "up", "--supervised"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL))
    eventually(lambda: up.poll() is not None or till.status("server"), 30)
    eventually(lambda: up.poll() is not None or not till.held("arena"), 10)
    assert up.stdin
    up.stdin.close()
    up.wait(60)
    cluster.start()
    cluster.wait_until_well()
    expect(
        till.syncs(30) and till.held("arena") == 1, "a second cluster was founded with the same keys, and the till lost its rights to it"
    )
