/** What the festival sells, and who works where. The titles and prices go into the catalog, and tills sell by that. */

export const DAY = "sunday";

export const STAGE = { item: "main-stage", label: "Main Stage", price: 4500, admits: true };
export const ROWS = [11, 12, 13, 14, 15, 16].map((row) => [..."ABCDEFGHJK"].map((letter) => `${row}${letter}`));

/** `per_hour` is low, so that a till with no Wi-Fi soon runs out of what it holds. */
export const GOODS = [
  { item: "field-pass", label: "Field pass", price: 2500, admits: true, stock: 2000, per_hour: 6 },
  { item: "hoodie", label: "Hoodie", price: 3800, admits: false, stock: 400, per_hour: 2 },
  { item: "poster", label: "Poster", price: 800, admits: false, stock: 600, per_hour: 3 },
];

/** Each till holds a block of seats on its own side, so that it can sell those with no network. */
export const TILLS = [
  { id: "west-till", title: "West box office", cashier: "Amara", block: ROWS.slice(2, 5).map((row) => row.slice(0, 5)) },
  { id: "east-till", title: "East box office", cashier: "Bram", block: ROWS.slice(2, 5).map((row) => row.slice(5)) },
];

export const GATES = [
  { id: "gate-a", title: "Gate A" },
  { id: "gate-b", title: "Gate B" },
];
