//! Filters, projections, sums and indexes. A library only passes them on, so these try each kind of literal.

use anyhow::{Result, ensure};
use kore_client::Client;
use kore_model::{Batch, Key};
use kore_sdk_tests::messages::{Done, Op, Paged, Scanned, Selection, Summed};
use serde_json::{Value, json};

use crate::driver::Driver;

type Matches = fn(&u64) -> bool;

const ORDERS: u64 = 60;
/// It has each kind of character that JSON escapes, and one beyond 16 bits.
const ODD_NAME: &str = "a \"b\" \\ \n \u{1f4b3}";

pub async fn run(driver: &Driver, admin: &Client, name: &str) -> Result<()> {
    let table = format!("ordered.{name}.orders");
    admin.create_table(&*table).await?;
    let put = |batch: Batch, n| batch.put(Key::new(&*table, key(n)), order(n).to_string());
    let others = Batch::new().put(Key::new(&*table, "text"), "no JSON");
    admin.commit((0..ORDERS).fold(others, put)).await?;
    let matching = |filter: Value| -> Result<_> {
        Ok(Selection { r#where: serde_json::from_value(filter)?, ..Selection::new(&table, "") })
    };

    let filters: [(_, Matches); 4] = [
        (json!([["/merchant", "=", ODD_NAME]]), |n| n % 3 == 0),
        (json!([["/number", ">=", 10], ["/number", "<", 19.5]]), |n| (10..20).contains(n)),
        (json!([["/paid", "!=", true]]), |n| n % 2 == 1),
        (json!([["/refund", "=", null]]), |n| n % 5 != 0),
    ];
    for (filter, holds) in filters {
        let select = vec!["/number".into()];
        let scan = Op::Scan(Selection { select, ..matching(filter.clone())? });
        let Scanned { mut rows } = driver.ok(scan).await?;
        rows.sort();
        let expected =
            (0..ORDERS).filter(holds).map(|n| (key(n), json!({"number": n}).to_string()));
        let found = rows.iter().map(|it| (it.key.clone(), it.value.clone()));
        ensure!(found.eq(expected), "{filter} gave {rows:?}");
    }

    let sums = ["/amount", "/fee", "/refund"].map(String::from).into();
    let paid = Selection { sums, ..matching(json!([["/paid", "=", true]]))? };
    let totals: Summed = driver.ok(Op::Totals(paid)).await?;
    let beyond_64_bits = (30 * u128::from(u64::MAX)).to_string();
    let sums = vec![(beyond_64_bits, 0), ("0.3".into(), 0), ("6".into(), 24)];
    ensure!(totals == Summed { rows: 30, left_out: 1, sums }, "the totals are {totals:?}");
    let all: Summed = driver.ok(Op::Totals(Selection::new(&table, ""))).await?;
    ensure!(all.rows == ORDERS + 1, "it counted {all:?}");

    let refused = driver.ask::<Scanned>(Op::Scan(matching(json!([["/a~2", "=", 1]]))?)).await?;
    ensure!(matches!(&refused, Err(it) if it.reason == "malformed"), "a bad path gave {refused:?}");

    let index = |filter| anyhow::Ok(Selection { index: "recent".into(), ..matching(filter)? });
    let select = vec!["/merchant".into(), "/number".into()];
    let definition = Selection { select, ..index(json!([["/paid", "=", true]]))? };
    let Done {} = driver.ok(Op::CreateIndex(definition.clone())).await?;
    let of = index(json!([["/merchant", "=", "other"], ["/paid", "=", true]]))?;
    let expected = Vec::from_iter((0..ORDERS).filter(|n| n % 3 != 0 && n % 2 == 0).map(key));
    let Scanned { rows } = driver.ok(Op::Scan(of.clone())).await?;
    ensure!(rows.iter().map(|it| &it.key).eq(&expected), "the index gave {rows:?}");
    let paged = page_back(driver, &of).await?;
    ensure!(paged.iter().rev().eq(&expected), "its pages had {paged:?}");

    let Done {} = driver.ok(Op::DropIndex(definition)).await?;
    let indexes = admin.indexes(None).await?;
    ensure!(indexes.iter().all(|it| it.table != table), "the index outlives its drop");
    Ok(())
}

/// The keys of all the pages.
async fn page_back(driver: &Driver, of: &Selection) -> Result<Vec<String>> {
    let (mut keys, mut cursor) = (Vec::new(), String::new());
    loop {
        let (of, from, to) = (of.clone(), String::new(), String::new());
        let page: Paged = driver.ok(Op::PageBack { of, from, to, limit: 7, cursor }).await?;
        ensure!(page.rows.len() <= 7, "a page of 7 has {:?}", page.rows);
        keys.extend(page.rows.into_iter().map(|it| it.key));
        cursor = page.cursor;
        if cursor.is_empty() {
            return Ok(keys);
        }
    }
}

fn key(number: u64) -> String {
    format!("order/{number:02}")
}

fn order(number: u64) -> Value {
    json!({
        "number": number,
        "merchant": if number.is_multiple_of(3) { ODD_NAME } else { "other" },
        "paid": number.is_multiple_of(2),
        "refund": number.is_multiple_of(5).then_some(1),
        "amount": u64::MAX,
        "fee": 0.01,
    })
}
