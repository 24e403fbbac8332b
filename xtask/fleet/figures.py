"""Turns what a fleet saw into figures, and into a timeline to read."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from statistics import fmean, median

from fleet import Fleet, Sample
from host import Json

REPORTED = (
    "error verdict updates_per_s failed others_failed p50_ms p99_ms others_p99_ms consumer_p50_ms consumer_p99_ms "
    "attempts_per_commit elections peak_rss_mb replayed_per_s lateness_p99_ms"
).split()
# The benchmark gives a second with a failed update an endless p99.
FAILED_MS = 9999


@dataclass
class NodeSecond:
    """One node's rates between two samples, and its gauges at the second of them."""

    packets: float
    sent_mb: float
    received_mb: float
    queue_ms: float
    pushed_mb: float
    snapshot_mb: float
    bulk_limit_mb: float
    commits: float
    elections: float
    leads: int
    feeds: int

    @classmethod
    def between(cls, before: Sample, after: Sample, node: int) -> "NodeSecond":
        span, metrics = after.second - before.second, after.metrics[node]
        link = {name: (it - before.links[node][name]) / span for name, it in after.links[node].items()}

        def rate(part: str) -> float:
            growth = (it - before.metrics[node].get(name, it) for name, it in metrics.items() if part in name)
            return sum(max(0, it) for it in growth) / span

        return cls(
            packets=link["packets"],
            sent_mb=link["sent"] / 1e6,
            received_mb=link["received"] / 1e6,
            queue_ms=link["wait_ns"] / max(1, link["packets"]) / 1e6,
            pushed_mb=rate('link="tail",direction="out"') / 1e6,
            snapshot_mb=rate("snapshot_received") / 1e6,
            bulk_limit_mb=metrics.get("kore_bulk_limit_bytes_per_second", 0) / 1e6,
            commits=rate('kind="batch",outcome="ok"'),
            elections=rate("elections_won"),
            leads=int(metrics.get('kore_raft_groups{state="leader"}', 0)),
            feeds=int(metrics.get("kore_relay_feeds", 0)),
        )


@dataclass
class Second:
    end: float
    nodes: dict[int, NodeSecond]
    # How late the relay delivered a packet, because the machine kept it from a core.
    stall_ms: float
    stolen_share: float


def seconds(fleet: Fleet) -> Iterator[Second]:
    for before, after in pairwise(fleet.samples):
        yield Second(
            end=after.second,
            nodes={node: NodeSecond.between(before, after, node) for node in fleet.all},
            stall_ms=max(it["late_max_ns"] for it in after.links.values()) / 1e6,
            stolen_share=(after.stolen_seconds - before.stolen_seconds) / (after.second - before.second),
        )


def p99_by_second(report: Json) -> list[float]:
    return [min(it or 0, FAILED_MS) for it in report.get("p99_ms_by_second") or []]


def summary(fleet: Fleet, report: Json) -> Json:
    figures = {name: report[name] for name in REPORTED if report.get(name) is not None}
    figures["faults"] = [
        {name: it for name, it in fault.items() if it is not None and name not in ("around_fault", "nodes")}
        for fault in report.get("faults") or []
    ]
    if p99s := p99_by_second(report):
        figures |= {"usual_p99_ms": round(median(p99s[:8])), "worst_second_p99_ms": round(max(p99s))}
    if rows := [it for it in seconds(fleet) if fleet.settings.warm_up < it.end <= fleet.settings.seconds]:
        packets = [fmean(row.nodes[node].packets for row in rows) for node in fleet.all]
        nodes = [it for row in rows for it in row.nodes.values()]
        figures |= {
            "packets_median_node": round(median(packets)),
            "packets_busiest_node": round(max(packets)),
            "peak_sent_mb_s": round(max(it.sent_mb for it in nodes), 1),
            "pushed_mb_s": round(sum(it.pushed_mb for it in nodes) / len(rows), 1),
            "most_groups_led": max(it.leads for it in nodes),
            "most_relays": max(sum(it.feeds > 0 for it in row.nodes.values()) for row in rows),
            "nodes_limited": sum(any(row.nodes[node].bulk_limit_mb for row in rows) for node in fleet.all),
            "stolen_percent": round(100 * fmean(row.stolen_share for row in rows)),
            "rig_stall_max_ms": round(max(row.stall_ms for row in rows)),
        }
    return figures | {"events": fleet.events}


def timeline(fleet: Fleet, report: Json, shown: list[int]) -> Iterator[str]:
    """A line for each second. The README says how to read it."""
    p99s, events = p99_by_second(report), list(fleet.events)
    for row in seconds(fleet):
        while events and events[0][0] < row.end:
            yield "  ** {} {}".format(*events.pop(0))
        nodes, nth = row.nodes.values(), round(row.end) - 1 - fleet.settings.warm_up
        p99 = p99s[nth] if 0 <= nth < len(p99s) else 0
        line = f"{row.end:3.0f} ok {sum(it.commits for it in nodes):5.0f} p99 {p99:4.0f}"
        line += f" stall {row.stall_ms:3.0f} elections {sum(it.elections for it in nodes):2.0f}"
        line += " leads " + "".join(f"{min(15, it.leads):x}" for it in nodes)
        for node in shown:
            it = row.nodes[node]
            line += f" |{node}: {it.packets / 1e3:.1f}k {it.sent_mb:.0f}/{it.received_mb:.0f}MB"
            line += f" p{it.pushed_mb:.0f} s{it.snapshot_mb:.0f} L{it.bulk_limit_mb:.0f} q{it.queue_ms:.0f}"
        relays = [f"{node}:p{it.pushed_mb:.0f}x{it.feeds}" for node, it in row.nodes.items() if it.feeds]
        line += f" | relays {' '.join(relays)}" if relays else ""
        views = [view for second, view in fleet.views if second < row.end]
        lags = [group["lag"] or 0 for view in views[-1:] for group in view["groups"] if group["members"]]
        yield f"{line} | lag {max(lags, default=0)}"
