//! Memory that is aligned for direct IO.

/// This is a multiple of every sector size that [`super::Disk`] allows.
const ALIGNMENT: usize = 4096;

/// A reusable buffer that starts on a sector boundary.
#[derive(Debug, Default)]
pub(crate) struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// Returns `len` aligned bytes. They are zeroes if the buffer had to grow, and otherwise hold
    /// whatever was left in them.
    pub fn get(&mut self, len: usize) -> &mut [u8] {
        if self.0.len() < len + ALIGNMENT {
            self.0 = vec![0; len.next_power_of_two() + ALIGNMENT];
        }
        let start = self.0.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        &mut self.0[start..start + len]
    }
}
