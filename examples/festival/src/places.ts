import type { Units } from "seamline";

/** The numbers in some runs. */
export function each(places: Units): number[] {
  return places.flatMap(([first, count]) => Array.from({ length: count }, (_, index) => first + index));
}
