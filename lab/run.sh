#!/bin/bash
# run.sh FILE: each call runs the next paragraph of FILE, which has a config on each line.
here=$(dirname "$0"); n=$(( $(cat $here/turn 2>/dev/null || echo 0) + 1 )); echo $n > $here/turn
mapfile -t configs < <(awk -v RS= -v n=$n 'NR==n' $here/$1)
[ $n = 1 ] && grep -m1 'model name' /proc/cpuinfo && grep -m1 'cpu family' /proc/cpuinfo && df -h /dev/shm /tmp | tail -2
cd $here/..; [[ ${configs[0]} = run* ]] && exec bash -c "${configs[0]#run }"
python3 lab/sweep.py target/release/kore "${configs[@]}"
