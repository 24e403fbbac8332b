"""ring.py KORE FLAGS: stops one node for ten seconds at second 12. Prints what it fetched, and for each 116 segments
of a peer's log (35 s of the main job) how many files that wrote to."""
import glob, json, os, re, signal, subprocess, sys, tempfile, time, urllib.request, wal
home, out = "/dev/shm/bytes/run", tempfile.TemporaryFile("w+")
run = subprocess.Popen([sys.argv[1], "bench", "orders", "--local", "3", "--json", "--dir", home, *sys.argv[2:]], stdout=out, stderr=out)
def nodes(): return [int(c) for t in os.listdir(f"/proc/{run.pid}/task") for c in open(f"/proc/{run.pid}/task/{t}/children").read().split() if "--data-dir" in words(c)]
words = lambda pid: open(f"/proc/{pid}/cmdline").read().split("\0")
def metric(pid, name):
    address = next(it.split("=")[1] for it in words(pid) if it.startswith("--http-listen="))
    return float(re.search(rf"^{name} (\S+)", urllib.request.urlopen(f"http://{address}/metrics").read().decode(), re.M)[1])
time.sleep(12); peer, _, away = nodes(); log = words(peer)[words(peer).index("--data-dir") + 1] + "/wal/"
before = metric(peer, "kore_wal_written_bytes_total"); os.kill(away, signal.SIGSTOP); time.sleep(10)
missed = metric(peer, "kore_wal_written_bytes_total") - before; os.kill(away, signal.SIGCONT)
inodes, fetched, ticks = {}, None, 0
while run.poll() is None:
    time.sleep(0.1); ticks += 1
    try:
        for it in os.scandir(log):
            if it.name.endswith(".wal"): inodes[int(it.name[:-4])] = it.inode()
        if ticks % 50 == 0: fetched = metric(away, "kore_snapshot_received_bytes_total"), metric(away, "kore_wal_written_bytes_total") / metric(peer, "kore_wal_written_bytes_total")
    except Exception: pass
print(f"missed {missed / 1e6:.0f} MB of log; snapshot bytes and share of the peer's log: {fetched}")
print({n: len({inodes[k] for k in range(n, n + 116) if k in inodes}) for n in range(100, max(inodes) - 116, 25)})
out.seek(0); r = json.loads(out.read().splitlines()[-1]); print({k: r.get(k) for k in "updates_per_s p99_ms verified failed".split()})
