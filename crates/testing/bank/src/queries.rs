//! Filters and sums over a bank's table, and what they must give. Its only values that are JSON are the
//! balances, so the model needs no parser.

use kore_model::query::{Comparison, Predicate, Sum, Totals};
use kore_model::{Scan, ScannedRow};

/// Asks for the balances from some amount up.
#[derive(Clone, Copy, Debug)]
pub struct BalancesFrom(pub Option<i64>);

impl BalancesFrom {
    /// Adds its condition, if it has one.
    pub fn filter(self, scan: Scan) -> Scan {
        let at_least = |amount| Predicate::new("", Comparison::GreaterOrEqual, amount);
        self.0.map(at_least).into_iter().fold(scan, Scan::matching)
    }

    /// Checks a filtered scan against all the rows of the same snapshot.
    pub fn check_rows(self, all: &[ScannedRow], found: &[ScannedRow]) -> Result<(), String> {
        let mut expected = Vec::from_iter(all.iter().filter(|it| self.matches(it)));
        let mut found = Vec::from_iter(found);
        expected.sort_by_key(|it| it.position());
        found.sort_by_key(|it| it.position());
        let wrong = || format!("{self:?} gave {found:?}, and not {expected:?}");
        if found == expected { Ok(()) } else { Err(wrong()) }
    }

    /// The same for a sum of the whole values.
    pub fn check_totals(self, all: &[ScannedRow], found: &Totals) -> Result<(), String> {
        let rows = all.iter().filter(|it| self.matches(it));
        let balances = Vec::from_iter(rows.clone().filter_map(balance));
        let rows = rows.count() as u64;
        let untested = all.iter().filter(|it| self.0.is_some() && balance(it).is_none());
        let total = balances.iter().sum::<i64>().into();
        let sums = vec![Sum { total, left_out: rows - balances.len() as u64 }];
        let expected = Totals { rows, left_out: untested.count() as u64, sums };
        let wrong = || format!("{self:?} added up to {found:?}, and not {expected:?}");
        if *found == expected { Ok(()) } else { Err(wrong()) }
    }

    fn matches(self, row: &ScannedRow) -> bool {
        self.0.is_none_or(|least| balance(row).is_some_and(|it| it >= least))
    }
}

fn balance(row: &ScannedRow) -> Option<i64> {
    str::from_utf8(&row.row.value).ok()?.parse().ok()
}
