/**
 * Where a till is in serving a customer. The step is saved before the device is asked anything, so a reload carries on
 * from it. What was asked may or may not have been done, so it is asked again. The request's id makes that safe.
 */

import type { Order, Refusal, Refused, Reservation, Tendered } from "seamline/browser";
import type { BoxOffice } from "../handheld/till.js";
import { each, validUnits } from "../places.js";
import type { Account, Basket, Catalog, Choices, Handover, Payment, Printed, Reversal, Sold, Tender } from "../screens.js";
import { forStaff, money, titleOf } from "./handheld.js";
import { cardAmount, describeTenders, tipOf } from "./payment.js";

export type Paid = Sold & { basket: Basket };

/** A step has names only in such a field, never in a text, so that it can be [saved](./saved-step.ts) without them. */
export interface Person {
  name: string;
}

export type Step =
  | { at: "counter"; basket?: Choices }
  | { at: "holding" | "returning"; choices: Choices }
  /** With `declined`, the card of that payment was refused, and any cash of it is in the cashier's hand. */
  | { at: "tendering"; choices: Choices; total: number; declined?: Payment }
  | { at: "selling"; basket: Basket }
  /** The card was charged for a basket that came to `total`, but its reservation was over by then. */
  | { at: "reselling"; basket: Basket; total: number }
  | { at: "charging" | "confirming" | "cancelling"; basket: Basket; reservation: Reservation }
  | { at: "receipt"; paid: Paid }
  | { at: "order"; order: Order; account?: Account }
  | { at: "transferring"; order: Order; handover: Handover }
  | { at: "warning"; order: Order; handover: Handover; warning: string }
  | ({ at: "tickets"; transferredTo?: Person } & Printed)
  | { at: "retendering"; sale: string; paid: Tendered[]; back: Step }
  | { at: "correcting"; sale: string; tender: Tender; back: Step }
  | { at: "asking"; reversal: Reversal; paid: Tendered[]; warning: string; holders: Person[]; back: Step }
  | { at: "reversing"; reversal: Reversal; back: Step }
  | { at: "advising"; advice: string; next: Step };

/** The next step, and what to tell the cashier there. */
export type Outcome = [step: Step, notice?: string];

const NOT_VOIDABLE = "That sale can no longer be voided. Refund it instead.";
const NOT_CORRECTABLE = "Only the till that took a payment can correct it, and only until its page is closed or reloaded. Tell the office.";

const REFUSALS: Partial<Record<Refusal, string>> = {
  sold_out: "has sold out.",
  closed: "is no longer on sale.",
  seat_taken: "has just been sold.",
  none_now: "is with another till, which may have sold it. It will light up if it comes back. If it never does, ask the office to release it.",
  holds_too_many: "is more than this till may hold. Hand some back, or ask the office to release what its earlier runs hold.",
  offline: "is not held by this till, which has no network.",
};

/** Asks for what a step stands for. Null if the step waits for the cashier instead. */
export function carryOut(office: BoxOffice, step: Step, catalog: () => Catalog): Promise<Outcome> | null {
  const orBackTo = (back: Step, conflict?: string) => (error: unknown): Outcome => [back, forStaff(error, conflict)];
  switch (step.at) {
    case "holding":
      return hold(office, step.choices, catalog).catch(orBackTo({ at: "counter", basket: step.choices }));
    case "returning": {
      const back: Step = { at: "counter", basket: step.choices };
      return office.handBack().then((): Outcome => [back], orBackTo(back));
    }
    case "selling":
      return sell(office, step.basket, catalog).catch(async (error) => {
        const total = await office.totalOf(step.basket);
        return total === step.basket.total ? [abandon(step.basket, step.basket.payment), forStaff(error)] : repriced(step.basket, total);
      });
    case "confirming":
      return confirm(office, step.basket, step.reservation).catch((error) => uncharge(step.basket, step.reservation.total, forStaff(error)));
    case "reselling":
      return resell(office, step.basket, step.total).catch((error) => uncharge(step.basket, step.total, forStaff(error)));
    case "cancelling":
      return cancel(office, step.basket, step.reservation).catch(orBackTo(abandon(step.basket, step.basket.payment)));
    case "transferring":
      return transfer(office, step.handover).catch(orBackTo({ at: "order", order: step.order }));
    case "correcting":
      return correct(office, step).catch(orBackTo(step.back, NOT_CORRECTABLE));
    case "reversing":
      return reverse(office, step).catch(orBackTo(step.back, step.reversal.kind === "void" ? NOT_VOIDABLE : undefined));
    default:
      return null;
  }
}

/** The way back to the counter from a payment that sold nothing. A split payment's cash was taken before its card was tried. */
export function abandon(basket: Choices, payment?: Payment): Step {
  const next: Step = { at: "counter", basket };
  return payment?.by === "split" ? { at: "advising", advice: `No sale. Give back ${money(payment.cash)} in cash.`, next } : next;
}

export async function openOrder({ afterSale }: BoxOffice, sale: string): Promise<Step> {
  return { at: "order", order: await afterSale.order(sale), account: await afterSale.account(sale) };
}

export async function askToCorrect({ afterSale }: BoxOffice, sale: string, back: Step): Promise<Step> {
  return { at: "retendering", sale, paid: (await afterSale.account(sale)).paid, back };
}

/** Finds out what would be paid, and whether the tickets have been used or passed on, before the cashier is asked to go ahead. */
export async function askToReverse({ afterSale }: BoxOffice, request: Omit<Reversal, "total">, back: Step): Promise<Step> {
  const { kind, sale, place } = request;
  const [order, { paid }] = [await afterSale.order(sale), await afterSale.account(sale)];
  const units = validUnits(order).filter((unit) => unit.place === (place ?? unit.place));
  if (units.length === 0) throw new Error("That has already been refunded or voided.");
  if (kind === "void" && order.lines.some((line) => line.ended_places.length > 0)) throw new Error(NOT_VOIDABLE);
  const reversal = { ...request, total: units.reduce((sum, { worth }) => sum + worth, kind === "void" ? tipOf(paid) : 0) };
  const isReversed = ({ places }: Order["lines"][number]): boolean => place === undefined || each(places).includes(place);
  const lines = order.lines.filter(isReversed);
  const used = lines.some((line) => line.admits) ? await afterSale.used(sale, place).catch(() => null) : 0;
  const warning =
    used === null ? "This till cannot find out just now whether the tickets have been used."
    : used > 0 ? `${used === 1 ? "A ticket has" : `${used} tickets have`} already been used to get in.`
    : "";
  const holders = new Set(lines.flatMap((line) => (line.ended ? [] : (line.holder?.name ?? []))));
  return { at: "asking", reversal, paid, warning, holders: [...holders].map((name) => ({ name })), back };
}

/** A transfer does not make a used ticket good again, so the cashier is asked first. */
export async function askToTransfer({ afterSale }: BoxOffice, order: Order, handover: Handover): Promise<Step> {
  const used = await afterSale.used(handover.sale, handover.place).catch(() => null);
  if (used === 0) return { at: "transferring", order, handover };
  const warning = used === null ? "This till cannot find out just now whether the ticket has been used." : "This ticket has already been used to get in.";
  return { at: "warning", order, handover, warning };
}

async function hold(office: BoxOffice, choices: Choices, catalog: () => Catalog): Promise<Outcome> {
  const refused = await office.hold(choices);
  if (!refused) return [{ at: "counter" }];
  const [basket, why] = withoutRefusedLine(choices, refused, catalog());
  return [{ at: "counter", basket }, `Not all is held. ${why}`];
}

/** Cash is in the hand already. A card may be declined, so its basket is only reserved. */
async function sell(office: BoxOffice, basket: Basket, catalog: () => Catalog): Promise<Outcome> {
  const answer = await (basket.payment.by === "cash" ? office.sell(basket) : office.reserve(basket));
  if (answer.outcome === "confirmed") return [{ at: "receipt", paid: { ...answer, basket } }];
  if (answer.outcome === "refused") {
    const [rest, why] = withoutRefusedLine(basket, answer, catalog());
    return [abandon(rest, basket.payment), `No sale. ${why}`];
  }
  if (answer.total === basket.total) return [{ at: "charging", basket, reservation: answer }];
  await office.cancel(answer.sale);
  return repriced(basket, answer.total);
}

function repriced(basket: Basket, total: number): Outcome {
  return [abandon(basket, basket.payment), `No sale. A price has changed: that basket is now ${money(total)}, not ${money(basket.total)}.`];
}

function withoutRefusedLine(basket: Choices, { reason, index }: Refused, catalog: Catalog): [rest: Choices, why: string] {
  if (reason === "unavailable") return [basket, "No answer in time. Please try again."];
  const seat = basket.seats[index];
  const item = Object.keys(basket.goods)[index - basket.seats.length];
  const seats = basket.seats.filter((other) => other !== seat);
  const goods = Object.fromEntries(Object.entries(basket.goods).filter(([other]) => other !== item));
  const what = seat ? `Seat ${seat}` : titleOf(catalog, item ?? "That");
  // The network may be back in a moment.
  const rest = reason === "offline" ? basket : { ...basket, seats, goods };
  return [rest, `${what} ${REFUSALS[reason] ?? `was refused: ${reason}.`}`];
}

async function confirm(office: BoxOffice, basket: Basket, { sale, total }: Reservation): Promise<Outcome> {
  const sold = await office.confirm(sale, basket.payment);
  return [sold ? { at: "receipt", paid: { ...sold, basket } } : { at: "reselling", basket: { ...basket, id: `${basket.id}R` }, total }];
}

/** A reservation ends with the page that made it. The customer has paid, so the till tries for the same basket at the same price. */
async function resell(office: BoxOffice, basket: Basket, total: number): Promise<Outcome> {
  const answer = await office.reserveOnceOnline(basket);
  if (answer.outcome === "refused") return uncharge(basket, total, `That basket is no longer set aside, and cannot be had again. ${ifStranded(office)}`);
  if (answer.total === total) return [{ at: "confirming", basket, reservation: answer }];
  await office.cancel(answer.sale);
  return uncharge(basket, total, "That basket is no longer set aside, and its price has changed.");
}

function uncharge(basket: Basket, total: number, reason: string): Outcome {
  const cash = basket.payment.by === "split" ? `, and give back ${money(basket.payment.cash)}` : "";
  const advice = `No sale. Reverse the charge of ${money(cardAmount(total, basket.payment))} on the card terminal${cash}.`;
  return [{ at: "advising", advice, next: { at: "counter", basket } }, reason];
}

async function cancel(office: BoxOffice, basket: Basket, { sale, total }: Reservation): Promise<Outcome> {
  const wasSetAside = await office.cancel(sale);
  const { payment } = basket;
  const isPlain = payment.by !== "split" && payment.tip === 0;
  const next: Step = isPlain ? { at: "counter", basket } : { at: "tendering", choices: basket, total, declined: payment };
  const inHand = payment.by === "split" ? `You still have ${money(payment.cash)} of their cash.` : "";
  return [next, ["The card was declined, and nothing was sold. Try another, or cash.", inHand, wasSetAside ? "" : ifStranded(office)].filter(Boolean).join(" ")];
}

/** A page that crashed handed nothing back, and only an operator can free what it had. */
function ifStranded({ handheld }: BoxOffice): string {
  return `If the basket stays out of reach, ask the office to release the earlier runs of ${handheld.device.name}.`;
}

async function correct({ afterSale }: BoxOffice, { sale, tender, back }: Step & { at: "correcting" }): Promise<Outcome> {
  const tenders = await afterSale.correct(sale, tender);
  const payment = { by: tender, tip: tipOf(tenders) };
  const next = back.at === "receipt" ? { ...back, paid: { ...back.paid, basket: { ...back.paid.basket, payment } } } : back;
  return [{ at: "advising", advice: `Corrected to ${describeTenders(tenders)}. The sale stands.`, next }];
}

async function transfer({ afterSale }: BoxOffice, handover: Handover): Promise<Outcome> {
  return [{ at: "tickets", ...(await afterSale.transfer(handover)), transferredTo: { name: handover.name } }];
}

/** After a void the basket comes back, so that the cashier can correct it. */
async function reverse({ afterSale }: BoxOffice, { reversal, back }: Step & { at: "reversing" }): Promise<Outcome> {
  const { tenders, isOffline } = await afterSale.reverse(reversal);
  const sums = tenders?.map(({ tender, amount }) => (tenders.length > 1 ? `${money(amount)} ${tender}` : money(amount))).join(" and ");
  const advice = tenders
    ? `${reversal.kind === "void" ? "Voided" : "Refunded"}. Give back ${sums}.`
    : `This had already been refunded or voided. Give back ${money(reversal.total)} only if nobody has.`;
  if (reversal.kind !== "void" || back.at !== "receipt") return [{ at: "advising", advice, next: reversal.place === undefined ? { at: "counter" } : back }];
  const { basket } = back.paid;
  const seats = isOffline ? [] : basket.seats;
  const notice = seats.length < basket.seats.length ? `${basket.seats.join(", ")} can be sold again once this till is online.` : "";
  return [{ at: "advising", advice, next: { at: "counter", basket: { ...basket, seats } } }, notice];
}
