//! Thin wrappers of the operating system: clocks, threads, sockets, epoll and `/proc`.

pub mod clock;
pub mod clock_sync;
pub mod generation;
pub mod keepalives;
pub mod machine;
pub mod machine_id;
pub mod pauses;
pub mod poller;
pub mod program;
pub mod restart;
pub mod sockets;
pub mod threads;
