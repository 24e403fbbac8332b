"""A cluster on the rig's network: its nodes, their faults, the load, and what is seen of them each second."""

import http.client
import json
import re
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from host import Host, Json, Process, RigFailure, stolen_seconds
from network import Network, ip
from settings import Settings

METRIC = re.compile(
    r"^((?:kore_(?:requests_|socket_bytes|raft_groups|replicas_rec|snapshot_rec|elections_won|events_app|bulk_|relay_)"
    r"|process_)\S*) (\S+)$",
    re.M,
)
FILLER_THREADS = 12
FILLER_BATCHES_PER_SECOND = 40


@dataclass
class Sample:
    second: float
    links: dict[int, dict[str, float]]
    metrics: dict[int, dict[str, float]]
    stolen_seconds: float


def get(node: int, path: str, timeout: float) -> str | None:
    connection = http.client.HTTPConnection(ip(node), 7480, timeout=timeout)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.read().decode() if response.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


class Fleet:
    """Nodes are numbered from 1, as Kore numbers the founders."""

    def __init__(self, host: Host, kore: Path, settings: Settings) -> None:
        self.host, self.settings = host, settings
        self.network = Network(host, settings)
        preload = ["env", f"LD_PRELOAD={host.compile('slow.c', '-shared', '-fPIC')}"] if host.slow > 1 else []
        self._program = [*preload, str(kore)]
        self.all = range(1, settings.nodes + 1)
        self._founders = range(1, (settings.founders or settings.nodes) + 1)
        self._seeds = host.env["KORE_SERVERS"] = ",".join(f"{ip(node)}:7420" for node in self._founders)
        self.processes: dict[int, Process] = {}
        self.began = host.clock()
        self.is_over = False
        self.samples: list[Sample] = []
        # The console's overviews, and the faults, each with its second.
        self.views: list[tuple[float, Json]] = []
        self.events: list[tuple[float, str]] = []
        self._faulted: set[int] = set()
        self._hot_partition: int | None = None

    def now(self) -> float:
        return self.host.clock() - self.began

    def at(self, second: float) -> None:
        self.host.sleep(second - self.now())

    def note(self, text: str) -> None:
        self.events.append((round(self.now(), 1), text))

    def kore(self, command: str, must: bool = True) -> bool:
        """Runs a command of the CLI, and returns whether it succeeded."""
        argv = [*self._program, *command.split()]
        done = subprocess.run(argv, capture_output=True, text=True, env=self.host.env, cwd=self.host.dir)
        if must and done.returncode:
            raise RigFailure(f"kore {command}: {(done.stderr + done.stdout)[-600:]}")
        return done.returncode == 0

    def data_dir(self, node: int) -> Path:
        return self.host.dir / f"node{node}"

    def start(self, node: int) -> None:
        s, runtime = self.settings, self.host.memory / str(node)
        runtime.mkdir(mode=0o700, exist_ok=True)
        flags = (
            f"serve --listen {ip(node)}:7420 --http-listen {ip(node)}:7480 --kafka-listen off --insecure "
            f"--seeds {self._seeds} --data-dir node{node} --runtime-dir {runtime} --no-pinning --trust-clock "
            f"--shards {s.shards} --memory-limit {s.memory} --log-size {s.log} --partitions {s.partitions} "
            f"--raft-groups {s.raft_groups} --hot-partition-rate {s.hot_partition_rate} --fast-gets off "
            f"--catch-up-rate {s.catch_up_rate} --fsync-delay-file {self.host.dir}/delay{node} {s.node_flags}"
        )
        flags += f" --rack zone{node % s.zones}" if s.zones else ""
        self.set_sync_delay(node, s.sync_ms)
        with (self.host.dir / f"node{node}.log").open("ab") as log:
            self.processes[node] = self.host.spawn(
                [*self.network.inside(node), *self._program, *flags.split()], log, log
            )

    def set_sync_delay(self, node: int, ms: int) -> None:
        (self.host.dir / "delay").write_text(f"{ms}ms")
        (self.host.dir / "delay").rename(self.host.dir / f"delay{node}")

    def found(self) -> None:
        for node in self._founders:
            self.start(node)
        self.host.until(lambda: all(get(node, "/livez", 1) is not None for node in self._founders), 30)
        self.kore("cluster init --timeout 30s")
        self.kore("cluster status --wait 60s")

    def cut(self, *nodes: int) -> None:
        """A power cut: no packet leaves, not even a FIN."""
        self.note(f"cut {list(nodes)}")
        self._faulted.update(nodes)
        for node in nodes:
            self.network.set(node, down=1)
        for node in nodes:
            self.processes[node].kill()
            self.processes[node].wait()

    def back(self, *nodes: int, rebooted: bool = False, empty: bool = False) -> None:
        """Unless it has `rebooted`, a node keeps its flush record."""
        for node in nodes:
            if rebooted or empty:
                shutil.rmtree(self.host.memory / str(node))
            if empty:
                shutil.rmtree(self.data_dir(node))
            self.network.set(node, down=0)
            self.start(node)
        self.note(f"back {list(nodes)}" + " rebooted" * rebooted + " empty" * empty)
        for node in nodes if empty else ():
            self._replace(node)

    def _replace(self, node: int) -> None:
        self.host.until(lambda: self.kore(f"cluster replace {ip(node)}:7420", must=False), 20, 0.3)
        self.note(f"replaced {node}")

    def _is_up(self, node: int) -> bool:
        return node in self.processes and self.processes[node].poll() is None and not self.network.is_down(node)

    def metrics(self, node: int) -> dict[str, float]:
        text = get(node, "/metrics", 0.8 * self.host.slow) if self._is_up(node) else None
        return {name: float(value) for name, value in METRIC.findall(text or "")}

    def view(self) -> Json | None:
        """The console's overview, with our numbers for the nodes of each partition."""
        for node in sorted(filter(self._is_up, self.all), key=lambda it: it in self._faulted):
            if text := get(node, "/console/overview", 6 * self.host.slow):
                view: Json = json.loads(text)
                number = {it["node"]: int(it["address"].split(":")[0].split(".")[3]) for it in view["nodes"]}
                for tile in view["partitions"]:
                    tile["leader"] = number.get(tile["leader"])
                    tile["replicas"] = [number.get(it) for it in tile["replicas"]]
                return view
        return None

    def partitions(self) -> list[Json]:
        return list(self.views[-1][1]["partitions"])

    def hot(self) -> tuple[int, list[int]]:
        """The leader and the followers of the partition that was the busiest when this was first asked."""
        tiles = self.partitions()
        if self._hot_partition is None:
            self._hot_partition = tiles.index(max(tiles, key=lambda it: it["requests"]))
        tile = tiles[self._hot_partition]
        return tile["leader"], [it for it in tile["replicas"] if it != tile["leader"]]

    def cold(self) -> list[int]:
        """The nodes that have no replica of the hot partition, furthest first."""
        leader, followers = self.hot()
        hot = {leader, *followers}
        near = {node for tile in self.partitions() if hot & set(tile["replicas"]) for node in tile["replicas"]}
        return sorted((node for node in self.all if node not in hot), key=lambda node: node in near)

    def bench(self, name: str, flags: str) -> Process:
        command = [*self._program, *f"bench orders --servers {self._seeds} --json {flags}".split()]
        with (self.host.dir / f"{name}.out").open("wb") as out, (self.host.dir / f"{name}.err").open("wb") as err:
            return self.host.spawn(command, out, err)

    def report(self, name: str, bench: Process, timeout: float) -> Json:
        try:
            bench.wait(timeout * self.host.slow)
            return dict(json.loads((self.host.dir / f"{name}.out").read_text().splitlines()[-1]))
        except (subprocess.TimeoutExpired, ValueError, IndexError):
            return {"error": (self.host.dir / f"{name}.err").read_text()[-400:]}

    def preload(self) -> None:
        s = self.settings
        flags = "--rate 50 --clients 2 --groups 1 --warm-up 0s --duration 1s"
        flags += f" --preload {s.keys} --keep-bytes {s.keep_bytes} --keep {s.keep}"
        report = self.report("preload", self.bench("preload", flags), s.time_limit)
        if "error" in report:
            raise RigFailure(report["error"])
        self.kore("cluster status --wait 40s", must=False)

    def begin_load(self) -> Process:
        """Starts the load, and returns when its first updates commit. That is second 0."""

        def appended() -> float:
            return sum(self.metrics(node).get("kore_events_appended_total", 0) for node in (1, 2))

        s, before = self.settings, appended()
        flags = (
            f"--rate {s.rate} --clients {s.clients} --groups {s.groups} --threads {s.threads} --preload {s.keys} "
            f"--preloaded --event-bytes {s.event_bytes} --warm-up {s.warm_up}s --duration {s.seconds - s.warm_up}s "
            f"--expect-faults {s.bench_flags}"
        )
        flags += f" --hot-share {s.hot_share}" if s.hot_share else " --uniform"
        flags += f" --reads {s.reads}" if s.reads else ""
        flags += f" --hot-moves {s.hot_moves}s" if s.hot_moves else ""
        load = self.bench("load", flags)
        took = self.host.until(lambda: appended() > before + 5 or load.poll() is not None, 60)
        if took is None or load.poll() is not None:
            raise RigFailure("the load did not start: " + (self.host.dir / "load.err").read_text()[-400:])
        self.began = self.host.clock()
        threading.Thread(target=self._keep_sampling, daemon=True).start()
        threading.Thread(target=self._keep_viewing, daemon=True).start()
        for thread in range(FILLER_THREADS if s.filler and s.hot_share else 0):
            threading.Thread(target=self._append_filler, args=(thread,), daemon=True).start()
        return load

    def _keep_sampling(self) -> None:
        with ThreadPoolExecutor(len(self.all)) as pool:
            while not self.is_over:
                second, links = self.now(), {it: self.network.counters(it) for it in self.network.hosts}
                metrics = dict(zip(self.all, pool.map(self.metrics, self.all), strict=True))
                self.samples.append(Sample(second, links, metrics, stolen_seconds() / self.host.slow))
                self.host.sleep(1 - self.now() % 1)

    def _keep_viewing(self) -> None:
        while not self.is_over:
            if view := self.view():
                self.views.append((self.now(), view))
            self.host.sleep(1.5)

    def _append_filler(self, thread: int) -> None:
        s, period, node = self.settings, FILLER_THREADS / FILLER_BATCHES_PER_SECOND, thread
        connection: http.client.HTTPConnection | None = None
        for turn in range(int((s.seconds - 1) / period)):
            if self.now() > (turn + 3) * period:
                continue
            self.at((turn + thread / FILLER_THREADS) * period)
            merchant = 100_000 - int(self.now() / s.hot_moves) if s.hot_moves else 0
            append = {"append": {"stream": "payments", "key": f"merchant-{merchant}", "value": ""}}
            body = json.dumps({"parts": [append] * (s.filler // FILLER_BATCHES_PER_SECOND)})
            try:
                address = ip(node % len(self._founders) + 1)
                connection = connection or http.client.HTTPConnection(address, 7480, timeout=s.slow)
                connection.request("POST", "/v1/batch", body, {"Content-Type": "application/json"})
                connection.getresponse().read()
            except (OSError, http.client.HTTPException):
                connection, node = None, node + 1
