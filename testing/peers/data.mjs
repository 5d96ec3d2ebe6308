// What every store is given to hold.
import { randomBytes } from "node:crypto";

export const BOOKS = ["order", "seat", "ledger", "gate"];
export const PRODUCTS = Number(process.env.PRODUCTS ?? 200_000);
export const BACKLOG = Number(process.env.BACKLOG ?? 20_000);
export const PAGE_ROWS = 50;
export const PAGE_SQL = `SELECT * FROM products WHERE aisle = 0 ORDER BY price LIMIT ${PAGE_ROWS}`;

/** The machine's monotonic clock, which all its processes share. */
export const clockMs = () => Number(process.hrtime.bigint()) / 1e6;

const filler = (length) => randomBytes(length).toString("base64url").slice(0, length);

/** A sale's row in each book. */
export function saleRows(id) {
  return {
    order: { buyer: filler(24), item: "mug", price: 1200, remark: filler(60) },
    seat: { sale: id },
    ledger: { sale: id, amount: 1200 },
    gate: { sale: id, tappedMs: clockMs() },
  };
}

/** Prices differ, and are in no order. Each of the four aisles has a quarter of the products. */
export const priceOf = (number) => 1000 + ((number * 48_271) % 2_147_483_647);

/** About 200 bytes of JSON. */
export const product = (number) => ({ id: String(number).padStart(8, "0"), aisle: number % 4, price: priceOf(number), blurb: filler(145) });

export function* productBatches() {
  for (let first = 0; first < PRODUCTS; first += 500) {
    yield Array.from({ length: Math.min(500, PRODUCTS - first) }, (_, offset) => product(first + offset));
  }
}
