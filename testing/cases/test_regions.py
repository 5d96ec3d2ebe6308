"""All the servers of one region are down, or lost."""

from pathlib import Path

from pytest import mark, skip

from cases.rig import BEER, CONTROL, Cluster, Device, eventually, expect, result, seat, until

SURVIVORS = range(4, 10)
GIVE_UP = ("cluster", "give-up-region", "a", "--accept-selling-twice")


def three_regions() -> tuple[Cluster, Device]:
    cluster = Cluster(is_proxied=True, tour=[1, 4, 7], south=[4, 5, 6], west=[7, 8, 9], regions="aaabbbccc")
    office = cluster.device("operator")
    office.create("arena", ["14C", "14D"])
    office.close()
    cluster.must("cluster", "revoke", "north/operator")
    return cluster, cluster.device("till")


def test_a_till_gets_receipts_while_its_region_is_down_and_its_sales_outlive_it():
    cluster, till = three_regions()
    sales = [till.sell(1, seat("14C"))]
    cluster.kill(1, 2, 3)
    sales += [till.sell(id, BEER) for id in range(2, 12)]
    expect(eventually(lambda: till.has_receipt(sales[-1]["group"]), 60), "the till gets no receipt")
    till.kill()
    cluster.start(1, 2, 3)
    cluster.wait_until_well()
    expect(cluster.confirmed() == {sale["sale"] for sale in sales}, "a received sale is lost")


def lose_a_sale(cluster: Cluster, till: Device) -> str:
    """Seat 14C is granted, sold and received in the last moments of north's region."""
    cluster.network.split({1, 2, 3, till.name}, {4, 5, 6, 7, 8, 9})
    sale = till.sell(1, seat("14C"))["sale"]
    till.sync().offline()
    cluster.kill(1, 2, 3)
    cluster.network.split()
    until(lambda: "tour" in cluster.leaders(*SURVIVORS))
    return str(sale)


def test_a_lost_region_is_given_up_once_its_tills_have_called_and_no_seat_sells_twice():
    cluster, till = three_regions()
    expect("is running" in cluster.command(*GIVE_UP).said, "a region that runs is given up")
    expect("no server is in" in cluster.command("cluster", "give-up-region", "x").said, "a mistyped region is not refused")
    south = cluster.device("till", "south", "south")
    sale = lose_a_sale(cluster, till)
    worked, said = cluster.command("cluster", "give-up-region", "a")
    expect(not worked and "--accept-selling-twice" in said, "a region is given up without the flag")
    south.sell(1, BEER)
    expect(south.syncs(30), "another site waits too")
    till.online()
    expect("has not called" not in cluster.must(*GIVE_UP), "the till is never heard")
    till.kill()
    other = cluster.device("till", "other")
    expect(sale in cluster.confirmed(), "a received sale is lost")
    expect(result(other.offer(2, seat("14C"))) != "confirmed", "a seat is sold twice")
    expect(result(other.offer(3, seat("14D"))) == "confirmed", "the site sells nothing")


def test_a_till_that_calls_after_its_region_was_given_up_brings_its_sale_and_stops_nobody():
    cluster, till = three_regions()
    sale = lose_a_sale(cluster, till)
    expect("north/till" in cluster.must("cluster", "give-up-region", "a", "--accept-selling-twice"), "the absent till is not named")
    other = cluster.device("till", "other")
    expect(result(other.offer(2, seat("14D"))) == "confirmed", "the site sells nothing")
    expect(till.online().syncs(90) and sale in cluster.confirmed(), "the till's sale is lost")
    expect(not cluster.recovery().get("history"), "the till has stopped the cluster")
    expect(result(other.offer(3, seat("14C"))) != "confirmed", "a seat is sold again after its sale has come")


@mark.fixed("give-up-interrupted")
def test_giving_a_region_up_can_be_run_again_after_an_interruption() -> None:
    cluster, till = three_regions()
    south = cluster.device("till", "south", "south")
    lose_a_sale(cluster, till)
    till.online()
    if not CONTROL:
        # A slow link leaves time between the command's steps.
        cluster.network.delay_s["command"] = 0.5
        command = cluster.begin(*GIVE_UP, *cluster.network.proxy("command"))
        until(lambda: south.is_withheld() or command.poll() is not None, 0.02)
        command.kill()
        if cluster.recovery()["history"] != "lost":
            skip("the command was not caught midway")
    expect(eventually(lambda: cluster.command(*GIVE_UP).worked, 60, 5), "the command cannot be run again")
    south.sell(1, BEER)
    expect(south.syncs(30) and not cluster.recovery().get("history"), "every site stays stopped")


@mark.fixed("give-up-unlisted")
@mark.parametrize("how", ["revoked", "new"])
def test_no_seat_sells_twice_without_the_flag_whichever_till_sold_it(how: str) -> None:
    cluster, till = three_regions()
    if how == "new" and not CONTROL:
        till.close()
        cluster.must("cluster", "revoke", "north/till")
        token = cluster.token("late", "till")
        cluster.network.split({1, 2, 3, "late"}, SURVIVORS)
        till = Device("late", cluster.network.proxy("late")).open("--token", token)
        assert till.syncs()
    lose_a_sale(cluster, till)
    if how == "revoked" and not CONTROL:
        cluster.must("cluster", "revoke", "north/till")
    worked, said = cluster.command("cluster", "give-up-region", "a")
    expect(not worked and "nothing was changed" in said, "a region is given up without the flag")
    south = cluster.device("till", "south", "south")
    south.sell(1, BEER)
    expect(south.syncs(30), "another site waits")


@mark.fixed("short-backup")
def test_a_backup_that_may_lack_edits_replaces_no_whole_one() -> None:
    cluster, _ = three_regions()
    cluster.must("backup", "fri.backup")
    whole = Path("fri.backup").read_bytes()
    cluster.kill(1, 2, 3)
    until(lambda: cluster.command("backup", "short.backup", "--accept-missing-edits").worked, 1)
    cluster.command("backup", "fri.backup", *([] if CONTROL else ["--accept-missing-edits"]))
    expect(Path("fri.backup").read_bytes() == whole, "the whole backup is replaced")


def test_a_backup_needs_no_flag_while_one_region_is_down_and_says_that_it_is_short() -> None:
    cluster, till = three_regions()
    cluster.must("backup", "fri.backup")
    whole, date = Path("fri.backup").read_bytes(), until(lambda: cluster.status(4)["backed_up_unix_s"])
    cluster.kill(1, 2, 3)
    sale = till.sell(1, BEER)
    until(lambda: till.has_receipt(sale["group"]))
    said = [cluster.must("backup", "short.backup", *flags) for flags in ([], [], ["--verify"])]
    worked, refusal = cluster.command("backup", "fri.backup")
    expect(not worked and "short" in refusal and Path("fri.backup").read_bytes() == whole, refusal)
    expect(cluster.status(4)["backed_up_unix_s"] == date, "a short backup quiets the alert")
    cluster.kill(9)
    worked, refusal = cluster.command("backup", "shorter.backup")
    expect(not worked and "--accept-missing-edits" in refusal, "more than a region is silent, and no flag is needed")
    till.kill()
    said.append(cluster.restore("short.backup"))
    expect(all("SHORT" in it and "region a" in it for it in said), said)
    cluster.recovery("--accept-losing-edits")
    expect(eventually(lambda: cluster.confirmed() == {sale["sale"]}, 60, 1), "a parked sale is not in the backup")


@mark.bug("give-up-straddling")
def test_a_till_that_calls_is_heard_although_one_host_of_its_site_is_outside_the_lost_region() -> None:
    cluster = Cluster(is_proxied=True, tour=[1, 4, 7], north=[1, 2, 3 if CONTROL else 4], east=[1, 2, 3], south=[4, 5, 6], west=[7, 8, 9],
                      regions="aaabbbccc")
    till = cluster.device("operator", "till")
    till.create("arena", ["14C"])
    cluster.network.split({1, 2, 3, "till"}, SURVIVORS)
    till.sell(1, seat("14C"))
    assert till.syncs()
    cluster.kill(1, 2, 3)
    cluster.network.split()
    until(lambda: "tour" in cluster.leaders(*SURVIVORS))
    expect("has not called" not in cluster.must(*GIVE_UP), "a till that calls is said to be absent")
