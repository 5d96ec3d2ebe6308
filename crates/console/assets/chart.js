// Charts over time. The marks are SVG that stretches to any width, and the labels are HTML, so they stay legible on a phone.

import { make } from "./draw.js";

const HEIGHT = 100;
const TIME_LABELS = 4;

/** Survives the redrawing of every second, so that a reading stays under the pointer. */
let pointed = { name: null, time: null };

/**
 * `series` are `{ tone, values, as: "bars" | "line" }`, with a value or null for each step of `axis`.
 * `format` labels the scale, and `tell(step)` says in words what one step had. The steps of the last `unknownMs` are shaded.
 */
export function chart(name, axis, series, format, tell, unknownMs = 0) {
  const values = series.flatMap((one) => one.values).filter((value) => value != null);
  const [bottom, top] = [-roundUp(-Math.min(0, ...values)), roundUp(Math.max(1, ...values))];
  const y = (value) => (HEIGHT * (top - value)) / (top - bottom);
  const levels = bottom < 0 ? [top, 0, bottom] : [top, top / 2, 0].filter(Number.isInteger);
  // A label for a small loss would lie on top of the zero's.
  const labelled = levels.filter((level) => level === 0 || Math.abs(y(level) - y(0)) > HEIGHT / 8);

  const picture = svg("svg", { viewBox: `0 0 ${axis.steps} ${HEIGHT}`, preserveAspectRatio: "none", "aria-hidden": true });
  const unknown = Math.min(axis.steps, Math.floor(unknownMs / axis.step_ms));
  picture.append(
    svg("rect", { class: "unread", x: axis.steps - unknown, width: unknown, height: HEIGHT }),
    svg("path", { class: "grid", d: labelled.map((level) => `M0 ${y(level)}H${axis.steps}`).join("") }),
    ...series.flatMap((one) => (one.as === "line" ? line(one, y) : bars(one, y))));
  const [cursor, reading] = [make(".cursor"), make(".reading")];
  const plot = make(".plot", picture, cursor, reading);
  const timeOf = (step) => axis.start_ms + step * axis.step_ms;

  const point = () => {
    const step = pointed.name === name ? (pointed.time - axis.start_ms) / axis.step_ms : -1;
    cursor.hidden = reading.hidden = !(Number.isInteger(step) && step >= 0 && step < axis.steps);
    if (cursor.hidden) return;
    cursor.style = `left: ${(100 * step) / axis.steps}%; width: ${100 / axis.steps}%`;
    reading.style = step < axis.steps / 2 ? "right: 0" : "left: 0";
    reading.replaceChildren(make("b", clock(timeOf(step), axis.step_ms < 60e3)), make("", step < axis.steps - unknown ? tell(step) : "Not read yet"));
  };
  plot.onpointermove = plot.onpointerdown = ({ clientX }) => {
    const { left, width } = plot.getBoundingClientRect();
    pointed = { name, time: timeOf(Math.floor((axis.steps * (clientX - left)) / width)) };
    point();
  };
  plot.onpointerleave = ({ pointerType }) => {
    if (pointerType === "mouse") pointed = {};
    point();
  };
  point();

  const scale = make(".scale", labelled.map((level) => make("span", { style: `top: ${y(level)}%` }, format(level))));
  return make(".chart", { role: "img", ariaLabel: name }, scale, plot, times(axis));
}

function bars({ tone, values }, y) {
  const outline = (isWanted) => values
    .map((value, step) => (isWanted(value) ? `M${step + 0.12} ${y(0)}V${y(value)}h0.76V${y(0)}z` : "")).join("");
  return [
    svg("path", { class: `bars ${tone}`, d: outline((value) => value > 0) }),
    svg("path", { class: "bars loss", d: outline((value) => value < 0) }),
  ];
}

/** A step with no value is a gap. The stroke's round ends make a dot of a value that stands alone. */
function line({ tone, values }, y) {
  const segment = (value, step) => (value == null ? "" : `${values[step - 1] == null ? "M" : "L"}${step + 0.5} ${y(value)}h0`);
  return [svg("path", { class: `line ${tone}`, d: values.map(segment).join("") })];
}

/** Labels at round times of the reader's own clock. */
function times({ start_ms, step_ms, steps }) {
  const span = step_ms * steps;
  const gap = [5, 60, 360].map((minutes) => minutes * 60e3).find((ms) => span / ms <= TIME_LABELS);
  const local = start_ms - new Date(start_ms).getTimezoneOffset() * 60e3;
  const labels = [];
  for (let after = gap - (local % gap); after < 0.96 * span; after += gap) {
    labels.push(make("span", { style: `left: ${(100 * after) / span}%` }, clock(start_ms + after)));
  }
  return make(".times", labels);
}

export const clock = (ms, withSeconds = false) =>
  new Date(ms).toLocaleTimeString("en-GB", { hour: "2-digit", minute: "2-digit", second: withSeconds ? "2-digit" : undefined });

/** To a number whose half is round too. */
function roundUp(value) {
  if (value <= 0) return 0;
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 2, 3, 4, 6, 8, 10].find((digit) => digit * unit >= value);
}

function svg(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}
