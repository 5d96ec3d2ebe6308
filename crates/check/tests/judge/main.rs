//! One clean record, and the ways of doctoring it that the judge must and must not object to.

mod allowed;
mod broken;
mod evidence;
mod festival;
mod story;
