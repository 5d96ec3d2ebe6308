/** What the festival sells, and who works where. The titles and prices go into the catalog, and tills sell by that. */

export const DAY = "sunday";

export const STAGE = { item: "main-stage", label: "Main Stage", price: 4500, admits: true };
export const ROWS = [11, 12, 13, 14, 15, 16].map((row) => [..."ABCDEFGHJK"].map((letter) => `${row}${letter}`));

export const GOODS = [
  { item: "field-pass", label: "Field pass", price: 2500, admits: true, stock: 2000 },
  { item: "hoodie", label: "Hoodie", price: 3800, admits: false, stock: 400 },
  { item: "poster", label: "Poster", price: 800, admits: false, stock: 600 },
];

/** A place to work. A browser keeps one device for each that it has enrolled for. */
export type Post = { id: string; title: string } & ({ role: "supervisor"; cashier: string } | { role: "gate" });

export const POSTS: Post[] = [
  { id: "west-till", title: "West box office", role: "supervisor", cashier: "Amara" },
  { id: "east-till", title: "East box office", role: "supervisor", cashier: "Bram" },
  { id: "gate-a", title: "Gate A", role: "gate" },
  { id: "gate-b", title: "Gate B", role: "gate" },
];
