"""All the servers of one region are down, or lost."""

from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, Cluster, Device, eventually, expect, line, result, seat, sync, until

SURVIVORS = range(4, 10)
GIVE_UP = ("cluster", "give-up-region", "a")
FLAG = "--accept-selling-twice"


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
    worked, said = cluster.command(*GIVE_UP)
    expect(not worked and "north/till" in said and FLAG in said, "the absent till is not waited for")
    south.sell(1, BEER)
    expect(south.syncs(30), "another site waits too")
    other = cluster.device("till", "other")
    expect(result(other.offer(2, seat("14C"))) != "confirmed", "a seat is sold twice")
    expect(till.online().syncs(90), "the wait does not end by itself")
    till.kill()
    expect("has not called" not in cluster.must(*GIVE_UP), "the till is never heard")
    expect(sale in cluster.confirmed(), "a received sale is lost")
    expect("Released 1 units" in cluster.must("release-frozen", FLAG), "the unsold seat alone is not released")
    expect(result(other.offer(3, seat("14C"))) != "confirmed", "a seat is sold twice")
    expect(eventually(lambda: result(other.offer(4, seat("14D"))) == "confirmed", 60), "the site sells nothing")


def test_a_till_that_calls_after_its_region_was_given_up_brings_its_sale_and_stops_nobody():
    cluster, till = three_regions()
    sale = lose_a_sale(cluster, till)
    expect("north/till" in cluster.must(*GIVE_UP, FLAG), "the absent till is not named")
    other = cluster.device("till", "other")
    expect(result(other.offer(2, seat("14C"))) != "confirmed", "a seat is sold again before its sale has come")
    expect(till.online().syncs(90) and sale in cluster.confirmed(), "the till's sale is lost")
    expect(not cluster.recovery().get("history"), "the till has stopped the cluster")
    cluster.must("release-frozen", FLAG)
    expect(result(other.offer(3, seat("14C"))) != "confirmed", "a seat is sold again after its sale has come")
    expect(eventually(lambda: result(other.offer(4, seat("14D"))) == "confirmed", 60), "the site sells nothing")


def test_only_the_stock_that_a_lost_region_had_is_frozen_and_its_gateway_is_heard() -> None:
    cluster = Cluster(is_proxied=True, tour=[1, 4, 7], depot=[1, 2, 3], south=[4, 5, 6], west=[7, 8, 9], east=[10, 11, 12],
                      regions="aaabbbcccddd")
    office, south = cluster.device("operator", "office", "south"), cluster.device("till", "south", "south")
    office.create("parking", 808, "tour")
    office.create("lawn", 10, "south")
    parking = line("parking", scope="tour")
    till, gateway = cluster.device("till"), cluster.gateway()
    cluster.network.split({1, 2, 3, till.name}, range(4, 13))
    sales = {till.sell(1, parking)["sale"], gateway.sell(1, parking)["sale"]}
    till.sync()
    cluster.kill(1, 2, 3)
    cluster.network.split()
    sales.add(till.sell(2, BEER)["sale"])
    until(lambda: "tour" in cluster.leaders(*range(4, 13)))
    until(lambda: cluster.command(*GIVE_UP).worked)
    expect(cluster.confirmed() == sales, "a received sale is lost")

    def frozen(scope: str, item: str) -> int:
        return int(office.ask("stock", scope=scope, item=item)["items"][0]["frozen"])

    # Each of the four sites was dealt 100, and the stock scope kept the rest.
    expect(eventually(lambda: frozen("tour", "parking") == 408 + 100 - 2, 60), "more or less is frozen than the region had")
    expect(frozen("south", "lawn") == 0 and result(south.offer(1, parking)) == "confirmed", "another site's stock is frozen")
    expect("Released 506 units" in cluster.must("release-frozen", FLAG), "what is frozen is not released")
    expect(result(till.offer(3, parking)) == "confirmed", "the site sells nothing")
    expect(not cluster.alarm_names("DoubleSpend"), "a false alarm is raised")


def resell_in_the_last_moments() -> tuple[Cluster, Device, Device]:
    """A desk refunds seat 14C, and a till sells it again, as north's region is lost. Both are left offline."""
    cluster, till = three_regions()
    desk = cluster.device("supervisor", "desk")
    first = till.sell(1, seat("14C"))["sale"]
    sync(till, desk)
    cluster.backup()  # It waits until the far hosts have the sale.
    cluster.network.split({1, 2, 3, till.name, desk.name}, SURVIVORS)
    desk.ask("refund", sale=first)
    assert desk.syncs()
    until(lambda: result(till.offer(2, seat("14C"))) == "confirmed")
    assert till.syncs()
    till.offline()
    desk.offline()
    cluster.kill(1, 2, 3)
    cluster.network.split()
    until(lambda: "tour" in cluster.leaders(*SURVIVORS))
    return cluster, till, desk


def double_spends(cluster: Cluster) -> int:
    return sum(cluster.status(number)["counters"]["double_spends"] for number in SURVIVORS)


@mark.fixed("give-up-resale")
@mark.parametrize("refund_comes", [True, False])
def test_a_resale_that_is_merged_at_the_flag_counts_as_a_double_spend_only_if_its_refund_stays_away(refund_comes: bool) -> None:
    cluster, till, desk = resell_in_the_last_moments()
    assert "Its scopes serve" in cluster.command(*GIVE_UP).said
    till.online()
    if CONTROL and refund_comes:
        desk.online()
        until(lambda: cluster.command(*GIVE_UP).worked)
    else:
        until(lambda: "north/till" not in cluster.command(*GIVE_UP).said)
        cluster.must(*GIVE_UP, FLAG)
        assert cluster.alarm_names("double_spend")
    if refund_comes:
        assert desk.online().syncs()
        expect(not eventually(lambda: double_spends(cluster), 40), "the seat has one buyer, and servers count a double spend")
        assert all(alarm["kind"] != "double_spend" for alarm in cluster.alarms())
    else:
        expect(eventually(lambda: double_spends(cluster), 90), "a seat has two tickets, and no server counts that")


@mark.fixed("give-up-unmergeable")
def test_a_roll_call_that_lacks_a_server_ends_only_with_the_second_flag() -> None:
    cluster, till = three_regions()
    sale = lose_a_sale(cluster, till)
    assert "Its scopes serve" in cluster.command(*GIVE_UP).said
    cluster.kill(9)
    first = cluster.begin(*GIVE_UP, FLAG)
    expect(not eventually(lambda: first.poll() is not None, 30), "the roll call ends, although a server may hold some of its causes")
    first.kill()
    expect(cluster.command(*GIVE_UP, FLAG, "--accept-losing-edits").worked, "nothing ends the roll call")
    expect(eventually(lambda: "recovering" not in {alarm["kind"] for alarm in cluster.alarms()}, 30, 1), "the roll call goes on")
    cluster.start(9)  # A cut counts as lost only while every member serves.
    other = cluster.device("till", "other")
    expect(result(other.offer(2, seat("14C"))) != "confirmed", "a seat is sold again before its sale has come")
    expect(till.online().syncs(90), "the till is still shown nothing")
    expect(sale in cluster.confirmed(), "the till's sale is lost")
    expect("Released 1 units" in cluster.must("release-frozen", FLAG), "the unsold seat alone is not released")
    expect(result(other.offer(3, seat("14C"))) != "confirmed", "a seat is sold again after its sale has come")


@mark.fixed("give-up-interrupted")
def test_a_region_is_given_up_although_the_command_is_interrupted() -> None:
    cluster, till = three_regions()
    south = cluster.device("till", "south", "south")
    sale = lose_a_sale(cluster, till)
    placement, command = cluster.status(4)["placement"], cluster.begin(*GIVE_UP)
    until(lambda: cluster.status(4)["placement"] > placement, 0.02)
    if not CONTROL:
        command.kill()
    expect(till.online().syncs(90), "the servers do not go on without the command")
    expect(cluster.command(*GIVE_UP).worked and sale in cluster.confirmed(), "the command cannot be run again")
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
    assert "Its scopes serve" in cluster.command(*GIVE_UP).said
    expect(result(cluster.device("till", "other").offer(2, seat("14C"))) != "confirmed", "a seat is sold twice")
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


@mark.fixed("give-up-straddling")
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
    expect(eventually(lambda: cluster.command(*GIVE_UP).worked, 90), "a till that calls is said to be absent")


@mark.fixed("give-up-release")
def test_release_frozen_waits_for_a_lost_regions_tills_and_speaks_of_no_restore() -> None:
    cluster, till = three_regions()
    lose_a_sale(cluster, till)
    assert "nothing can be released" in cluster.command(*GIVE_UP).said
    for flags in [] if CONTROL else [[], [FLAG]]:
        worked, said = cluster.command("release-frozen", *flags)
        expect(not worked and "give-up-region a" in said, f"while a till is waited for: {said}")
    assert till.online().syncs(90)
    cluster.must(*GIVE_UP)
    said = cluster.command("release-frozen").said + cluster.must("release-frozen", FLAG)
    expect("last moments" in said and "Released 1 units" in said and "backup" not in said, said)


@mark.fixed("give-up-vouch")
def test_a_cut_that_was_lost_with_its_region_refuses_no_vouch() -> None:
    cluster, till = three_regions()
    lose_a_sale(cluster, till)
    if CONTROL:
        cluster.must(*GIVE_UP, FLAG)
    else:
        till.online()
        until(lambda: cluster.command(*GIVE_UP).worked)
    cluster.wait_until_well(*SURVIVORS)
    cluster.kill(8, 9)
    cluster.start(8)
    until(lambda: cluster.serves(8))
    expect(eventually(lambda: cluster.command("cluster", "vouch", "8", FLAG).worked, 30, 1), "a true vouch is refused")
