"""One table of calls in every SDK. Each saves just what its app asked for, or is refused and saves nothing.

A call has a prefix `key`, and a sale's name `sale` on a day of its own. A language has no entry if it cannot say that call.
"""

import json
from dataclasses import dataclass, field

from pytest import mark, param

from cases.rig import Cluster, expect
from cases.sdk_apps import BROWSER, KOTLIN, PYTHON, TYPESCRIPT, kotlin, page, python, typescript

pytestmark = [mark.sdk, mark.fixed("sdks-agree")]


@dataclass
class Call:
    name: str
    python: str | None
    kotlin: str | None
    typescript: str | None
    is_refused: bool = True
    rows: list[str] = field(default_factory=list)
    takings: int = 0


CALLS = [
    Call("a sale with a row of the app's",
         'till.sell(sale, BEER, also=lambda tx, _: tx.put("north", key, "1"))',
         'till.sell(sale, listOf(BEER)) { put("north", key, "1") }',
         'till.sell(sale, [BEER], { also: (edits) => edits.put("north", key, 1) })',
         is_refused=False, rows=["1"], takings=500),
    Call("a buffer that is filled again",
         None,
         'device.transact { val byte = ByteArray(1); for (it in 49..50) { byte[0] = it.toByte(); put("north", "$key$it", byte) } }',
         """device.transact((tx) => { const byte = new Uint8Array(1);
                for (byte[0] of [49, 50]) tx.putBytes("north", key + byte[0], byte); })""",
         is_refused=False, rows=["1", "2"]),
    Call("a basket that is emptied while its sale is under way",
         None,
         """coroutineScope { val basket = mutableListOf(BEER)
                launch(start = CoroutineStart.UNDISPATCHED) { till.sell(sale, basket) }.cancel(); basket.clear() }; till.order(sale)""",
         "{ const basket = [{ ...BEER }], selling = till.sell(sale, basket); basket.pop().price = 1; return selling; }",
         is_refused=False, takings=500),
    Call("a value that says what its JSON is",
         'device.transact(lambda tx: tx.put_json("north", key, Decimal("12.50")))',
         None,
         'device.transact((tx) => tx.put("north", key, { toJSON: () => "12.50", [Symbol.toStringTag]: "Money" }))',
         is_refused=False, rows=['"12.50"']),
    Call("an `also` that throws",
         'till.sell(sale, BEER, also=lambda tx, _: (tx.put("north", key, "1"), 1 / 0))',
         'till.sell(sale, listOf(BEER)) { put("north", key, "1"); error("no") }',
         'till.sell(sale, [BEER], { also: (edits) => (edits.put("north", key, 1), null.no) })'),
    Call("an `also` that has yet to edit",
         'till.sell(sale, BEER, also=lambda tx, _: (tx.put("north", key, it) for it in "1"))',
         'till.sell(sale, listOf(BEER)) { sequenceOf("1").map { put("north", key, it) } }',
         'till.sell(sale, [BEER], { also: (edits) => () => edits.put("north", key, 1) })'),
    Call("an `also` that writes through the device, and throws",
         'till.sell(sale, BEER, also=lambda tx, _: (device.transact(lambda other: other.put("north", key, "1")), 1 / 0))',
         'till.sell(sale, listOf(BEER)) { runBlocking { device.transact { put("north", key, "1") } }; error("no") }',
         'till.sell(sale, [BEER], { also: () => (device.transact((tx) => tx.put("north", key, 1)).catch(() => {}), null.no) })'),
    Call("an `also` for a call that has none",
         'till.reserve(sale, BEER, also=lambda tx, _: tx.put("north", key, "1"))',
         None,
         'till.reserve(sale, [BEER], { also: (edits) => edits.put("north", key, 1) })'),
    Call("a customer that JSON would empty",
         None,
         None,
         'till.sell(sale, [BEER], { customer: new Map([["name", "Ada"]]) })'),
    Call("a string for a list of days",
         'till.sell(sale, [Offer(need=Need(scope="north", item="beer"), price=500, unlimited=True, days="sat")])',
         None,
         'till.sell(sale, [{ ...BEER, days: "sat" }])'),
    Call("half a surrogate pair",
         r'device.transact(lambda tx: tx.put_json("north", key, "\ud83c"))',
         r'device.transact { putJson("north", key, "\ud83c") }',
         r'device.transact((tx) => tx.put("north", key, "\ud83c"))'),
    Call("half a surrogate pair in a customer's name",
         r'till.sell(sale, BEER, customer={"name": "\ud83c"})',
         r'till.sell(sale, listOf(BEER), mapOf("name" to "\ud83c"))',
         r'till.sell(sale, [BEER], { customer: { name: "\ud83c" } })'),
    Call("a number that is not finite",
         'device.transact(lambda tx: tx.put_json("north", key, float("nan")))',
         'device.transact { putJson("north", key, Double.NaN) }',
         'device.transact((tx) => tx.put("north", key, NaN))'),
    Call("a date as a query's parameter",
         'device.sql("SELECT ?", [datetime(2020, 1, 1)])',
         'device.sql("SELECT ?", java.util.Date(0))',
         'device.sql("SELECT ?", [new Date(0)])'),
    Call("an integer beyond 64 bits as a query's parameter",
         'device.sql("SELECT ?", [2**64 + 1])',
         'device.sql("SELECT ?", java.math.BigInteger("18446744073709551617"))',
         'device.sql("SELECT ?", [2n ** 64n + 1n])'),
    Call("a function as a query's parameter",
         'device.sql("SELECT ?", [lambda: 1])',
         'device.sql("SELECT ?", { 1 })',
         'device.sql("SELECT ?", [() => 1])'),
    Call("text as a query's parameter",
         'device.sql("SELECT ?", ["text"])',
         'device.sql("SELECT ?", "text")',
         'device.sql("SELECT ?", ["text"])',
         is_refused=False),
]


def in_python(calls):
    has_ended, said = python(Cluster(), f"""
import json
from datetime import datetime
from decimal import Decimal
till, outcomes = Till(device), []
device.watch("north", "app/")
device.held("north", "app/")
for number, call in enumerate({calls!r}):
    key, sale, is_refused = f"app/{{number}}/", f"north/day-{{number}}/main/1", False
    try:
        eval(call)
    except Exception:
        is_refused = True
    rows = [entry.value.decode() for entry in device.read(lambda view: view.scan("north", key))]
    outcomes.append([is_refused, rows, till.takings(f"day-{{number}}").total])
print(json.dumps(outcomes))
""")
    assert has_ended, said
    return json.loads(said.splitlines()[-1])


def in_kotlin(calls):
    return kotlin(Cluster(), f"""
        val calls = listOf<suspend (String, String) -> Any?>({", ".join(f"{{ key, sale -> {call} }}" for call in calls)})
        println(calls.mapIndexed {{ number, call ->
            val isRefused = runCatching {{ call("app/$number/", "north/day-$number/main/1") }}.isFailure
            val rows = device.read {{ scan("north", "app/$number/") }}
                .map {{ kotlinx.serialization.json.JsonPrimitive(it.value!!.decodeToString()) }}
            listOf(isRefused, rows, till.takings("day-$number").total)
        }})
    """)


def script_of(calls):
    return f"""
        const [BEER, outcomes] = [{{ item: "beer", price: 500, unlimited: true }}, []];
        for (const [number, call] of [{", ".join(f"async (key, sale) => {call}" for call in calls)}].entries()) {{
            const isRefused = await call(`app/${{number}}/`, `north/day-${{number}}/main/1`).then(() => false, () => true);
            await device.transact(() => {{}});
            const scan = (view) => view.scan("north", `app/${{number}}/`);
            const rows = (await (device.view ? scan(device.view) : device.read(scan))).map((row) => new TextDecoder().decode(row.bytes));
            outcomes.push([isRefused, rows, (await till.takings(`day-${{number}}`)).total]);
        }}
    """


def in_node(calls):
    return typescript(Cluster(), f"{script_of(calls)} console.log(JSON.stringify(outcomes));")


def on_a_page(calls):
    return page(f"{script_of(calls)} return outcomes;")


@mark.parametrize(("language", "make"), [
    param("python", in_python, marks=mark.needs(PYTHON), id="python"),
    param("kotlin", in_kotlin, marks=mark.needs(KOTLIN, "java"), id="kotlin"),
    param("typescript", in_node, marks=mark.needs(TYPESCRIPT), id="node"),
    param("typescript", on_a_page, marks=mark.needs(*BROWSER), id="page"),
])
def test_call_saves_what_was_asked_or_nothing(language, make):
    calls = [call for call in CALLS if getattr(call, language)]
    outcomes = make([getattr(call, language) for call in calls])
    made = zip(calls, outcomes, strict=True)
    wrong = {call.name: outcome for call, outcome in made if outcome != [call.is_refused, call.rows, call.takings]}
    expect(not wrong, f"whether these were refused, their rows and their takings: {wrong}")
