"""Damage to the tables' files is never a wrong answer."""

import shutil
import time
from pathlib import Path

from cases.rig import CONTROL, Cluster, Device, expect
from pytest import mark


def rot(device: Device, text: bytes) -> int:
    """Flips one bit in each copy of a text in the tables' files, in place. Returns how many there were."""
    copies = 0
    for path in device.folder.glob("device.tables*"):
        content, start = path.read_bytes(), 0
        with path.open("r+b") as file:
            while (start := content.find(text, start) + 1) > 0:
                copies += 1
                file.seek(start - 1)
                file.write(bytes([text[0] ^ (not CONTROL)]))
    return copies


@mark.fixed("native-4")
def test_a_flipped_bit_in_the_tables_log_is_no_wrong_answer() -> None:
    van = Cluster().device("member")
    van.ask("watch", prefix="bill/")
    van.ask("declare_table", name="bills", prefix="bill/", columns={"due": "text"})
    assert van.ask("sql", sql="SELECT count(*) FROM bills")["rows"] == [[0]]
    time.sleep(6)  # The log is emptied once after an open.
    van.ask("commit", edits=[{"set": "bill/1", "json": {"due": "4500 pence"}}])
    time.sleep(4)  # The row is filed a second later, with no query.
    assert rot(van, b"4500 pence")

    answers = [van.attempt("sql", sql="SELECT due FROM bills")]
    answers.append(van.close().open().attempt("sql", sql="SELECT due FROM bills"))
    assert van.ask("read", keys=[{"key": "bill/1"}])["rows"][0]["json"] == {"due": "4500 pence"}
    wrong = [answer["rows"] for answer in answers if answer.get("rows", [["4500 pence"]]) != [["4500 pence"]]]
    expect(not wrong, f"the row says 4500 pence, and SQL says {wrong} before and after a restart")


@mark.fixed("native-5")
def test_tables_from_a_backup_of_a_working_device_give_no_wrong_answer() -> None:
    """The backup takes the tables' file first, and the rest ten seconds later. The control takes all at the end."""
    cluster = Cluster()
    office, board = cluster.device("member", "office"), cluster.device("member", "board")
    office.ask("commit", edits=[{"set": f"job/{number:03}", "json": {"state": "open", "text": "x" * 200}} for number in range(500)])
    office.ask("commit", edits=[{"set": "news/1", "value": "x"}])
    office.sync()
    for name, prefix in [("jobs", "job/"), ("news", "news/")]:
        board.ask("watch", prefix=prefix)
        board.ask("declare_table", name=name, prefix=prefix, columns={"state": "text", "text": "text"})
    assert board.sync().ask("sql", sql="SELECT count(*) FROM jobs")["rows"] == [[500]]
    time.sleep(6)  # The log is emptied into the file.

    first = (board.folder / "device.tables").read_bytes()
    office.ask("commit", edits=[{"set": "job/007", "json": {"state": "done", "text": "x" * 200}}])
    time.sleep(7)  # That is filed, and the log is emptied again.
    office.put("news/2")
    time.sleep(3)
    backup = Path(shutil.copytree(board.folder, "backup"))
    if not CONTROL:
        (backup / "device.tables").write_bytes(first)

    board.kill()
    shutil.copytree(backup, board.folder, dirs_exist_ok=True)
    [row] = board.open().sync().ask("read", keys=[{"key": "job/007"}])["rows"]
    assert row["json"]["state"] == "done"
    answer = board.attempt("sql", sql="SELECT state FROM jobs WHERE key = 'job/007'")
    expect(answer.get("rows", [["done"]]) == [["done"]], f"the job is done, and SQL says {answer}")
