#!/usr/bin/env python3
"""deposed.py KORE NODES REPLICAS SECONDS: every library gets counters while leaders are frozen, killed and drained.

A get must find at least the highest value that anyone had seen when it began. Each library has a second process that
idles through a freeze, and asks the deposed leader just as it thaws, cut off from its peers. Run it under `unshare -n`.
 `mutant` is Python's with no check of the quorum.
"""
import asyncio, collections, json, os, random, re, shutil, signal, subprocess, sys, tempfile, time, traceback, urllib.request

kore, count, replicas, seconds = sys.argv[1], *map(int, sys.argv[2:])
PYTHON, MAIN = "target/sdk/python/bin/python", "sdk/python/driver/main.py"
DRIVERS = {
    "go": ["target/sdk/go-driver"], "python": [PYTHON, MAIN], "ts": ["node", "sdk/typescript/dist/driver/main.js"],
    "java": ["java", "-XX:+UseSerialGC", "-cp", os.environ["JAVA_CP"], "dev.kore.driver.Driver"],
    "mutant": [PYTHON, "-c", f"import sys,runpy,kore._confirmation as c; c.is_confirmed=lambda *a: True; sys.path.insert(0,'sdk/python/driver'); runpy.run_path('{MAIN}', run_name='__main__')"],
}
sh = lambda command: subprocess.run(command, shell=True, check=True)
sh("ip link set lo up && ip link add br0 type bridge && ip addr add 10.9.0.100/24 dev br0 && ip link set br0 up")
spaces = [subprocess.Popen(["unshare", "-n", "sleep", "400"]) for _ in range(count)]; time.sleep(2)
inside = lambda i: f"nsenter -t {spaces[i].pid} -n"
for i in range(count):
    sh(f"ip link add v{i} type veth peer name eth0 netns {spaces[i].pid} && ip link set v{i} master br0 up")
    sh(f"{inside(i)} sh -c 'ip link set lo up && ip addr add 10.9.0.{i + 1}/24 dev eth0 && ip link set eth0 up'")
routers = [subprocess.Popen(f"{inside(i)} ip -batch -".split(), stdin=subprocess.PIPE, bufsize=0) for i in range(count)]
def cut(victims, verb):
    for i in range(count):
        lines = "".join(f"route {verb} blackhole 10.9.0.{j + 1}\n" for j in range(count) if (i in victims) != (j in victims))
        routers[i].stdin.write(lines.encode())
root, addresses, http = tempfile.mkdtemp(dir="/dev/shm/bpace"), *([f"10.9.0.{i + 1}:{port}" for i in range(count)] for port in (7420, 7421))
env = dict(os.environ, KORE_SERVERS=",".join(addresses))
def start(i):
    return subprocess.Popen([*inside(i).split(), kore, "serve", "--insecure", "--listen", addresses[i], "--http-listen", http[i], "--kafka-listen=off", "--seeds", ",".join(addresses),
        f"--data-dir={root}/{i}", f"--runtime-dir={root}/r{i}", "--shards=1", "--no-pinning", "--trust-clock", "--log-size=64MiB", "--partitions=24", "--raft-groups=10",
        f"--replicas={replicas}", "--fast-gets=on"], stdout=subprocess.DEVNULL, stderr=open(f"{root}/{i}.log", "a"))
async def cli(*words):
    p = await asyncio.create_subprocess_exec(kore, *words, "--timeout=30s", env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    print(*words, "->", (await p.communicate())[0].decode()[-120:].strip(), flush=True)
def terms():
    pages = (urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{it}/metrics").read().decode() for it in http)
    return sum(int(float(n)) for page in pages for n in re.findall(r'^kore_requests_total\{[^}]*"term"[^}]*\} (\S+)', page, re.M))

floor, tally, children = [0] * 24, collections.defaultdict(collections.Counter), []
key = lambda k: {"table": "t", "key": f"k{k}"}
class Driver:
    async def start(self, name):
        self.name, self.tag, self.waiting = name, 0, {}
        self.p = await asyncio.create_subprocess_exec(*DRIVERS[name], env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        children.append(self.p); first = await self.p.stdout.readline(); assert b'"ok"' in first, (name, first)
        self.task = asyncio.create_task(self.read()); return self
    async def read(self):
        while line := await self.p.stdout.readline():
            reply = json.loads(line); self.waiting.pop(reply["tag"]).set_result(reply)
    async def ask(self, **op):
        self.tag += 1; reply = self.waiting[self.tag] = asyncio.get_running_loop().create_future()
        self.p.stdin.write(json.dumps({"tag": self.tag, **op}).encode() + b"\n")
        return await asyncio.wait_for(asyncio.shield(reply), 40)
    async def get(self, k, role):
        least, reply, t = floor[k], await self.ask(op="get", key=key(k)), tally[self.name, role]
        if reply.get("error"): t[reply["error"]["kind"] + ":" + reply["error"]["reason"]] += 1; return
        found = int((reply["ok"].get("row") or {"value": 0})["value"])
        t["STALE" if found < least else "ok"] += 1; floor[k] = max(floor[k], found)
async def write(d, k):
    while True:
        reply = await d.ask(op="commit", batch={"writes": [{"kind": "add", "key": key(k), "delta": 1, "floor": 0}]})
        if reply.get("ok"): floor[k] = max(floor[k], reply["ok"]["writes"][0]["sum"])
        await asyncio.sleep(0.1)
async def read(d):
    while True: await d.get(random.randrange(24), "busy"); await asyncio.sleep(0.01)
async def main():
    await asyncio.sleep(2); await cli("cluster", "init"); await cli("table", "create", "t")
    busy = await asyncio.gather(*(Driver().start(it) for it in DRIVERS if it != "mutant"))
    idle = await asyncio.gather(*(Driver().start(it) for it in DRIVERS))
    async def warm(d, times=1):
        for k in list(range(24)) * times: await d.get(k, "warm")
    for d in idle:
        await warm(d); before = terms(); await warm(d, 2); print(d.name, "asked", terms() - before, "terms for 48 gets of absent keys", flush=True)
    tasks = [asyncio.create_task(it) for it in [*(write(busy[0], k) for k in range(24)), *map(read, busy * 2)]]
    ends, turn = time.time() + seconds, 0
    while time.time() < ends:
        turn += 1; await asyncio.gather(*map(warm, idle))
        victims = random.sample(range(count), replicas // 2)
        for i in victims: nodes[i].send_signal(signal.SIGSTOP)
        await asyncio.to_thread(cut, victims, "add"); await asyncio.sleep(2.5)
        gets = asyncio.gather(*(d.get(k, "thaw") for d in idle for k in random.sample(range(24), 14)))
        await asyncio.sleep(0.25)
        for i in victims: nodes[i].send_signal(signal.SIGCONT)
        await asyncio.sleep(1); await asyncio.to_thread(cut, victims, "del"); await gets; await asyncio.sleep(4)
        if turn % 4 == 0:
            i = random.randrange(count); nodes[i].kill(); nodes[i].wait(); await asyncio.sleep(2); nodes[i] = start(i); await asyncio.sleep(3)
        if turn % 3 == 1 and count > replicas:
            async def move(node): await cli("cluster", "drain", node); await asyncio.sleep(5); await cli("cluster", "undrain", node)
            tasks.append(asyncio.create_task(move(random.choice(addresses))))
    print(turn, "freezes;", sum(floor), "adds;", [it.exception() for it in tasks if it.done() and it.exception()])
nodes = [start(i) for i in range(count)]
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
try: asyncio.new_event_loop().run_until_complete(main())
except BaseException: traceback.print_exc()
finally:
    for name, t in sorted(tally.items()): print(*name, dict(t))
    for it in nodes + children + spaces:
        try: os.kill(it.pid, signal.SIGKILL)
        except ProcessLookupError: pass
    time.sleep(1); shutil.rmtree(root); sys.stdout.flush(); os._exit(0)
