// Sales, takings and tap to gate over time: as a page, and as the cards that other pages borrow.

import { chart } from "./chart.js";
import {
  ago, card, count, counted, decimals, deviceLink, duration, heading, leftOut, link, live, make, money, note, picker, table,
} from "./draw.js";

const SPANS = { minutes: ["15 minutes", "10 s"], hours: ["3 hours", "2 min"], day: ["24 hours", "15 min"] };
const SITES_SHOWN = 8;

export const spanOf = (parameters) => (Object.hasOwn(SPANS, parameters.span) ? parameters.span : "minutes");

/** Links to the same page over each span. */
export const spanSwitch = (page, parameters) => make(".switch", Object.entries(SPANS).map(([span, [name]]) =>
  Object.assign(link(page, { ...parameters, span }, name), { ariaCurrent: span === spanOf(parameters) ? "true" : null })));

/** Links to the same page in each currency, if the ledgers have several. Their money is never added up. */
export const currencySwitch = (signal, page, parameters, filter) => live(signal, ["trade", filter], (found) =>
  found.currencies.length > 1 && make(".switch", found.currencies.map((currency) =>
    Object.assign(link(page, { ...parameters, currency: currency ?? "none" }, currencyName(currency)),
      { ariaCurrent: currency === found.currency ? "true" : null }))), { isOptional: true });

const currencyName = (currency) => currency ?? "no currency";

export function trade({ signal, cluster }, parameters) {
  const filter = { site: parameters.site, span: spanOf(parameters), currency: parameters.currency };
  const sites = [["", "Every site"], ...cluster.scopes.map(({ scope }) => [scope, scope])];
  const siteLink = (site) => link("trade", { ...filter, site }, site);
  const tillLink = ({ device, name, home }) => [deviceLink(device, name), home && !filter.site && make("span.faint", ` ${home}`)];
  const part = (title, aside, draw) => card(heading(title, aside), live(signal, ["trade", filter], draw));
  const timings = live(signal, ["tap-to-gate", filter], (found) => timingTable(found.sites, siteLink));
  return [
    make(".toolbar", picker("trade", filter, "site", sites), currencySwitch(signal, "trade", filter, filter), spanSwitch("trade", filter)),
    make(".charts", ...ledgerCards(signal, filter), tapToGateCard(signal, filter)),
    make(".columns",
      make(".stack",
        part("Tills", "the eight with the largest takings", (found) => spanTable(found, "tills", "Till", tillLink)),
        !filter.site && part("Sites", null, (found) => spanTable(found, "sites", "Site", (it) => siteLink(it.name))),
        part("Tenders", "the eight largest", (found) => spanTable(found, "tenders", "Tender")),
        live(signal, ["trade", filter], (found) => found.taxes.length > 0 && card(heading("Tax", "included in the takings"),
          shareTable(found, "taxes", "", "Rate", ({ name }) => `${name}%`)), { isOptional: true })),
      make(".stack",
        card(heading("Tap to gate", "the slowest sites"), timings),
        part("Trading days", "each in full, whatever the clocks said", dayTable),
        method())),
  ];
}

export const ledgerCards = (signal, filter) => [
  card(live(signal, ["trade", filter], (found) => salesChart(found, filter))),
  card(live(signal, ["trade", filter], (found) => takingsChart(found, filter))),
];

export const tapToGateCard = (signal, filter) =>
  card(live(signal, ["tap-to-gate", filter], (found) => tapToGateChart(found, filter)));

const headline = (title, filter, figure, aside) => [
  heading(link("trade", { site: filter.site, span: filter.span, currency: filter.currency }, title), `last ${SPANS[filter.span][0]}`),
  make(".headline", make("strong", figure), make("span.faint", aside)),
];

const soFar = ({ searching, unserved }) => (searching.length + unserved.length > 0 ? "so far" : null);
/** What to say in place of an empty list of payments. */
export const noPayment = ({ coverage }, text) => (soFar(coverage) ? "Not all of the ledger has been read." : text);
const withoutArchived = (count) => (count > 0 ? "without what is archived" : null);
const archivedNotes = ({ archived, currency }) => archived.map(({ name, sales, takings }) =>
  make("p.note.warn", `Archived, and so left out: ${counted(sales, "sale")} and ${money(takings, currency)} of the day `, make("bdi", name), "."));

function salesChart({ axis, points, total, coverage, archived, archived_apart, currency }, filter) {
  const tell = (step) => `${counted(points[step].sales, "sale")}, ${count(points[step].exchanges)} refunded or upgraded`;
  const series = [{ tone: "sales", values: points.map((point) => point.sales) }];
  return [
    ...headline("Sales", filter, count(total.sales), soFar(coverage) ?? withoutArchived(archived.length + archived_apart) ?? `and ${count(total.exchanges)} refunded or upgraded`),
    chart("Sales", axis, series, compact, tell, coverage.age_ms),
    note(`In each ${SPANS[filter.span][1]}, by the tills’ clocks. Offline sales appear once their till syncs.`),
    archivedNotes({ archived, currency }),
    archived_apart > 0 && make("p.note.warn", `Archived, and so left out: ${counted(archived_apart, "sale")} in other currencies.`),
    leftOut("Still reading", coverage.searching),
    leftOut("No host serves", coverage.unserved),
  ];
}

function takingsChart({ axis, points, total, coverage, archived, misdated, unreadable, short, currency, currencies }, filter) {
  const series = [{ tone: "takings", values: points.map((point) => point.takings) }];
  return [
    ...headline("Takings", filter, money(total.takings, currency), soFar(coverage) ?? withoutArchived(archived.length) ?? "after refunds"),
    chart("Takings", axis, series, (amount) => compact(amount / 10 ** decimals(currency)), (step) => money(points[step].takings, currency), coverage.age_ms),
    note(`In each ${SPANS[filter.span][1]}. ${soFar(coverage) ? "" : `The ledger was read ${ago(coverage.age_ms)}.`}`),
    archivedNotes({ archived, currency }),
    (total.tips !== 0 || total.tax !== 0) && note(`That includes ${money(total.tax, currency)} of tax. Tips come to ${money(total.tips, currency)} more.`),
    leftOut("Short: payments with receipts may be missing for", short),
    leftOut("Shown apart: payments in", currencies.filter((other) => other !== currency).map(currencyName)),
    misdated > 0 && make("p.note.warn", `Left out: ${counted(misdated, "payment")} dated in the future. A till’s clock is wrong.`),
    unreadable > 0 && make("p.note.warn", `Left out: ${counted(unreadable, "row")} that no honest till wrote.`),
  ];
}

function tapToGateChart({ axis, points, sites: [worst], unanswered }, filter) {
  const series = ["p50", "p99"].map((tone) => ({ tone, as: "line", values: points.map((point) => point?.[`${tone}_ms`]) }));
  const tell = (step) => {
    const { site, timed, p50_ms, p99_ms } = points[step] ?? {};
    return site ? `${site}: p99 ${duration(p99_ms)}, median ${duration(p50_ms)}, of ${counted(timed, "sale")}` : "No sale was timed";
  };
  const where = worst && (filter.site ? "p99" : `p99 at the worst site, ${worst.site}`);
  return [
    ...headline("Tap to gate", filter, worst ? duration(worst.p99_ms) : "–", where ?? "no online sale has been timed"),
    chart("Tap to gate", axis, series, (ms) => (ms ? duration(ms) : "0"), tell),
    make("p.note", make("i.key.p99"), "p99 ", make("i.key.p50"), "median. An estimate for online sales: each till’s own time from tap to receipt, plus the gates’ delay."),
    worst?.gates_p99_ms === null && make("p.note.warn", `No gate was watching at ${worst.site}, so this is only tap to receipt.`),
    leftOut("Timings are missing from server", unanswered),
  ];
}

const compact = (number) => number.toLocaleString("en", { notation: "compact", maximumFractionDigits: 2 });

export const dayTable = (found) => shareTable(found, "days", noPayment(found, "No payment has arrived."), "Day");

const spanTable = (found, list, title, name) =>
  [shareTable(found, list, noPayment(found, "No payment is dated in this span."), title, name), archivedNotes(found)];

function shareTable(found, list, whenEmpty, title, name = (share) => share.name || make("span.faint", "not given")) {
  const shares = found[list];
  const ifAny = (title, field) => (shares.some((share) => share[field] !== 0) ? [[title, (share) => money(share[field], found.currency)]] : []);
  const most = Math.max(1, ...shares.map((share) => share.takings));
  const bar = ["~", ({ takings }) => make(".bar.bare", make(".sold", { style: `width: ${(100 * Math.max(0, takings)) / most}%` }))];
  const extras = [...ifAny("#Tips", "tips"), ...ifAny("#Tax", "tax")];
  return table(shares, [
    [title, name],
    // A bar beside those would leave the names no room.
    ...(extras.length > 0 ? [] : [bar]),
    ["#Sales", (share) => count(share.sales)],
    ["#Takings", (share) => money(share.takings, found.currency)],
    ...extras,
  ], whenEmpty);
}

const timingTable = (sites, siteLink) => table(sites.slice(0, SITES_SHOWN), [
  ["Site", ({ site }) => siteLink(site)],
  ["#Timed", (site) => count(site.timed)],
  ["#Median", (site) => duration(site.p50_ms)],
  ["#p99", (site) => duration(site.p99_ms)],
  ["#Gates’ part", ({ gates_p99_ms }) => (gates_p99_ms == null ? make("span.faint", "no gate") : duration(gates_p99_ms))],
], "No online sale has been timed.");

const method = () => make("section.card.prose", heading("How these are measured"),
  make("p", make("b", "Tap to gate "), "compares no two clocks. A till times each confirmed sale on its own stopwatch, from the app’s ",
    "call until the receipt: any claim, its disk, two servers and the way back. Its server adds how long its gates’ rows then ",
    "waited to be sent, and how far those gates were behind. The figure is the sum of the two percentiles, so the p99 tends to read high."),
  make("p", "It takes a gate’s link to be as quick as a till’s, and believes the tills. It leaves out refusals, pending sales, and sales ",
    "whose till was or went offline. A server forgets its timings when it restarts."),
  make("p", make("b", "Sales and takings "), "are added up from the ledger. Only a till knows when it sold, so a till with a wrong clock puts ",
    "its sales in the wrong place. The trading days use no clock. Each currency is shown apart. Amounts that name none are in hundreds of their unit, as pounds are of pence."));
