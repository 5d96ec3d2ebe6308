// Stock: a page of items, and one item with its seat map and holders.

import { ago, ask, card, controls, count, deviceLink, heading, leftOut, link, live, make, money, note, state, table } from "./draw.js";

const PARTS = ["sold", "stranded", "held", "frozen", "unknown", "free"];
const SEAT_STATES = { ".": "free", h: "held", "!": "stranded", "*": "frozen", "#": "sold", "-": "withdrawn" };
const GLANCE_ITEMS = 6;
const SEAT_PITCH_MAX = 64;
/** In the canvas's own pixels, which are about half the size of the page's. */
const MAP_WIDTH = 1280;
/** The room for rows' names on each side, and the least height of one. */
const ROW_NAME_WIDTH = 56;
const ROW_NAME_HEIGHT = 20;

const firstSite = ({ scopes, root }) => scopes.find(({ scope }) => scope !== root)?.scope ?? root;

export function stock({ signal, cluster }, { item, ...filter }) {
  filter.scope ??= firstSite(cluster);
  const options = cluster.scopes.map(({ scope }) => [scope, scope]);
  const list = card(
    heading("Items"),
    controls("stock", filter, { name: "scope", options }, "Part of a name"),
    live(signal, ["items", { ...filter, partial: true }], ({ items, listings, next }) => [
      itemTable(items, listings, filter, item),
      make(".pager",
        filter.after && link("stock", { ...filter, after: "" }, "First"),
        next && link("stock", { ...filter, after: next }, "Next"))]),
    filter.search && elsewhere(signal, filter));
  const chosen = item
    ? live(signal, ["item", { scope: filter.scope, item, partial: true }], (it) => [...picture(it, filter.scope), ...holders(it)])
    : note("Choose an item to see its seats, and who holds it.");
  return [make(".columns", list, make(item ? "section.card.foremost" : "section.card.wide", chosen))];
}

/** The other scopes' items that match. That asks every scope, so it is not kept fresh. */
function elsewhere(signal, { scope, search }) {
  const element = make(".elsewhere");
  const draw = ({ found, unserved }) => {
    const others = Object.entries(found).filter(([other]) => other !== scope);
    const links = ([scope, items]) => items.map((item) => make("", link("stock", { scope, search, item }, item)));
    const columns = [["Elsewhere", ([scope]) => link("stock", { scope, search }, scope)], ["First matches", links]];
    element.append(make("", others.length > 0 && table(others, columns), leftOut("No host serves", unserved)));
  };
  ask("whereabouts", { search }, signal).then(draw, (error) => signal.aborted || element.append(note(error.message)));
  return element;
}

/** What the catalog says of an item, if it has a listing. */
function terms(listings, item) {
  if (!Object.hasOwn(listings, item.normalize())) return null;
  const { title, price, currency, tax_rate, days, closed, on_demand } = listings[item.normalize()];
  const words = [title && make("bdi", title), price !== null && money(price, currency), tax_rate !== null && `${tax_rate}% tax`, days?.join(" "), on_demand && "on demand"].filter(Boolean);
  return make(".faint", words.map((word, index) => [index > 0 && " · ", word]), " ", closed && make("span.badge.warn", "closed"));
}

/** For the overview: one site's first items, and the largest seat map among them. */
export function glance(signal, cluster) {
  const scope = firstSite(cluster);
  const stack = make(".stack", card(
    heading(link("stock", { scope }, "Stock"), `the first items of ${scope}`),
    live(signal, ["items", { scope, partial: true }], ({ items, listings }) => itemTable(items.slice(0, GLANCE_ITEMS), listings, { scope }))));
  const addSeatMap = ({ items }) => {
    const [largest] = items.filter((item) => item.seated).sort((one, other) => other.stock - one.stock);
    if (largest) stack.prepend(card(live(signal, ["item", { scope, item: largest.item, partial: true }], (it) => picture(it, scope))));
  };
  // The list beside it says what went wrong.
  ask("items", { scope, partial: true }, signal).then(addSeatMap, () => {});
  return stack;
}

function itemTable(items, listings, filter, chosen) {
  const figure = (part, tone) => (item) => make(item[part] ? `span${tone}` : "span.faint", item.unlimited ? "–" : count(item[part]));
  return [table(items, [
    ["Item", ({ item }) => [link("stock", { ...filter, item }, make(item === chosen ? "span.chosen" : "span", item)), terms(listings, item)]],
    ["~", bar],
    ["#Free", figure("free", "")],
    ["#Held", figure("held", "")],
    ["#Stranded", figure("stranded", ".warn")],
    ["#Sold", figure("sold", "")],
    ...(items.some((item) => item.frozen) ? [["#Frozen", figure("frozen", "")]] : []),
    ...(items.some((item) => item.unknown) ? [["#Unknown", figure("unknown", ".warn")]] : []),
  ], "No item matches."), gaps(items)];
}

const gaps = (items) => leftOut("These figures lack what was sold at the silent", [...new Set(items.flatMap((item) => item.missing))]);

const bar = (item) => item.unlimited ? make("span.faint", "unlimited") : make(".bar", PARTS.map((part) => make(`.${part}`, { style: `flex: ${item[part]}` })));

function picture(item, scope) {
  if (item.unlimited) return [heading(link("stock", { scope, item: item.item }, item.item), `${scope}, unlimited`), terms(item.listings, item.item)];
  const figures = { ...item, withdrawn: item.rows.reduce((sum, row) => sum + row.states.split("-").length - 1, 0) };
  const parts = [...PARTS.toReversed(), "withdrawn"].filter((part) => !["frozen", "unknown", "withdrawn"].includes(part) || figures[part]);
  return [
    heading(link("stock", { scope, item: item.item }, item.item), `${scope}, ${count(item.stock)} ${item.seated ? "seats" : "units"}`),
    terms(item.listings, item.item),
    make(".legend", parts.map((part) => make("span", make(`i.${part}`), part, make("b", count(figures[part]))))),
    item.rows.length > 0 ? seatMap(item.rows) : make("p", bar(item)),
    gaps([item]),
  ];
}

const holders = ({ holders, holder_count }) => [
  table(holders, [
    ["Holder", (holder) => deviceLink(holder.id, holder.device)],
    ["~Home", (holder) => holder.home],
    ["State", (holder) => (holder.stranded ? state("warn", "stranded") : state("good", "held"))],
    ["~Last contact", (holder) => make("span.unbroken", ago(holder.silent_ms))],
    ["#Units", (holder) => count(holder.units)],
  ], "No device holds any."),
  holders.length < holder_count && note(`These are the ${holders.length} largest of ${count(holder_count)} holders.`),
];

/** On a canvas, because a stadium has too many seats for an element each. Rows are centred, as in a hall. */
function seatMap(rows) {
  const widest = rows.reduce((most, row) => Math.max(most, row.states.length), 1);
  const pitch = Math.min(SEAT_PITCH_MAX, (MAP_WIDTH - 2 * ROW_NAME_WIDTH) / widest, MAP_WIDTH / rows.length);
  const indent = (row) => (MAP_WIDTH - pitch * row.states.length) / 2;
  const canvas = make("canvas.seats", { width: MAP_WIDTH, height: Math.ceil(pitch * rows.length), ariaLabel: "Seat map" });
  const [pen, colours] = [canvas.getContext("2d"), palette()];
  pen.strokeStyle = "#808a8e";
  rows.forEach((row, y) => [...row.states].forEach((seat, x) => {
    pen.fillStyle = colours[SEAT_STATES[seat]];
    pen.beginPath();
    pen.roundRect(indent(row) + (x + 0.1) * pitch, (y + 0.1) * pitch, 0.8 * pitch, 0.8 * pitch, 0.22 * pitch);
    if (seat === "-") pen.stroke();
    else pen.fill();
  }));
  const every = Math.ceil(ROW_NAME_HEIGHT / pitch);
  Object.assign(pen, { font: `${ROW_NAME_HEIGHT}px system-ui`, textAlign: "right", textBaseline: "middle", fillStyle: "#808a8e" });
  rows.forEach((row, y) => y % every || pen.fillText(rowName(row), indent(row) - 10, (y + 0.55) * pitch, ROW_NAME_WIDTH - 10));
  canvas.onmousemove = ({ offsetX, offsetY }) => {
    const scale = MAP_WIDTH / canvas.clientWidth;
    const row = rows[Math.floor((offsetY * scale) / pitch)];
    const x = row && Math.floor((offsetX * scale - indent(row)) / pitch);
    canvas.title = row?.labels[x] ? `${row.labels[x]}: ${SEAT_STATES[row.states[x]]}` : "";
  };
  return canvas;
}

/** What a row's first and last seats have in common, such as the 14 of 14A and 14Z, or the C of C1 and C10. */
function rowName({ labels }) {
  const [first, last] = [labels[0], labels.at(-1)].map((label = "") => label.match(/\d+|\D+/g) ?? []);
  return first.filter((part, index) => part === last[index]).join("");
}

/** The style sheet's colours, as they come out in the reader's light or dark theme. */
function palette() {
  return Object.fromEntries(PARTS.map((part) => {
    const swatch = document.body.appendChild(make(`.${part}`));
    const colour = getComputedStyle(swatch).backgroundColor;
    swatch.remove();
    return [part, colour];
  }));
}
