from runs import *
BUILDS = ("old", "plain", "guided")
FULL = "--warm-up 33s --duration 10s"
MEM = f"--rate 130000 {FULL} --dir /dev/shm"
others = [(30, transfers, it) for it in BUILDS] + [(35, dev, it) for it in BUILDS]
eight = (60, orders, "guided", "8c40k", f"--rate 40000 {FULL}", "taskset -c 0-7")
take_turn([
    others,
    [eight, (55, orders, "guided", "hot130k", MEM + " --hot-balance"), (55, orders, "guided", "secure130k", MEM + " --secure"),
     (55, profiled, "guided", "perf130k", MEM, 45)],
    [(0, profile, "comm,dso")],
    [(0, profile, "sym")],
    [(0, profile, "sym", None, 60)],
    others, [eight], others,
])
