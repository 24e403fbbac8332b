"""The trials. Each plays its faults while the load runs, and may return figures of its own."""

import os
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

from fleet import Fleet, get
from host import Json, run
from network import ip
from settings import Settings

Play = Callable[[Fleet], Json | None]


@dataclass
class Trial:
    play: Play
    settings: Settings


TRIALS: dict[str, Trial] = {}
# A transfer's window is in bytes for each round trip, so these have a whole link and its round trip under load.
WHOLE_LINK = Settings(link_mb=280.0, catch_up_rate="256MiB", round_trip_ms=7.0)


def trial(settings: Settings) -> Callable[[Play], Play]:
    def register(play: Play) -> Play:
        TRIALS[play.__name__.replace("_", "-")] = Trial(play, settings)
        return play

    return register


def power_cut(fleet: Fleet, node: int, seconds: float) -> None:
    fleet.cut(node)
    fleet.at(fleet.now() + seconds)
    fleet.back(node)


def rejoin(fleet: Fleet, node: int) -> Json:
    """Has the node return with an empty disk, and times its snapshots until all are saved."""

    def received_mb() -> float:
        return fleet.metrics(node).get("kore_snapshot_received_bytes_total", 0) / 1e6

    def is_restoring() -> bool:
        return bool(fleet.metrics(node).get('kore_replicas_recovering{step="snapshot"}', 1))

    fleet.cut(node)
    fleet.at(fleet.now() + 2)
    fleet.back(node, empty=True)
    began = fleet.now()
    fleet.host.until(received_mb, 20, 0.05)
    first = last = fleet.now()
    progress = [(first, received_mb())]
    # One group's transfer may end a moment before the next begins.
    while fleet.now() - last < 1 and fleet.now() < fleet.settings.seconds:
        fleet.host.sleep(0.05)
        progress.append((fleet.now(), received_mb()))
        last = fleet.now() if is_restoring() else last
    size = max(it for _, it in progress)
    fetched = next(second for second, it in progress if it == size)
    return {
        "first_chunk_s": round(first - began, 1),
        "table_s": round(last - began, 1) if fleet.now() - last >= 1 else None,
        "fetched_mb": round(size),
        "fetched_mb_s": round(size / max(last - first, 0.05), 1),
        "until_last_chunk_mb_s": round((size - progress[0][1]) / max(fetched - first, 0.05), 1),
    }


def slow_link(fleet: Fleet, node: int) -> None:
    fleet.note(f"slow link {node}")
    fleet.network.set(node, bps=fleet.settings.link_mb * 1e6 / 4)


@trial(
    Settings(
        slow=2,
        nodes=3,
        partitions=6,
        raft_groups=6,
        link_mb=12.0,
        rate=100,
        hot_share=90,
        clients=2,
        groups=30,
        reads=30,
        keys=500,
        filler=0,
        log="64MiB",
        warm_up=2,
        seconds=10,
    )
)
def smoke(fleet: Fleet) -> None:
    """Three nodes have more readers than their links can feed, and a follower loses power for 2 s."""
    fleet.at(5)
    power_cut(fleet, fleet.hot()[1][0], 2)
    fleet.at(fleet.settings.seconds)
    for node in fleet.all:
        fleet.network.set(node, bps=0)


@trial(Settings(seconds=25))
def steady(fleet: Fleet) -> None:
    """No failure."""


@trial(Settings(seconds=45))
def hot_leader(fleet: Fleet) -> None:
    """The hot partition's leader loses power for 10 s."""
    fleet.at(10)
    power_cut(fleet, fleet.hot()[0], 10)


@trial(Settings(seconds=45))
def hot_follower(fleet: Fleet) -> None:
    """A follower of the hot partition loses power for 10 s."""
    fleet.at(10)
    power_cut(fleet, fleet.hot()[1][0], 10)


@trial(Settings(seconds=25))
def coordinator(fleet: Fleet) -> None:
    """A node with no replica of the hot partition loses power for 5 s, in the middle of its batches."""
    fleet.at(10)
    power_cut(fleet, fleet.cold()[0], 5)


@trial(Settings(seconds=22))
def hiccup_then_cut(fleet: Fleet) -> None:
    """As `coordinator`, but the node was paused for 0.3 s, four seconds earlier."""
    fleet.at(6)
    node = fleet.cold()[0]
    fleet.note(f"pause {node}")
    fleet.processes[node].send_signal(signal.SIGSTOP)
    fleet.host.sleep(0.3)
    fleet.processes[node].send_signal(signal.SIGCONT)
    fleet.at(10)
    power_cut(fleet, node, 5)


@trial(replace(WHOLE_LINK, seconds=22, keys=1_200_000, log="128MiB", event_bytes=3550))
def empty_node(fleet: Fleet) -> Json:
    """A node with no replica of the hot partition returns with an empty disk."""
    fleet.at(8)
    return rejoin(fleet, fleet.cold()[0])


@trial(replace(WHOLE_LINK, seconds=40, keys=1_200_000, log="128MiB", event_bytes=3550))
def empty_beside_starved(fleet: Fleet) -> Json:
    """As `empty-node`, but a node that shares its groups answers late and can send little, as if short of cores."""
    fleet.at(5)
    node = fleet.cold()[0]
    peers = [peer for it in fleet.partitions() if node in it["replicas"] for peer in it["replicas"] if peer != node]
    starved = max(fleet.cold(), key=peers.count)
    fleet.note(f"starve {starved}")
    fleet.network.set(starved, bps=10e6, delay_ns=25e6)
    fleet.at(8)
    return rejoin(fleet, node)


@trial(Settings(seconds=40, keys=1_000_000, log="128MiB"))
def empty_hot_follower(fleet: Fleet) -> Json:
    """A follower of the hot partition returns with an empty disk."""
    fleet.at(8)
    return rejoin(fleet, fleet.hot()[1][0])


@trial(Settings(seconds=45, zones=3))
def zone(fleet: Fleet) -> None:
    """The hot leader's zone, a third of the nodes, loses power for 12 s and reboots."""
    fleet.at(10)
    nodes = [node for node in fleet.all if node % 3 == fleet.hot()[0] % 3]
    fleet.cut(*nodes)
    fleet.at(22)
    fleet.back(*nodes, rebooted=True)


@trial(Settings(seconds=45))
def two_in_a_row(fleet: Fleet) -> None:
    """The hot leader loses power for 10 s. Its successor loses power for good 1 s after it returns."""
    fleet.at(10)
    power_cut(fleet, fleet.hot()[0], 10)
    fleet.at(21)
    fleet.cut(fleet.hot()[0])


@trial(Settings(seconds=35))
def slow_disk(fleet: Fleet) -> None:
    """Each sync of the hot leader's log takes 150 ms, for good."""
    fleet.at(10)
    fleet.note(f"slow disk {fleet.hot()[0]}")
    fleet.set_sync_delay(fleet.hot()[0], 150)


@trial(Settings(seconds=40))
def slow_leader_link(fleet: Fleet) -> None:
    """The hot leader's link carries a quarter of the bytes, for good."""
    fleet.at(10)
    slow_link(fleet, fleet.hot()[0])


@trial(Settings(seconds=40))
def slow_follower_link(fleet: Fleet) -> None:
    """A hot follower's link carries a quarter of the bytes, for good."""
    fleet.at(10)
    slow_link(fleet, fleet.hot()[1][0])


@trial(Settings(seconds=50))
def flap(fleet: Fleet) -> None:
    """The hot leader's link is down for 1 s in every 5, seven times."""
    node = fleet.hot()[0]
    for second in range(10, 45, 5):
        fleet.at(second)
        fleet.note(f"link down {node}")
        fleet.network.set(node, down=1)
        fleet.at(second + 1)
        fleet.network.set(node, down=0)


@trial(Settings(seconds=45))
def reboot_beside_dead(fleet: Fleet) -> Json:
    """One node dies for good. Its neighbour reboots 5 s later, and an operator trusts its disk 15 s after that."""
    fleet.at(8)
    cold = fleet.cold()
    copysets = (it["replicas"] for it in fleet.partitions())
    dead, other = next(sorted(it, key=cold.index)[:2] for it in copysets if cold[0] in it and set(it) <= set(cold))
    fleet.cut(dead)
    fleet.at(13)
    fleet.cut(other)
    fleet.at(15)
    fleet.back(other, rebooted=True)
    fleet.at(30)
    stopped = sum(it["state"] == "down" for it in fleet.partitions())
    fleet.note("trust-disk")
    fleet.kore(f"cluster trust-disk {ip(other)}:7420 --yes")
    return {"groups_stopped": stopped}


@trial(Settings(seconds=22, clients=225))
def reconnect(fleet: Fleet) -> None:
    """Every client's connections are reset at once. 225 clients are to these links what 2,500 are at full size."""
    fleet.at(fleet.settings.seconds - 10)
    fleet.note("reset")
    run("sh", "-c", "ss -K -t dport = :7420 >/dev/null")


@trial(Settings(seconds=45, hot_moves=15))
def hot_moves(fleet: Fleet) -> None:
    """Another merchant becomes the hot one every 15 s."""


@trial(Settings(seconds=50, warm_up=25, bench_flags="--replay"))
def replay(fleet: Fleet) -> None:
    """From second 25, one more group reads the stream from its start, again and again."""


@trial(Settings(seconds=25, groups=30, reads=30))
def crowd(fleet: Fleet) -> None:
    """Thirty groups, and not ten, read every partition. The hot partition's replicas need relays to feed them."""


@trial(Settings(seconds=22, filler=0))
def big_events(fleet: Fleet) -> None:
    """No failure. The hot partition has its usual bytes, but in 480 large events a second and no small ones."""


@trial(Settings(seconds=45, founders=3, rate=250, clients=10, groups=4, hot_share=30, filler=0, keys=300_000))
def grow(fleet: Fleet) -> Json:
    """Nine nodes join three."""

    def spread(view: Json) -> list[int]:
        return sorted(it["replicas"] or 0 for it in view["nodes"])

    fleet.at(8)
    fleet.note("join")
    for node in fleet.all[3:]:
        fleet.start(node)
    fleet.at(fleet.settings.seconds - 2)
    _, last = fleet.views[-1]
    settled = max(second for second, view in fleet.views if spread(view) != spread(last))
    counts = {name: [round(it[name] or 0) for it in last["nodes"]] for name in ("replicas", "leads", "committed")}
    return {"settled_s": round(settled - 8), **counts}


@trial(Settings(seconds=160, slow=1))
def overload(fleet: Fleet) -> Json:
    """From second 12, a second load offers twice as much again for two minutes."""
    fleet.at(11)
    fleet.note("overload")
    s = fleet.settings
    flags = f"--rate {2 * s.rate} --clients {s.clients} --groups 1 --threads 1 --preload 0 --hot-share {s.hot_share}"
    flags += f" --event-bytes {s.event_bytes} --warm-up 0s --duration {s.seconds - 40}s"
    report = fleet.report("extra", fleet.bench("extra", flags), s.seconds)
    return {"extra": {name: report.get(name) for name in ("updates_per_s", "failed", "verdict", "error")}}


@trial(Settings(seconds=45))
def many_names(fleet: Fleet) -> Json:
    """Streams and tables are created under load for 20 s, and then the hot leader loses power."""

    def create(nth: int) -> bool:
        return fleet.now() < 28 and fleet.kore(f"{('table', 'stream')[nth % 2]} create name{nth}", must=False)

    fleet.at(8)
    fleet.note("create")
    with ThreadPoolExecutor(8) as pool:
        created = sum(pool.map(create, range(5000)))
    power_cut(fleet, fleet.hot()[0], 5)
    return {"created": created}


@trial(
    replace(
        WHOLE_LINK,
        nodes=3,
        raft_groups=9,
        keys=1_000_000,
        rate=0,
        packets=100_000,
        slow=1,
        memory="8GiB",
        log="256MiB",
        dir="",
        seconds=1000,
    )
)
def table_size(fleet: Fleet) -> Json:
    """With no load, a node restarts with a cold cache. It then returns empty, at each of `round_trips`."""
    fleet.host.sleep(3)
    fleet.cut(3)
    files = [it for it in fleet.data_dir(3).rglob("*") if it.is_file()]
    result: Json = {"keys": fleet.settings.keys, "disk_mb": round(sum(it.stat().st_size for it in files) / 1e6)}
    for path in files:
        with path.open() as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    fleet.back(3)
    result["restart_s"] = fleet.host.until(lambda: get(3, "/readyz", 1), 120)
    for round_trip in fleet.settings.round_trips.split(","):
        fleet.kore("cluster status --wait 60s")
        fleet.settings.round_trip_ms = float(round_trip)
        fleet.network.limit()
        result[f"rejoin_at_{round_trip}_ms"] = rejoin(fleet, 3)
    return result
