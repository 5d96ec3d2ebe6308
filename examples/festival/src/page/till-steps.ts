/**
 * Where a till is in serving a customer. The step is saved before anything is sent, so a reload carries on from it.
 * A request that got no answer may have been carried out, so the till sends it again until it has one. The request's
 * id makes that safe.
 */

import type { Basket, Sold } from "../screens.js";

export type Paid = Sold & { tender: string };

export type Step =
  | { at: "counter" }
  | { at: "selling"; basket: Basket }
  | { at: "receipt"; paid: Paid }
  | { at: "asking"; paid: Paid; warning: string }
  | { at: "refunding"; paid: Paid; id: string }
  | { at: "refunded"; advice: string };

export function savedStep(till: string): Step {
  return JSON.parse(localStorage.getItem(till) ?? "null") ?? { at: "counter" };
}

export function saveStep(till: string, step: Step): void {
  localStorage.setItem(till, JSON.stringify(step));
}

export function requestId(): string {
  return [...crypto.getRandomValues(new Uint32Array(2))].map((number) => number.toString(36)).join("");
}
