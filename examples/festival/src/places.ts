import type { Units } from "seamline/browser";

/** The numbers in some runs. */
export function each(places: Units): number[] {
  return places.flatMap(([first, count]) => Array.from({ length: count }, (_, index) => first + index));
}

/** The id that the screen chose for a sale, which is printed on its tickets. */
export function idOf(sale: string): string {
  return sale.slice(sale.lastIndexOf("/") + 1).split("~")[0]!;
}
