"""Folds payments into balances exactly once, however its processes and the cluster's nodes are killed or paused.

A payment is an event whose key is an account, and whose value is a signed amount. Any other event goes to a
dead-letter stream. Start a cluster with `kore dev`, or set KORE_SERVERS, and then run any number of these:

    python examples/ledger.py
    kore stream append payments 1250 --key merchant/3
    kore table get balances merchant/3
"""

import argparse
import asyncio
import re
from collections import Counter
from contextlib import suppress

from kore import AsyncClient, Batch, DeadLetter, GroupConfig, Key, Record, RetryPolicy


def post(table: str, payments: list[Record]) -> Batch:
    """The sums commit together with the payments' offsets, or not at all.

    If they do not, the payments come again, to this process or another. So there is nothing to retry or undo.
    """
    sums: Counter[bytes] = Counter()
    for payment in payments:
        # With 14 digits, one poll's sum fits in 64 bits.
        if not payment.key or not payment.value or not re.fullmatch(rb"[-+]?\d{1,14}", payment.value):
            raise DeadLetter("it is not a payment")
        sums[payment.key] += int(payment.value)
    batch = Batch()
    for account, amount in sums.items():
        batch.add(Key(table, account), amount)
    return batch


async def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--stream", default="payments")
    parser.add_argument("--table", default="balances")
    parser.add_argument("--group", default="ledger")
    parser.add_argument("--session-timeout", type=float, default=10, help="how long a dead process keeps partitions")
    args = parser.parse_args()
    member = GroupConfig(args.group, args.stream, name="ledger", session_timeout=args.session_timeout)
    policy = RetryPolicy(dead_letters=f"{args.stream}.dead")
    async with await AsyncClient.connect() as client:
        await client.create_table(args.table, exist_ok=True)
        await client.create_stream(args.stream, exist_ok=True)
        await client.create_stream(policy.dead_letters, partitions=1, exist_ok=True)
        await client.process(member, policy, lambda payments: post(args.table, payments))


if __name__ == "__main__":
    with suppress(KeyboardInterrupt):
        asyncio.run(main())
