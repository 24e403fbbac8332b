//! A hint to the compiler, which has no profile in a plain build.

/// Says that the condition seldom holds. The usual path then keeps its values in registers, and has no
/// jump round the other. See `journal/lean-commit.md`.
#[inline(always)]
pub fn unlikely(condition: bool) -> bool {
    if condition {
        cold_path();
    }
    condition
}

/// Says the same of the branch that calls it. It stands in for `std::hint::cold_path`, which needs Rust 1.95.
#[cold]
#[inline]
pub fn cold_path() {}
