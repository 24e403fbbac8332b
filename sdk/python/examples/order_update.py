"""Makes one order update, as a payments gateway does.

It claims the idempotency key, moves the order's status on and publishes the event, all in one commit.
Start a cluster with `kore dev`, or set KORE_SERVERS, and then:

    python examples/order_update.py
"""

import secrets
from datetime import timedelta

from kore import AbortedError, Batch, Client, Key, Reason, Start


def pay(client: Client, idempotency_key: str, order: str) -> str:
    claim, status = Key("claims", idempotency_key), Key("orders", order)
    while True:
        batch = (
            Batch()
            .expect_absent(claim)
            .expect_unchanged(status, client.get(status))
            .put(claim, "paid", ttl=timedelta(days=1))
            .put(status, "paid")
            .append("payments", f"{order} is paid", key="merchant/3")
        )
        try:
            # Even if this raises UnknownOutcomeError, the shopper may try again: a commit holds the claim.
            partition, offset = client.commit(batch).events[0]
        except AbortedError as aborted:
            if aborted.reason is not Reason.CONDITION_FAILED:
                raise
            if aborted.key == claim:
                return f"a repeat of a request that was {aborted.found_value!r}"
            # The order changed after it was read. Nothing was applied, so read it again.
        else:
            return f"paid: partition {partition}, offset {offset}"


def main() -> None:
    with Client.connect() as client:
        client.create_table("claims", exist_ok=True)
        client.create_table("orders", exist_ok=True)
        client.create_stream("payments", exist_ok=True)
        with client.tail("payments", Start.END) as payments:
            # The shopper clicks twice, so the gateway gets one idempotency key in two requests.
            order = f"order/{secrets.token_hex(4)}"
            for _ in range(2):
                print(pay(client, f"pay-{order}", order))
            print(f"a consumer got {payments.poll()[0].value!r}")


if __name__ == "__main__":
    main()
