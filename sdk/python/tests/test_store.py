import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import DEADLINE, NO_NETWORK, hold, pass_on, token

from seamline import Device, Entry, Shape, Transaction, errors


def test_a_group_reaches_another_device_whole(device: Device, operator: Device, name: str) -> None:
    def check_in(tx: Transaction) -> str:
        tx.put("north", f"{name}/locker", "Ada")
        tx.add("north", f"{name}/taken", 2)
        tx.insert_member("north", f"{name}/vips", "Ada")
        return tx.dot

    operator.watch("north", name, every=0.05)
    with operator.live(Shape(scope="north", prefix=name)) as changes:
        assert changes.next(DEADLINE).reset
        with pytest.raises(TimeoutError):
            changes.next(0.01)
        commit = device.transact(check_in).received(DEADLINE)
        assert commit.value == commit.dot
        assert len(changes.next(DEADLINE).entries) == 3
    assert operator.read(lambda view: view.get("north", f"{name}/locker")) == b"Ada"
    assert operator.read(lambda view: view.count("north", f"{name}/taken")) == 2
    assert operator.read(lambda view: view.members("north", f"{name}/vips")) == ["Ada"]


def test_a_detached_read_can_be_replaced(device: Device, operator: Device, name: str) -> None:
    operator.transact(lambda tx: tx.put("north", name, "theirs"))
    pass_on(operator, device)
    with pytest.raises(errors.NotHeld):
        device.read(lambda view: view.get("north", name))
    [found] = device.fetch("north", keys=[name]).entries
    device.transact(lambda tx: tx.put_over(found, "ours"))
    device.sync(DEADLINE)
    [entry] = device.fetch("north", keys=[name]).entries
    assert (entry.value, entry.conflicts) == (b"ours", [])


@pytest.mark.parametrize("failure", [ValueError, KeyboardInterrupt])
def test_a_closure_that_raises_writes_nothing(device: Device, name: str, failure: type[BaseException]) -> None:
    def fail(tx: Transaction) -> None:
        tx.put("north", name, "half")
        raise failure

    hold(device, name)
    with pytest.raises(failure):
        device.transact(fail)
    device.rehearse(lambda tx: tx.put("north", name, "rehearsed"))
    assert device.read(lambda view: view.scan("north", name)) == []


@pytest.mark.parametrize("failure", [ValueError, SystemExit])
def test_a_closure_raises_only_once_all_that_it_saw_is_saved(device: Device, name: str, failure: type[BaseException]) -> None:
    """A read would wait for the disk by itself. The status does not."""

    def refuse(tx: Transaction) -> None:
        raise failure(tx.count("north", name))

    hold(device, name)
    for count in range(1, 50):
        device.received(DEADLINE)  # or the status would name the wait for a receipt
        device.commit(lambda tx: tx.add("north", name, 1))
        with pytest.raises(failure, match=str(count)):
            device.transact(refuse)
        assert device.status().waiting_for != "this device's disk"
        assert device.read(lambda view: view.count("north", name)) == count


def test_misusing_a_closure_is_an_error_and_not_a_hang(device: Device, name: str) -> None:
    with pytest.raises(errors.Misuse):
        device.transact(lambda _: device.status())
    with pytest.raises(errors.Misuse):
        device.read(lambda _: device.sync())
    kept = device.transact(lambda tx: tx).value
    with pytest.raises(errors.Misuse):
        kept.put("north", name, "late")
    with pytest.raises(errors.Misuse):
        device.transact(lambda _: kept.put("north", name, "in another's closure"))
    with ThreadPoolExecutor() as elsewhere, pytest.raises(errors.Misuse):
        device.transact(lambda tx: elsewhere.submit(tx.add, "north", name, 1).result())
    with pytest.raises(errors.InvalidArgument):
        device.watch("no such scope!", name)


def test_a_query_can_be_collected_while_the_device_is_locked(device: Device, name: str) -> None:
    queries = [device.live(Shape(scope="north", prefix=name)), device.index("north", name, lambda _: [])]
    device.read(lambda _: queries.clear())


def test_closing_a_live_query_ends_a_loop_over_it(device: Device, name: str) -> None:
    hold(device, name)
    changes, has_begun = device.live(Shape(scope="north", prefix=name)), threading.Event()
    with ThreadPoolExecutor() as threads:
        loop = threads.submit(lambda: len(list(map(lambda _: has_begun.set(), changes))))
        assert has_begun.wait(DEADLINE)
        changes.close()
        assert loop.result(DEADLINE) == 1


def test_threads_share_a_device(device: Device, name: str) -> None:
    hold(device, name)
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda _: device.transact(lambda tx: tx.add("north", name, 1)), range(200)))
    assert device.read(lambda view: view.count("north", name)) == 200


def test_offline_edits_are_saved_and_later_received(tmp_path: Path, name: str) -> None:
    def write(tx: Transaction) -> None:
        tx.put("north", name, "offline")
        tx.memo(name)

    Device(tmp_path, token=token()).close()
    with Device(tmp_path, proxy=NO_NETWORK) as device:
        commit = device.transact(write)
        with pytest.raises(TimeoutError):
            commit.received(0.05)
        with pytest.raises(TimeoutError):
            device.received(0.05)
        with pytest.raises(errors.Offline):
            device.fetch("north", keys=[name])
        assert device.status().unreceived_groups == 1
    with pytest.raises(errors.Stopped):
        device.status()
    with Device(tmp_path) as device:
        device.received(DEADLINE)
        assert device.status().unreceived_groups == 0
        assert device.read(lambda view: view.has_memo(name))


def test_an_index_follows_the_view(device: Device, operator: Device, name: str) -> None:
    def owners(locker: Entry) -> list[str]:
        return (locker.value or b"").decode().split()

    hold(device, name)
    with device.index("north", name, owners) as by_owner:
        device.commit(lambda tx: tx.put("north", f"{name}/1", "ada bob"))
        operator.transact(lambda tx: tx.put("north", f"{name}/2", "adam"))
        pass_on(operator, device)
        assert [entry.key for entry in by_owner.find("ada")] == [f"{name}/1"]
        assert len(by_owner.find_prefix("ada")) == 2

        device.commit(lambda tx: tx.put("north", f"{name}/3", b"\xff"))
        for _ in range(2):
            with pytest.raises(UnicodeDecodeError):
                by_owner.find("ada")
