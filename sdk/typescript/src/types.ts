/** What the device is asked and answers. `docs/json-lines.md` has more on each field. */

import type { SaleSettled } from "./tickets-types.js";

/** The keys of one scope that start with a prefix. */
export interface Shape {
  scope: string;
  prefix: string;
}

/** After this long, a call that waits for a server fails with `unavailable`. What it began may still take effect. */
export interface Timeout {
  timeout_ms?: number;
}

/** An idempotency key. However often a change to stock is repeated with it, by whichever device, it is made once. */
export interface Once {
  key?: string;
}

/** How long to wait for a seam if the device lacks the rights: by default four seconds. Offline, it doesn't wait. */
export interface Wait {
  wait_ms?: number;
}

/** A transaction that is saved. */
export interface Commit<T> {
  /** What its closure returned. */
  value: T;
  /** The group's name. Null if it made no edits. */
  group: string | null;
}

/** Ranges of units, as `[first, count]`. */
export type Units = [first: number, count: number][];

/** Some units of an item: by default one, in the device's home. */
export type Need = { scope?: string; item: string } & (
  | { count?: number; seats?: never; together?: never }
  | { seats: readonly string[]; count?: never; together?: never }
  | { together: number; count?: never; seats?: never }
);

/** Units that the device can sell with no network. */
export interface Holding {
  scope: string;
  item: string;
  units: Units;
  seats: string[];
}

/** Something that a customer was refused, and that has not been worth offering since. */
export interface Shortage {
  scope: string;
  item: string;
  /** The seat that was asked for by name. With none, any unit of the item would have done. */
  seats?: string[];
}

/** Units that were sold from one grant. One need may take several. */
export interface Spend extends Holding {
  grant: number;
  /** Keep it with the sale: it is what `Transaction.refund` takes. */
  token: string;
}

export type Refusal =
  | "sold_out"
  | "seat_taken"
  | "none_now"
  | "offline"
  | "unavailable"
  | "unknown_item"
  | "unknown_seat"
  | "not_allowed"
  | "holds_too_many"
  | "unwritable"
  | "abandoned"
  | "closed";

/** Not sold. Nothing was written. */
export interface Refused {
  outcome: "refused";
  reason: Refusal;
  /** Which need failed, from 0. */
  index: number;
}

/** Sold and saved. This is never revoked. */
export interface Spent {
  outcome: "confirmed";
  group: string;
  spends: Spend[];
}

/** Saved, to be settled later. It is not a sale yet. */
export interface Deferred {
  outcome: "pending";
  group: string;
  /** Its name, which its `settled` event will have. */
  pending: string;
}

/** The end of something pending that will never go through. */
export interface Declined {
  outcome: "declined";
  group: string;
  reason: Refusal;
}

/** How many units of an item the device expects to sell in an hour. */
export interface Forecast {
  scope?: string;
  item: string;
  per_hour: number;
}

/** How a device's syncing stands. */
export interface Status {
  /** Whether it has nothing to send, and as far as it knows nothing to fetch. */
  synced: boolean;
  /** The server that it syncs through. */
  server: number | null;
  /** If it is not synced, the first thing in the way, in words. */
  waiting_for: string | null;
  /** How many of its groups have not come back in a cut yet. */
  outbox_groups: number;
  /** The age of the oldest. */
  oldest_ms: number | null;
  /** How many of them no server has given a receipt for. These would be lost with the device. */
  unreceived_groups: number;
  /** How many limited transactions are pending. */
  pending: number;
  /** The last thing that went wrong. It may be long past. */
  last_error: string | null;
  /** How many of its site's devices it is talking to directly, with the option `nearby`. */
  neighbours: number;
  /** Why servers turn it away, if they do. */
  barred: "revoked" | "expired" | "unproven" | null;
  holder: string;
}

/** What came of salvaging a damaged device. */
export interface Salvage {
  /** How many groups of its outbox could be read. They are uploaded as usual. */
  groups_kept: number;
  /** How many are known to be missing between those. More may be missing before or after them. */
  groups_lost: number;
  /** A copy of the damaged files. Nothing deletes it. */
  damaged_files: string;
}

/** What a device says unasked. Later releases may add kinds, so pass over any that you don't know. */
export type DeviceEvent =
  /** That group and all its writer's earlier ones are on two servers. */
  | { event: "received"; group: string }
  /** The device now syncs through that server, or through none. */
  | { event: "connection"; server: number | null }
  /** What a customer was refused is worth offering again. Another till may still be first. */
  | ({ event: "offer_again" } & Shortage)
  /** An earlier run died as it settled this one, and may not have sent `settled`. */
  | ({ event: "settled_earlier" } & (({ pending: string } & (Spent | Declined)) | SaleSettled))
  /** A pending transaction or sale has its answer. */
  | ({ event: "settled" } & (({ pending: string } & (Spent | Declined)) | SaleSettled));

/** A new item, or more of one: a count, or rows of neighbouring seats. */
export type Supply = { item: string } & ({ count: number } | { seats: readonly (readonly string[])[] });

export interface Holder {
  holder: string;
  device: string;
  name: string;
  home: string;
  units: Units;
}

/** Where an item's units are, by what servers have received: `stock = free + held + sold + frozen`. */
export interface ItemReport {
  scope: string;
  item: string;
  stock: number;
  free: number;
  held: number;
  sold: number;
  frozen: number;
  /** Only with `missing`: the units that are with those scopes, and in no other count. */
  unknown?: number;
  /** Only in a `partial` report: the silent scopes, whose devices may have sold what is held. */
  missing?: string[];
  free_units: Units;
  frozen_units: Units;
  /** Who may still sell which units. */
  holders: Holder[];
  /** Who spent which units twice. */
  alarms: Holder[];
}
