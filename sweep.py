"""Throwaway: each call runs the next paragraph of sweep.txt, and prints one line for each run.

A line is `KNOB=value ... RATE flags...`. It prints thousands committed a second, p50, p99, the consumers' p99, the
nodes' and the generator's CPU, the generator's lateness, and the busiest threads of each node in % of a core.
"""
import collections, glob, json, os, re, subprocess as sp, time
here = os.path.dirname(os.path.abspath(__file__))
count = here + "/sweep.count"
nth = int(open(count).read()) if os.path.exists(count) else 0
open(count, "w").write(str(nth + 1))
plans = open(here + "/sweep.txt").read().strip().split("\n\n")
def children(pid):
    return sp.run(["pgrep", "-P", str(pid)], capture_output=True, text=True).stdout.split()
def times(pids):
    out = {}
    for pid in pids:
        for task in glob.glob(f"/proc/{pid}/task/*"):
            try: out[pid, task, open(task + "/comm").read()] = int(open(task + "/schedstat").read().split()[0])
            except OSError: pass
    return out
for line in plans[nth % len(plans)].split("\n"):
    words = line.replace("G48", "--partitions=48 --threads=10").replace("NR", "+hot-partition-rate=4000000").replace("HR", "+hot-partition-rate=25000")
    words = re.sub(r"FIX(\d)", r"--shards=\1 +min-threads=\1", words).split()
    env = dict(w.split("=") for w in words if w[0].isupper())
    flags = [w.replace("+", "--node-flag=--") for w in words if not w[0].isupper()]
    warm, span = int(env.get("W", 5)), int(env.get("D", 5))
    kore = here + ("/../start" if "OLD" in env else "") + "/target/release/kore"
    cores = ["taskset", "-c", f"2-{1 + int(env['C'])}"] if "C" in env else []
    run = sp.Popen(cores + [kore, "bench", "orders", "--local", env.get("N", "3"), "--preload", "10000", "--json", "--warm-up", f"{warm}s",
        "--duration", f"{span}s", "--rate"] + flags, env=os.environ | {"KNOB_" + k: v for k, v in env.items()}, stdout=sp.PIPE, stderr=sp.PIPE, text=True)
    try:
        while (said := run.stderr.readline()) and "warming" not in said: pass
        time.sleep(warm - 0.5)
        pids = children(run.pid)
        before, began = times(pids), time.time()
        if "PERF" in env: sp.run(f"perf record -q -e cpu-clock -F 1000 -o {here}/perf.data -p {','.join(pids)} -- sleep 3", shell=True, capture_output=True)
        else: time.sleep(3)
        busy = {k: (v - before.get(k, 0)) / (time.time() - began) / 1e7 for k, v in times(pids).items()}
        j = json.loads(run.communicate(timeout=span + 25)[0].strip().split("\n")[-1])
        shards = " | ".join(" ".join(f"{v:.0f}" for v in sorted((v for k, v in busy.items() if k[0] == p and "shard" in k[2] and v > 5), reverse=True)) for p in pids[:3])
        others = collections.Counter()
        for k, v in busy.items(): others[k[2][5:10]] += v * ("shard" not in k[2])
        keys = "p50_ms p99_ms consumer_p99_ms server_cpu_us_per_update generator_cpu_us_per_update lateness_p99_ms".split()
        print(line, "::", f"{j['updates_per_s'] / 1000:.0f}k", *(f"{min(j[k] or 0, 9999):.4g}"[:4] for k in keys), "" if j["verified"] else "UNVERIFIED",
            f"e{j['elections']} [{shards}]", *(f"{k}{v:.0f}" for k, v in others.most_common(2)), flush=True)
        if "PERF" in env:
            top = sp.run(f"perf report -i {here}/perf.data --sort sym -q --stdio | c++filt", shell=True, capture_output=True, text=True).stdout
            names = ((l.split()[0][:-2], re.sub(r"\[[0-9a-f]+\]|\.llvm.*|::<.*|[<>]", "", l.split("] ", 1)[1])) for l in top.split("\n")[:48] if "] " in l)
            print("; ".join(f"{p} {n.split('  ')[0][-28:]}" for p, n in names))
    except Exception as error:
        print(line, "::", type(error).__name__, flush=True)
        for pid in children(run.pid): os.kill(int(pid), 9)
        run.kill()
