/** Tenders, tips, tax and takings. See `docs/payments.md`. */

import type { Edits } from "./transaction.js";

/** One of the ways in which a customer is to pay, or to be paid. */
export interface Tender {
  /** Such as `cash` or `card`. */
  tender: string;
  /** With any tip, and after any change. It is never negative. One tender may leave it out, and takes the rest. */
  amount?: number;
}

/** What one tender was charged, or in a refund is paid. */
export interface Tendered {
  tender: string;
  /** With the tip. */
  amount: number;
  /** How much of that is a tip. */
  tip: number;
}

/** The part of a payment, or of some takings, that is taxed at one rate. */
export interface Tax {
  /** As a percentage. */
  rate: number;
  /** With the tax. */
  total: number;
  tax: number;
}

/** How a total was paid, and what was in it. Those that it has none of are left out. */
export interface Breakdown {
  /** They add up to the total and the tip. */
  tenders: Tendered[];
  tip?: number;
  /** What the total includes, and the same by rate. */
  tax?: number;
  taxes?: Tax[];
  currency?: string;
}

export interface Also {
  /** Makes edits of the app's own, which are saved in the same group or not at all. It is called once, before anything is sold. */
  also?(edits: Edits): void;
}

/** What is left out stays as it is. With only a `tip`, the last tender takes the difference. */
export interface CorrectOptions {
  tender?: string;
  tenders?: readonly Tender[];
  tip?: number;
}

/** A sale's payment, as it stands after a correction. */
export interface Corrected extends Breakdown {
  sale: string;
  /** Null if the payment was so already. */
  group: string | null;
  total: number;
}

export interface Takings {
  /** Null unless all its payments name it. */
  currency: string | null;
  /** After refunds, and without tips. */
  total: number;
  tips: number;
  /** What the total includes, and the same by rate. */
  tax: number;
  taxes: Tax[];
  /** Whether a site's may lack payments that have receipts, as while its uplink or a region is down. */
  short: boolean;
  /** A sum for each till, cashier and tender. Its `drawer` is its total and its tips. */
  takings: {
    till: string;
    cashier: string;
    tender: string;
    payments: number;
    taken: number;
    paid_out: number;
    total: number;
    tips: number;
    drawer: number;
  }[];
}
