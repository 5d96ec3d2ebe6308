"""A device whose disk is too small, or hangs."""

import subprocess
import time

from pytest import mark

from cases.rig import CONTROL, ENTRY, Cluster, eventually, expect, line, result
from cases.rig.disks import noise, small_disk
from cases.rig.processes import spawn


@mark.fixed("handheld-6-overfull")
@mark.needs("namespaces")
def test_a_device_that_watched_more_than_its_disk_holds_can_unwatch_that():
    cluster = Cluster()
    office = cluster.office(shirt=500)
    for job in range(125):
        office.ask("commit", edits=[{"set": f"photo/{job}/{number}", "value": noise(5000)} for number in range(80)])
    office.sync()
    van = cluster.device("member", disk=small_disk(400 if CONTROL else 40))
    van.hold("shirt", count=100)
    van.send("watch", prefix="photo/")
    assert CONTROL or eventually(lambda: "full" in str(van.status("last_error")), 60)
    time.sleep(8)
    van.kill()
    van.open()
    expect(eventually(lambda: "error" not in van.attempt("unwatch", prefix="photo/"), 20), "`unwatch` fails")
    expect(eventually(lambda: result(van.offer(1, line("shirt"))) == "confirmed", 20), "the device sells nothing")
    expect(van.syncs(), "the device does not sync")
    van.send("watch", prefix="photo/2")
    expect(van.syncs(60) and len(van.keys("photo/2/")) == 80, "a tenth of the rows does not fit either")


@mark.fixed("K67")
@mark.needs("strace")
def test_every_request_is_answered_while_the_disk_hangs():
    cluster = Cluster()
    till = cluster.device("member")
    till.ask("watch", prefix="job/")
    reserved = till.ask("reserve", sale="north/fri/main/1", lines=[ENTRY])["sale"]
    hang = ["-e", f"inject=fdatasync:delay_enter={1 if CONTROL else '300s'}"]
    tracer = spawn("strace", "-f", "-o", "/dev/null", *hang, "-p", till.process.pid, stderr=subprocess.PIPE)
    assert b"attached" in tracer.stderr.readline()
    asked = [till.send("confirm", sale=reserved), till.send("commit", edits=[{"set": "job/1", "value": "x"}])]
    asked += [till.send("read", prefixes=[{"prefix": "job/"}])]
    answers = [till.answer(asked[0], 60)] + [till.answer(request, 30) for request in asked[1:]]
    tracer.kill()
    codes = [answer.get("error", {}).get("code") for answer in answers]
    expect(codes == ([None] * 3 if CONTROL else ["unavailable", "failed", "failed"]), str(answers))
    expect(eventually(lambda: till.order(reserved).get("state") == "confirmed", 20), "the sale that was in doubt is lost")
