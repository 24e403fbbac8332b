//! Memory that a device can be handed directly.

/// Enough for any sector size that [`super::Disk`] allows.
const ALIGNMENT: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct Aligned(Vec<u8>);

impl Aligned {
    /// `len` aligned bytes: zeroes at first, and later whatever was left in them.
    pub fn get(&mut self, len: usize) -> &mut [u8] {
        if self.0.len() < len + ALIGNMENT {
            self.0 = vec![0; len.next_power_of_two() + ALIGNMENT];
        }
        let start = self.0.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        &mut self.0[start..start + len]
    }
}
