/** What tills and gates are asked and answer. Money is a whole number of pence, cents or the like. */

import type { Declined, Need, Refusal, Timeout, Units, Wait } from "./types.js";

/** One line of a basket. `price` is for one unit. By default seats admit, and counted items don't. */
export type Offer = Need & { price: number; admits?: boolean };

export interface SellOptions extends Wait {
  customer?: Record<string, string>;
  /** Where and when it admits, if not at the sale's own site and on its own day. */
  gate_site?: string;
  gate_day?: string;
  /** Whether to save it as pending if no seam can be asked, instead of refusing. */
  pending?: boolean;
}

export interface UpgradeOptions extends Wait, Timeout {
  /** The line to end: by default the first that is valid. */
  line?: string;
  new_line?: string;
}

/** One line of an order. */
export interface Line {
  line: string;
  scope: string;
  item: string;
  count: number;
  units: Units;
  seats: string[];
  price: number;
  admits: boolean;
  /** The line that it is an upgrade of. */
  replaces?: string;
}

/** Sold and saved. This is never revoked. */
export interface Receipt {
  outcome: "confirmed";
  /** Its whole name, with the till's stamp. */
  sale: string;
  group: string;
  /** What to take from the customer. */
  total: number;
  lines: Line[];
  /** The line that an upgrade ended. */
  ended?: Line[];
}

/** Saved, for the device to settle when it can. It is not valid at a gate. */
export interface PendingSale {
  outcome: "pending";
  sale: string;
  group: string;
}

export type SaleSettled = Receipt | (Declined & { sale: string });

export interface Refund {
  sale: string;
  group: string;
  /** What to pay the customer. */
  total: number;
  lines: Line[];
}

export interface Order {
  sale: string;
  state: "confirmed" | "pending" | "declined";
  /** Why it was declined. */
  reason?: Refusal;
  gate_site: string;
  gate_day: string;
  customer: Record<string, string>;
  lines: (Line & { ended: boolean })[];
  notes: Record<string, string>;
}

export type Verdict = "admitted" | "duplicate" | "void";

/** A sale's entry in a gate's list. */
export interface Ticket {
  sale: string;
  lines: { line: string; item: string; count: number; seats: string[]; admits: boolean; ended: boolean }[];
  /** `verdict` is what its gate said at the time. A flagged scan let the ticket in a second time. */
  scans: { scan: string; verdict: Verdict; flagged: boolean }[];
}

/** A sale whose rows cannot be read. */
export interface Broken {
  sale: string;
  broken: string;
}

export type Scanned = { verdict: Verdict; scan: string; group: string | null } | { verdict: "unknown" };

/** What is new in one change of the view. Empty lists are left out, and a fact may be repeated. */
export interface News {
  /** Whether this is all that was there already. */
  initial?: true;
  sold?: string[];
  pending?: string[];
  declined?: string[];
  added?: [sale: string, line: string][];
  ended?: [sale: string, line: string][];
  notes?: [sale: string, note: string][];
  scans?: [sale: string, scan: string][];
}
