import json,sys
r=json.loads(sys.stdin.read().splitlines()[-1])
print("failed", r["failed"], r["verdict"], "late", round(r["lateness_p99_ms"]), "k/s", *[round(it / 1000) for it in r["commits_by_second"]], "p99", *[round(min(it or 0, 9999)) for it in r["commit_p99_ms_by_second"]], flush=True)
