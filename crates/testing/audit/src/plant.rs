//! Tests the checker: plants one error at a time in a clean history, and expects it to be named.

use anyhow::{Context, Result, ensure};

use crate::check::{Broken, check};
use crate::history::{
    ACCOUNTS, Answer, Call, Cell, Edit, Effect, History, Op, Outage, Published, RowChange, SECOND,
    Seen, Verb,
};
use crate::side::GROWING;

type Plant = fn(&mut History) -> Option<()>;

const PLANTS: &[(&str, Broken, Plant)] = &[
    ("an acknowledged batch that is nowhere", Broken::Lost, |it| {
        let op = payment(it)?.clone();
        it.ops.push(op);
        Some(())
    }),
    ("an aborted batch that was applied", Broken::RolledBack, |it| {
        payment(it)?.calls[0].answer = Answer::Cancelled;
        Some(())
    }),
    ("a refused batch that was applied", Broken::RolledBack, |it| {
        payment(it)?.calls[0].answer = Answer::Refused;
        Some(())
    }),
    ("an event without its status", Broken::Torn, |it| {
        payment(it)?.writes.push((Cell::Register(9999), Edit::Put));
        Some(())
    }),
    ("a status without one of its events", Broken::Torn, |it| {
        payment(it)?.events.push(1);
        Some(())
    }),
    ("an event twice", Broken::AppliedTwice, |it| append(it, |_| {})),
    ("a gap", Broken::Gap, |it| append(it, |event| event.offset += 1)),
    ("damaged bytes", Broken::Invented, |it| append(it, |event| event.op = -1)),
    ("a replica that differs", Broken::Diverged, |it| {
        it.replays[1][2].first_mut().map(|event| event.time_ms += 1)
    }),
    ("a delivery that was taken back", Broken::Diverged, |it| {
        it.deliveries.last_mut().map(|delivery| delivery.event.op += 1)
    }),
    ("a delivery that was skipped", Broken::Gap, |it| {
        it.deliveries.remove(it.deliveries.len() / 2);
        Some(())
    }),
    ("an event ahead of an earlier one", Broken::EventOrder, |it| {
        let call = &mut payment(it)?.calls[0];
        (call.start, call.end) = (call.start + 30 * SECOND, call.end + 30 * SECOND);
        Some(())
    }),
    ("a stale end offset", Broken::StaleEndOffset, |it| {
        it.end_offsets.last_mut().map(|read| read.offset /= 2)
    }),
    ("a retry with another outcome", Broken::RetriesDisagree, |it| {
        repeat(it, |call| call.answer = Answer::Cancelled)
    }),
    ("two answers that are not replays", Broken::RetriesDisagree, |it| repeat(it, |_| {})),
    ("no outcome after a final one", Broken::Forgot, |it| {
        repeat(it, |call| (call.verb, call.answer) = (Verb::Inspect, Answer::NoOutcome))
    }),
    ("one ID for two batches", Broken::IdReused, |it| repeat(it, |call| call.verb = Verb::Reuse)),
    ("a call past its deadline", Broken::Late, |it| repeat(it, |call| call.end += 5 * SECOND)),
    ("a commit without a majority", Broken::NoMajority, |it| {
        let op = payment(it)?.clone();
        let (start, end) = (op.calls[0].start - 1, op.calls[0].end + 1);
        it.outages.push(Outage { start, end, partitions: op.events });
        Some(())
    }),
    ("a compare-and-set on the wrong version", Broken::Condition, |it| {
        payment(it)?.expects[1].1 = Some(1);
        Some(())
    }),
    ("a get of the version just replaced", Broken::NotSerializable, |it| {
        let op = payment(it)?.clone();
        let ((cell, version), at) = (op.expects[1], op.calls[0].end + 1);
        let Effect::Set(value) = change(it, |it| (it.cell, Some(it.version)) == (cell, version))?
        else {
            return None;
        };
        read(it, at..at + 1, vec![(cell, Some(Seen { version: version?, value }))])
    }),
    ("a read of half a batch", Broken::NotSerializable, |it| {
        let op = payment(it)?.clone();
        let Answer::Committed { writes, .. } = &op.calls[0].answer else { return None };
        let (cell, version) = (op.writes[1].0, writes[1].version?);
        let Effect::Set(value) = change(it, |it| (it.cell, it.version) == (cell, version))? else {
            return None;
        };
        let rows = vec![(op.writes[0].0, None), (cell, Some(Seen { version, value }))];
        read(it, op.calls[0].start..op.calls[0].end, rows)
    }),
    ("a read of a write that aborted", Broken::Invented, |it| {
        read(it, 0..1, vec![(Cell::Register(0), Some(Seen { version: u64::MAX, value: 3 }))])
    }),
    ("a row that the change stream lacks", Broken::ChangeStream, |it| {
        it.table.pop_first().map(drop)
    }),
    ("a balance below its floor", Broken::Bounds, |it| {
        edit(it, |it| matches!(it.cell, Cell::Account(_)), |it| it.effect = Effect::Set(-1))
    }),
    ("an add that was lost", Broken::WrongSum, |it| {
        payment(it)?.writes[2].1 = Edit::Add(2);
        Some(())
    }),
    ("a read of half a transfer", Broken::WrongSum, |it| {
        let op = it
            .ops
            .iter_mut()
            .find(|it| it.reads.len() == ACCOUNTS as usize && it.calls[0].answer.is_committed())?;
        let Answer::Committed { reads, .. } = &mut op.calls[0].answer else { return None };
        reads[0].as_mut().map(|row| row.value += 1)
    }),
    ("an add refused without cause", Broken::FalseAbort, |it| {
        let is_refused = |it: &&mut Op| {
            matches!(it.calls[..], [Call { answer: Answer::OutOfBounds { .. }, .. }])
        };
        let op = it.ops.iter_mut().find(is_refused)?;
        op.writes.iter_mut().for_each(|(_, edit)| *edit = Edit::Escrow(0));
        (op.calls[0].start, op.calls[0].end) = (0, 1);
        Some(())
    }),
    ("a timer that fired early", Broken::Timer, |it| {
        edit(it, |it| it.effect == Effect::Expired, |it| it.time_ms -= 60_000)
    }),
    ("a receipt for an event that a side stream lacks", Broken::Lost, |it| {
        it.side_streams.get_mut(GROWING)?.receipts.last_mut().map(|it| it.number = u64::MAX)
    }),
    ("an event twice in a side stream", Broken::AppliedTwice, |it| {
        let replay = &mut it.side_streams.get_mut(GROWING)?.replays[0][0];
        replay.get_mut(1)?.number = replay.first()?.number;
        Some(())
    }),
    ("a tail that misses an added partition", Broken::Gap, |it| {
        let stream = it.side_streams.get_mut(GROWING)?;
        let newest = stream.replays.len() as u32 - 1;
        stream.deliveries.as_mut().map(|all| all.retain(|it| it.0 != newest))
    }),
    ("a replica that gives an old end", Broken::StaleEndOffset, |it| {
        it.side_streams.get_mut(GROWING)?.ends.last_mut().map(|it| it.end = it.acknowledged)
    }),
];

pub fn plant_all(history: &History) -> Result<()> {
    for (name, broken, plant) in PLANTS {
        let mut planted = history.clone();
        plant(&mut planted).with_context(|| format!("nowhere to plant {name}"))?;
        let findings = check(&planted);
        ensure!(findings.0.contains_key(broken), "the checker missed {name}");
        println!("caught {name}: {:?}", findings.0.keys());
    }
    Ok(())
}

/// A payment that committed in one call, and replaced a version of its order.
fn payment(history: &mut History) -> Option<&mut Op> {
    history.ops.iter_mut().skip(1000).find(|op| {
        matches!(op.expects[..], [_, (_, Some(_))])
            && matches!(&op.calls[..], [call] if call.verb == Verb::Commit && call.answer.is_committed() && !call.is_replay)
    })
}

/// Adds a later copy of a payment's call.
fn repeat(history: &mut History, alter: fn(&mut Call)) -> Option<()> {
    let calls = &mut payment(history)?.calls;
    let mut call = Call { start: calls[0].end + 1, end: calls[0].end + 2, ..calls[0].clone() };
    alter(&mut call);
    calls.push(call);
    Some(())
}

/// Appends a copy of a partition's last event.
fn append(history: &mut History, alter: fn(&mut Published)) -> Option<()> {
    let last = *history.replays[0][0].last()?;
    let mut event = Published { offset: last.offset + 1, ..last };
    alter(&mut event);
    history.replays[0].iter_mut().for_each(|copy| copy.push(event));
    Some(())
}

fn change(history: &History, is_it: impl Fn(&RowChange) -> bool) -> Option<Effect> {
    history.changes.iter().flat_map(|it| &it[0]).find(|it| is_it(it)).map(|it| it.effect)
}

/// Alters the first such change of each partition, on every replica.
fn edit(
    history: &mut History,
    is_it: fn(&RowChange) -> bool,
    alter: fn(&mut RowChange),
) -> Option<()> {
    let copies = history.changes.iter_mut().flatten();
    (copies.filter_map(|it| it.iter_mut().find(|it| is_it(it)).map(alter)).count() > 0)
        .then_some(())
}

fn read(
    history: &mut History,
    span: std::ops::Range<u64>,
    rows: Vec<(Cell, Option<Seen>)>,
) -> Option<()> {
    let (cells, reads) = rows.into_iter().unzip();
    let answer = Answer::Committed { reads, writes: Vec::new(), offsets: Vec::new() };
    let call = Call { verb: Verb::Get, start: span.start, end: span.end, answer, is_replay: false };
    history.ops.push(Op { reads: cells, calls: vec![call], ..Op::default() });
    Some(())
}
