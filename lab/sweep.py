#!/usr/bin/env python3
"""sweep.py KORE CONFIG...: runs the main job once for each config, and prints a line for each.

A config is words: NAME=VALUE sets the environment, `mem` keeps the data in memory, `bin:PATH` chooses the build,
`cpus:LIST` confines the run, `short` measures 15 s after 35, `tiny` 8 s after 6, `t` adds the threads' CPU, and the rest are flags.
"""
import collections, json, os, re, subprocess, sys, tempfile, threading, time

def steal():
    return int(open("/proc/stat").readline().split()[8]) / 100

def family(pid):
    found = [pid]
    for task in os.listdir(f"/proc/{pid}/task"):
        for child in open(f"/proc/{pid}/task/{task}/children").read().split():
            found += family(int(child))
    return found

def threads(pid):
    used = {}
    for process in family(pid):
        for task in os.listdir(f"/proc/{process}/task"):
            stat = open(f"/proc/{process}/task/{task}/stat").read()
            name, fields = stat[stat.index("(") + 1:stat.rindex(")")], stat[stat.rindex(")") + 2:].split()
            waited = int(open(f"/proc/{process}/task/{task}/schedstat").read().split()[1]) / 1e7
            used[task] = (re.sub(r"kore-|-?\d+$", "", name)[:8], int(fields[11]), int(fields[12]), waited)
    return used

def watch_disk(run, seconds):
    began = last = time.time(); was = None
    while run.poll() is None:
        f = [int(it) for it in open("/sys/block/vda/stat").read().split()]
        now, s = time.time(), seconds[int(time.time() - began)]
        if was:
            if f[15] != was[15]: s[0] = max(s[0], (now - last) * 1000); last = now
            s[1] += (f[6] - was[6]) / 2000; s[2] += (f[13] - was[13]) / 2000; s[3] += (f[2] - was[2]) / 2000; s[4] += f[15] - was[15]; s[5] += f[4] - was[4]
            s[6] += f[7] - was[7]
        was = f
        time.sleep(0.004)

for config in sys.argv[2:]:
    env, kore, flags, prefix, words = dict(os.environ), sys.argv[1], [], [], config.split()
    for word in words:
        if re.match(r"[A-Z_]+=", word): env.update([word.split("=", 1)])
        elif word == "mem": flags += ["--dir", "/dev/shm"]
        elif word == "short": flags += ["--warm-up", "35s", "--duration", "15s", "--preload", "500000"]
        elif word == "tiny": flags += ["--warm-up", "5s", "--duration", "7s", "--preload", "100000"]
        elif word.startswith("bin:"): kore = word[4:]
        elif word.startswith("cpus:"): prefix = ["taskset", "-c", word[5:]]
        elif re.fullmatch(r"\d+k", word): flags += ["--rate", word[:-1] + "000"]
        elif re.fullmatch(r"g\d+", word): flags += ["--raft-groups", word[1:]]
        elif re.fullmatch(r"s\d+", word): flags += ["--shards", word[1:]]
        elif word == "zones": flags += ["--network-delay", "1ms", "--fsync-delay", "1ms"]
        elif word == "old": kore = "../start/target/release/kore"
        elif word == "brief": flags += ["--warm-up", "3s", "--duration", "5s", "--preload", "1000"]
        elif word == "remote": flags += ["--node-flag=--hot-partition-rate=4000"]
        elif word == "fast": flags += ["--node-flag=--fast-gets=on"]
        elif word not in ("t", "d", "perf", "secs"): flags.append(word)
    env["K_LOG"] = str(os.getpid()); log = f"/dev/shm/pace-log-{os.getpid()}"; open(log, "w"); perf = None
    stolen, out, samples = steal(), tempfile.TemporaryFile("w+"), []
    run = subprocess.Popen([*prefix, kore, "bench", "orders", "--local", "3", "--json", *flags], env=env, stdout=out, stderr=out, text=True)
    began, seconds = time.time(), collections.defaultdict(lambda: [0] * 7)
    if "d" in words: threading.Thread(target=watch_disk, args=(run, seconds)).start()
    while run.poll() is None:
        if time.time() - began > 240: run.kill()
        try: samples.append((time.time(), threads(run.pid)))
        except OSError: pass
        if "perf" in words and not perf and time.time() - began > 42:
            perf = subprocess.Popen(f"perf record -q -F 499 -o /tmp/pace.perf -p {','.join(map(str, family(run.pid)))} -- sleep 4", shell=True)
        time.sleep(1)
    out.seek(0); text = out.read()
    try: r = json.loads([line for line in text.splitlines() if line.startswith("{")][-1])
    except Exception: print(config, "FAILED", text[-200:]); continue
    n = lambda key: "-" if r.get(key) is None else "inf" if r[key] > 1e9 else f"{r[key]:.3g}" if r[key] < 1000 else f"{r[key]:.0f}"
    label = " ".join(w for w in words if w not in ("t", "d", "short", "tiny")).replace("../", "").replace("target/", "")
    print(label, "|", n("updates_per_s"), "p", n("p50_ms"), n("p99_ms"), "c", n("consumer_p99_ms"), "late", n("lateness_p99_ms"), "us", n("server_cpu_us_per_update"), n("generator_cpu_us_per_update"),
          "B", n("device_bytes_per_update"), "st", round(steal() - stolen), *([] if r["verified"] else ["UNVERIFIED"]), *([f"failed {r['failed']}"] if r["failed"] else []), flush=True)
    lines = [l.split() for l in open(log)]; os.remove(log)
    mid = lambda rows: [sorted(float(r[i]) for r in rows)[len(rows) // 2] for i in range(1, 7)]
    if lines: print("   ", " / ".join("%dk %.1f+%.2f q%d P%d d%d" % tuple(mid([l for l in lines if l[0] == pid][-7:-3] or lines)) for pid in sorted({l[0] for l in lines}))[:110], flush=True)
    if "secs" in words: print("   ", " ".join(f"{min(it or 0, 999):.0f}" for it in r["p99_ms_by_second"]), flush=True)
    if "d" in words:
        print("   s:gap,MB,discard,kflush,kwrites,us", " ".join(f"{t}:{s[0]:.0f},{s[1]:.0f},{s[2]:.0f},{s[4]/1e3:.0f},{s[5]/1e3:.0f},{s[6]*1e3/max(s[5],1):.0f}" for t, s in sorted(seconds.items()) if t > 20 and (s[0] > 15 or t % 16 == 0))[:600])
        print("  ", {k: v for k, v in r.items() if "bytes" in k and isinstance(v, dict)})
    if "t" in words and len(samples) > 9 and r.get("updates_per_s"):
        total = lambda s: sum(v[1] + v[2] for v in s[1].values())
        busy = [i for i in range(1, len(samples)) if total(samples[i]) - total(samples[i - 1]) > r["updates_per_s"] * 0.6e-4 * r["server_cpu_us_per_update"]]
        (t0, a), (t1, b) = samples[busy[-1] - 6], samples[busy[-1] - 1]
        sums = collections.defaultdict(lambda: [0, 0, 0, 0, 0])
        for task, (name, user, system, waited) in b.items():
            if task in a:
                s, du, ds = sums[name], user - a[task][1], system - a[task][2]
                s[0] += du; s[1] += ds; s[2] += waited - a[task][3]; s[3] += 1; s[4] = max(s[4], du + ds)
        per = 1e4 / (t1 - t0) / r["updates_per_s"]
        print("  ", "; ".join(f"{k}*{s[3]} {s[0]*per:.0f}+{s[1]*per:.0f} w{s[2]*per:.0f} {s[4]/(t1-t0):.0f}%" for k, s in sorted(sums.items(), key=lambda it: -it[1][0] - it[1][1]) if (s[0] + s[1]) * per > 1), flush=True)
