// The overview: the cluster's vital signs, its servers and scopes, and a glance at the rest.

import { bytes, card, count, heading, link, live, make, state, table } from "./draw.js";
import { alarmList, isGrave } from "./lists.js";
import { glance } from "./stock.js";
import { ledgerCards, tapToGateCard } from "./trade.js";

const RATES_KEPT = 60;
const ALARMS_SHOWN = 3;
const CONDITIONS = {
  serving: ["good", "serving"],
  catching_up: ["warn", "catching up"],
  isolated: ["bad", "isolated"],
  disk: ["bad", "disk trouble"],
};

export function overview({ signal, cluster }) {
  const tile = (title, page, request, draw, more = "") =>
    make(`a.card.tile${more}`, { href: `#${page}` }, title, live(signal, request, draw));
  const tiles = make(".tiles",
    tile("Servers serving", "overview", ["cluster"], ({ servers }) =>
      share(servers.filter((server) => server.condition === "serving").length, servers.length, ".bad")),
    tile("Devices connected", "devices", ["devices"], ({ fleet, unserved }) =>
      (unserved.length > 0 ? make("strong.warn", "unknown") : share(fleet.connected, fleet.enrolled, ""))),
    tile("Groups a second", "overview", ["cluster"], rateMeter(), ".wide"),
    tile("Pending sales", "pending", ["attention"], (found) => tally(found.pending_count, found, "")),
    tile("Alarms", "alarms", ["attention"], (found) => tally(found.alarm_count, found, found.alarms.some(isGrave) ? ".bad" : ".warn")));
  const gravest = ({ alarms, alarm_count }) => alarm_count > 0 && card(
    heading(link("alarms", {}, "Alarms"), alarm_count > ALARMS_SHOWN && `the gravest of ${count(alarm_count)}`),
    alarmList(alarms.slice(0, ALARMS_SHOWN)));
  const lately = { span: "minutes" };
  const left = make(".stack",
    live(signal, ["attention"], gravest, { isOptional: true }),
    card(heading("Servers"), live(signal, ["cluster"], servers)),
    card(heading("Scopes and seams"), live(signal, ["cluster"], scopes)));
  return [
    tiles,
    make(".charts", ...ledgerCards(signal, lately), tapToGateCard(signal, lately)),
    make(".columns", left, glance(signal, cluster)),
  ];
}

const share = (some, all, toneIfShort) =>
  make(`strong${some < all ? toneIfShort : ""}`, count(some), make("small", `of ${count(all)}`));

function tally(number, { coverage }, toneIfAny) {
  const isPartial = coverage.is_recovering || coverage.searching.length + coverage.unserved.length > 0;
  return make(`strong${number ? toneIfAny : ""}`, count(number), isPartial && make("small", "so far"));
}

/** Servers only count, so the rate is worked out here. One that restarts counts from nothing again. */
function rateMeter() {
  const rates = [];
  let before;
  return ({ servers, sampled_ms }) => {
    if (before && sampled_ms > before.sampled_ms) {
      const earlier = (id) => before.servers.find((server) => server.id === id && server.condition)?.uploaded_groups;
      const growth = ({ id, uploaded_groups }) => Math.max(0, uploaded_groups - (earlier(id) ?? Infinity));
      rates.push((1000 * servers.map(growth).reduce((sum, more) => sum + more)) / (sampled_ms - before.sampled_ms));
      rates.splice(0, rates.length - RATES_KEPT);
    }
    before = { servers, sampled_ms };
    return [make("strong", rates.length ? count(Math.round(rates.at(-1))) : "…"), sparkline(rates)];
  };
}

function sparkline(values) {
  const canvas = make("canvas", { width: 240, height: 64 });
  const [pen, top] = [canvas.getContext("2d"), Math.max(1, ...values)];
  values.forEach((value, index) => pen.lineTo((240 * index) / (values.length - 1), 61 - (58 * value) / top));
  Object.assign(pen, { strokeStyle: "#3a9b8b", lineWidth: 3, lineJoin: "round" }).stroke();
  return canvas;
}

const servers = (cluster) => table(cluster.servers, [
  ["Server", ({ id, address, region }) => [make("b", id), " ", make("span.faint", { title: address }, region || address)]],
  ["State", ({ condition, trouble }) =>
    [state(...(CONDITIONS[condition] ?? ["bad", "no answer"])), condition && trouble && make(".faint.wide", trouble)]],
  ["~Format", ({ formats }) => formats &&
    [String(formats.current), formats.latest > formats.current && make("span.faint", ` ready for ${formats.latest}`)]],
  ["~Leads", (server) => server.leads.join(", ")],
  ["#Lag, batches", (server) => server.condition && count(server.lag_batches)],
  ["#Devices", (server) => server.condition && count(server.sessions)],
  ["~#Log", (server) => server.condition && bytes(server.log_bytes)],
]);

const scopes = (cluster) => table(cluster.scopes, [
  ["Scope", ({ scope }) => [link("stock", { scope }, scope), scope === cluster.root && make("span.faint", " root")]],
  ["Seam", ({ leader, to_vouch_for }) => {
    const wayOut = to_vouch_for.length ? `: see "seamline cluster vouch ${to_vouch_for.join(",")}"` : "";
    return leader ? state("good", `led by ${leader}`) : state("bad", `no leader${wayOut}`);
  }],
  ["Voters", ({ voters, serving, moving_to }) => [
    ...voters.map((voter) => make(serving.includes(voter) ? "span" : "s.bad", `${voter} `)),
    moving_to && make("span.warn", `moving to ${moving_to.join(" ")}`)]],
  ["~#Data", (scope) => bytes(scope.bytes)],
]);
