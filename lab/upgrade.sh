#!/bin/bash
# usage: run.sh KORE DIR ROWS RATE [CLIENTS]; upgrades three nodes under load, and prints the pause
K=$(realpath $1); D=$2; ROWS=$3; RATE=$4; rm -rf $D; mkdir -p $D/run; cd $D
trap 'exec 2>/dev/null; kill -9 ${P[@]}; wait; cd /; [ -z "$KEEP" ] && rm -rf $D' EXIT
exec 2>&1; cp $K kore; python3 - <<'PY'
b=open('kore','rb').read(); s=b'Kore cluster version:\x08'; assert b.count(s)==1
open('next','wb').write(b.replace(s,s[:-1]+b'\x09'))
PY
chmod +x next
A=($(python3 -c "
import socket
s=[socket.create_server(('127.0.0.1',0)) for _ in range(3)]
print(*['127.0.0.1:%d'%x.getsockname()[1] for x in s])"))
export KORE_SERVERS=$(IFS=,; echo "${A[*]}")
for n in 0 1 2; do
  KORE_LOG=info,kore_server::startup=debug ./kore serve --listen ${A[$n]} --seeds $KORE_SERVERS --data-dir d$n --runtime-dir /dev/shm --kafka-listen off --http-listen off --trust-clock $FLAGS >/dev/null 2>log$n & P+=($!)
done
$K cluster init --timeout 30s >/dev/null; $K cluster status --wait 30s >/dev/null
$K bench orders --servers $KORE_SERVERS --rate $RATE --preload $ROWS --warm-up ${WARM:-10s} --duration ${DUR:-30s} --clients ${5:-2500} --expect-faults $BENCH >bench.out 2>bench.err & B=$!
until grep -qi 'measuring' bench.err || ! kill -0 $B; do sleep 0.2; done
ln -sf next new; mv new kore
$K cluster status | sed -n 4p | cut -c50-; du -sm d0/{checkpoints,wal,events} | xargs
S=$SECONDS; ./kore cluster upgrade --yes --max-pause 60s 2>&1 | grep -o 'about.*\|again.*\|error.*\|waiting.*' | xargs -d'\n'; echo "command $((SECONDS-S)) s"
du -sm d0/{checkpoints,wal} | xargs
wait $B; echo "bench exit $?"; grep -m4 '^updates\|^latency\|writes paused\|^consumers' bench.out | tr -s ' '; tail -1 bench.out
cat > show.py <<'PY'
import re,sys
t0=None; out=[]; rates=[]
for l in sys.stdin:
    m=re.match(r'.{14}(\d+):([\d.]+)Z +\w+ (.*)',l)
    if not m: continue
    t=int(m[1])*60+float(m[2]); t0=t0 or t; w=m[3]
    if k:=re.search(r'bytes=([1-9]\d*) took=([\d.]+)(m?)s',w): rates.append((round(int(k[1])/1e6/(float(k[2])/(1000 if k[3] else 1))),int(k[1])//10**6)); last=t
    elif re.match('marked|starting|opened|replayed|ready|serving',w): out.append(f'{w[:4]}@{t-t0:.2f}')
print(*out[:7], f'loaded@{last-t0:.2f}', 'MB/s', *sorted(r for r,_ in rates), 'MB', sum(b for _,b in rates))
PY
for n in 0 1 2; do sed -n '/switching to the/,$p' log$n | python3 show.py; done
for how in warm cold; do
  { kill -9 ${P[@]}; wait; } 2>/dev/null
  if [ $how = warm ]; then cat d0/checkpoints/* >/dev/null; else sync; find d0 -type f | xargs -P8 -I{} dd if={} iflag=nocache count=0 status=none; fi
  KORE_LOG=info,kore_server::startup=debug ./kore serve --listen ${A[0]} --seeds $KORE_SERVERS --data-dir d0 --kafka-listen off --http-listen off >/dev/null 2>$how & P=($!)
  until grep -q replayed $how || ! kill -0 $P; do sleep 0.1; done; echo -n "$how "; python3 show.py <$how
done
