//! Translates a scan's query and its totals, and the definition of an index.

use kore_model::query::{Comparison, Predicate, Query, Sum, Totals};
use kore_model::{IndexDefinition, Invalid, Name};

use crate::field::{each, try_each};
use crate::pb;

impl From<Query> for pb::Query {
    fn from(Query { filter, select, sums, index }: Query) -> Self {
        Self { filter: each(filter), select, sums, index: index.unwrap_or_default().into() }
    }
}

impl TryFrom<pb::Query> for Query {
    type Error = Invalid;

    fn try_from(pb::Query { filter, select, sums, index }: pb::Query) -> Result<Self, Invalid> {
        let index = (!index.is_empty()).then(|| index.into());
        Ok(Self { filter: try_each(filter)?, select, sums, index })
    }
}

impl From<Predicate> for pb::Predicate {
    fn from(Predicate { path, comparison, value }: Predicate) -> Self {
        Self { path, comparison: comparison.symbol().into(), value }
    }
}

impl TryFrom<pb::Predicate> for Predicate {
    type Error = Invalid;

    fn try_from(pb::Predicate { path, comparison, value }: pb::Predicate) -> Result<Self, Invalid> {
        let known = Comparison::ALL.into_iter().find(|it| it.symbol() == comparison);
        let why = || format!("`{comparison:.20}` is not one of the comparisons = != < <= > >=");
        Ok(Self { path, comparison: known.ok_or_else(|| Invalid::Malformed(why()))?, value })
    }
}

impl From<Totals> for pb::Totals {
    fn from(Totals { rows, left_out, sums }: Totals) -> Self {
        let sum = |Sum { total, left_out }| pb::Sum { total: total.to_string(), left_out };
        Self { rows, left_out, sums: sums.into_iter().map(sum).collect() }
    }
}

impl TryFrom<pb::Totals> for Totals {
    type Error = Invalid;

    fn try_from(pb::Totals { rows, left_out, sums }: pb::Totals) -> Result<Self, Invalid> {
        let sum = |pb::Sum { total, left_out }| Ok(Sum { total: total.parse()?, left_out });
        Ok(Self {
            rows,
            left_out,
            sums: sums.into_iter().map(sum).collect::<Result<_, Invalid>>()?,
        })
    }
}

impl From<(Name, IndexDefinition)> for pb::Index {
    fn from((name, IndexDefinition { fields, filter }): (Name, IndexDefinition)) -> Self {
        Self { name: name.into(), fields, filter: each(filter) }
    }
}

impl TryFrom<pb::Index> for (Name, IndexDefinition) {
    type Error = Invalid;

    fn try_from(pb::Index { name, fields, filter }: pb::Index) -> Result<Self, Invalid> {
        Ok((name.into(), IndexDefinition { fields, filter: try_each(filter)? }))
    }
}
