/**
 * Where a till is in serving a customer. The step is saved before anything is sent, so a reload carries on from it.
 * A request that got no answer may have been carried out, so the till sends it again until it has one. The request's
 * id makes that safe.
 */

import type { Code, Order, Refusal, Refused, Reservation } from "seamline";
import type { Basket, Handover, Sold, TillScreen } from "../screens.js";
import type { Choices } from "./counter.js";
import { ask, insist, money, titleOf } from "./handheld.js";

export type Paid = Sold & { basket: Basket };

/** A refund or a void. An order does not say how it was paid for, so its cashier chooses the tender. */
export interface Reversal {
  kind: "refund" | "void";
  sale: string;
  total: number;
  tender: Basket["tender"] | null;
}

export type Step =
  | { at: "counter"; basket?: Choices }
  | { at: "selling"; basket: Basket }
  | { at: "charging" | "confirming" | "cancelling"; basket: Basket; reservation: Reservation }
  | { at: "receipt"; paid: Paid }
  | { at: "order"; order: Order }
  | { at: "transferring"; order: Order; handover: Handover }
  | { at: "warning"; order: Order; handover: Handover; warning: string }
  | { at: "tickets"; title: string; sale: string; codes: Code[] }
  | { at: "asking"; reversal: Reversal; warning: string; back: Step }
  | { at: "reversing"; reversal: Reversal; id: string; back: Step }
  | { at: "advising"; advice: string; next: Step };

/** The next step, and what to tell the cashier there. */
export type Outcome = [step: Step, notice?: string];

const REFUSALS: Partial<Record<Refusal, string>> = {
  sold_out: "has sold out.",
  closed: "is no longer on sale.",
  seat_taken: "has just been sold.",
  none_now: "is with another till, which may have sold it. It will light up if it comes back.",
  offline: "is not held by this till, which has no network.",
};

export function savedStep(till: string): Step {
  return JSON.parse(localStorage.getItem(`step/${till}`) ?? "null") ?? { at: "counter" };
}

export function saveStep(till: string, step: Step): void {
  localStorage.setItem(`step/${till}`, JSON.stringify(step));
}

/** Sends the request that a step stands for. Null if the step waits for the cashier instead. */
export function carryOut(till: string, step: Step, catalog: () => TillScreen["catalog"]): Promise<Outcome> | null {
  const orBackTo = (back: Step) => (error: Error): Outcome => [back, error.message];
  switch (step.at) {
    case "selling":
      return sell(till, step.basket, catalog).catch(orBackTo({ at: "counter", basket: step.basket }));
    case "confirming":
      return confirm(till, step.basket, step.reservation);
    case "cancelling":
      return cancel(till, step.basket, step.reservation).catch(orBackTo({ at: "counter", basket: step.basket }));
    case "transferring":
      return transfer(till, step.handover).catch(orBackTo({ at: "order", order: step.order }));
    case "reversing":
      return reverse(till, step).catch(orBackTo(step.back));
    default:
      return null;
  }
}

/** Finds out whether the tickets have been used or passed on, before the cashier is asked to go ahead. */
export async function askToReverse(till: string, reversal: Reversal, back: Step): Promise<Step> {
  const { lines } = await ask(till, "order", { sale: reversal.sale });
  const used = lines.some((line) => line.admits) ? await ask(till, "used", { sale: reversal.sale }).catch(() => null) : 0;
  const warning =
    used === null ? "This till cannot find out just now whether the tickets have been used."
    : used > 0 ? `${used === 1 ? "A ticket has" : `${used} tickets have`} already been used to get in.`
    : "";
  const holders = new Set(lines.flatMap((line) => (line.ended ? [] : (line.holder?.name ?? []))));
  const transferred = holders.size > 0 ? `This also voids what was transferred to ${[...holders].join(", ")}.` : "";
  return { at: "asking", reversal, warning: `${warning} ${transferred}`.trim(), back };
}

/** A transfer does not make a used ticket good again, so the cashier is asked first. */
export async function askToTransfer(till: string, order: Order, handover: Handover): Promise<Step> {
  const used = await ask(till, "used", { sale: handover.sale, place: handover.place }).catch(() => null);
  if (used === 0) return { at: "transferring", order, handover };
  const warning = used === null ? "This till cannot find out just now whether the ticket has been used." : "This ticket has already been used to get in.";
  return { at: "warning", order, handover, warning };
}

/** Cash is in the hand already. A card may be declined, so its basket is only reserved. */
async function sell(till: string, basket: Basket, catalog: () => TillScreen["catalog"]): Promise<Outcome> {
  const answer = await insist(till, basket.tender === "card" ? "reserve" : "sell", basket);
  if (answer.outcome === "confirmed") return [{ at: "receipt", paid: { ...answer, basket } }];
  if (answer.outcome === "reserved") return [{ at: "charging", basket, reservation: answer }];
  return withoutRefusedLine(basket, answer, catalog());
}

function withoutRefusedLine(basket: Basket, { reason, index }: Refused, catalog: TillScreen["catalog"]): Outcome {
  if (reason === "unavailable") return [{ at: "counter", basket }, "No sale. No answer in time. Please try again."];
  const seat = basket.seats[index];
  const item = Object.keys(basket.goods)[index - basket.seats.length];
  const seats = basket.seats.filter((other) => other !== seat);
  const goods = Object.fromEntries(Object.entries(basket.goods).filter(([other]) => other !== item));
  const what = seat ? `Seat ${seat}` : titleOf(catalog, item ?? "That");
  // The network may be back in a moment.
  const rest = reason === "offline" ? basket : { ...basket, seats, goods };
  return [{ at: "counter", basket: rest }, `No sale. ${what} ${REFUSALS[reason] ?? `was refused: ${reason}.`}`];
}

async function confirm(till: string, basket: Basket, { sale, total }: Reservation): Promise<Outcome> {
  try {
    return [{ at: "receipt", paid: { ...(await insist(till, "confirm", { sale })), basket } }];
  } catch (error) {
    const advice = `No sale. Reverse the charge of ${money(total)} on the card terminal.`;
    return [{ at: "advising", advice, next: { at: "counter", basket } }, (error as Error).message];
  }
}

async function cancel(till: string, basket: Basket, { sale }: Reservation): Promise<Outcome> {
  await insist(till, "cancel", { sale });
  return [{ at: "counter", basket }, "The card was declined, and nothing was sold. Try another, or cash."];
}

async function transfer(till: string, handover: Handover): Promise<Outcome> {
  const { sale, codes } = await insist(till, "transfer", handover);
  return [{ at: "tickets", title: `Transferred to ${handover.name}. The old ticket is void.`, sale, codes }];
}

/** After a void the basket comes back, so that the cashier can correct it. */
async function reverse(till: string, { reversal, id, back }: Step & { at: "reversing" }): Promise<Outcome> {
  const { kind, sale, tender } = reversal;
  const { total, isEarlier, isOffline } = await insist(till, kind, { id, sale, tender: tender ?? "" });
  const advice = isEarlier
    ? `This sale had already been refunded. Give back ${money(total)} only if nobody has.`
    : `${kind === "void" ? "Voided" : "Refunded"}. Give back ${money(total)}.`;
  if (kind !== "void" || back.at !== "receipt") return [{ at: "advising", advice, next: { at: "counter" } }];
  const { basket } = back.paid;
  const seats = isOffline ? [] : basket.seats;
  const notice = seats.length < basket.seats.length ? `${basket.seats.join(", ")} can be sold again once this till is online.` : "";
  return [{ at: "advising", advice, next: { at: "counter", basket: { ...basket, seats } } }, notice];
}
