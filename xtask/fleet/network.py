"""Gives each node a network namespace, and joins them by the limited links of links.c."""

import mmap
import os
import subprocess
import time

from host import Host, run
from settings import Settings

# The fields of `Link` in links.c.
FIELDS = (
    "pps bps delay_ns down loss_ppm queue_ns packets sent received dropped wait_ns wait_max_ns sent_to_load late_max_ns"
).split()
WORDS = 16


def ip(node: int) -> str:
    return f"198.18.0.{node}"


class Network:
    """Hosts are numbered from 1. The last is the rig's own namespace, where the load runs."""

    def __init__(self, host: Host, settings: Settings) -> None:
        self._settings, self.hosts = settings, range(1, settings.nodes + 2)
        path = host.memory / "links"
        path.write_bytes(bytes(8 * WORDS * len(self.hosts)))
        with path.open("r+b") as file:
            self._table = memoryview(mmap.mmap(file.fileno(), 0)).cast("Q")
        for number in self.hosts:
            self.set(number, queue_ns=settings.queue_ms * 1e6)
        relay = ["nice", "-n", -15, host.compile("links.c", "-pthread"), path, len(self.hosts), 2, host.slow * 700_000]
        self.relay = host.spawn(relay, subprocess.PIPE)
        assert self.relay.stdout and self.relay.stdout.readline(), "the relay could not open /dev/net/tun"
        self._namespaces: dict[int, int] = {}
        for number in self.hosts:
            device = f"k{number - 1}"
            if number <= settings.nodes:
                pid = self._namespaces[number] = host.spawn(["unshare", "-n", "sleep", "infinity"]).pid
                while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                    time.sleep(0.005)
                run("ip", "link", "set", device, "netns", pid)
            for command in (
                "link set lo up",
                f"addr add {ip(number)}/24 dev {device}",
                f"link set {device} mtu {settings.mtu} txqueuelen 20000 up",
                f"route replace 198.18.0.0/24 dev {device} rto_min {200 * host.slow}ms",
            ):
                run(*self.inside(number), "ip", *command.split())

    def inside(self, host: int) -> list[str]:
        """The start of a command that runs in the host's namespace."""
        return ["nsenter", "-t", str(self._namespaces[host]), "-n"] if host in self._namespaces else []

    def set(self, host: int, **values: float) -> None:
        slow = self._settings.slow
        for name, value in values.items():
            scale = slow if name.endswith("_ns") else 1 / slow if name in ("pps", "bps") else 1
            self._table[WORDS * (host - 1) + FIELDS.index(name)] = int(value * scale)

    def is_down(self, host: int) -> bool:
        return bool(self._table[WORDS * (host - 1) + FIELDS.index("down")])

    def limit(self) -> None:
        """Applies the settings. Until this is called, the links have no limit and no delay."""
        for host in self.hosts:
            self.set(host, delay_ns=self._settings.round_trip_ms * 5e5)
        for node in self._namespaces:
            self.set(node, pps=self._settings.packets, bps=self._settings.link_mb * 1e6)

    def counters(self, host: int) -> dict[str, float]:
        """Reads the host's counters, and resets those that hold a maximum."""
        values = dict(zip(FIELDS, self._table[WORDS * (host - 1) : WORDS * host], strict=False))
        self.set(host, wait_max_ns=0, late_max_ns=0)
        return {name: it / self._settings.slow if name.endswith("_ns") else it for name, it in values.items()}
