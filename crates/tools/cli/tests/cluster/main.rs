//! Kore as its users meet it: real processes, sockets and disks, through the public API alone.
//!
//! Tests wait for conditions, never for speeds, so that they mean the same on any machine.

mod support;

mod added_partitions;
mod backup;
mod backup_faults;
mod bad_input;
mod batches;
mod bench;
mod broken_links;
mod changes;
mod client_errors;
mod clocks;
mod commands;
mod consumers;
mod crashes;
mod cut_off;
mod dead_letters;
mod deploy;
mod dev;
mod disks;
mod docs;
mod edge;
mod fast_gets;
mod follower_reads;
mod framed;
mod generators;
mod greed;
mod group_memory;
mod groups;
mod grpc_errors;
mod health;
mod history;
mod http;
mod identity;
mod joining;
mod kafka;
mod limits;
mod membership;
mod memory;
mod outages;
mod outcomes;
mod random;
mod recovery;
mod refused_connections;
mod request_ids;
mod restarts;
mod scans;
mod security;
mod stale_replicas;
mod streams;
mod tables;
mod threads;
mod undecided;
mod upgrades;
