// One device: how it stands, what it has sold and holds, and what it has in quarantine.

import { clock } from "./chart.js";
import { ago, card, count, counted, duration, heading, link, live, make, money, moneyOf, note, state, table } from "./draw.js";
import { alarmList } from "./lists.js";
import { currencySwitch, dayTable, ledgerCards, noPayment, spanOf, spanSwitch } from "./trade.js";

const DEEDS = {
  sale: "Sale", upgrade: "Upgrade", refund: "Refund", correction: "Correction", pending_sale: "Pending sale", declined_sale: "Declined sale",
  scan: "Scan", note: "Note", hand_back: "Hand-back", other: "Other edits",
};
const EDITS_SHOWN = 12;
const DAY_MS = 864e5;

export function device({ signal }, parameters) {
  const { id } = parameters;
  const [request, filter] = [["device", { id }], { device: id, span: spanOf(parameters), currency: parameters.currency }];
  // Its quarantine is shown in full just below.
  const isItsOwn = (alarm) => alarm.device === id && alarm.kind !== "quarantined_upload";
  const alarms = (found) => {
    const own = [...found.alarms, ...found.warnings].filter(isItsOwn);
    return own.length > 0 && card(heading("Alarms"), alarmList(own));
  };
  return [
    card(live(signal, request, standing)),
    live(signal, ["attention"], alarms, { isOptional: true }),
    live(signal, request, (it) => it.quarantined_count > 0 && quarantine(it), { isOptional: true }),
    make(".toolbar", currencySwitch(signal, "device", parameters, filter), spanSwitch("device", parameters)),
    make(".columns.even", ...ledgerCards(signal, filter)),
    make(".columns",
      card(heading("Latest payments", "by its own clock"), live(signal, ["trade", filter], payments)),
      make(".stack",
        card(heading("Stock that it holds", "as far as the servers know"), live(signal, request, holdings)),
        card(heading("Trading days"), live(signal, ["trade", filter], dayTable)))),
  ];
}

function standing({ name, id, home, role, revoked, discarded, quarantined_count, server, silent_ms, waiting_for, slowest_sale_ms }) {
  const fact = (title, value) => make("", make("dt", title), make("dd", value));
  return [
    make("h1", make("bdi", name), revoked && make("span.badge.bad", "revoked")),
    make("dl.facts",
      fact("Connection", server ? state("good", `server ${server}`) : state("warn", "away")),
      fact("Last contact", ago(silent_ms)),
      fact("Waits for", server ? waiting_for.join(", ") || (quarantined_count > 0 && !discarded ? "an operator" : "nothing") : "a connection"),
      fact("Tap to receipt, lately", slowest_sale_ms == null ? "–" : `${duration(slowest_sale_ms)} at worst`),
      fact("Home", link("devices", { home }, home)),
      fact("Role", role),
      fact("Id", make("code", id))),
    discarded ? note("It was discarded. To use it again, wipe it and give it a new token.") : make("p.note", revoked ? "To let it sell again: " : "If it is lost or stolen: ",
      make("code", `seamline cluster ${revoked ? "reinstate" : "revoke"} ${id}`)),
  ];
}

function quarantine({ id, discarded, quarantined, quarantined_count }) {
  const moved = quarantined.flatMap(({ payments }) => netted(payments));
  const sum = (sign) => moneyOf(moved, ({ amount }) => Math.max(0, sign * amount));
  const sales = quarantined.filter((deed) => deed.kind === "sale").length;
  const which = quarantined.length < quarantined_count ? `In the oldest ${count(quarantined.length)}:` : "In all:";
  return make("section.card.flagged",
    heading(discarded ? "Discarded" : "In quarantine", `${counted(quarantined_count, "group")}, uploaded since it was revoked`),
    make("p", `${which} `, make("b", counted(sales, "sale")), ", ", make("b", sum(1)), " taken and ", make("b", sum(-1)),
      " paid out", moved.some(({ tip }) => tip !== 0) && [", besides ", make("b", moneyOf(moved, ({ tip }) => tip)), " in tips"],
      ". That is the device’s own word, and none of it is in the takings or at the gates."),
    make("ol.deeds", quarantined.map(deed)),
    !discarded && make("p.note", "To merge them: ", make("code", `seamline cluster accept ${id}`), ", with ", make("code", "--through GROUP"),
      " to stop after one. To drop the rest for good: ", make("code", `seamline cluster discard ${id}`), "."));
}

/** A correction's halves count as one payment. An honest one moves no money but a tip. */
function netted(payments) {
  const halves = Map.groupBy(payments.filter((it) => it.is_correction), (it) => it.currency);
  const join = (one, other) => ({ ...one, amount: one.amount + other.amount, tip: one.tip + other.tip });
  return [...payments.filter((it) => !it.is_correction), ...[...halves.values()].map((it) => it.reduce(join))];
}

function deed({ group, kind, sales, lines, refunded, handed_back, payments, doubts, other_edits }) {
  const sold = ({ item, count: units, seats, cost }) =>
    make("", make("b", `${count(units)} × `, make("bdi", item)), seats.length > 0 && make("bdi", ` ${seats.join(", ")}`),
      lines.length > 1 && make("span.faint", ` ${money(cost, payments[0]?.currency)}`));
  const corrected = ({ is_reversal, amount, tip, currency, tender }) => {
    const sign = is_reversal ? -1 : 1;
    return make("", is_reversal ? "was " : "is now ", make("b", money(sign * amount, currency), " ", make("bdi", tender)),
      tip !== 0 && `, and a tip of ${money(sign * tip, currency)}`);
  };
  const paid = ({ cashier, tender, clock_ms, is_correction }) => make(".faint",
    cashier ? ["by ", make("bdi", cashier)] : "no cashier named", tender !== "" && !is_correction && [", ", make("bdi", tender)], `, at ${when(clock_ms)}`);
  const moved = netted(payments);
  return make("li",
    make("span.badge", DEEDS[kind]),
    make(".what",
      lines.map(sold),
      Object.entries(refunded).map(([item, units]) => make("", make("b", `${count(units)} × `, make("bdi", item)), " back on sale")),
      handed_back > 0 && make("", `${counted(handed_back, "unsold unit")} handed back`),
      payments.filter((it) => it.is_correction).map(corrected),
      moved.map(paid),
      doubts.map((doubt) => make(".bad", doubt)),
      other_edits.slice(0, EDITS_SHOWN).map((edit) => make("", make("code.warn", edit))),
      other_edits.length > EDITS_SHOWN && make(".warn", `and ${counted(other_edits.length - EDITS_SHOWN, "more edit")}`)),
    make(".names.faint", sales.slice(0, EDITS_SHOWN).map((sale) => make("", sale)), make("code", group)),
    make("b.figure", payments.length > 0 && moneyOf(payments, ({ amount }) => amount),
      moved.some(({ tip }) => tip !== 0) && make(".faint", `tip ${moneyOf(moved, ({ tip }) => tip)}`)));
}

function when(ms) {
  const date = new Date(ms);
  if (Number.isNaN(date.getTime())) return "an impossible time";
  const day = date.toLocaleDateString("en-GB", { dateStyle: "medium" });
  return Math.abs(Date.now() - ms) < DAY_MS / 2 ? clock(ms, true) : `${clock(ms)}, ${day}`;
}

const payments = (found) => table(found.latest, [
  ["Time", (payment) => make("span.unbroken", when(payment.clock_ms))],
  ["For", ({ is_sale, is_correction, sale }) => [is_correction ? "correction " : !is_sale && "refund, void or upgrade ", make("span.faint", sale?.split("~")[0] ?? "of another day or site")]],
  ["~Cashier", (payment) => make("bdi", payment.cashier)],
  ["~Tender", (payment) => make("bdi", payment.tender)],
  ["#Amount", ({ amount, tip, currency }) => [money(amount, currency), tip !== 0 && make(".faint", `and a tip of ${money(tip, currency)}`)]],
], noPayment(found, found.days.length > 0 ? "All are archived." : "None has arrived."));

const holdings = ({ holdings, holding_count }) => [
  table(holdings, [
    ["Item", ({ scope, item }) => link("stock", { scope, item }, item)],
    ["Of", (held) => held.scope],
    ["#Units", (held) => count(held.units)],
  ], "None."),
  holdings.length < holding_count && note(`These are ${holdings.length} of ${count(holding_count)} items.`),
];
