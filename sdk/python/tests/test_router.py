"""Which nodes a refresh asks."""

import asyncio

import kore
from kore._router import Router
from kore.v1.cluster_pb2 import ClusterDescription


def test_a_refresh_asks_a_suspected_leader_that_is_leaving_its_partition() -> None:
    description = ClusterDescription(
        node=2,
        map={"members": [{"node": 1}, {"node": 2}], "partitions": [{"replicas": [2]}]},
        leaders=[{"partition": 0, "leader": 1, "term": 1}],
    )

    async def check() -> None:
        router = Router(kore.Config(), description, 0)
        router.nodes[1].suspected_at = 0
        assert router.find_leader(0) is None
        assert router.requested == {1, 2}

    asyncio.run(check())
