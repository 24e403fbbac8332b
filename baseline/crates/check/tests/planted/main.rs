//! Proves the checker: each violation, planted in a clean history, is caught, and histories that
//! only look odd are passed.

mod atomicity;
mod clean;
mod log;
mod requests;
mod story;
mod table;
