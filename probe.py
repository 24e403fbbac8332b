#!/usr/bin/env python3
"""probe.py 'ENV=1 binary rate flags' ... : runs each, prints latency and per-thread use."""
import sys,os,subprocess,time,json,glob,re,collections,threading
def tree(p):
    out=[p]
    for f in glob.glob(f'/proc/{p}/task/*/children'):
        try:
            for c in open(f).read().split(): out+=tree(int(c))
        except OSError: pass
    return out
def snap(p):
    d={}
    for q in tree(p):
        for t in glob.glob(f'/proc/{q}/task/*'):
            try:
                s=open(t+'/stat').read(); n=s[s.index('(')+1:s.rindex(')')]; f=s[s.rindex(')')+2:].split()
                d[t]=(q,n,*map(int,open(t+'/schedstat').read().split()),int(f[11]),int(f[12]),len(os.sched_getaffinity(int(t.split('/')[-1]))))
            except OSError: pass
    return time.monotonic(),d,[sum(c) for c in zip(*[map(int,l.split()[1:]) for l in open('/proc/stat') if re.match(r'cpu\d',l) and int(l.split()[0][3:]) in os.sched_getaffinity(0)])]
def met():
    import urllib.request
    c=collections.Counter()
    try:
      for u in re.findall(r'http://127.0.0.1:\d+',open('/tmp/loop/last.err').read()):
        for l in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(u+'/metrics',timeout=3).read().decode().split('\n'):
            if re.match(r'kore_(requests|request_d|not_att|refus|peer_mess|leader_ch|.*sync)',l) and 'bucket' not in l: k,v=l.rsplit(' ',1); c[k]+=float(v)
    except Exception: pass
    return c
for spec in sys.argv[1:]:
    w=spec.split(); env=dict(os.environ)
    while re.match(r'[A-Z_0-9]+=',w[0]): k,v=w.pop(0).split('=',1); env[k]=v
    b,rate,*fl=w; W,D=int(env.get('W',2)),int(env.get('D',3))
    if '/' not in b: b='/tmp/loop/'+b
    cmd=[b,'bench','orders','--local','3','--rate',rate,'--warm-up',f'{W}s','--duration',f'{D}s','--preload','10000','--json']+fl
    if not env.get('DISK'): cmd+=['--dir','/dev/shm/loop']; os.makedirs('/dev/shm/loop',exist_ok=True)
    if env.get('CORES'): cmd=['taskset','-c',env['CORES']]+cmd
    [os.remove(f) for f in glob.glob('/dev/shm/loop/t-*')]
    t0=time.time(); err=open('/tmp/loop/last.err','w')
    p=subprocess.Popen(cmd,env=env,stdout=subprocess.PIPE,stderr=err,text=True)
    def gw():
        try: return any('gateway' in open(f).read() for f in glob.glob(f'/proc/{p.pid}/task/*/comm'))
        except OSError: return False
    while p.poll() is None and not gw(): time.sleep(.05)
    time.sleep(W+.5); a=snap(p.pid); m0=env.get("M") and met()
    if env.get('PERF'):
        subprocess.run(['perf','record','-q','-k','mono','-g','-F','1999','-o',env['PERF'],'-p',','.join(map(str,tree(p.pid)[1:])),'--','sleep',str(D-1)])
    else: time.sleep(D-1)
    z=snap(p.pid); m1=env.get("M") and met(); out=p.communicate()[0]
    try: j=json.loads(out.strip().split('\n')[-1])
    except Exception: print('==',spec,'FAILED',open('/tmp/loop/last.err').read()[-600:]); continue
    open('/tmp/loop/last.json','w').write(json.dumps(j))
    print('==',spec); r=lambda v: round(v,1) if isinstance(v,float) else v
    print('  ',*[f'{n}={r(j.get(k))}' for n,k in [('ups','updates_per_s'),('p50','p50_ms'),('p99','p99_ms'),('p999','p999_ms'),('cons','consumer_p99_ms'),('cpu','server_cpu_us_per_update'),('rss','peak_rss_mb'),('ok','verified')]],f'steal={(z[2][7]-a[2][7])/100/(z[0]-a[0]):.1f} took={time.time()-t0:.0f}')
    dt=z[0]-a[0]; g=collections.defaultdict(list)
    for t,v in z[1].items():
        if t in a[1]:
            d=[x-y for x,y in zip(v[2:],a[1][t][2:])]; d[-1]=(a[1][t][-1],v[-1])
            g[('G:' if v[0]==p.pid else '')+re.sub(r'kore-|-?\d+$','',v[1])].append((v[0],d))
    line=[]
    for n,l in sorted(g.items()):
        s=[sum(d[i] for _,d in l) for i in range(5)]
        if s[0]/dt>4e7: line.append(f'{n} {s[0]/dt/1e9:.2f}+w{s[1]/dt/1e9:.2f} k{s[4]*100//max(1,s[3]+s[4])}% {s[2]/dt/1e3:.0f}k/s')
    print('    ','; '.join(line)); last=None; o=''
    for q,d in sorted(g['shard'],key=lambda x:x[0]):
        if d[0]/dt>2e7: o+=(' |' if q!=last else '')+f' {d[0]/dt/1e7:.0f}+{d[1]/dt/1e7:.0f}'+''.join('u' for x in d[-1] if x>1); last=q
    o+=f' conf {[d[-1] for _,d in g["event-flus"]]} foreign {len(os.sched_getaffinity(0))-sum(z[2][i]-a[2][i] for i in (3,4,7))/100/dt-sum(d[0] for l in g.values() for _,d in l)/dt/1e9:.1f}'
    print('    ',o,flush=True)
    print('     late',j['lateness_p50_ms'],j['lateness_p99_ms'],'gen',j['generator_cpu_us_per_update'],'failed',j['failed'],'el',j['elections'],'p99s',[round(min(x,9999)) for x in j['p99_ms_by_second']])
    if m0: print('    ',*[f'{re.sub("kore_|_total|kind=|outcome=|_duration_seconds","",k)}={(v-m0[k])/dt:.1f}' for k,v in m1.items() if v>m0[k]])
    if env.get('TRACE'):
        import struct,pickle
        R=[]
        for f in glob.glob('/dev/shm/loop/t-*'):
            _,q,t=f.split('-'); b=open(f,'rb').read(); os.remove(f)
            if 'shard' in z[1].get(f'/proc/{q}/task/{t}',(0,''))[1]: R+=[x+(int(t),) for x in struct.iter_unpack('9Q',b[:len(b)//72*72]) if a[0]<x[0]/1e9<z[0]]
        T=sorted(sum(x[3:9])/1e3 for x in R); n=len({x[9] for x in R})
        print(f'     iters/s/thread {len(R)/dt/n:.0f} p50 {T[len(T)//2]:.0f} p99 {T[len(T)*99//100]:.0f} max {T[-1]:.0f}; time% in >.5,1,3,10ms',[round(sum(t for t in T if t>l)/dt/n/1e4,1) for l in (500,1e3,3e3,1e4)],'us/upd',*[f'{k}={sum(x[3+i] for x in R)/1e3/dt/j["updates_per_s"]:.1f}' for i,k in enumerate('calls peers step finish dispatch respond'.split())])
        pickle.dump(R,open('/tmp/loop/trace.pk','wb'))
