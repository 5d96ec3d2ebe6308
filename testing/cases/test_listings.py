"""What an item's listing, and the importer that writes it, hold up."""

from pytest import mark

from cases.rig import CONTROL, NEW, OLD, Cluster, expect, line, result, until


@mark.fixed("census-2", race=True)
def test_a_revoked_importer_keeps_no_later_import_out():
    cluster, catalog = Cluster(), "scope,item,stock,price\nnorth,shirt,5,45.00\n"
    cluster.load(catalog).must()
    if not CONTROL:
        cluster.must("cluster", "revoke", "tour/importer")
    expect(cluster.load(catalog.replace("shirt", "cap")).worked, "the importer is still refused")


@mark.fixed("census-3")
def test_a_till_that_is_upgraded_offline_sells_what_it_holds():
    cluster = Cluster.for_old_apps()
    cluster.load("scope,item,stock\nnorth,cap,200\n").must()
    till = cluster.device("till", binary=OLD)
    till.hold("cap", count=20)
    till.sync().offline().sell(1, line("cap"))
    till.close().binary = NEW
    if CONTROL:
        till.open().sync().close()
    cluster.kill()
    answer = till.open().offer(2, line("cap", admits=False), wait_ms=1000)
    expect(result(answer) == "confirmed", str(answer))


@mark.fixed("census-5")
def test_an_unlimited_item_gets_a_new_price_while_its_seam_is_paused():
    # The root has other voters, since each import enrols a device there.
    cluster, catalog = Cluster(tour=[4, 5, 6]), "scope,item,stock,price\nnorth,ale,unlimited,{}\n"
    cluster.load(catalog.format("4.00")).must()
    if not CONTROL:  # The seam pauses as in K64.
        cluster.kill(2, 3)
        cluster.start(2)
        until(lambda: cluster.serves(1, 2) and "north" not in cluster.leaders(1, 2))
    ran = cluster.load(catalog.format("5.00"))
    expect(ran.worked, ran.said)
