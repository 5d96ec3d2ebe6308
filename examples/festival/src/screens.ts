/** All that passes between the handhelds and their screens. */

import type { BadCode, Code, Order, Pass, Receipt, Refused, Reservation, Scanned, Takings } from "seamline";

export interface HandheldScreen {
  id: string;
  title: string;
  /** Where the switch is. The device is not told, and finds out as it would in a field. */
  isWifiOn: boolean;
  /** What the device has found. */
  isOnline: boolean;
  /** How many other handhelds it is talking to directly. */
  neighbours: number;
  /** How many of its groups no server has yet. */
  unsent: number;
  /** Why it cannot be used, or what last went wrong in the background. */
  trouble: { isBarred: boolean; message: string } | null;
}

/** `held` can be sold with no network, `free` only with one, and `out` not at all for now. */
export type Availability = "held" | "free" | "out";

export interface TillScreen extends HandheldScreen {
  cashier: string;
  /** By item, as the device last heard it. */
  catalog: Record<string, { title: string; price: number; closed: boolean; unlimited: boolean }>;
  seats: Record<string, Availability | "sold">;
  goods: Record<string, { held: number; availability: Availability }>;
  /** Grows whenever one of the day's orders changes. */
  orderChanges: number;
  own: Takings;
  /** Null while the till is offline. */
  site: Takings | null;
}

export interface GateScreen extends HandheldScreen {
  admitted: number;
  /** Tickets that got in twice, and those that got in and are now void. A flag gets a new `id` if it gets worse. */
  flagged: { id: string; kind: "twice" | "void"; what: string }[];
}

/** A printed ticket. It is in a customer's hand, so it gets to a gate with no network. */
export interface Paper {
  sale: string;
  code: string;
  item: string;
  seat: string | null;
}

export interface Screens {
  tills: TillScreen[];
  gates: GateScreen[];
  papers: Paper[];
  isUplinkOn: boolean;
}

export interface Basket {
  /** Drawn by the screen, so that a tap that is sent twice sells once. */
  id: string;
  seats: string[];
  goods: Record<string, number>;
  /** The customer's, if they gave it. */
  name: string;
  tender: "cash" | "card";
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
}

export interface Repayment {
  id: string;
  sale: string;
  tender: string;
}

export interface Refunded {
  total: number;
  /** Whether the sale had been refunded already, and perhaps not by this request. */
  isEarlier: boolean;
  /** Its seats are free again only once a server has heard. */
  isOffline: boolean;
}

export type Sold = Omit<Receipt, "group">;

export type Judged = (Scanned & Pass) | BadCode;

/** What a screen can ask of its handheld. */
export interface Actions {
  wifi(request: { isOn: boolean }): void;
  /** Asked of `site`, and not of a handheld. */
  uplink(request: { isOn: boolean }): void;
  sell(basket: Basket): Sold | Refused;
  reserve(basket: Basket): Reservation | Refused;
  confirm(request: { sale: string }): Sold;
  cancel(request: { sale: string }): void;
  /** How many of a sale's tickets have been let in, of all or of one place. Null if the till cannot find out. */
  used(request: { sale: string; place?: number }): number | null;
  refund(request: Repayment): Refunded;
  void(request: Repayment): Refunded;
  find(request: { text: string }): { orders: Order[]; more: boolean };
  order(request: { sale: string }): Order;
  reprint(request: TicketName): Printed;
  transfer(request: Handover): Printed;
  scan(request: { id: string; code: string }): Judged;
}
