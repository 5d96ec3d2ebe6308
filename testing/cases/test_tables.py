"""SQL tables on a full disk."""

from pytest import mark

from cases.rig import Cluster, expect
from cases.rig.disks import full, noise, small_disk

COUNT = "SELECT count(*) FROM notes"


@mark.needs("namespaces")
def test_tables_give_their_room_to_the_devices_edits_and_come_back() -> None:
    disk = small_disk(64)
    van = Cluster().device("member", disk=disk)
    van.ask("watch", prefix="note/")
    van.ask("declare_table", name="notes", prefix="note/", columns={"text": {"type": "text", "from": "$value"}})
    for block in range(50):
        van.ask("commit", edits=[{"set": f"note/{block}/{number}", "value": "x" * 2000} for number in range(50)])
    assert van.offline().ask("sql", sql=COUNT)["rows"] == [[2500]]
    with full(disk):
        for number in range(20):
            expect("group" in van.attempt("commit", edits=[{"set": f"note/more/{number}", "value": noise(20_000)}]), "an edit is refused")
        answer = van.attempt("sql", sql=COUNT)
        expect(answer.get("rows") == [[2520]] or "the disk is full" in answer["error"]["message"], str(answer))
    expect(van.ask("sql", sql=COUNT)["rows"] == [[2520]], "the tables lack rows")
