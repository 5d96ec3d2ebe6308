/** All that Node and a browser's worker have in common. */

export { Device, type OpenOptions } from "./device.js";
export { SeamlineError, type ErrorCode } from "./errors.js";
export { Index, LiveQuery, type Changes } from "./queries.js";
export { Row, type AnyRows, type Json } from "./rows.js";
export { LiveSql } from "./sql.js";
export type { BookTables, ColumnType, OrderPage, OrderSummary, OrdersOptions, Params, SqlOptions, SqlRow, Table } from "./sql.js";
export { Stock } from "./stock.js";
export { Stream } from "./stream.js";
export { Gate, OrdersByCustomer, Till, randomName } from "./tickets.js";
export type * from "./tickets-types.js";
export { Edits, Transaction, View } from "./transaction.js";
export type * from "./types.js";
