//! What the server asks of the operating system.

pub mod clock;
pub mod machine;
pub mod poller;
pub mod threads;
pub mod sockets;
