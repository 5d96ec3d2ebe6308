//! A device, driven by JSON: what `seamline device`, the HTTP gateway and the TypeScript SDK have in common.
//!
//! A [`request`] is carried out by [`commands`], and answered with what [`show`] makes of the result, or with a
//! [`failure`]. A [`dialogue`] adds what lasts longer than one request: watches, events, and the settling of
//! pending sales. Nothing is decided here: every call goes to `seamline-device` or `seamline-tickets`.

#![allow(missing_docs, reason = "docs/json-lines.md documents every request, field and answer")]

pub mod commands;
pub mod dialogue;
pub mod embedded;
pub mod failure;
pub mod numbers;
pub mod output;
pub mod request;
pub mod show;
mod show_money;
