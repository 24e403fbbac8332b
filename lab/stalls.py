#!/usr/bin/env python3
"""stalls.py KORE WHO SECONDS FLAG...: stops the generator, the nodes or all during a run, or stutters them at random."""
import json, os, random, signal, subprocess, sys, time

kore, who, seconds, flags = sys.argv[1], sys.argv[2], float(sys.argv[3]), sys.argv[4:]
run = subprocess.Popen([kore, *"bench orders --local 3 --json --preload 10000 --log-size 128MiB --dir /dev/shm/bpace".split(), *flags], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
while "warming up" not in (line := run.stderr.readline()): assert line
nodes = [int(it) for task in os.listdir(f"/proc/{run.pid}/task") for it in open(f"/proc/{run.pid}/task/{task}/children").read().split()]
def stall(pids, seconds):
    for it in pids: os.kill(it, signal.SIGSTOP)
    time.sleep(seconds)
    for it in pids: os.kill(it, signal.SIGCONT)
if who == "random":
    ends = time.time() + 45
    while time.time() < ends: stall(random.sample([run.pid, *nodes], random.randint(1, 3)), random.uniform(0, seconds)); time.sleep(random.random())
else:
    time.sleep(3); stall({"generator": [run.pid], "nodes": nodes, "all": [run.pid, *nodes]}[who], seconds)
out, err = run.communicate()
print(who, seconds, *flags, {k: json.loads(out)[k] for k in "updates_per_s failed verdict violations unchecked examples".split()} if out.startswith("{") else err[-400:])
