"""The final figures. Rates that passed are kept in /tmp/state between turns."""
import threading
from runs import *
STATE = "/tmp/state"
tried = json.load(open(STATE)) if os.path.exists(STATE) else {}
GUESS, GUESS_IN_MEMORY = int(os.environ["GUESS"]), int(os.environ["GUESS_IN_MEMORY"])
CYCLE = "--duration 40s"  # The disk stalls every 35 s.
SHORT, MEM = "--warm-up 33s --duration 10s", "--dir /dev/shm"

def run(build, name, rate, flags="", prefix="", limit=170):
    r = orders(build, f"{name}@{rate // 1000}", f"--rate {rate} {flags}", prefix, limit)
    tried.setdefault(f"{build} {name}", []).append([rate, bool(r.get("passed"))]); json.dump(tried, open(STATE, "w"))
def search(build, name, first, step, flags="", climbs=9):
    """Steps up after a pass, at most `climbs` times and never to a rate that missed, and down after a miss."""
    past = tried.get(f"{build} {name}", [])
    if not past: return run(build, name, first, flags)
    rate, passed = past[-1]
    may_climb = len(past) <= climbs and all(ok for _, ok in past)
    is_first_miss_here = sum(it == rate and not ok for it, ok in past) == 1 and [rate, True] in past
    run(build, name, rate + step if passed and may_climb else rate if passed or is_first_miss_here else rate - step, flags)
def capacity(): return max([rate for rate, ok in tried.get("guided C", []) if ok], default=GUESS - 30_000)
def new():
    past = tried.get("guided C", [])
    if sum(rate == capacity() for rate, _ in past) < 3: search("guided", "C", GUESS, 6_000, climbs=1)
def share(name, part, flags, build="guided", limit=170): run(build, name, round(capacity() * part / 1000) * 1000, flags, limit=limit)
def postgres():
    stolen, bin = steal(), sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1]
    # Only the search for capacity is wanted, so the harness is interrupted when its next part reports.
    harness = subprocess.Popen(f"/tmp/bin/compare --system=postgres --installed={bin} --duration=4s".split(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    limit = threading.Timer(170, harness.terminate); limit.start()
    for line in harness.stdout:
        if "hot balance" in line: break
        print(re.sub(r"^\S+ postgres: (plain at )?|consumers' |/s", "", line.strip())[:100], flush=True)
    limit.cancel(); harness.terminate()
    try: harness.wait(15)
    except subprocess.TimeoutExpired: harness.kill()
    print(sh(f"{bin}/postgres --version"), "st", round(steal() - stolen))
def soak():
    length = min(600, int(int(os.environ["ENDS"]) - time.time()) - 55)
    print(length, "s"); share("soak", 0.8, f"--duration {length}s", limit=length + 110)

NEW, OLD = (112, new), (112, search, "old", "C", 65_000, 5_000)
IN_MEMORY = (90, search, "guided", "mem", GUESS_IN_MEMORY, 15_000, f"{CYCLE} {MEM}")
CPU = (55, run, "guided", "cpu", 130_000, f"{SHORT} {MEM}")
EIGHT = (90, run, "guided", "8c", 40_000, CYCLE, "taskset -c 0-7")
LARGE = [(5, transfers, it, ["500legs", "wide"]) for it in ("old", "guided")]
take_turn([
    [NEW, OLD, NEW, OLD, NEW, OLD],
    [NEW, NEW, (90, share, "C", 1, CYCLE, "plain"), (90, run, "baseline", "C", 10_000, "--duration 30s", "", 110)],
    [(120, postgres)],
    [IN_MEMORY, CPU, IN_MEMORY, *LARGE, *LARGE, *LARGE],
    [(90, share, "hot", 0.85, f"{CYCLE} --hot-balance"), (90, share, "secure", 0.75, f"{CYCLE} --secure"), EIGHT,
     (90, share, "zones", 0.6, f"{CYCLE} --network-delay 1ms --fsync-delay 1ms")],
    [(300, soak)],
    [CPU, CPU, EIGHT, IN_MEMORY],
    [(55, run, "old", "cpu", 130_000, f"{SHORT} {MEM}"), EIGHT],
])
