/** What tills and gates are asked and answer. Money is a whole number of pence, cents or the like. */

import type { ErrorCode } from "./errors.js";
import type { Also, Breakdown, Tender } from "./payments-types.js";
import type { Declined, Need, Refusal, Timeout, Units, Wait } from "./types.js";

export type * from "./payments-types.js";

/** An item's entry in the catalog. A field that is null or empty is left to each sale. */
export interface Listing {
  scope: string;
  item: string;
  title: string | null;
  /** For one unit. */
  price: number | null;
  admits: boolean | null;
  days: string[];
  unlimited: boolean;
  /** Whether its sales have stopped. */
  closed: boolean;
  /** Whether it is lent to tills only for a sale, and never ahead of need. */
  on_demand: boolean;
  /** The percentage of tax that the price includes. */
  tax_rate: number | null;
  /** That of the price. */
  currency: string | null;
}

/** Fields that are left out stay as they are. */
export type ListingChange = { [Field in Exclude<keyof Listing, "scope" | "item">]?: Readonly<NonNullable<Listing[Field]>> };

/** A `held` seat is with a till. One that is `taken` is sold, withdrawn or frozen. */
export interface Seat {
  label: string;
  state: "free" | "held" | "taken";
}

/** One line of a basket. What it leaves out comes from the catalog. */
export type Offer = Need & {
  /** For one unit. The role must allow one that is not the catalog's. Only an unlimited line's can be negative. */
  price?: number;
  /** By default seats admit, and counted items don't. */
  admits?: boolean;
  /** The days on which it admits, for a pass. */
  days?: readonly string[];
  /** Whether the item has no stock limit, and so needs no rights. */
  unlimited?: boolean;
  /** Off the price of each unit. The role must allow it, as it must another price. */
  discount?: number;
  /** The percentage of tax that the price includes. */
  tax_rate?: number;
};

/** Whose takings a payment counts in. */
export interface Drawer {
  cashier?: string;
  /** Such as `cash` or `card`. */
  tender?: string;
  /** In place of one `tender`. They add up to the total and any tip. */
  tenders?: readonly Tender[];
}

export interface SellOptions extends Wait, Drawer, Also {
  /** Beyond the total. It is on the last of the tenders. */
  tip?: number;
  /** Off the whole basket. The lines share it in proportion to their costs. */
  discount?: number;
  /** By default the site's. */
  currency?: string;
  /** Whether to sign a code for each person admitted. */
  codes?: boolean;
  customer?: Record<string, string>;
  /** Where and when it admits, if not at the sale's own site and on its own day. */
  gate_site?: string;
  gate_day?: string;
  /** Whether to save it as pending if no seam can be asked, instead of refusing. It cannot go with `also`. */
  pending?: boolean;
}

export interface ReserveOptions extends Omit<SellOptions, "codes" | "pending" | "also"> {
  /** By default ten minutes, and at most a day. */
  lasts_ms?: number;
}

/** Each replaces what the reservation had. */
export type ConfirmOptions = Pick<SellOptions, "codes" | "customer" | "cashier" | "tender" | "tenders" | "tip" | "also">;

/** A basket whose units go to no other customer. Nothing of it is in the books. */
export interface Reservation extends Omit<Breakdown, "tenders"> {
  outcome: "reserved";
  /** The whole name that the sale will have. */
  sale: string;
  /** What to charge, besides any tip. */
  total: number;
  discount?: number;
  lines: Line[];
  /** When it ends by itself, as `Date.now()` counts on this device. */
  expires_ms: number;
}

/** By default a refund is of all that is valid. */
export interface RefundOptions extends Timeout, Drawer, Also {
  lines?: readonly string[];
  places?: readonly number[];
  /** The day whose takings it counts in. */
  day?: string;
}

export interface UpgradeOptions extends Wait, Timeout, Drawer {
  codes?: boolean;
  /** The day whose takings it counts in. */
  day?: string;
  /** The line to end: by default the one that has `places`, or else the first that is valid. */
  line?: string;
  /** Only these of a party. They must be named if the new line is for fewer people than the old. */
  places?: readonly number[];
  new_line?: string;
}

export interface TransferOptions extends Timeout {
  codes?: boolean;
  /** By default, the only valid line that admits and has `places`. */
  line?: string;
  places?: readonly number[];
  /** With an id for the new line, a retry transfers nothing more. */
  new_line?: string;
}

export interface SearchOptions extends Timeout {
  /** The site that sold them, if not the home. */
  site?: string;
  /** The days of sale. By default, all. */
  days?: readonly string[];
  /** By default 20, and at most 200. */
  limit?: number;
}

/** One line of an order. */
export interface Line {
  line: string;
  scope: string;
  item: string;
  count: number;
  units: Units;
  seats: string[];
  /** For one unit, before its `discount`. */
  price: number;
  discount?: number;
  /** What it came to after every discount. Refunding it pays that back. */
  total: number;
  tax_rate?: number;
  tax?: number;
  admits: boolean;
  /** Each unit of a sale has a place, numbered from 1 through the basket. */
  places: Units;
  days?: string[];
  unlimited?: true;
  /** The line that it is an upgrade or a transfer of. */
  replaces?: string;
  /** In an order: whom it was transferred to. */
  holder?: Record<string, string>;
}

/** How much of a line has been refunded or upgraded. */
export interface Ending {
  /** Whether all of it has. */
  ended: boolean;
  ended_places: Units;
}

/** What a code admits one person to. */
export interface Pass {
  line: string;
  place: number;
  item: string;
  seat: string | null;
  days: string[];
}

/** One person's ticket, signed by its till. */
export interface Code extends Pass {
  /** What to print, as a QR code. */
  code: string;
}

/** Sold and saved. This is never revoked. */
export interface Receipt extends Breakdown {
  outcome: "confirmed";
  /** Its whole name, with the till's stamp. */
  sale: string;
  group: string;
  /** What to take from the customer, besides any tip. */
  total: number;
  /** What was taken off the whole basket. */
  discount?: number;
  lines: Line[];
  /** The line that an upgrade ended. */
  ended?: Line[];
  /** If they were asked for. If they could not be signed the sale still stands, and `codes_error` says why. */
  codes?: Code[];
  codes_error?: { code: ErrorCode; message: string };
}

/** Saved, for the device to settle when it can. It is not valid at a gate. */
export interface PendingSale {
  outcome: "pending";
  sale: string;
  group: string;
}

export type SaleSettled = Receipt | (Declined & { sale: string });

export interface Refund extends Breakdown {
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
  lines: (Line & Ending)[];
  notes: Record<string, string>;
  /** What was taken off the whole basket. The lines' totals have it in them. */
  discount?: number;
  currency?: string;
  /** If it was asked for: for each day, the places that a gate has let in. */
  admitted?: Record<string, Units>;
}

export type Verdict = "admitted" | "duplicate" | "void" | "left" | "wrong_item";

export interface ScanOptions {
  /** The scan's id. The same id gets the same verdict. */
  scan?: string;
  /** Whether they are going out, perhaps to come back. */
  exit?: boolean;
  /** Admit only to these items, as at a car park. */
  items?: readonly string[];
}

/** A sale's entry in a gate's list. */
export interface Ticket {
  sale: string;
  /** False if only scans of its codes have arrived, and not the sale. */
  listed: boolean;
  lines: (Pick<Line, "line" | "item" | "count" | "seats" | "admits" | "places"> & Ending)[];
  /**
   * `verdict` is what its gate said at the time. A scan `repeats` if its holder was inside already. It is `flagged` if
   * it repeats, or if the ticket is void, even if only since.
   */
  scans: {
    scan: string;
    verdict: Verdict;
    places: Units;
    repeats: boolean;
    flagged: boolean;
    on_trust: boolean;
    unbacked: boolean;
    /** The line of the code that was shown. It is null for a scan by name, or by an earlier release. */
    line: string | null;
    hinted_by: string[];
  }[];
  inside: Units;
}

/** A sale whose rows cannot be read, or what is left of one that was lost. */
export interface Broken {
  sale: string;
  broken: string;
}

/** A scan that is saved. */
export interface Scanned {
  verdict: Verdict;
  sale: string;
  /** Whom the verdict is about, and how many they are. */
  places: Units;
  count: number;
  /** Whether the gate went by the till's signature, because the sale has not reached it. */
  on_trust: boolean;
  /** The ids of the neighbours whose hints decided the verdict. Empty if the gate's list alone would have given the same. */
  hinted_by: string[];
  /** For a duplicate, where and when its holder came in. The gate has a name if it is this one, or its hint has come. */
  entered: { scan: string; gate: string | null; gate_tag: string; at_ms: number } | null;
  scan: string;
  /** Null if an earlier scan had this id. */
  group: string | null;
}

/** A code that is not a ticket for this gate. Nothing was saved. */
export interface BadCode {
  verdict: "refused";
  reason: "unreadable" | "altered" | "foreign" | "wrong_site" | "wrong_day" | "forbidden" | "revoked" | "not_sold";
  message: string;
}

/** What is new in one change of the view. Empty lists are left out, and a fact may be repeated. */
export interface News {
  /** Whether this is all that was there already. */
  initial?: true;
  sold?: string[];
  pending?: string[];
  declined?: string[];
  added?: [sale: string, line: string][];
  /** Lines that were ended whole. */
  ended?: [sale: string, line: string][];
  /** Lines of which only these places were. */
  ended_places?: [sale: string, line: string, places: Units][];
  /** Those of the sales in `added`, `ended` and `ended_places` that a restore or a salvage has lost. */
  lost?: string[];
  notes?: [sale: string, note: string][];
  scans?: [sale: string, scan: string][];
}

/** What an erasure has taken out of an order. A repeat finds nothing. */
export interface Erased {
  sale: string;
  people: number;
  notes: number;
  group: string | null;
}
