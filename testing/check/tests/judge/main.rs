//! One clean record, and the ways of doctoring it that the judge must and must not object to.

mod admission;
mod allowed;
mod broken;
mod counters;
mod evidence;
mod festival;
mod read_backs;
mod story;
