//! Judges a record of what clients sent and got back against Seamline's promises.

pub mod record;
