//! The targets. An error is a right answer to bad bytes; a panic, a hang or a huge allocation is not.

mod books;
mod device_files;
mod disks;
mod link;
mod messages;
mod nearby;
mod operator;
mod requests;
mod tickets;

pub struct Target {
    pub name: &'static str,
    /// Valid inputs, made by the code that writes them in production where that is public.
    pub seeds: fn() -> Vec<Vec<u8>>,
    pub run: fn(&[u8]),
}

pub static TARGETS: [Target; 16] = [
    messages::TO_SERVER,
    messages::TO_DEVICE,
    messages::PEERS,
    operator::OPERATOR,
    operator::BACKUP,
    operator::BACKUP_FILE,
    link::LINK,
    disks::LOGS,
    disks::STATE,
    books::BOOKS,
    disks::DEVICE_STORE,
    device_files::DEVICE_FILES,
    tickets::TICKETS,
    requests::REQUESTS,
    nearby::NEIGHBOUR,
    nearby::HINTS_FILE,
];
