#!/usr/bin/env python3
"""sweep.py: each call runs the next group of runs, with the builds in ../start (old) and ../candidate (new)."""
import json, os, signal, subprocess, tempfile, time

FULL = "--warm-up 33s --duration 10s"
MEM = "--dir /dev/shm"
def both(*run): return [("old", *run), ("new", *run)]
EIGHT = ("8c40k", f"--rate 40000 {FULL}", 60)
GROUPS = [
    both("mem130k", f"--rate 130000 {FULL} {MEM}", 55) * 3,
    [("new", *EIGHT)] * 3,
    [("new", "mem185k", f"--rate 185000 {FULL} {MEM}", 60), ("new", "mem200k", f"--rate 200000 {FULL} {MEM}", 60)],
    both("1k", "--rate 1000 --warm-up 2s --duration 6s --preload 10000", 12) * 3,
    [("new", "hogs200k", f"--rate 200000 {FULL} {MEM} --preload 100000", 70)],
    [("old", *EIGHT)] * 2,
]
def steal(): return int(open("/proc/stat").readline().split()[8]) / 100
turn = os.path.getsize("/tmp/turn"); open("/tmp/turn", "a").write(".")
ends = float(open("/tmp/began").read()) + 960
if turn == 0: print([l for l in open("/proc/cpuinfo") if l.startswith(("model", "cpu family"))][:3])
for build, name, flags, takes in GROUPS[turn]:
    if time.time() + takes > ends: print(build, name, "skipped"); continue
    kore = f"../{'start' if build == 'old' else 'candidate'}/target/release/kore"
    prefix = ["taskset", "-c", "0-7"] if name.startswith("8c") else []
    hogs = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(64 * name.startswith("hogs"))]
    stolen, began, out = steal(), time.time(), tempfile.TemporaryFile("w+")
    run = subprocess.Popen([*prefix, kore, "bench", "orders", "--local", "3", "--json", *flags.split()], stdout=out, stderr=out, start_new_session=True)
    try: run.wait(min(170, ends + 30 - began))
    except subprocess.TimeoutExpired: os.killpg(run.pid, signal.SIGKILL)
    for hog in hogs: hog.kill()
    out.seek(0); text = out.read()
    try: r = json.loads([l for l in text.splitlines() if l.startswith("{")][-1])
    except Exception: print(build, name, "FAILED", text[-250:]); continue
    n = lambda key: "-" if r.get(key) is None else f"{r[key]:.1f}"
    print(build, name, n("updates_per_s"), "p", n("p50_ms"), n("p99_ms"), "c", n("consumer_p99_ms"), "late", n("lateness_p99_ms"),
          "us", n("server_cpu_us_per_update"), n("generator_cpu_us_per_update"), "failed", r["failed"], "stolen", round(steal() - stolen),
          f"{time.time() - began:.0f}s", r.get("verdict"), "viol", r["violations"], "unch", r["unchecked"], str(r["examples"])[:700],
          "secs", *[f"{min(it or 0, 999):.0f}" for it in r.get("p99_ms_by_second", [])], flush=True)
