/** What an app might do about an error. */
export type ErrorCode =
  /** The call cannot work as it was made. */
  | "bad_request"
  /** The device does not hold those rows: watch a shape that covers them, or fetch them. It never means "absent". */
  | "not_held"
  /** It needed a server, and none answered in time: try again. */
  | "unavailable"
  /** There is no such sale, line or item. */
  | "not_found"
  /** It cannot be done to the sale as it stands: its name is in use, or it is refunded or still pending. */
  | "conflict"
  /** That idempotency key belongs to other changes to stock. */
  | "key_reused"
  /** The store or the device's role does not allow it. */
  | "rejected"
  /** The device's disk failed, or the device stopped meanwhile: open it again. */
  | "failed"
  /** The device is closed. */
  | "closed"
  /** A closure was `async` or used a device, or its transaction was used outside it. */
  | "misuse";

/** Why a call failed. Unless the message says otherwise, it changed nothing. Being refused stock is an answer, not an error. */
export class SeamlineError extends Error {
  override readonly name = "SeamlineError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    /** For a sale under a name that has been used, how the earlier sale stands. Only `confirmed` means that it was made. A reservation may have `ended`, or be `lost` in a restore. */
    readonly state?: "confirmed" | "pending" | "declined" | "another_till" | "reserved" | "ended" | "lost" | "in_doubt",
  ) {
    super(message);
  }
}
