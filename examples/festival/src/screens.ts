/** All that passes between a handheld's device and its screen. */

import type { BadCode, Code, Line, Pass, Receipt, Scanned, Takings, Tendered } from "seamline/browser";

export interface HandheldScreen {
  title: string;
  isWifiOn: boolean;
  /** What the device has found. */
  isOnline: boolean;
  /** How many of its groups no server has yet. */
  unsent: number;
  /** If not, the browser may delete the device. It then holds nothing, and only what a server has is final. */
  isPersistent: boolean;
  /** Why it cannot be used, or what last went wrong in the background. */
  trouble: { isBarred: boolean; message: string } | null;
}

/** `held` can be sold with no network, `free` only with one, and `out` not at all for now. */
export type Availability = "held" | "free" | "out";

/** By item, as the device last heard it. */
export type Catalog = Record<string, { title: string; price: number; closed: boolean; unlimited: boolean }>;

export interface TillScreen extends HandheldScreen {
  catalog: Catalog;
  seats: Record<string, Availability | "sold">;
  goods: Record<string, { held: number; availability: Availability }>;
  /** How many units it holds in all. */
  held: number;
  /** Grows whenever one of the day's orders changes. */
  orderChanges: number;
  /** The sales whose baskets it still has set aside. A reload or a crash ends them all. */
  reserved: string[];
  clashes: Clash[];
}

/** What tills that were out of contact have each done to one ticket. It gets a new `id` if it gets worse. */
export type Clash = { id: string; sale: string } & (
  | { kind: "refund"; overpaid: number }
  | { kind: "transfer"; holder: string | undefined }
);

/** A sale's payments. */
export interface Account {
  /** As last corrected. */
  paid: Tendered[];
  /** By refunds, or a void. */
  paidBack: Tendered[];
}

export interface Drawers {
  /** The device's name. */
  till: string;
  own: Takings;
  /** Null while the till is offline. */
  site: Takings | null;
}

export interface GateScreen extends HandheldScreen {
  admitted: number;
  /** Tickets that got in twice, and those that got in and are now void. A flag gets a new `id` if it gets worse. */
  flagged: { id: string; kind: "twice" | "void"; what: string }[];
}

export interface Choices {
  seats: string[];
  goods: Record<string, number>;
  /** The customer's, if they gave it. */
  name: string;
}

export type Tender = "cash" | "card";

/** A split payment is so much `cash`, and the rest by card. A tip is on the card, if there is one. */
export type Payment = { tip: number } & ({ by: Tender } | { by: "split"; cash: number });

export interface Basket extends Choices {
  /** Drawn by the screen, so that a sale that is asked for twice is made once. */
  id: string;
  /** What the customer was told, without any tip. It is sold for no other sum. */
  total: number;
  payment: Payment;
}

/** One person's ticket. */
export interface TicketName {
  sale: string;
  line: string;
  place: number;
}

export type Handover = TicketName & { id: string; name: string };

export interface Printed {
  sale: string;
  codes: Code[];
  /** All the sale's, by which its tickets are numbered. */
  lines: Line[];
}

/** A void, or a refund of one place or else of all that is valid. */
export interface Reversal {
  kind: "refund" | "void";
  sale: string;
  place?: number;
  /** What is being given up, and what that will pay. */
  what: string;
  total: number;
  /** Null until the cashier has chosen. A void goes back as it was paid. */
  tender: Tender | null;
}

export interface Refunded {
  /** What to pay back. There is none if that had been refunded already, and perhaps not by this request. */
  tenders: { tender: string; amount: number }[] | null;
  /** Its seats are free again only once a server has heard. */
  isOffline: boolean;
}

/** A row in a list of orders. */
export interface Listed {
  sale: string;
  name: string | undefined;
  time_ms: number | null;
  /** What is still valid. */
  lines: { item: string; count: number; seats: string[] }[];
}

export type Sold = Pick<Receipt, "outcome" | "sale" | "total" | "lines" | "codes" | "codes_error">;

export type Judged = (Scanned & Pass) | BadCode;
