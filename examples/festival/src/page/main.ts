/** Shows every handheld side by side, or with `?only=west-till` just one, filling a phone's screen. */

import { html, render } from "lit-html";
import { GATES, TILLS } from "../programme.js";
import type { Screens } from "../screens.js";
import { GatePage } from "./gate.js";
import { ask } from "./handheld.js";
import { TillPage } from "./till.js";

/** The app sends the screens every second, changed or not. */
const SILENCE_MAX_MS = 5000;

const asked = new URLSearchParams(location.search).get("only");
const only = (asked && [...TILLS, ...GATES].find(({ id }) => id.startsWith(asked))?.id) || null;
const isShown = ({ id }: { id: string }) => only === null || only === id;
const tills = new Map(TILLS.filter(isShown).map(({ id }) => [id, new TillPage(id)]));
const gates = new Map(GATES.map(({ id }) => [id, new GatePage()]));
let screens: Screens = { tills: [], gates: [], papers: [], isUplinkOn: true };

function draw(): void {
  const page = html`
    ${screens.tills.filter(isShown).map((screen) => tills.get(screen.id)!.draw(screen))}
    ${screens.gates.filter(isShown).map((screen) => gates.get(screen.id)!.draw(screen, screens.papers))}
  `;
  render(page, document.querySelector("main")!);
  const switchUplink = () => ask("site", "uplink", { isOn: !screens.isUplinkOn });
  const uplink = html`<button class="wifi" role="switch" aria-checked=${screens.isUplinkOn} @click=${switchUplink}>Uplink<i></i></button>`;
  render(uplink, document.getElementById("uplink")!);
}

document.body.classList.toggle("only", only !== null);
addEventListener("redraw", draw);
const source = new EventSource("/screens");
const warn = () => document.body.classList.add("stopped");
let watchdog = setTimeout(warn, SILENCE_MAX_MS);
source.onerror = warn;
source.onmessage = ({ data }) => {
  clearTimeout(watchdog);
  watchdog = setTimeout(warn, SILENCE_MAX_MS);
  document.body.classList.remove("stopped");
  screens = JSON.parse(data);
  draw();
};
