/** A till on a web page. The first time, its address ends with `#` and a token from `seamline token --browser`. */

import { Device, Till, randomName } from "seamline/browser";

const SHIRT = { scope: "tour", item: "t-shirt" };

const button = document.createElement("button");
const log = document.createElement("pre");
const say = (line: string): void => log.append(`${line}\n`);
document.body.replaceChildren(log);

try {
  const device = await Device.open("till", { token: location.hash.slice(1) || undefined });
  history.replaceState(null, "", location.pathname);
  const till = new Till(device);

  button.textContent = "Sell two T-shirts";
  button.onclick = async () => {
    const sale = await till.sell(`${device.home}/friday/merch/${randomName()}`, [{ ...SHIRT, count: 2, price: 1500 }]);
    if (sale.outcome !== "confirmed") return say(`Not sold: ${sale.reason}.`);
    say(`Sold ${sale.sale} for ${sale.total} pence.`);
    await device.received();
    say("It is safe on two servers.");
  };
  document.body.prepend(button);

  if (device.warning) {
    say(`${device.warning}\nTo sell offline, let this site keep its data (in Chrome, allow its notifications), and reload.`);
  } else {
    // Hold little: what is unsold when the page is killed stays off sale until an operator releases it.
    const { outcome } = await device.hold({ ...SHIRT, count: 6 }, { wait_ms: 10_000 });
    say(outcome === "held" ? "Holding 6 T-shirts, which it can sell with no network." : "It holds nothing, so it sells only online.");
  }
} catch (error) {
  say(String(error));
}
