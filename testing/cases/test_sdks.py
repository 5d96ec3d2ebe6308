"""The SDKs' own bugs. The Kotlin apps are in sdk/kotlin/src/test/kotlin/seamline/Cases.kt."""

import json

from pytest import fixture, mark

from cases.rig import CLONE, CONTROL, ENTRY, Cluster, eventually, expect, result, run

pytestmark = mark.sdk
KOTLIN = "sdk/kotlin/target/test-classes/seamline/CasesKt.class"
TYPESCRIPT = "sdk/typescript/dist/src/index.js"


@fixture
def kotlin():
    """Runs an app, and returns what it printed."""
    echo = ["exec:exec", "-Dexec.executable=echo", "-Dexec.args=%classpath", "-Dexec.classpathScope=test"]
    said = run("mvn", "--batch-mode", "--file", CLONE / "sdk/kotlin", *echo).must()
    [classpath] = [text for text in said.splitlines() if "test-classes" in text]

    def run_app(cluster, app, role="operator"):
        said = run("java", "-cp", classpath, "seamline.CasesKt", app, cluster.token("app", role), CONTROL).must()
        return json.loads(said.splitlines()[0])

    return run_app


def typescript(cluster, role, body):
    """Runs an app that has a `device`, and returns what it printed."""
    app = f"""
        import {{ Device, Gate, Till }} from "{(CLONE / TYPESCRIPT).as_uri()}";
        const device = await Device.open("app", {{ token: "{cluster.token("app", role)}" }});
        {body}
        await device.close();
    """
    return run("node", "--input-type=module", "--eval", app).must()


@mark.fixed("clients-4", race=True)
@mark.needs(KOTLIN)
def test_kotlin_settle_under_a_timeout_loses_no_answer(kotlin):
    told, confirmed = kotlin(Cluster(), "settleImpatiently")
    assert confirmed
    expect(told == confirmed, f"{confirmed} pending sales were confirmed, and `settle` returned {told}")


@mark.fixed("clients-8", race=True)
@mark.needs(KOTLIN)
def test_kotlin_forget_day_that_is_cancelled_does_all_or_nothing(kotlin):
    takings = kotlin(Cluster(), "cancelForgetDay")
    expect(takings == 0, f"the takings are {takings}: neither 8000 nor 0")


@mark.fixed("clients-9")
@mark.needs(KOTLIN)
def test_kotlin_sells_nothing_for_an_empty_list_of_seats(kotlin):
    cluster = Cluster()
    office = cluster.office(arena=["1A", "1B"])
    if CONTROL:
        office.offer(1, {"item": "arena", "seats": [], "price": 4500})
    else:
        kotlin(cluster, "sellNoSeats", "till")
    expect(not eventually(lambda: office.sync().ask("takings", day="fri", site="north")["total"], 10), "a seat that nobody chose is sold")


@mark.fixed("clients-2", race=True)
@mark.needs(KOTLIN)
def test_kotlin_open_that_is_cancelled_leaves_the_device_free(kotlin):
    expect(kotlin(Cluster(), "reopensAfterCancels"), "the device cannot be opened for 20 s, with garbage collected")


@mark.fixed("clients-7")
@mark.needs(TYPESCRIPT)
def test_typescript_set_item_changes_the_item_that_it_names():
    cluster = Cluster()
    office = cluster.office(adult=100, child=100)
    office.ask("set_item", item="adult", title="Weekend pass", price=12_000, admits=True, days=["fri", "sat"])
    office.sync()
    typescript(cluster, "operator", f"""
        const till = new Till(device);
        await till.catalog();
        await device.sync();
        const adult = (await till.catalog()).find((listing) => listing.item === "adult");
        const alike = {"{ days: adult.days }" if CONTROL else "adult"};
        await till.setItem("north", "child", {{ ...alike, price: 1000, admits: true }}).catch(console.log);
        await device.sync();
    """)

    def has_changed():
        return [it for it in office.sync().ask("catalog")["items"] if it["item"] == "adult" and it["price"] != 12_000]

    expect(not eventually(has_changed, 10), "setting `child` changed the price of `adult`")


@mark.fixed("counter-5")
@mark.needs(TYPESCRIPT)
def test_typescript_gate_looks_up_a_ticket_that_was_upgraded_to_its_day():
    cluster = Cluster()
    desk = cluster.device("supervisor")
    sale = desk.sell(1, ENTRY | {"days": ["sat" if CONTROL else "fri"]})["sale"]
    assert result(desk.sync().ask("upgrade", sale=sale, to=ENTRY | {"days": ["sat"]})) == "confirmed"
    desk.sync()
    said = typescript(cluster, "gate", f"""
        const gate = await Gate.open(device, "sat");
        await device.request({{ op: "sync", every_host: true }});
        try {{ await gate.ticket("{sale}"); }} catch (error) {{ console.log(String(error)); }}
    """)
    expect("Error" not in said, said)
