//! The hypervisor's count of the times that this machine was resumed from a snapshot.
//!
//! Linux does not show ACPI's VM generation ID to processes. It does show the VMClock device, whose
//! layout is in `linux/vmclock-abi.h`.

use std::fs::File;
use std::io::Read;

const MAGIC: [u8; 4] = *b"VCLK";
const FLAGS_AT: usize = 24;
const HAS_COUNTER: u64 = 1 << 8;
const COUNTER_AT: usize = 104;

/// `None` if there is no such device, or we may not read it.
pub fn read() -> Option<u64> {
    parse(File::open("/dev/vmclock0").ok()?)
}

fn parse(mut device: impl Read) -> Option<u64> {
    let mut page = [0; COUNTER_AT + 8];
    device.read_exact(&mut page).ok()?;
    let field = |at: usize| page[at..].first_chunk().copied().map(u64::from_le_bytes);
    let is_offered = page.starts_with(&MAGIC) && field(FLAGS_AT)? & HAS_COUNTER != 0;
    field(COUNTER_AT).filter(|_| is_offered)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_counter_is_read_only_if_the_hypervisor_says_that_it_keeps_one() {
        let mut page = [0; 4096];
        page[..4].copy_from_slice(&0x4b4c_4356_u32.to_le_bytes());
        page[104] = 7;
        assert_eq!(parse(&page[..]), None);
        page[25] = 1;
        assert_eq!(parse(&page[..]), Some(7));
    }
}
