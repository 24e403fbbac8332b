#!/usr/bin/env python3
"""gate.py calibrate|old|new: stalls and overloads two clusters side by side, each on 16 cores with one shard a node."""
import json, os, random, signal, subprocess, sys, tempfile, threading, time

mode = sys.argv[1]
KORE = f"../{'start' if mode == 'old' else 'candidate'}/target/release/kore"
LANES = ["0-15", "16-31"]
BASE = "bench orders --local 3 --json --preload 1000 --log-size 1GiB --dir /dev/shm --shards 1 --raft-groups 12 --threads 9 --clients 1000 --groups 1"

def run(lane, flags, stall=None):
    out = tempfile.TemporaryFile("w+")
    bench = subprocess.Popen(["taskset", "-c", lane, KORE, *BASE.split(), *flags.split()], stdout=out, stderr=out, start_new_session=True)
    if stall:
        who, stall_s, gap = stall
        time.sleep(4.5)
        nodes = [int(it) for task in os.listdir(f"/proc/{bench.pid}/task") for it in open(f"/proc/{bench.pid}/task/{task}/children").read().split()]
        rng, ends = random.Random(1), time.time() + 5.5
        while time.time() < ends:
            pids = {"one": nodes[:1], "all": nodes, "any": rng.sample(nodes, rng.randint(1, 3))}[who]
            for it in pids: os.kill(it, signal.SIGSTOP)
            time.sleep(rng.uniform(0, stall_s) if who == "any" else stall_s)
            for it in pids: os.kill(it, signal.SIGCONT)
            if not gap: break
            time.sleep(gap)
    try: bench.wait(85 if "62s" in flags else 28)
    except subprocess.TimeoutExpired: os.killpg(bench.pid, signal.SIGKILL)
    out.seek(0); text = out.read()
    return next((json.loads(it) for it in text.splitlines() if it.startswith("{")), text[-120:])

def show(name, r, is_stall):
    if isinstance(r, str): return print(name, "FAILED", r)
    head = f"{name} f{r['failed']} {r['verdict'][:3]} late{r['lateness_p99_ms']:.0f}"
    if is_stall or "commits_by_second" not in r: return print(head, f"{r['updates_per_s'] / 1000:.0f}k max{min(r['max_ms'], 9999):.0f}", flush=True)
    commits, p99 = r["commits_by_second"], [round(min(it or 0, 9999)) for it in r["commit_p99_ms_by_second"]]
    loaded = commits[1:58] if len(commits) > 60 else commits[1:]
    if len(p99) > 20: p99 = [*p99[:9], f"[med{sorted(p99[9:58])[24]} max{max(p99[9:58])} over{sum(it > 250 for it in p99[9:58])}]", *p99[58:]]
    print(head, f"{sum(loaded) / len(loaded) / 1000:.0f}k", *p99, flush=True)

def side_by_side(jobs, work):
    def lane(cores):
        while jobs: work(cores, jobs.pop(0))
    threads = [threading.Thread(target=lane, args=(it,)) for it in LANES]
    for it in threads: it.start()
    for it in threads: it.join()

def steal(): return int(open("/proc/stat").readline().split()[8]) / 100
stolen = steal()
if mode == "calibrate":
    found = {}
    def probe(cores, rate):
        r = run(cores, f"--rate {rate} --warm-up 1s --duration 4s")
        found[rate] = 0 if isinstance(r, str) else round(r["updates_per_s"])
    side_by_side([60000, 70000, 80000, 90000, 100000, 115000], probe)
    json.dump(found, open("/tmp/most", "w")); sys.exit()
found = json.load(open("/tmp/most")); most = max(found.values())
rate = lambda part: f"--rate {int(part * most)}"
fall = f"--fall-to {int(0.4 * most)} --fall-after"
jobs = [(f"{who}{s}/{gap}", f"{rate(0.3)} --warm-up 1s --duration 10s", (who, s, gap)) for who, s, gap in [("all", 3, 0), ("all", 1, 1), ("all", 0.3, 0.3), ("any", 1, 0.5)]]
if mode == "new":
    jobs = [(f"x{it}", f"{rate(it)} --warm-up 0s --duration 62s {fall} 58s", None) for it in (2, 1.3)] + [
        ("kill", f"{rate(2)} --warm-up 0s --duration 11s --fault kill-hot-leader --fault-after 7s", None),
        ("hot", f"{rate(2)} --warm-up 0s --duration 10s --hot-share 100", None),
        ("impatient", f"{rate(1.3)} --warm-up 0s --duration 6s --impatient", None),
        ("surge", f"{rate(2)} --warm-up 0s --duration 6s {fall} 1500ms", None),
        ("burst", f"{rate(0.5)} --warm-up 1s --duration 4s --burst 4", None)] + jobs
    print(found)
if time.time() > os.path.getmtime("/tmp/began") + 660: sys.exit("out of time")
side_by_side(jobs, lambda cores, job: show(job[0], run(cores, job[1], job[2]), job[2]))
print("stolen", round(steal() - stolen))
