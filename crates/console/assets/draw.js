// What every page is made of. Text only ever enters the document as text, since devices choose much of it.

const REFRESH_MS = 1000;
/** A slow answer was costly, so the next request waits this many times as long. */
const REST_FACTOR = 4;
/** An answer may also be slow because the server hung, and the page must not hang on after it. */
const REST_MAX_MS = 4000;
/** What has not been confirmed for this long is marked as old, whatever the cause. */
const STALE_MS = 8000;
/** A request is then made anew, since its connection may be dead. */
const ANSWER_WAIT_MS = 60_000;
const NO_ANSWER = "This server does not answer. Any other shows the same.";
/** These would reorder the text around them, even from inside a `bdi`. */
const DIRECTION_CONTROLS = /[\x1c-\x1e\x85\u2029-\u202e\u2066-\u2069]/g;
const RIGHT_TO_LEFT_LETTER = String.raw`[\u0590-\u08ff\u200f\ufb1d-\ufdff\ufe70-\ufefe\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]`;
const RIGHT_TO_LEFT_WORDS = new RegExp(`(${RIGHT_TO_LEFT_LETTER}(?:[ \u200c\u200d]*${RIGHT_TO_LEFT_LETTER})*)`, "u");

/** `make("td.figure", {title}, ...children)`. Children that are null or false are left out. */
export function make(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag || "div");
  element.classList.add(...classes);
  if (children[0]?.constructor === Object) Object.assign(element, children.shift());
  const shown = children.flat(Infinity).filter((child) => child != null && child !== false);
  element.append(...shown.flatMap((child) => (typeof child === "string" ? contained(child, tag) : child)));
  return element;
}

/** Right-to-left words are set apart, or they would draw in the figures beside them. A `bdi` is apart already. */
function contained(text, tag) {
  const plain = text.replace(DIRECTION_CONTROLS, "\ufffd");
  return tag === "bdi" ? plain : plain.split(RIGHT_TO_LEFT_WORDS).map((part, index) => (index % 2 ? make("bdi", part) : part));
}

export const card = (...children) => make("section.card", ...children);
export const heading = (title, aside) => make("h2", title, aside && make("small", aside));
export const note = (text) => make("p.note", text);
export const state = (tone, text) => make(`span.state.${tone}`, text);
export const link = (page, parameters, ...children) => make("a", { href: address(page, parameters) }, ...children);
/** A device's name, which leads to its page. `bdi` keeps a name that reverses the direction of text to itself. */
export const deviceLink = (id, name) => (id ? link("device", { id }, make("bdi", name)) : make("bdi", name));
export const leftOut = (reason, names) => names.length > 0 && make("p.note.warn", `${reason} ${names.join(", ")}.`);

/** Each column is `[title, cell]`. A title with `#` heads figures, and a phone leaves out those with `~`. */
export function table(rows, columns, whenEmpty) {
  if (rows.length === 0) return note(whenEmpty);
  const kind = (title) => (title.includes("#") ? ".figure" : "") + (title.includes("~") ? ".wide" : "");
  const titles = columns.map(([title]) => make(`th${kind(title)}`, title.replace(/[#~]/g, "")));
  const line = (row) => make("tr", columns.map(([title, cell]) => make(`td${kind(title)}`, cell(row))));
  return make("table", make("thead", make("tr", titles)), make("tbody", rows.map(line)));
}

export const count = (number) => number.toLocaleString("en");
export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
/** With no currency, an amount is in hundreds of the ledger's unit. */
export function money(amount, currency) {
  const minimumFractionDigits = decimals(currency);
  const figure = (amount / 10 ** minimumFractionDigits).toLocaleString("en", { minimumFractionDigits }).replace("-", "−");
  return currency ? `${figure} ${currency}` : figure;
}

/** Those of ISO 4217, which browsers do not always keep to. */
export function decimals(currency) {
  if (/^(BIF|CLP|DJF|GNF|ISK|JPY|KMF|KRW|PYG|RWF|UGX|UYI|VND|VUV|XAF|XOF|XPF)$/.test(currency)) return 0;
  return /^(BHD|IQD|JOD|KWD|LYD|OMR|TND)$/.test(currency) ? 3 : /^(CLF|UYW)$/.test(currency) ? 4 : 2;
}

/** What some payments come to in each of their currencies. */
export function moneyOf(payments, amountOf) {
  const sums = new Map();
  for (const payment of payments) sums.set(payment.currency, (sums.get(payment.currency) ?? 0) + amountOf(payment));
  return [...sums].map(([currency, sum]) => money(sum, currency)).join(" and ") || money(0);
}

export const duration = (ms) => (ms < 1000 ? `${ms} ms` : `${count(Math.round(ms / 100) / 10)} s`);

export function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, number)) / 10));
  return `${(number / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function ago(ms) {
  if (ms == null) return "unknown";
  const [size, unit] = [[864e5, "d"], [36e5, "h"], [6e4, "min"], [1e3, "s"]].find(([size]) => ms >= 2 * size) ?? [];
  return unit ? `${Math.floor(ms / size)} ${unit} ago` : "just now";
}

const query = (parameters) => new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
const address = (page, parameters) => `#${page}?${query(parameters)}`;

const select = (name, options, chosen) => make("select", { name, ariaLabel: "Scope" },
  options.map(([value, text]) => make("option", { value, selected: value === chosen }, text)));

/** A list of scopes that changes one parameter of the page's address. */
export function picker(page, parameters, name, options) {
  const oninput = ({ target }) => location.assign(address(page, { ...parameters, [name]: target.value }));
  return Object.assign(select(name, options, parameters[name]), { oninput });
}

/** A list of scopes and a search box. They change the page's address, so that Back and bookmarks work. */
export function controls(page, parameters, { name, options }, placeholder, ...more) {
  const form = make("form.controls",
    select(name, options, parameters[name]),
    make("input", { name: "search", type: "search", placeholder, ariaLabel: placeholder, value: parameters.search ?? "" }),
    more);
  form.oninput = form.onsubmit = (event) => {
    event.preventDefault();
    // A new page would end the composing of a letter, by a dead key or an input method.
    if (!event.isComposing) location.replace(address(page, Object.fromEntries(new FormData(form))));
  };
  form.addEventListener("compositionstart", () => form.classList.add("composing"));
  form.addEventListener("compositionend", (event) => {
    form.classList.remove("composing");
    form.oninput(event);
    dispatchEvent(new Event("hashchange"));
  });
  return form;
}

/** By address. The parts of a page that draw from one answer share one request. */
const asking = new Map();

export function ask(path, parameters, signal) {
  const url = `api/${path}?${query(parameters ?? {})}`;
  if (asking.get(url)?.signal !== signal) {
    const answer = request(url, signal).finally(() => asking.get(url)?.answer === answer && asking.delete(url));
    asking.set(url, { signal, answer });
  }
  return asking.get(url).answer;
}

async function request(url, signal) {
  const response = await fetch(url, { signal: AbortSignal.any([signal, AbortSignal.timeout(ANSWER_WAIT_MS)]) })
    .catch(() => Promise.reject(new Error(NO_ANSWER)));
  if (response.status === 401) location.reload();
  if (response.ok) return response.json();
  const text = await response.text();
  throw new Error(text.startsWith("{") ? JSON.parse(text).error : text);
}

/**
 * An element that shows `draw` of the latest answer, until `signal` is aborted. A hidden tab asks for nothing.
 * If a request fails or is overdue, the last answer stays, dimmed, under the reason. One that `isOptional` takes no room
 * while it has nothing to show, and leaves failures to the rest of the page.
 */
export function live(signal, [path, parameters], draw, { isOptional = false } = {}) {
  const element = make("", { hidden: isOptional }, note("Asking…"));
  const warning = make("p.failure", { role: "alert" });
  let shownAs;
  let confirmedAt = performance.now();
  let failure;
  const warn = () => {
    const age = performance.now() - confirmedAt;
    const cause = isBusy(element) ? "Text here is selected." : "This server is slow, or does not answer.";
    const reason = failure ?? (age > STALE_MS && `Not updated for ${Math.round(age / 1000)} s. ${cause}`);
    if (!reason || (isOptional && !isBusy(element))) return warning.remove();
    warning.textContent = reason;
    if (!warning.parentNode) element.prepend(warning);
  };
  const refresh = async () => {
    try {
      const answer = await ask(path, parameters, signal);
      failure = undefined;
      if (JSON.stringify(answer) !== shownAs) {
        // Redrawing would take away what the reader has selected, or is about to click.
        if (shownAs && isBusy(element)) return;
        const shown = make("", draw(answer));
        shownAs = JSON.stringify(answer);
        replaceKeepingLink(element, shown);
        element.hidden = !shown.hasChildNodes();
      }
      confirmedAt = performance.now();
    } catch (error) {
      if (signal.aborted) return;
      failure = error.message;
      if (!shownAs) element.replaceChildren();
    }
    warn();
  };
  // A page stays on show after its signal is aborted, until the server has answered for the next one.
  const watchdog = setInterval(() => (signal.aborted && !element.isConnected ? clearInterval(watchdog) : warn()), REFRESH_MS);
  (async () => {
    while (!signal.aborted) {
      const began = performance.now();
      if (!document.hidden) await refresh();
      await sleep(Math.min(REST_MAX_MS, REST_FACTOR * (performance.now() - began)));
      // All on one beat, so that the parts of a page agree.
      await sleep(REFRESH_MS - (performance.now() % REFRESH_MS));
    }
  })();
  return element;
}

/** Whoever has tabbed to a link stays on it. */
function replaceKeepingLink(element, content) {
  const focused = document.activeElement;
  const twins = () => [...element.querySelectorAll("a")].filter((link) => link.href === focused.href);
  const index = twins().indexOf(focused);
  element.replaceChildren(content);
  twins()[index]?.focus({ preventScroll: true });
}

const sleep = (ms) => new Promise((wake) => setTimeout(wake, Math.ceil(ms)));

const isBusy = (element) =>
  element.matches(":active") || (!getSelection().isCollapsed && element.contains(getSelection().anchorNode));
