//! Tests on real `seamline` processes, with real TLS, disks and signals.

#![allow(clippy::unwrap_used, reason = "the harness fails a test by panicking, as the tests do")]

mod admission;
mod bad_input;
mod commands;
mod console;
mod console_trade;
mod dealing;
mod disks;
mod export;
mod false_alarms;
mod faults;
mod forged_books;
mod formats;
mod gateway;
mod gateway_changes;
mod gateway_keys;
mod harness;
mod hostile;
mod identity;
mod judged;
mod last_copies;
mod lost_sales;
mod moving;
mod mute_logs;
mod newer_app;
mod on_site;
mod placement;
mod races;
mod releasing;
mod repeats;
mod replication;
mod restored_books;
mod restoring;
mod retries;
mod revocation;
mod roles;
mod salvage;
mod selling;
mod shipped_roles;
mod stock_scopes;
mod strangers;
mod takings;
mod tampering;
mod true_answers;
mod up;
