#!/usr/bin/env python3
"""stalls.py KORE WHO STALL GAP FLAG...: from the first report of the measurement, stops one node, all nodes or random ones for STALL seconds, again after each GAP (0: once)."""
import json, os, random, signal, subprocess, sys, time

kore, who, stall_s, gap, flags = sys.argv[1], sys.argv[2], float(sys.argv[3]), float(sys.argv[4]), sys.argv[5:]
os.makedirs("/dev/shm/gate", exist_ok=True)
run = subprocess.Popen([kore, *"bench orders --local 3 --json --preload 10000 --log-size 256MiB --dir /dev/shm/gate --warm-up 2s".split(), *flags], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
seen = ""
while " measuring" not in (line := run.stderr.readline()):
    assert line, seen
    seen += line
nodes = [int(it) for task in os.listdir(f"/proc/{run.pid}/task") for it in open(f"/proc/{run.pid}/task/{task}/children").read().split()]
def stall(pids, seconds):
    for it in pids: os.kill(it, signal.SIGSTOP)
    time.sleep(seconds)
    for it in pids: os.kill(it, signal.SIGCONT)
random.seed(1)
ends = time.time() + float(flags[flags.index("--duration") + 1][:-1]) - 6

while who != "none" and time.time() < ends:
    if who == "random": stall(random.sample(nodes, random.randint(1, 3)), random.uniform(0, stall_s))
    else: stall({"one": nodes[:1], "all": nodes, "host": [run.pid, *nodes]}[who], stall_s)
    if not gap: break
    time.sleep(gap)
out, err = run.communicate()
if not out.startswith("{"): sys.exit(err[-400:])
r = json.loads(out)
print(who, stall_s, gap, "failed", r["failed"], r["verdict"], "late", round(r["lateness_p99_ms"]), "k/s", *[round(it / 1000) for it in r["commits_by_second"]], "p99", *[round(min(it or 0, 9999)) for it in r["commit_p99_ms_by_second"]], flush=True)
