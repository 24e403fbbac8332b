"""The runs that a plan is made of. Each prints one short line."""
import glob, json, os, re, shutil, signal, subprocess, tempfile, time

HERE = os.path.dirname(os.path.abspath(__file__))
def kore(build): return os.environ.get("KORE") or f"/tmp/bin/{build}"
def steal(): return int(open("/proc/stat").readline().split()[8]) / 100
def sh(command, limit=120):
    with tempfile.TemporaryFile("w+") as out:
        run = subprocess.Popen(command, shell=True, stdout=out, stderr=out, start_new_session=True)
        try: run.wait(limit)
        except subprocess.TimeoutExpired: os.killpg(run.pid, signal.SIGKILL)
        out.seek(0); return out.read().strip()
def report(text): return json.loads([l for l in text.splitlines() if l.startswith("{")][-1])
def short(value): return "-" if value is None else "inf" if value > 1e9 else f"{value:.1f}"

def orders(build, name, flags, prefix="", limit=170, seconds=True):
    stolen, began = steal(), time.time()
    text = sh(f"{prefix} {kore(build)} bench orders --local 3 --json {flags}", limit)
    try: r = report(text)
    except Exception: print(build, name, "FAILED", text[-200:]); return {}
    n = lambda key: short(r.get(key))
    by_second = [min(it or 0, 999) for it in r.get("p99_ms_by_second") or []]
    slow = " ".join(f"{at}:{it:.0f}" for at, it in enumerate(by_second) if it > 20)[:110] if seconds else ""
    print(build, name, f"{r['updates_per_s']:.0f}", "p", n("p50_ms"), n("p99_ms"), "c", n("consumer_p99_ms"), "late", n("lateness_p99_ms"),
          "us", n("server_cpu_us_per_update"), n("generator_cpu_us_per_update"), "B", r.get("device_bytes_per_update") and round(r["device_bytes_per_update"]),
          "fail", r.get("failed"), "st", round(steal() - stolen), f"{time.time() - began:.0f}s", r.get("verdict", r.get("verified")), "PASS" if r.get("passed") else "miss",
          str(r["examples"])[:300] if r.get("violations") else "", slow, flush=True)
    return r

TRANSFERS = {
    "race": "--accounts 16", "swap": "--accounts 16 --swap", "reads": "--accounts 20000 --swap --read-percent 95",
    "100kB": "--accounts 1000 --swap --value-bytes 100000 --clients 32 --dir /dev/shm",
    "500legs": "--accounts 50000 --legs 500 --clients 8", "deep": "--accounts 50000 --clients 8 --depth 256",
    "wide": "--accounts 50000",
}
def transfers(build, names=TRANSFERS):
    stolen = steal(); print(build, end=" ")
    for name in names:
        text = sh(f"{kore(build)} bench transfers --local 3 --json --warm-up 1s --duration 2s {TRANSFERS[name]}", 40)
        try: r = report(text)
        except Exception: print(name, "FAILED", text[-100:]); continue
        print(name, r["transfers_per_s"], f"{short(r['p50_ms'])}/{short(r['p99_ms'])}", f"{r['server_cpu_us_per_turn']}us" + "!" * (not r["verified"]) + f" f{r['failed']}" * (r["failed"] > 0), end="; ")
    print("st", round(steal() - stolen), flush=True)

PRODUCERS = "4:100:16384:0 4:1000:16384:0 4:1000:262144:0 4:100000:262144:0 1:100:16384:1 32:100:16384:1"
def dev(build):
    """Single puts, and then Kafka's producers, with the data in memory."""
    stolen, data = steal(), tempfile.mkdtemp(dir="/dev/shm")
    cluster = subprocess.Popen([kore(build), "dev", "--partitions", "512", "--port", "27420"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, env={**os.environ, "TMPDIR": data})
    native, kafka = next(l for l in cluster.stdout if l.startswith("1 ")).split()[1:3]
    time.sleep(1)
    puts = f"/tmp/bin/puts-{'old' if build == 'old' else 'new'}"
    print(build, "puts", *[sh(f"{puts} {native} {case} 2", 20)[-60:] + ";" for case in ("1 100", "256 100", "32 100000", "8 1000000")], end=" ")
    sh(f"{kore(build)} stream create t --partitions 12 --servers {native}")
    print("kafka", sh(f"java -cp '/tmp/jars/*:/tmp/jars' Produce {kafka} {PRODUCERS} 2>/dev/null", 60)[-100:], "st", round(steal() - stolen), flush=True)
    cluster.send_signal(signal.SIGINT); cluster.wait(); shutil.rmtree(data)

def profiled(build, name, flags, after):
    perf = subprocess.Popen(f"sleep {after}; perf record -q -a -F 999 -o /tmp/perf.data sleep 3", shell=True)
    orders(build, name, flags); perf.wait()
def profile(sort, comms=None, skip=0):
    rows = [l.split(None, 1) for l in sh("perf report -i /tmp/perf.data --stdio -q --sort " + sort + (f" --comms {comms}" if comms else "")).splitlines() if re.match(r" *[0-9.]+%", l)]
    clean = lambda it: re.sub(r"\s+", " ", re.sub(r"\[.\] |[a-z_0-9]+::(?=\w+(<.*>)?::)", "", it)).strip(" -")[-38:]
    print("\n".join(f"{share[:-1]} {clean(what)}" for share, what in rows[skip:])[:1900])

def take_turn(plan):
    """Each call runs the next group of the plan, and skips what could not end in time."""
    open("/tmp/turn", "a").write("."); turn = os.path.getsize("/tmp/turn") - 1
    if turn == 0: print(sh("grep -m3 -E '^(model|cpu family)' /proc/cpuinfo | cut -d: -f2 | xargs; date -u +%T; ls /tmp/bin | xargs"))
    for takes, run, *args in (plan[turn] if turn < len(plan) else []):
        if time.time() + takes > int(os.environ["ENDS"]): print("skipped", *args[:2]); continue
        run(*args)
