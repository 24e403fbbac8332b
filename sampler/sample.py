#!/usr/bin/env python3
"""sample.py OUT.gz [--metrics URL] -- COMMAND...: runs a command, and records where its machine's time goes."""
import gzip, json, os, subprocess, sys, time, urllib.request
from pathlib import Path

KEPT = ("kore_requests", "kore_request_duration_seconds_sum", "kore_request_duration_seconds_count", "kore_wal_sync_duration_seconds_sum",
        "kore_wal_sync_duration_seconds_count", "kore_socket", "kore_worker_busy", "kore_worker_loops", "kore_keys", "kore_raft_groups",
        "kore_ready", "kore_events_appended", "kore_elections", "kore_shard_threads", "kore_unapplied", "kore_peer", "process_")

def threads(pid: int) -> dict[str, list[int]]:
    sums: dict[str, list[int]] = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            name, (ran, waited, _) = (task / "comm").read_text().strip(), map(int, (task / "schedstat").read_text().split())
        except OSError:
            continue
        old = sums.get(name, [0, 0])
        sums[name] = [old[0] + ran, old[1] + waited]
    return sums

def metrics(url: str) -> dict[str, float]:
    try:
        lines = urllib.request.urlopen(url, timeout=4).read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.rsplit(" ", 1) for line in lines if line.startswith(KEPT))
    return {name: float(value) for name, value in pairs if float(value)}

split = sys.argv.index("--")
url = sys.argv[3] if split > 2 else None
child = subprocess.Popen(sys.argv[split + 1:])
with gzip.open(sys.argv[1], "wt") as out:
    while child.poll() is None:
        tcp = [line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:")]
        try:
            own = list(map(int, Path(f"/proc/{child.pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]))
        except OSError:
            break
        sample = {
            "t": time.time(), "cores": os.cpu_count(), "cpu": list(map(int, open("/proc/stat").readline().split()[1:])), "own": own,
            "tcp": {k: int(v) for k, v in zip(tcp[0][1:], tcp[1][1:]) if "Seg" in k},
            "net": {l.split(":")[0].strip(): [int(l.split(":")[1].split()[i]) for i in (0, 1, 8, 9)] for l in open("/proc/net/dev") if ":" in l},
            "disk": {f[2]: [int(f[i]) for i in (7, 9, 10, 12)] for f in map(str.split, open("/proc/diskstats")) if int(f[7])},
            "threads": threads(child.pid), "metrics": metrics(url) if url else {},
        }
        out.write(json.dumps(sample) + "\n")
        out.flush()
        time.sleep(2 - time.time() % 2)
sys.exit(child.wait())
