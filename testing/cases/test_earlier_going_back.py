"""What an earlier release's `restore --go-back` stored means what it meant, also to a device that slept through it."""

import shutil

from pytest import mark

from cases.rig import BEER, NEW, V35, Cluster, eventually, expect, until


@mark.parametrize("app", [V35, NEW], ids=["old-app", "updated-app"])
@mark.parametrize("is_restored_again", [False, True], ids=["upgraded", "restored-again"])
def test_a_till_that_slept_through_going_back_delivers_only_its_outbox(app, is_restored_again):
    cluster = Cluster(binary=V35)
    till = cluster.device("till")
    kept = {till.sell("early", BEER)["sale"]}
    till.sync()
    backup = cluster.backup()
    till.sell("undone", BEER)
    kept.add(till.sync().offline().sell("unsent", BEER)["sale"])
    till.close().binary = app
    cluster.go_back(backup)
    cluster.upgrade()
    awake = cluster.device("till", "awake")
    backup = cluster.backup()
    kept.add(awake.sell("later", BEER)["sale"])
    awake.sync()
    if is_restored_again:
        cluster.restore(backup)
    till.open()
    if is_restored_again and app == V35:
        until(till.is_told_to_update)
        till.update()
    expect(till.syncs(), f"the till does not sync: {till.status('last_error')}")
    expect(eventually(lambda: cluster.confirmed() == kept, 30, 1), f"the books have {cluster.confirmed()}")
    expect(eventually(lambda: not cluster.alarms(), 30, 1), f"the alarms are {cluster.alarms()}")


def test_an_old_copy_of_a_till_drops_no_sale_that_the_original_gave_up():
    """Each of the copy's two runs has more groups than are uploaded or looked up at a time."""
    cluster = Cluster.at_format_35()
    till, backup = cluster.device("till"), cluster.backup()
    cluster.kill()
    for first in (0, 1500):
        till.close().open().sell_beers(range(first, first + 1500))
    shutil.copytree(till.folder, "copy")
    cluster.restart()
    till.sync().offline().sell("last", BEER)
    cluster.go_back(backup)
    till.online().sync()
    assert len(cluster.confirmed()) == 1
    shutil.rmtree(till.close().folder)
    shutil.copytree("copy", till.folder)
    till.open().sync()
    expect(len(cluster.confirmed()) == 3001, "the copy has dropped sales that no server had")
