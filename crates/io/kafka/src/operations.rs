//! The operations that a user may perform, which consoles ask for so as to hide the others.

use kore_control::{Permission, Right, Scope};

use crate::{Broker, BrokerBackend};

/// Each is the bit of Kafka's code for the operation.
const READ: i32 = 1 << 3;
const WRITE: i32 = 1 << 4;
const CREATE: i32 = 1 << 5;
const DELETE: i32 = 1 << 6;
const ALTER: i32 = 1 << 7;
const DESCRIBE: i32 = 1 << 8;
const DESCRIBE_CONFIGS: i32 = 1 << 10;
const ALTER_CONFIGS: i32 = 1 << 11;
const IDEMPOTENT_WRITE: i32 = 1 << 12;
const NOT_ASKED: i32 = i32::MIN;

impl<H: BrokerBackend> Broker<H> {
    /// Returns a response's field of authorized operations.
    pub(crate) fn operations(&self, is_asked: bool, scope: Scope, name: &str) -> i32 {
        if !is_asked {
            return NOT_ASKED;
        }
        let granted = |right, operations| {
            let is_allowed = self.backend.allows(Permission { right, scope, name });
            if is_allowed { operations | DESCRIBE | DESCRIBE_CONFIGS } else { 0 }
        };
        let of_admins = |more| granted(Right::Admin, ALTER | ALTER_CONFIGS | more);
        match scope {
            Scope::Cluster => DESCRIBE | IDEMPOTENT_WRITE | granted(Right::Read, 0) | of_admins(0),
            // To read a group, in Kafka, is to be a member of it.
            Scope::Group => {
                granted(Right::Read, 0)
                    | granted(Right::Write, READ) & READ
                    | granted(Right::Admin, DELETE | ALTER_CONFIGS)
            }
            _ => {
                granted(Right::Read, READ)
                    | granted(Right::Write, WRITE)
                    | of_admins(CREATE | DELETE)
            }
        }
    }
}
