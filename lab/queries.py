"""Times exports and sums: queries.py KORE ROWS [pg] [hold]. Run it in a network namespace of its own."""
import http.client, json, os, random, shutil, signal, statistics, subprocess as sp, sys, tempfile, time
kore, rows, flags = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
os.makedirs('/dev/shm/queries', exist_ok=True)
data = f'/dev/shm/queries/orders-{rows}'
if not os.path.exists(data + '.sum'):
    r, total = random.Random(1), 0
    with open(data + '.jsonl', 'w') as j, open(data + '.tsv', 'w') as t:
        for n in range(rows):
            o = dict(merchant=f'merchant/{int(r.paretovariate(1)) % 5000}', card=f'card/{r.getrandbits(48):012x}', amount=r.randrange(100, 50000), currency='EUR', status='pending' if r.random() < .01 else 'paid', time=1799000000000 + n * 7)
            key = f'order/{r.getrandbits(64):016x}'
            total += o['amount']
            j.write(json.dumps(dict(key=key, value=json.dumps(o, separators=(',', ':')))) + '\n')
            t.write('\t'.join(map(str, [key, *o.values()])) + '\n')
    open(data + '.sum', 'w').write(str(total))
total = open(data + '.sum').read()
if 'data' in flags: sys.exit()
d = tempfile.mkdtemp(dir='/dev/shm/queries'); os.chmod(d, 0o755)
env = dict(os.environ, XDG_STATE_HOME=d, KORE_SERVERS='127.0.0.1:7420')
def run(*a, **k): return sp.run(a, env=env, check=True, **{'stdout': sp.PIPE, 'stderr': sp.DEVNULL, **k}).stdout
def ms(f, n=1):
    out = []
    for _ in range(n):
        t = time.perf_counter(); f(); out.append(1000 * (time.perf_counter() - t)); time.sleep(.3)
    return round(statistics.median(out))
def lines(cmd): assert int(run('bash', '-o', 'pipefail', '-c', cmd + '|wc -l')) == rows
def get(c, path):
    c.request('GET', path); a = c.getresponse(); b = a.read(); assert a.status == 200, b; return b
def http_export():
    c, cursor, n = http.client.HTTPConnection('127.0.0.1', 7480), '', 0
    while cursor is not None:
        b = get(c, '/v1/tables/orders/rows?limit=1000' + cursor); n += b.count(b'"value_bytes"')
        it = json.loads(b[10:b.index(b',')]); cursor = it and '&cursor=' + it
    assert n == rows
def has_total(b): assert total.encode() in b, b
res = {}
dev = sp.Popen([kore, 'dev', '--partitions', '512', '--dir', d + '/kore'], env=env, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
try:
    small = rows <= 500000 and 'beside' not in flags
    while sp.run([kore, 'cluster', 'status'], env=env, capture_output=True).returncode: time.sleep(.3)
    run(kore, 'table', 'create', 'orders', *(['--changes', 'changes'] if small else []))
    run(kore, 'table', 'import', 'orders', data + '.jsonl'); time.sleep(2)
    if 'hold' in flags: signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1]); print('ready', dev.pid, flush=True); signal.sigwait([signal.SIGUSR1])
    if sp.run([kore, 'table', 'sum', '--help'], capture_output=True).returncode == 0:
        res['sum'] = ms(lambda: has_total(run(kore, 'table', 'sum', 'orders', '/amount')), 5)
        c = http.client.HTTPConnection('127.0.0.1', 7480)
        if 'beside' not in flags: res['sum http'] = ms(lambda: has_total(get(c, '/v1/tables/orders/count?sum=/amount&timeout=60s')), 5)
        if 'beside' not in flags: res['sum where'] = ms(lambda: run(kore, 'table', 'sum', 'orders', '/amount', '--where', '/status="paid"'), 3)
    if 'beside' not in flags: res['export cold'] = ms(lambda: lines(f'{kore} table export orders'))
    if small:
        res['export warm'] = ms(lambda: lines(f'{kore} table export orders'))
        res['export http warm'] = ms(http_export)
        res['fetch'] = ms(lambda: lines(f'{kore} stream fetch changes'))
        res['fetch json'] = ms(lambda: lines(f'{kore} stream fetch changes --json'))
    if 'beside' in flags:
        import threading
        def job(*loop):
            stop, done = threading.Event(), []
            def repeat():
                stop.wait(3)
                while loop and not stop.is_set():
                    for it in loop:
                        t = time.perf_counter()
                        code = sp.run([kore, 'table', *it.split()], env=env, stdout=sp.DEVNULL, stderr=sp.DEVNULL).returncode
                        done.append(round(1000 * (time.perf_counter() - t)) if code == 0 else 'failed')
            t = threading.Thread(target=repeat); t.start()
            out = sp.run([kore, 'bench', 'orders', '--servers', '127.0.0.1:7420', '--rate', os.environ.get('RATE', '55000'), '--duration', '6s', '--warm-up', '3s', '--preload', '1000', '--json'], env=env, capture_output=True)
            stop.set(); t.join()
            if not out.stdout: return out.stderr[-200:]
            r = json.loads(out.stdout.splitlines()[0])
            return [r.get('p50_ms'), r.get('p99_ms'), r.get('failed'), r.get('verified'), len(done), done[2:6] or done]
        if 'sum' in res:
            res['alone'] = job()
            res['beside sums'] = job('sum orders /amount')
        res['beside exports'] = job('export orders')
finally:
    dev.send_signal(signal.SIGINT); dev.wait()
    shutil.rmtree(d + '/kore', ignore_errors=True)
if 'pg' in flags:
    os.mkdir(d + '/pg'); shutil.chown(d + '/pg', 'postgres'); B = '/usr/lib/postgresql/15/bin/'
    pg = lambda *a: run(B + a[0], '-D', d + '/pg', *a[1:], user='postgres', cwd='/', stdout=sp.DEVNULL)
    pg('initdb', '-A', 'trust'); pg('pg_ctl', '-w', '-o', f'-k {d}/pg -c shared_buffers=4GB -c max_wal_size=8GB', 'start')
    try:
        P = B + 'psql -h 127.0.0.1 -U postgres -Atq -c'; sql = lambda q: run(*P.split(), q)
        sql('create unlogged table o(id text, merchant text, card text, amount bigint, currency text, status text, time bigint)')
        sql(f"\\copy o from '{data}.tsv'"); sql("create unlogged table j as select id, to_jsonb(o) - 'id' v from o"); sql('vacuum analyze')
        res['pg sum'] = ms(lambda: has_total(sql('select sum(amount) from o')), 5)
        res['pg sum jsonb'] = ms(lambda: has_total(sql("select sum((v->'amount')::bigint) from j")), 3)
        res['pg export'] = ms(lambda: lines(P + " 'copy o to stdout'"), 3 if small else 1)
        res['pg export jsonb'] = ms(lambda: lines(P + " 'copy j to stdout'"))
    finally: pg('pg_ctl', '-m', 'immediate', 'stop')
shutil.rmtree(d); print(rows, res)
