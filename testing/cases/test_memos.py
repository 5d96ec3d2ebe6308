"""An app's memos, beside those of its till. It needs the TypeScript SDK, as scripts/test-sdks builds it."""

import json

from pytest import mark

from cases.rig import CONTROL, Cluster, expect
from cases.test_sdks import TYPESCRIPT, typescript

pytestmark = [mark.sdk, mark.needs(TYPESCRIPT)]


@mark.fixed("booth-8")
@mark.parametrize("prefix", ["", "order/"])
def test_an_app_that_forgets_its_own_memos_leaves_the_tills_alone(prefix: str) -> None:
    cluster = Cluster()
    said = json.loads(typescript(cluster, "cashier", f"""
        const till = new Till(device), beer = [{{ item: "beer", price: 500, unlimited: true }}];
        const told = (call) => call.then((it) => it.outcome, (error) => error.state);
        await till.sell("north/fri/main/1", beer);
        const {{ sale }} = await till.reserve("north/fri/main/2", beer);
        await till.confirm(sale);
        await device.forgetMemos({json.dumps("printed/" if CONTROL else prefix)}).catch(() => {{}});
        const total = (await till.takings("fri")).total;
        console.log(JSON.stringify([total, await told(till.confirm(sale)), await told(till.sell("north/fri/main/1", beer))]));
        await device.sync();
    """).splitlines()[0])
    took = cluster.device("supervisor").sync().ask("takings", site="north", day="fri")["total"]
    expect(said[0] == took == 1000 and said[1] == "confirmed",
           f"of 1000 the till counts {said[0]}, a repeated `confirm` is {said[1]}, and after a retry the ledger has {took}")
