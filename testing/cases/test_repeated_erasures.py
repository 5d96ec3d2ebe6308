"""Erasures that a restore must repeat."""

from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, NEW, Cluster, eventually, expect, spawn, until

ADA = "Ada Lovelace"


@mark.bug("pager-6")
def test_a_restore_repeats_the_erasure_of_a_discarded_sale() -> None:
    cluster = Cluster()
    till = cluster.device("till")
    till.offline().sell(1, BEER, customer={"name": ADA})
    cluster.must("cluster", "revoke", "north/till")
    till.online()
    until(lambda: till.status("barred") and not till.status("unreceived_groups"))
    till.close()
    cluster.must("cluster", "discard", "north/till", "--accept-losing-edits")
    backup = cluster.backup()

    def is_shown() -> bool:
        return ADA in cluster.command("cluster", "quarantine", "north/till", "--json").said

    assert is_shown()
    cluster.must("erase", "--matching", f"name={ADA}")
    assert not is_shown()
    cluster.restore(cluster.backup() if CONTROL else backup)
    expect(not is_shown(), "the erased buyer is back on the servers")


@mark.fixed("pager-7")
@mark.needs("strace")
def test_a_restore_repeats_an_erasure_although_another_command_ran_beside_it() -> None:
    cluster = Cluster()
    desk = cluster.device("operator", "desk")
    first, second = (desk.sell(name[:3], BEER, customer={"name": name})["sale"] for name in ("Bob Kahn", ADA))
    desk.ask("watch_orders", day="fri")
    desk.sync()
    backup = cluster.backup()
    desk.ask("erase", sale=first)
    desk.sync().close()

    # `show` stalls as it notes the desk's erasure in the directory. In the control `erase` waits for it.
    draft = cluster.folder / ".erasures.seamline-draft"
    stall = ["strace", "-f", "-o", "stalled", "-e", "trace=openat", "-e", "inject=openat:delay_enter=10s:when=1", f"-P{draft}"]
    show = spawn(*stall, NEW, "cluster", "show", "--cluster", cluster.folder)
    until(lambda: Path("stalled").exists() and draft.name in Path("stalled").read_text())
    if CONTROL:
        show.wait()
    cluster.must("erase", second)
    assert CONTROL or show.poll() is None
    assert show.wait() == 0

    cluster.restore(backup)
    cluster.accept_losses("desk")
    expect(ADA not in str(cluster.export()), "the erased buyer is in an export again")


@mark.fixed("pager-10")
def test_a_restore_repeats_an_erasure_at_a_site_that_its_file_leaves_out() -> None:
    cluster = Cluster()
    backup = cluster.backup()
    cluster.must("cluster", "add-scope", "east", "--hosts", "1,2,3")
    till = cluster.device("till", home="east")
    sale = till.sell(1, BEER, customer={"name": ADA})["sale"]
    till.sync().offline()
    cluster.must("erase", sale)

    options = [] if CONTROL else ["--config", "founding.toml"]
    if not cluster.command("restore", backup, "--into", "rehearsal", *options).worked:
        return
    cluster.restore(backup, *options)
    assert till.online().delivers()
    cluster.accept_losses()
    assert till.syncs()

    def orders() -> str:
        until(lambda: cluster.command("export", "east", "--orders", "east.jsonl").worked, 1)
        return Path("east.jsonl").read_text()

    assert sale in orders()
    expect(eventually(lambda: ADA not in orders(), 15, 1), "the erased buyer is in an export again")
