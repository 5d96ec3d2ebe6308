// Shows the page that the address names, such as `#stock?scope=leeds&item=arena`.

import { ask, live, make } from "./draw.js";
import { overview } from "./cluster.js";
import { device } from "./device.js";
import { alarms, devices, pending } from "./lists.js";
import { stock } from "./stock.js";
import { trade } from "./trade.js";

const PAGES = { overview, trade, stock, devices, device, pending, alarms };
const RETRY_MS = 2000;
const main = document.querySelector("main");
let visit = new AbortController();
let shownPage;

async function show() {
  visit.abort();
  const { signal } = (visit = new AbortController());
  const { hash } = location;
  const [name, query] = hash.slice(1).split("?");
  const page = Object.hasOwn(PAGES, name) ? name : "overview";
  const section = page === "device" ? "#devices" : `#${page}`;
  for (const tab of document.querySelectorAll("nav a")) tab.ariaCurrent = tab.hash === section ? "page" : null;
  try {
    const cluster = await ask("cluster", {}, signal);
    // A keystroke changes the address before its event ends this visit. Drawing the older search would undo the keystroke.
    if (signal.aborted || hash !== location.hash || main.querySelector(".composing")) return;
    replaceKeepingFocus(PAGES[page]({ signal, cluster }, Object.fromEntries(new URLSearchParams(query))));
    if (page !== shownPage) scrollTo(0, 0);
    shownPage = page;
  } catch (error) {
    if (signal.aborted) return;
    main.replaceChildren(make("p.failure", { role: "alert" }, error.message));
    setTimeout(() => signal.aborted || show(), RETRY_MS);
  }
}

/** Each keystroke in a search box makes a new page, in which the typing must go on. */
function replaceKeepingFocus(content) {
  const { name, selectionStart } = document.activeElement;
  main.replaceChildren(...content);
  const field = name && main.querySelector(`[name=${name}]`);
  field?.focus?.();
  if (field?.type === "search") field.setSelectionRange(selectionStart, selectionStart);
}

const alarmCount = ({ alarm_count }) => alarm_count > 0 && make("span.tally", alarm_count > 99 ? "99+" : alarm_count);
const counter = live(new AbortController().signal, ["attention"], alarmCount, { isOptional: true });
document.querySelector("nav [href='#alarms']").append(counter);
addEventListener("hashchange", show);
show();
