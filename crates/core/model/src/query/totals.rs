//! Counts and exact sums. Nothing is rounded, so the order in which rows are added does not matter.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::malformed;
use super::scalar::Number;
use crate::Invalid;

/// The most digits that a row's number may have on each side of the point. So 10¹⁴ rows fit a sum.
const DIGITS: usize = 24;
const ONE: i128 = 10_i128.pow(DIGITS as u32);

/// How many rows match a query, and their sums.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub rows: u64,
    /// The other rows for which no condition failed: the value is not JSON, or lacks a field, or has
    /// one that cannot be compared.
    pub left_out: u64,
    /// In the order of [`super::Query::sums`].
    pub sums: Vec<Sum>,
}

/// The sum of one field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    pub total: Decimal,
    /// The matching rows that have no number there, or one with over 24 digits on a side of the point.
    pub left_out: u64,
}

/// An exact number. Its text has no exponent, and a point only if it is not an integer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decimal {
    floor: i128,
    /// From 0 to [`ONE`], which stands for 1.
    fraction: i128,
}

impl Totals {
    /// The totals of no rows.
    pub fn new(sums: usize) -> Self {
        Self { sums: vec![Sum::default(); sums], ..Self::default() }
    }

    /// Adds the totals of other rows. They may be from a client's cursor, so no number panics.
    pub fn add(&mut self, other: &Self) {
        self.rows = self.rows.saturating_add(other.rows);
        self.left_out = self.left_out.saturating_add(other.left_out);
        for (sum, other) in self.sums.iter_mut().zip(&other.sums) {
            sum.total.add(other.total);
            sum.left_out = sum.left_out.saturating_add(other.left_out);
        }
    }

    pub(super) fn add_row(&mut self, fields: &[Option<&str>]) {
        self.rows += 1;
        for (sum, field) in self.sums.iter_mut().zip(fields) {
            match field.and_then(|it| Decimal::parse(it, DIGITS)) {
                Some(number) => sum.total.add(number),
                None => sum.left_out += 1,
            }
        }
    }
}

impl Decimal {
    /// The number, if it is an integer.
    pub fn to_integer(self) -> Option<i128> {
        (self.fraction == 0).then_some(self.floor)
    }

    fn add(&mut self, other: Self) {
        let fraction = self.fraction.wrapping_add(other.fraction);
        let carry = fraction >= ONE;
        self.floor = self.floor.wrapping_add(other.floor).wrapping_add(carry.into());
        self.fraction = if carry { fraction - ONE } else { fraction };
    }

    fn negated(self) -> Self {
        match self.fraction {
            0 => Self { floor: self.floor.wrapping_neg(), fraction: 0 },
            fraction => Self { floor: !self.floor, fraction: ONE.wrapping_sub(fraction) },
        }
    }

    /// Reads a JSON number that has at most `whole_digits` before the point.
    fn parse(json: &str, whole_digits: usize) -> Option<Self> {
        if let Ok(integer) = json.parse::<i64>() {
            return Some(integer.into());
        }
        let number = Number::parse(json)?;
        let (mut size, exponent) = (Self::default(), i32::from(number.exponent));
        if exponent > whole_digits as i32 {
            return None;
        }
        for (nth, digit) in (1..).zip(number.digits()) {
            let (part, power) = match exponent - nth {
                power @ 0.. => (&mut size.floor, power),
                power => (&mut size.fraction, power + DIGITS as i32),
            };
            *part += i128::from(digit) * 10_i128.pow(power.try_into().ok()?);
        }
        Some(if number.is_negative { size.negated() } else { size })
    }
}

impl From<i64> for Decimal {
    fn from(integer: i64) -> Self {
        Self { floor: integer.into(), fraction: 0 }
    }
}

impl FromStr for Decimal {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let sum = Self::parse(text, i128::MAX.ilog10() as usize);
        sum.ok_or_else(|| malformed(format!("`{text:.100}` is not a sum")))
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, size) = if self.floor < 0 { ("-", self.negated()) } else { ("", *self) };
        let fraction = format!(".{:0DIGITS$}", size.fraction);
        write!(f, "{sign}{}{}", size.floor, fraction.trim_end_matches(['0', '.']))
    }
}
