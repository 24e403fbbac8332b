"""run.py KORE DIR FLAGS...: one run of the main job. TRACE=1 counts the device's distinct pages in its last 35 s.
AWAY=T stops one node for ten seconds, T seconds after the start."""
import collections, glob, json, os, re, signal, subprocess, sys, tempfile, time, urllib.request
import wal
kore, home, flags = sys.argv[1], sys.argv[2], sys.argv[3:]
steal = lambda: int(open("/proc/stat").readline().split()[8]) / 100
T = "/sys/kernel/tracing/"
def put(name, value): open(T + name, "w").write(value)
def nodes(): return [int(c) for t in os.listdir(f"/proc/{run.pid}/task") for c in open(f"/proc/{run.pid}/task/{t}/children").read().split()]
traces = bool(os.environ.get("TRACE")) and os.path.exists(T + "trace")
if traces: put("buffer_size_kb", "32768"); put("trace", "")
stolen, out, began = steal(), tempfile.TemporaryFile("w+"), time.time()
run = subprocess.Popen([kore, "bench", "orders", "--local", "3", "--json", "--dir", home, *flags], stdout=out, stderr=out)
def at(second): time.sleep(max(0, began + second - time.time()))
segment = None
if away := os.environ.get("AWAY"):
    at(float(away)); pid = nodes()[-1]; words = open(f"/proc/{pid}/cmdline").read().split("\0")
    os.kill(pid, signal.SIGSTOP); time.sleep(10); os.kill(pid, signal.SIGCONT); time.sleep(12)
    for node in nodes():
        words = open(f"/proc/{node}/cmdline").read().split("\0")
        address = next(it.split("=")[1] for it in words if it.startswith("--http-listen="))
        text = urllib.request.urlopen(f"http://{address}/metrics").read().decode()
        print("away" if node == pid else "peer", [it for it in text.splitlines() if re.match(r"kore_(snapshot_received|wal_written|replicas_recovering|missing_events)", it)])
    print([round(sum(map(os.path.getsize, glob.glob(it + "/*.wal"))) / 2**20) for it in glob.glob(home + "/**/wal", recursive=True)], "MiB of log")
else:
    at(float(os.environ.get("SAMPLE", 38)))
    if traces: put("events/block/block_bio_queue/enable", "1")
    at(float(os.environ.get("SAMPLE", 38)) + 5)
    logs = glob.glob(home + "/**/wal", recursive=True)
    files = sorted(glob.glob(logs[0] + "/*.wal"))
    segment = open(files[-7], "rb").read() if len(files) > 7 else open(files[1], "rb").read()
    print("segments", [len(glob.glob(it + "/*.wal")) for it in logs], end=" ")
run.wait()
if traces: put("events/block/block_bio_queue/enable", "0")
out.seek(0); text = out.read()
try: r = json.loads([line for line in text.splitlines() if line.startswith("{")][-1])
except Exception: sys.exit(text[-600:])
print({k: r.get(k) for k in "updates_per_s p50_ms p99_ms consumer_p99_ms server_cpu_us_per_update device_bytes_per_update verified failed".split()}, "stolen", round(steal() - stolen))
print({k: v for k, v in r.items() if "bytes" in k and isinstance(v, dict)})
if segment: print(wal.account(segment))
if traces:
    writes, seconds = [], collections.Counter()
    for line in open(T + "trace"):
        if m := re.search(r" (\d+\.\d+): block_bio_queue: \S+ (\S*W\S*) (\d+) \+ (\d+) \[(.*)\]", line):
            kind = "metadata" if "M" in m[2] else re.sub(r"kore-|[-/:]?u?\d.*", "", m[5])
            writes.append((float(m[1]), kind, int(m[3]), int(m[4]))); seconds[int(float(m[1]))] += int(m[4])
    if not writes: sys.exit(line)
    middle = sorted(seconds.values())[len(seconds) // 2]
    end = max(s for s, v in seconds.items() if v > 0.7 * middle and seconds[s - 1] > 0.7 * middle)
    pages, total = collections.defaultdict(set), collections.Counter()
    for t, kind, sector, n in writes:
        if end - 35 <= t < end and n: pages[kind].update(range(sector // 8, (sector + n + 7) // 8)); total[kind] += n * 512
    each = 35 * r["updates_per_s"]
    print(f"traced {end - writes[0][0]:.0f}s; distinct MB", len(set().union(*pages.values())) * 4096 // 10**6, "; B/update, distinct MB:", ", ".join(f"{k} {v / each:.0f} {len(pages[k]) * 4096 // 10**6}" for k, v in total.most_common(7)))
