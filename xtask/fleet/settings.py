"""The settings of a trial. Times and rates are in Kore's time, which passes `slow` times more slowly."""

from dataclasses import dataclass


@dataclass
class Settings:
    slow: int = 3
    # The real seconds after which the rig gives up, and a folder to which the nodes' logs are copied.
    time_limit: int = 400
    logs: str = ""

    nodes: int = 12
    # How many nodes found the cluster. With 0, all do.
    founders: int = 0
    zones: int = 0
    partitions: int = 36
    raft_groups: int = 36
    shards: int = 1
    memory: str = "1GiB"
    log: str = "512MiB"
    sync_ms: int = 1
    hot_partition_rate: int = 150
    catch_up_rate: str = "64MiB"
    node_flags: str = ""
    dir: str = "/dev/shm"

    # Each node's link. Packets are counted in and out together, and megabytes each way.
    packets: int = 11_000
    link_mb: float = 70.0
    round_trip_ms: float = 4.0
    mtu: int = 60_000
    queue_ms: int = 500
    # The round trips at which `table-size` has a node return.
    round_trips: str = "1,7,20"

    # The flags of `kore bench orders`.
    rate: int = 800
    hot_share: int = 60
    hot_moves: int = 0
    clients: int = 30
    groups: int = 20
    reads: int = 0
    threads: int = 1
    event_bytes: int = 14_200
    keys: int = 20_000
    keep_bytes: str = "512MiB"
    keep: str = "1h"
    warm_up: int = 5
    seconds: int = 0
    bench_flags: str = ""
    # Empty events a second, which give the hot partition the count of events that it has at full size.
    filler: int = 4800

    def assign(self, pair: str) -> None:
        """Takes one `name=value`."""
        name, _, value = pair.partition("=")
        if name not in vars(self):
            raise ValueError(f"there is no setting {name!r}")
        setattr(self, name, type(getattr(self, name))(value))
