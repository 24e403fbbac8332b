//! A leader logs no command that a replica cannot read, whatever a peer's bug or memory has done to a letter.

use std::time::Duration;

use kore_model::RaftGroupId;

use crate::capacity::plan;
use crate::cluster::{Cluster, ClusterOutput, Command, Envelope, LeaderId, partitions};

const HOME: RaftGroupId = RaftGroupId(0);

#[test]
fn a_letter_with_a_spoilt_byte_puts_no_unreadable_command_in_the_log() {
    let (mut cluster, mut refused) = (Cluster::new(), 0);
    // Another group coordinates the first, so that its Decide is a letter too.
    let batches = [
        (RaftGroupId(1), "put a@1 x, put b@2 y, add c@2 5, emit paid@0"),
        (HOME, "read a@1, put d@0 z, emit paid@0, emit paid@2"),
    ];
    for (caller, (coordinator, parts)) in batches.into_iter().enumerate() {
        let plan = plan(&cluster, HOME, caller, parts);
        cluster.submit(LeaderId::Leader(coordinator), caller, plan, Duration::from_secs(5));
        while !cluster.outputs.is_empty() {
            for output in std::mem::take(&mut cluster.outputs) {
                if let ClusterOutput::Sent(envelope) = output {
                    refused += spoil_each_byte(&cluster, &envelope);
                    cluster.deliver(LeaderId::Leader(envelope.to), envelope);
                }
            }
            partitions().for_each(|group| while cluster.commit(group).is_some() {});
        }
    }
    assert!(refused > 100, "only {refused} letters were malformed");
}

/// Returns how many of the spoilt letters were refused. Those that become no command are passed over.
fn spoil_each_byte(cluster: &Cluster, Envelope { from, to, message }: &Envelope) -> usize {
    use kore_commit::Message::{Decide, Prepare, Resolve};
    if !matches!(message, Prepare { .. } | Decide { .. } | Resolve { .. }) {
        return 0;
    }
    let (letter, mut refused) = (message.letter(), 0);
    for (at, bit) in (1..letter.len()).flat_map(|at| [1, 16, 128].map(|bit| (at, bit))) {
        let (mut cluster, mut letter) = (cluster.clone(), letter.clone());
        letter[at] ^= bit;
        refused += usize::from(!cluster.deliver_bytes(*from, *to, &letter));
        let tail = &cluster.leader(*to).tail;
        assert!(tail.iter().all(is_readable), "bit {bit} of byte {at} of {message:?}");
    }
    refused
}

fn is_readable(command: &Command) -> bool {
    command.read().is_ok_and(|it| it.is_sound())
}
