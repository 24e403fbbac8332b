#!/usr/bin/env python3
"""summarise.py FOLDER INTERFACE: the tables of sample.py's records, from a folder for each machine."""
import json, sys, zlib
from pathlib import Path
def load(p):
    text = zlib.decompressobj(31).decompress(p.read_bytes()).decode()
    return [json.loads(l) for l in text.splitlines() if l.endswith("}}")]
root, LINK = Path(sys.argv[1]), sys.argv[2]
nodes = {p.parent.name: load(p) for p in root.glob("*/node.gz")}
gens = {n: {p.parent.name: load(p) for p in root.glob(f"*/{n}.gz")} for n in ("full", "light", "push")}
def q(v):
    v = sorted(v); return "%.3g / %.3g / %.3g" % (v[len(v)//2], v[int(len(v)*.9)-1], v[-1])
def M(s, *parts): return sum(v for k, v in s["metrics"].items() if all(p in k for p in parts))
def window(ss, a, b):
    ss = [s for s in ss if a <= s["t"] <= b and (s["metrics"] or "kore-system" not in s["threads"])]
    x, y = ss[0], ss[-1]; dt = y["t"] - x["t"]; cpu = [(j-i)/100/dt for i, j in zip(x["cpu"], y["cpu"])]
    own = [(j-i)/100/dt for i, j in zip(x["own"], y["own"])]; d = lambda *p: (M(y,*p)-M(x,*p))/dt
    th = lambda pre, i: sum(v[i]-x["threads"].get(k,[0,0])[i] for k, v in y["threads"].items() if k.startswith(pre))/1e9/dt
    net = [(j-i)/dt for i, j in zip(x["net"][LINK], y["net"][LINK])]
    disk = [(j-i)/dt for i, j in zip(x["disk"]["vda"], y["disk"]["vda"])]
    r = dict(own_user=own[0], own_sys=own[1], others=sum(cpu[i] for i in (0,1,2,5,6))-sum(own), steal=cpu[7], iowait=cpu[4], idle=cpu[3],
      kpps=(net[1]+net[3])/1e3, in_mb=net[0]/1e6, out_mb=net[2]/1e6, disk_mb=disk[1]*512/1e6, disk_busy=disk[3]/1e3, runnable=th("",1), retrans=(y["tcp"]["RetransSegs"]-x["tcp"]["RetransSegs"])/dt)
    if y["metrics"]:
        per = lambda n, *p: 1e3*d(n+"_sum",*p)/max(d(n+"_count",*p),1e-9)
        r |= dict(shard_run=th("kore-shard",0), shard_runnable=th("kore-shard",1), sync_ms=per("kore_wal_sync_duration_seconds"), sync_share=d("sync_duration_seconds_sum"),
          batch_ms=per("kore_request_duration_seconds","batch"), get_ms=per("kore_request_duration_seconds",'"get"'), batches=d("requests_total","batch",'"ok"'), busy=d("busy\""),
          events=d("events_appended"), tail_mb=d("socket_bytes","tail","out")/1e6, peer_mb=d("socket_bytes","peer","out")/1e6, client_calls=d("socket_calls","client"), peer_writes=d("peer_writes"), leads=M(y,"raft_groups","leader\""),
          prefault=th("kore-prefault",0), flusher=th("kore-flusher",0), elections=d("elections")*dt)
    return r
def show(name, group, a, b, by=None):
    w = {n: window(s, a, b) for n, s in group.items()}; print("##", name)
    for k in next(iter(w.values())): print(f"  {k}: {q([r[k] for r in w.values()])}  mean {sum(r[k] for r in w.values())/len(w):.3g}")
    for n in sorted(w, key=lambda n: -w[n][by])[:5] if by else []: print("   ", n, {k: round(v,2) for k, v in w[n].items()})
    return w
def load_began(name):
    line = next(l for l in open(next(root.glob(f"*/{name}.json")).with_suffix(".err")) if "warming" in l).split(); return float(line[0]) - float(line[1])
T = load_began("full"); first = min(s["t"] for ss in nodes.values() for s in ss if M(s,"kore_keys") > 1000) - 1
print("preload began", first, "load", T - first)
ends = {}
for n, ss in nodes.items():
    pre = [s for s in ss if s["t"] < T + .3 and s["metrics"]]; full = M(pre[-1], "kore_keys")
    ends[n] = next(s["t"] for s in pre if M(s,"kore_keys") >= .99*full) - first
print("preload ends", q(ends.values()), sorted(round(v) for v in ends.values()))
gend = {n: next(y["t"] for x, y in zip(ss, ss[1:]) if x["t"] > first+8 and (y["net"][LINK][2]-x["net"][LINK][2] < 25e6 or y["t"] > T)) - first - 2 for n, ss in gens["full"].items()}
print("generators' preload ends", sorted(round(v) for v in gend.values()))
print("generators end", q([ss[-1]["t"]-T-90 for ss in gens["full"].values()]))
show("preload", nodes, first+1, first+24, "steal"); show("preload gen", gens["full"], first+1, first+24, "steal")
w = show("measured", nodes, T+30, T+90, "batch_ms"); show("measured gen", gens["full"], T+30, T+90, "steal")
import statistics as st
for k in ("steal","kpps","events","out_mb","leads","sync_ms","others"): print("corr batch_ms", k, round(st.correlation([r["batch_ms"] for r in w.values()], [r[k] for r in w.values()]),2))
for n in sorted(w, key=lambda n:-w[n]["events"])[:3]: print("hot", n, {k: round(v,2) for k, v in w[n].items()})
show("failures", nodes, T+63, T+72, "busy")
T = load_began("light"); show("light", nodes, T+10, T+25)
T = load_began("push"); show("push", nodes, T+15, T+35, "busy"); show("push gen", gens["push"], T+15, T+35)
