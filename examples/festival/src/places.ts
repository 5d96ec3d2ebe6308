import type { Line, Order, Units } from "seamline/browser";

export interface Unit {
  line: Order["lines"][number];
  place: number;
  seat: string | undefined;
  worth: number;
}

/** The numbers in some runs. */
export function each(places: Units): number[] {
  return places.flatMap(([first, count]) => Array.from({ length: count }, (_, index) => first + index));
}

/** Tells one of a sale's tickets from the others, as " · 2 of 3". It goes by the place, so no refund, reprint or transfer changes it. */
export function ordinalOf(place: number, lines: Line[]): string {
  const places = [...new Set(lines.flatMap((line) => (line.admits ? each(line.places) : [])))].sort((one, other) => one - other);
  return places.length > 1 && places.includes(place) ? ` · ${places.indexOf(place) + 1} of ${places.length}` : "";
}

/** Each unit of an order that has not been refunded or passed on, with what refunding it pays. */
export function validUnits({ lines }: Order): Unit[] {
  const units = lines.flatMap((line) => each(line.places).map((place, index) => ({ line, place, seat: line.seats[index], worth: line.total / line.count })));
  return units.filter(({ line, place }) => !each(line.ended_places).includes(place));
}

/** The id that the screen chose for a sale, which is printed on its tickets. */
export function idOf(sale: string): string {
  return sale.slice(sale.lastIndexOf("/") + 1).split("~")[0]!;
}
